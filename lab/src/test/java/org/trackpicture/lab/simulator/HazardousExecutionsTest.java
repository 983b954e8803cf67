package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

/** Executions that break simpler designs of this protocol. */
final class HazardousExecutionsTest {
  @ParameterizedTest
  @ValueSource(ints = {8_000, 20_000, 40_000, 60_000, 100_000})
  void resumedPostKeepsClusterTimeAndLinkRate(int pauseMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.workload.startLoad(50);
    script.runForMillis(10_000);
    script.owner.setPaused(true);
    script.runForMillis(pauseMillis);
    script.owner.setPaused(false);

    for (int step = 0; step < 200; step++) {
      script.runForMillis(50);
      assertThat(
              script.owner.getProcess().getPost().getClusterTimeMillis()
                  - script.cluster.scheduler.getTrueWallMillis())
          .isBetween(-500L, 500L);
      assertThat(
              ScriptedCluster.getStatus(script.owner).peers().get(script.owner.postId).linkKbps())
          .isEqualTo(LinkClass.SATELLITE.kbps);
    }
  }

  @Test
  void updateWithLostNoticeSurvivesAtOldOwnerWhenStandbyDiesBeforeItsCopyArrives() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    script.blockShardTransfers(script.standby);
    script.addCut(Cut.oneWay(script.standby.postId, script.owner.postId));
    script.workload.submitReport(script.owner, script.trackId);
    script.runUntil("the standby saves", () -> script.getShownVersion(script.standby) > 0);
    long savedVersion = script.getShownVersion(script.standby);
    script.isolateMachines(script.owner);
    script.runForMillis(5000);
    assertThat(script.getGrant().epoch())
        .as("epoch while no candidate has the log")
        .isEqualTo(script.initialEpoch);

    script.standby.crashProcess();
    script.runForMillis(8000);

    script.healAndConverge(script.standby);

