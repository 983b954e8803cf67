package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.track.Affiliation.FRIEND;
import static org.trackpicture.core.track.Affiliation.HOSTILE;
import static org.trackpicture.core.track.Affiliation.NEUTRAL;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** A new owner orders a slower sensor's reports as the previous owner did. */
class SlowerSensorTest {
  private final ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
  private final long startMillis = script.cluster.scheduler.getTrueWallMillis() - 10_000;

  @ParameterizedTest
  @ValueSource(strings = {"owner", "drain", "standby owner", "owner owner", "drain owner"})
  void onlyTheLatestReportChangesTheIdentity(String faults) {
    assertThat(submitReport(1, "slower", FRIEND)).isInstanceOf(Result.Saved.class);
    assertThat(submitReport(9, "faster", null)).isInstanceOf(Result.Saved.class);
    assertThat(submitReport(4, "slower", FRIEND)).isInstanceOf(Result.Superseded.class);
    for (String fault : faults.split(" ", -1)) {
      injectFault(fault);
    }
    assertThat(getOwner()).isNotSameAs(script.owner);

    assertThat(submitReport(3, "slower", NEUTRAL)).isInstanceOf(Result.Superseded.class);
    assertThat(submitReport(5, "slower", HOSTILE)).isInstanceOf(Result.Saved.class);
    assertThat(getOwner().getProcess().getPicture().get(script.trackId).attributes().affiliation())
        .isEqualTo(HOSTILE);
  }

  private void injectFault(String fault) {
    int epoch = script.getGrant().epoch();
    switch (fault) {
      case "drain" -> getOwner().getProcess().getPost().setDraining(true);
      case "owner" -> getOwner().crashProcess();
      default -> script.cluster.getMachine(script.getGrant().standby().postId()).crashProcess();
    }
    script.runForMillis(10_000);
    assertThat(script.getGrant().epoch()).isGreaterThan(epoch);
  }

  private Machine getOwner() {
    return script.cluster.getMachine(script.getGrant().owner().postId());
  }

  private Result submitReport(int seconds, String source, Affiliation affiliation) {
    Observation observation =
        script
            .cluster
            .settings
            .precision()
            .roundObservation(startMillis + seconds * 1_000L, 54, 18, 0, 0, 0);
    Request report =
        new Request.Report(
            script.trackId,
            observation,
            source,
            new Description(null, affiliation, null, null),
            Quality.NONE);
    Result result =
        script.awaitResult(script.cluster.submitRequests(getOwner(), List.of(report)).get(0));
    script.runForMillis(1_000);
    return result;
  }
}
