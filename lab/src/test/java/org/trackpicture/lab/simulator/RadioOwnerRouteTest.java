package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.RADIO;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.ArrayList;
import java.util.Collections;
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
  void reportsOfAnotherRadioPassBothRelays() {
    ScriptedCluster pair =
        new ScriptedCluster(
            List.of(
                LINE_OF_SIGHT,
                LINE_OF_SIGHT,
                LINE_OF_SIGHT,
                LINE_OF_SIGHT,
                LINE_OF_SIGHT,
                RADIO,
                RADIO),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS,
            1);
    pair.runForMillis(30_000);
    Machine owner = pair.cluster.getMachine(5);
    Machine sender = pair.cluster.getMachine(6);
    int senderRelayId = pair.getRelay(sender).postId;
    assertThat(senderRelayId).isNotEqualTo(pair.getRelay(owner).postId);
    int[] datagramCount = {0};
    pair.addCut(
        (senderId, receiverId) -> {
          datagramCount[0] += senderId == senderRelayId && receiverId == owner.postId ? 1 : 0;
          return false;
        });
    List<Submission> submissions = new ArrayList<>();
    for (int index = 0; index < REPORT_COUNT; index++) {
      submissions.add(pair.workload.submitReport(sender, owner + "/" + index));
      pair.runForMillis(REPORT_INTERVAL_MILLIS);
    }

    assertThat(submissions).map(pair::awaitResult).hasOnlyElementsOfType(Result.Saved.class);
    // The sender's relay can be the owner's second standby, which sends two datagrams a second.
    assertThat(datagramCount[0]).isLessThan(REPORT_COUNT / 2);
  }

  @Test
  void reportsWaitForTheSuccessorOfALostRelay() {
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(7, LINE_OF_SIGHT));
    links.add(RADIO);
    ScriptedCluster near = new ScriptedCluster(links, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 1);
    near.runForMillis(30_000);
    Machine owner = near.cluster.getMachine(7);
    int[] datagramCounts = new int[links.size()];
    near.addCut(
        (senderId, receiverId) -> {
          datagramCounts[senderId] += receiverId == owner.postId ? 1 : 0;
          return false;
        });
    near.getRelay(owner).crashProcess();
    List<Submission> submissions = new ArrayList<>();
    for (int index = 0; index < REPORT_COUNT; index++) {
      Machine sender = near.cluster.getMachine(index % owner.postId);
      if (sender.isRunning()) {
        submissions.add(near.workload.submitReport(sender, owner + "/" + index));
      }
      near.runForMillis(REPORT_INTERVAL_MILLIS / 5);
    }

    assertThat(submissions).map(near::awaitResult).hasOnlyElementsOfType(Result.Saved.class);
    // The others are the lost relay, the backups, and the hubs and standbys of the radio.
    assertThat(IntStream.of(datagramCounts).limit(owner.postId).boxed()).contains(0);
  }

  @Test
  void reportIsSavedAlthoughTheRelayIsLostWithIt() {
    Submission submission = submitReport(0);
    script.runForMillis(100);
    script.isolateMachines(script.getRelay(radio));

    assertThat(script.awaitResult(submission)).isInstanceOf(Result.Saved.class);
  }
}
