package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Result;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

/** An owner and two standbys. All invariants apply, and all times are simulated. */
class ReplicaGroupTest {
  @ParameterizedTest
  @CsvSource({"0,1", "1,0", "0,2", "2,0", "1,2", "2,1"})
  void everyShardSavesWithinFiveSecondsOfASecondLoss(int firstIndex, int secondIndex) {
    for (int intervalMillis = 0; intervalMillis <= 5_000; intervalMillis += 625) {
      ScriptedCluster script = ScriptedCluster.createSatellites(5, intervalMillis);
      Machine first = script.members.get(firstIndex);
      Machine second = script.members.get(secondIndex);
      script.workload.startLoad(100);
      script.runForMillis(1_000);
      first.crashProcess();
      script.runForMillis(intervalMillis);
      second.crashProcess();

      assertThat(StallMeter.measureMaxStallMillis(script.cluster, script.others.get(0), 8_000))
          .as("stall in ms with intervalMillis %d", intervalMillis)
          .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
      script.healAndConverge(first, second);
      assertThat(script.getGrant().generation()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void updateIsShownOnlyOnceBothStandbysHaveSyncedIt(int stalledIndex) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.members.get(stalledIndex).disk.setStalled(true);
    Submission report = script.workload.submitReport(script.owner, script.trackId);
    script.runForMillis(1_500);
    assertThat(report.result).isNull();
    assertThat(script.cluster.getMachines()).map(script::getShownVersion).containsOnly(0L);

    script.members.get(stalledIndex).disk.setStalled(false);

    assertThat(script.awaitResult(report))
        .isInstanceOfSatisfying(
            Result.Saved.class, saved -> assertThat(saved.epoch()).isEqualTo(script.initialEpoch));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void updateThatALostStandbyLacksIsSavedWithTheGrantThatRemovesIt(int lostIndex) {
    ScriptedCluster script =
        ScriptedCluster.createUniform(new LinkClass("lossless", 10_000, 150, 0), 5, 1);
    script.members.get(lostIndex).crashProcess();
    Submission report = script.workload.submitReport(script.owner, script.trackId);
    script.runUntil("the standby is removed", () -> script.getGrant().standbys().size() == 1);
    long decidedAtMillis = script.cluster.scheduler.getTrueWallMillis();

    assertThat(script.awaitResult(report))
        .isInstanceOfSatisfying(
            Result.Saved.class,
            saved -> assertThat(saved.savedAtMillis()).isGreaterThan(decidedAtMillis - 50));
    // The start of the next epoch takes a round trip of 600 ms.
    assertThat(script.cluster.scheduler.getTrueWallMillis() - decidedAtMillis).isLessThan(100);
  }

  @Test
  void followerShowsAnUpdateAfterTwoHops() {
    ScriptedCluster script =
        ScriptedCluster.createUniform(new LinkClass("lossless", 10_000, 150, 0), 5, 1);
    script.workload.submitReport(script.owner, script.trackId);
    script.runForMillis(2 * 300 + 150);
    assertThat(script.cluster.getMachines()).map(script::getShownVersion).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void thirdMemberIsRestoredWithoutAPause(int lostIndex) {
    ScriptedCluster script =
        ScriptedCluster.createUniform(new LinkClass("lossless", 10_000, 150, 0), 5, 1);
    script.saveTracks(script.owner, 2_000);
    script.members.get(lostIndex).crashProcess();
    script.runUntil("the member is removed", () -> script.getGrant().standbys().size() == 1);
    script.runForMillis(600);

    // The probes are 200 ms apart, and the gate adds one hop of 300 ms. A seal would take 1,200 ms.
    assertThat(
            StallMeter.measureMaxStallMillis(
                script.cluster,
                script.cluster.getMachine(script.getGrant().owner().postId()),
                5_000,
                shard -> shard == ScriptedCluster.SHARD))
        .isLessThan(700);
    assertThat(script.getGrant().standbys()).hasSize(2);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch + 2);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "1,2"})
  void groupSettlesAfterAPathBetweenMembersIsCut(int firstIndex, int secondIndex) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    int firstId = script.members.get(firstIndex).postId;
    int secondId = script.members.get(secondIndex).postId;
    script.addCut(Cut.createBetween(firstId, secondId));
    assertThat(StallMeter.measureMaxStallMillis(script.cluster, script.others.get(0), 30_000))
        .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
    Grant grant = script.getGrant();

    script.runForMillis(60_000);

    assertThat(script.getGrant()).isEqualTo(grant);
    assertThat(grant.getMemberIds()).hasSize(3);
  }

  @Test
  void groupThatIsCutOffKeepsSavingWhileOthersRefuse() {
    ScriptedCluster script = ScriptedCluster.createSatellites(7, 1);
    script.isolateMachines(script.members.toArray(Machine[]::new));
    script.runForMillis(10_000);

    assertThat(script.saveReport(script.owner).epoch()).isEqualTo(script.initialEpoch);
    assertThat(
            script.awaitResult(script.workload.submitReport(script.others.get(0), script.trackId)))
        .isInstanceOf(Result.Refused.class);
    script.healAndConverge();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "2,0"})
  void twoRestartedMembersResumeBesideADestroyedOneAndAnOldDisk(int destroyedIndex, int oldIndex) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    List<byte[]> oldRecords = script.members.get(oldIndex).disk.copyDurableRecords();
    script.isolateMachines(script.members.toArray(Machine[]::new));
    long version = script.saveReport(script.owner).version();
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.members.get(oldIndex).disk.restoreRecords(oldRecords);

