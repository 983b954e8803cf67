package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.RADIO;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Result;

/** Reports of satellite posts for a track that a radio owns. All times are simulated. */
class RadioOwnerRouteTest {
  private static final LinkClass LINE_OF_SIGHT = new LinkClass("LINE_OF_SIGHT", 10_000, 20, 0);
  private static final int SATELLITE_COUNT = 3;
  private static final int REPORT_COUNT = 100;
  private static final int REPORT_INTERVAL_MILLIS = 100;

  private final ScriptedCluster script =
      new ScriptedCluster(
          List.of(SATELLITE, SATELLITE, SATELLITE, LINE_OF_SIGHT, LINE_OF_SIGHT, RADIO),
          ClusterLayout.DEFAULT_EXPIRY_MILLIS,
          1);
  private final Machine radio = script.cluster.getMachine(5);
  private final int homeShard =
      IntStream.range(0, script.cluster.getShardCount())
          .filter(shard -> script.cluster.getGrant(shard).owner().postId() == radio.postId)
          .findFirst()
          .orElseThrow();

  @BeforeEach
  void awaitLineOfSightRelay() {
    assertThat(
            script.cluster.scheduler.runUntil(
                () -> script.getRelay(radio).postId >= SATELLITE_COUNT, 100, 120_000))
        .isTrue();
    script.runForMillis(15_000);
  }

  private Submission submitReport(int index) {
    return script.workload.submitReport(
        script.cluster.getMachine(index % SATELLITE_COUNT),
        script.workload.getTrackId(homeShard, index));
  }

  @Test
  void reportsReachTheRadioInTheDatagramsOfItsRelay() {
    int[] datagramCount = {0};
    script.addCut(
        (senderId, receiverId) -> {
          datagramCount[0] += senderId < SATELLITE_COUNT && receiverId == radio.postId ? 1 : 0;
          return false;
        });
    List<Submission> submissions = new ArrayList<>();
    for (int index = 0; index < REPORT_COUNT; index++) {
      submissions.add(submitReport(index));
      script.runForMillis(REPORT_INTERVAL_MILLIS);
    }

    assertThat(submissions).map(script::awaitResult).hasOnlyElementsOfType(Result.Saved.class);
    // One of the satellite posts can be a hub, which sends heartbeats.
    assertThat(datagramCount[0]).isLessThan(REPORT_COUNT / 3);
  }

  @Test
  void reportIsSavedAlthoughTheRelayIsLostWithIt() {
    Submission submission = submitReport(0);
    script.runForMillis(100);
    script.isolateMachines(script.getRelay(radio));

    assertThat(script.awaitResult(submission)).isInstanceOf(Result.Saved.class);
  }
}
