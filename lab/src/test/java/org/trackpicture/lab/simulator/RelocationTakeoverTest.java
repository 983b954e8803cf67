package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** A takeover does not restart the count of reports that agree on an implausible position. */
class RelocationTakeoverTest {
  private final ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);

  @Test
  void thirdAgreeingReportMovesTheTrack() {
    assertThat(submitReport(54)).isInstanceOf(Result.Saved.class);
    assertThat(submitReport(56)).isInstanceOf(Result.Refused.class);
    replaceOwner();
    assertThat(submitReport(56)).isInstanceOf(Result.Refused.class);
    assertThat(submitReport(56)).isInstanceOf(Result.Saved.class);
  }

  @Test
  void thirdAgreeingReportMovesTheTrackAfterColdStart() {
    assertThat(submitReport(54)).isInstanceOf(Result.Saved.class);
    assertThat(submitReport(56)).isInstanceOf(Result.Refused.class);
    assertThat(submitReport(56)).isInstanceOf(Result.Refused.class);
    script.runForMillis(2_000);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.healAndConverge();
    assertThat(submitReport(56)).isInstanceOf(Result.Saved.class);
  }

  private void replaceOwner() {
    script.isolateMachines(script.owner);
    script.runForMillis(10_000);
    assertThat(script.getGrant().epoch()).isGreaterThan(script.initialEpoch);
  }

  private Result submitReport(double latitude) {
    script.runForMillis(1_000);
    Observation observation =
        script
            .cluster
            .settings
            .precision()
            .roundObservation(
                script.cluster.scheduler.getTrueWallMillis(),
                latitude,
                18,
                Double.NaN,
                10,
                Double.NaN);
    Request report =
        new Request.Report(
            script.trackId,
            observation,
            "",
            new Description(Domain.SEA, null, null, null),
            Quality.NONE);
    return script.awaitResult(
        script.cluster.submitRequests(script.others.get(0), List.of(report)).get(0));
  }
}