    script.healAndConverge(script.members.get(destroyedIndex));

    assertThat(script.getGrant().generation()).isEqualTo(1);
    assertThat(script.getShownVersion(script.others.get(0))).isGreaterThan(version);
  }

  @Test
  void candidateThatRestartsBeforeItLearnsItsGrantKeepsTheLog() {
    ScriptedCluster script = ScriptedCluster.createPairs(7, 1);
    script.isolateMachines(script.owner, script.standby);
    long version = script.saveReport(script.owner).version();
    // Only the copy takes the update to another disk.
    script.standby.crashProcess();
    script.cluster.network.removeAllCuts();
    script.runUntil("the owner wins", () -> script.getGrant().epoch() > script.initialEpoch);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.owner.disk.restoreRecords(List.of());

    script.healAndConverge(script.standby);

    assertThat(script.getShownVersion(script.owner)).isGreaterThan(version);
  }

  /** An update takes two hops of 300 ms. Only those that meet the change of epoch take a third. */
  @Test
  void restorationOfTheThirdMemberDelaysFewUpdatesAtAFollower() {
    ScriptedCluster script = ScriptedCluster.createSatellites(7, 1);
    script.members.get(2).crashProcess();
    script.runUntil("a pair remains", () -> script.getGrant().standbys().size() == 1);
    script.runForMillis(400);
    List<String> trackIds = new ArrayList<>();
    int[] lateCounts = new int[script.cluster.getMachines().size()];
    for (int index = 0; index < 100; index++) {
      String trackId = script.workload.getTrackId(ScriptedCluster.SHARD, 200 + index);
      trackIds.add(trackId);
      script.workload.submitReport(script.owner, trackId);
      script.runForMillis(50);
      for (Machine other : script.others) {
        if (index >= 15 && !other.getProcess().getPicture().containsKey(trackIds.get(index - 15))) {
          lateCounts[other.postId]++;
        }
      }
    }

    assertThat(script.getGrant().standbys()).hasSize(2);
    assertThat(script.others)
        .filteredOn(other -> !script.getGrant().getMemberIds().contains(other.postId))
        .map(other -> lateCounts[other.postId])
        .as("updates that took over 800 ms")
        .allMatch(lateCount -> lateCount <= 6);
  }

  @Test
  void candidateOfAGroupOfThreeDoesNotStandInForTheSecondStandby() {
    for (int delayMillis = 1_000; delayMillis <= 2_500; delayMillis += 500) {
      ScriptedCluster script = ScriptedCluster.createSatellites(6, 1);
      script.workload.startLoad(200);
      script.cluster.executeAdminCommand(
          script.standby, new AdminCommand.DrainPost(script.standby.toString(), true));
      script.runForMillis(delayMillis);
      script.members.get(2).disk.setStalled(true);
      script.runForMillis(500);
      script.workload.submitReport(script.owner, script.trackId);
      script.runForMillis(1_000);

      assertThat(script.cluster.getMachines()).map(script::getShownVersion).containsOnly(0L);
    }
  }

  @Test
  void oneRestartedMemberWaitsForAForcedRecovery() {
    ScriptedCluster script = ScriptedCluster.createSatellites(7, 1);
    script.saveReport(script.owner);
    script.members.forEach(Machine::crashProcess);
    script.standby.startProcess();
    script.runForMillis(20_000);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);

    script.cluster.executeAdminCommand(
        script.others.get(0), new AdminCommand.ForceRecover(List.of()));
    script.healAndConverge(script.owner, script.members.get(2));

    assertThat(script.getShownVersion(script.others.get(0))).isPositive();
  }

  @Test
  void standbyRepeatsAForcedRecoveryWhoseOwnerIsLostBeforeItSendsTheLog() {
    ScriptedCluster script = ScriptedCluster.createSatellites(9, 1);
    Machine recovering = script.others.get(0);
    Machine observer = script.others.get(1);
    script.saveReport(script.owner);
    script.runForMillis(1_000);
    script.members.forEach(Machine::crashProcess);
    script.runForMillis(10_000);
    script.cluster.executeAdminCommand(recovering, new AdminCommand.ForceRecover(List.of()));
    script.runUntil("the recovery is decided", () -> script.getGrant().generation() == 1);
    recovering.crashProcess();

    script.runUntil(
        "a standby saves", () -> Generations.getGeneration(script.getShownVersion(observer)) == 2);

    assertThat(observer.getProcess().getPicture().get(script.trackId).dropped()).isFalse();
    assertThat(script.getGrant().reason()).isEqualTo(Grant.Reason.FORCED_RECOVERY);
  }
}