    assertThat(script.getShownVersion(script.owner)).isEqualTo(savedVersion);
    assertThat(script.getGrant().owner().postId()).isEqualTo(script.owner.postId);
    assertThat(script.getGrant().generation()).isZero();
  }

  /** The owner is no voter, so that it can stay cut off while the wiped voter starts. */
  @Test
  void voteOfWipedVoterDoesNotDecideSecondGrant() {
    List<LinkClass> links = Collections.nCopies(6, LinkClass.SATELLITE);
    ScriptedCluster script =
        ScriptedCluster.createPairs(
            new ClusterLayout(links, 5, 1, 1, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 10, 100), 1);
    int shard = script.cluster.settings.shardMap().getShard("p5/track");
    Grant first = script.cluster.getGrant(shard);
    Machine owner = script.cluster.getMachine(5);
    Machine standby = script.cluster.getMachine(first.standby().postId());
    Machine wipedVoter = script.cluster.getMachine((standby.postId + 1) % 5);
    Machine lateVoter = script.cluster.getMachine((standby.postId + 2) % 5);
    script.isolateMachines(owner);
    script.runUntil(
        "the standby seals",
        () -> ScriptedCluster.getStatus(standby).counters().containsKey("sealed_epochs"));
    // The standby proposes once its candidate's acknowledgement, which is on its way, has arrived.
    script.addCut(
        (senderId, receiverId) -> senderId == standby.postId && receiverId != wipedVoter.postId);
    script.runForMillis(400);
    script.isolateMachines(standby, wipedVoter);
    script.runForMillis(1600);
    // The standby holds two of the three votes that it needs, and one of them is now forgotten.
    script.cluster.network.removeAllCuts();
    script.isolateMachines(owner);
    script.isolateMachines(standby);
    wipedVoter.crashProcess();
    wipedVoter.disk.restoreRecords(List.of());
    wipedVoter.startProcess();
    script.runForMillis(2500);
    assertThat(script.cluster.getGrant(shard)).isEqualTo(first);

    script.cluster.network.removeAllCuts();
    script.isolateMachines(standby, lateVoter);
    script.runForMillis(15_000);

    assertThat(script.cluster.getGrant(shard).epoch()).isGreaterThan(first.epoch());
    assertThat(script.cluster.getGrant(shard).owner().postId()).isEqualTo(owner.postId);
    assertThat(ScriptedCluster.getStatus(standby).shards().get(shard).grant()).isEqualTo(first);
    script.healAndConverge();
  }

  @Test
  void savedReportWithLostResultIsNotRefused() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Submission submission = script.workload.submitReport(script.others.get(0), script.trackId);
    script.runUntil("the standby saves", () -> script.getShownVersion(script.standby) > 0);
    script.owner.crashProcess();
    script.isolateMachines(script.others.get(0));

    assertThat(script.awaitResult(submission)).isInstanceOf(Result.Unknown.class);

    script.healAndConverge();
    assertThat(script.getShownVersion(script.others.get(0))).isPositive();
  }

  @Test
  void savedReportGetsItsResultBeforeTheNextEpochSaves() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Submission submission = script.workload.submitReport(script.others.get(0), script.trackId);
    script.runUntil("the standby saves", () -> script.getShownVersion(script.standby) > 0);
    script.owner.crashProcess();
    script.standby.disk.setStalled(true);

    assertThat(script.awaitResult(submission))
        .isInstanceOfSatisfying(
            Result.Saved.class, saved -> assertThat(saved.epoch()).isEqualTo(script.initialEpoch));
  }

  @Test
  void retryOfSavedReportGetsResultOfItsFirstCopy() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.runForMillis(5000);
    Machine ingress = script.others.get(0);
    Submission first = script.workload.submitReport(ingress, script.trackId);
    script.runForMillis(100);
    Submission second = script.workload.submitReport(ingress, script.trackId);
    script.runUntil("the standby saves both", () -> script.getShownVersion(script.standby) == 2);
    long crashMillis = script.cluster.scheduler.getTrueWallMillis();
    script.owner.crashProcess();
    Submission duplicate = script.cluster.submitRequests(ingress, List.of(second.request)).get(0);

    assertThat(script.awaitResult(duplicate)).isInstanceOf(Result.Superseded.class);
    for (Submission submission : List.of(first, second)) {
      Result.Saved saved = (Result.Saved) script.awaitResult(submission);
      assertThat(saved.version()).isEqualTo(submission == first ? 1 : 2);
      assertThat(saved.epoch()).isEqualTo(script.initialEpoch);
      assertThat(saved.savedAtMillis()).isLessThanOrEqualTo(crashMillis);
    }
    assertThat(script.getGrant().epoch()).isGreaterThan(script.initialEpoch);
  }

  @Test
  void onlyOneOfTwoIdenticalRetriedReportsIsSaved() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.runForMillis(5000);
    Machine ingress = script.others.get(0);
    Request report = script.workload.createReport(script.trackId, 0);
    List<Submission> copies = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      Request other =
          script.workload.createReport(
              script.workload.getTrackId(ScriptedCluster.SHARD, 200 + index), 0);
      copies.add(script.cluster.submitRequests(ingress, List.of(report, other)).get(0));
    }
    script.runUntil("the standby saves", () -> script.getShownVersion(script.standby) == 1);
    script.runForMillis(100);
    script.owner.crashProcess();

    assertThat(copies)
        .map(script::awaitResult)
        .hasExactlyElementsOfTypes(Result.Saved.class, Result.Superseded.class);
  }

  @Test
  void shardResumesWhenOwnerReturnsBetweenSealAndDecision() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.others.forEach(voter -> voter.disk.setStalled(true));
    Cut cut = script.isolateMachines(script.owner);
    script.runForMillis(2500);
    script.cluster.network.removeCut(cut);
    assertThat(script.awaitResult(script.workload.submitReport(script.owner, script.trackId)))
        .isNotInstanceOf(Result.Saved.class);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);

    script.others.forEach(voter -> voter.disk.setStalled(false));

    assertThat(script.saveReport(script.owner).epoch()).isGreaterThan(script.initialEpoch);
    script.healAndConverge();
  }

  @Test
  void postWithOldDiskDoesNotServePictureOfDeposedStandby() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Machine restarted = script.others.get(0);
    script.saveReport(script.owner);
    script.runForMillis(1000);
    List<byte[]> oldDisk = restarted.disk.copyDurableRecords();
    Cut cut = script.isolateMachines(script.standby);
    long newVersion = script.saveReport(script.owner).version();
    restarted.crashProcess();
    restarted.disk.restoreRecords(oldDisk);
    script.cluster.network.removeCut(cut);
    script.isolateMachines(script.standby, restarted);
    restarted.startProcess();
    script.runForMillis(20_000);

    assertThat(script.getShownVersion(script.standby)).isBetween(1L, newVersion - 1);
    assertThat(restarted.getProcess().getPicture()).isEmpty();
    assertThat(ScriptedCluster.getStatus(restarted).state()).isEqualTo(PostStatus.State.RECOVERING);

    script.healAndConverge();
    assertThat(script.getShownVersion(restarted)).isGreaterThanOrEqualTo(newVersion);
  }

  @Test
  void relayLossDuringPrioritizedCatchUpNeitherSkipsNorRepeatsTracks() {
    ScriptedCluster script = ScriptedCluster.createWithRadio(1);
    Machine radio = script.cluster.getMachine(4);
    radio
        .getProcess()
        .getPost()
        .setWatchedFilters(
            List.of(
                new TrackFilter(
                    Integer.MIN_VALUE,
                    Integer.MIN_VALUE,
                    Integer.MAX_VALUE,
                    Integer.MAX_VALUE,
                    TrackFilter.ANY_VALUE_MASK,
                    TrackFilter.ANY_VALUE_MASK,
                    "pool:4")));
    Cut cut = script.isolateMachines(radio);
    script.runForMillis(5000);
    List<String> trackIds = script.saveTracks(script.owner, 4000);
    script.cluster.network.removeCut(cut);
    Map<String, TrackState> picture = radio.getProcess().getPicture();
    script.runUntil("the catch-up is under way", () -> picture.size() > 500);
    Machine relay = script.getRelay(radio);
    relay.crashProcess();
    assertThat(picture.size()).isLessThan(trackIds.size());

    script.healAndConverge(relay);

    assertThat(picture.keySet()).containsAll(trackIds);
  }

  @Test
  void postThatMissedCollectedTombstoneDropsTrack() {
    long expiryMillis = 10_000;
    ScriptedCluster script =
        new ScriptedCluster(Collections.nCopies(5, LinkClass.SATELLITE), expiryMillis, 1);
    Machine absent = script.others.get(0);
    script.saveReport(script.owner);
    script.runUntil("the track is shown", () -> script.getShownVersion(absent) > 0);
    script.isolateMachines(absent);
    Submission drop =
        script
            .cluster
            .submitRequests(
                script.owner,
                List.of(new Request.Drop(script.trackId, 1, script.workload.createOrigin())))
            .get(0);
    assertThat(script.awaitResult(drop)).isInstanceOf(Result.Saved.class);
    script.runForMillis(10 * expiryMillis);
    assertThat(absent.getProcess().getPicture().get(script.trackId).dropped()).isFalse();

    script.healAndConverge();

    assertThat(script.cluster.getMachines())
        .allMatch(machine -> machine.getProcess().getPicture().get(script.trackId).dropped());
  }
}
