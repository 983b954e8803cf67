package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.LONG_SATELLITE;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;
import static org.trackpicture.lab.simulator.LoadedClusters.assertStallsWithinLimit;
import static org.trackpicture.lab.simulator.LoadedClusters.createLinks;
import static org.trackpicture.lab.simulator.LoadedClusters.getRelay;
import static org.trackpicture.lab.simulator.LoadedClusters.startCluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;
import org.trackpicture.testing.ExpectedFailure;

/** Every shard must save again within 5 s of a fault. All times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class StallLimitTest {
  private static long measureStallMillis(LoadedCluster loaded, int ingressId, int durationMillis) {
    return StallMeter.measureMaxStallMillis(
        loaded.cluster, loaded.cluster.getMachine(ingressId), durationMillis);
  }

  @Test
  void radioBecomesTheOnlyStandbyAfterACrash() {
    assertStallsWithinLimit(
        1,
        seed -> {
          LoadedCluster loaded =
              new LoadedCluster(
                  createLinks(SATELLITE, 2, 1), Precision.STANDARD, 60_000, 3_000, seed);
          loaded.runForMillis(25_000);
          loaded.cluster.getMachine(0).crashProcess();
          return measureStallMillis(loaded, 1, 15_000);
        });
  }

  @Test
  void ownerAndFirstStandbyAreCutOffTogether() {
    assertStallsWithinLimit(
        1,
        seed -> {
          ScriptedCluster script = ScriptedCluster.createSatellites(5, seed);
          script.isolateMachines(script.owner, script.standby);
          return StallMeter.measureMaxStallMillis(script.cluster, script.others.get(0), 30_000);
        });
  }

  /** The loss of the last standby needs a prepare phase, during which the first one is missed. */
  @Test
  void firstStandbyIsLostDuringTheVoteThatRemovesTheSecond() {
    assertStallsWithinLimit(1, seed -> measureLossOfBothStandbys(700, seed));
  }

  @Test
  @ExpectedFailure(bug = "second-loss-during-vote", message = "stall in ms")
  void firstStandbyIsMissedJustAfterTheAcceptRequestsThatRemoveTheSecond() {
    assertStallsWithinLimit(4, seed -> measureLossOfBothStandbys(1_200 + 15 * seed, seed));
  }

  private static long measureLossOfBothStandbys(long intervalMillis, long seed) {
    ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
    script.runForMillis(10_000);
    script.members.get(2).crashProcess();
    script.runForMillis(intervalMillis);
    script.standby.crashProcess();
    return StallMeter.measureMaxStallMillis(
        script.cluster, script.others.get(0), 8_000, shard -> shard == ScriptedCluster.SHARD);
  }

  /** Both ends of each cut propose. Two ballots that defeat each other would add a round trip. */
  @Test
  void ownerIsCutFromBothStandbys() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(measureCutFromBothStandbys(seed))
          .as("stall in ms with seed %d", seed)
          .isLessThan(4_200);
    }
  }

  /**
   * With this seed, the cut post is also a first standby, and defeats that shard's first ballot.
   */
  @Test
  void delegateFinishesItsSecondBallot() {
    assertThat(measureCutFromBothStandbys(6)).isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
  }

  private static long measureCutFromBothStandbys(long seed) {
    List<LinkClass> links = createLinks(LONG_SATELLITE, 5, 0);
    links.addAll(Collections.nCopies(2, new LinkClass("distant radio", 256, 120, 0.03)));
    LoadedCluster loaded = startCluster(links, 200, seed);
    List<Integer> memberIds = loaded.cluster.getGrant(0).getMemberIds();
    memberIds.stream()
        .skip(1)
        .forEach(id -> loaded.cluster.network.addCut(Cut.createBetween(memberIds.get(0), id)));
    int ingressId =
        IntStream.range(0, 5).filter(id -> !memberIds.contains(id)).findFirst().orElseThrow();
    return measureStallMillis(loaded, ingressId, 12_000);
  }

  @Test
  void partitionCutsOffOneMemberOfSeveralPairs() {
    assertStallsWithinLimit(
        10,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 9, 3), 300, seed);
          List<Integer> minorityIds =
              new ArrayList<>(List.of(11, getRelay(loaded, loaded.cluster.getMachine(10)).postId));
          for (int postId = 1; postId < 9 && minorityIds.size() < 4; postId++) {
            List<Integer> ids =
                Stream.concat(minorityIds.stream(), Stream.of(postId)).distinct().toList();
            if (loaded.getGrants().stream()
                .noneMatch(
                    grant ->
                        ids.contains(grant.owner().postId())
                            && ids.contains(grant.standby().postId()))) {
              minorityIds = ids;
            }
          }

          loaded.cluster.network.addCut(Cut.createPartition(minorityIds));
          return measureStallMillis(loaded, 0, 12_000);
        });
  }

  @Test
  void linkFallsToTheRateOfARadio() {
    assertStallsWithinLimit(
        3,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 5, 0), 4_000, seed);
          loaded.cluster.getMachine(2).setLinkClass(LinkClass.LONG_SATELLITE_AT_256_KBPS);
          return measureStallMillis(loaded, 0, 14_000);
        });
  }

  @Test
  void linkFallStallsNoShardOutsideItsHome() {
    assertStallsWithinLimit(
        6,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 5, 0), 4_000, seed);
          loaded.cluster.getMachine(2).setLinkClass(LinkClass.LONG_SATELLITE_AT_256_KBPS);
          return StallMeter.measureMaxStallMillis(
              loaded.cluster,
              loaded.cluster.getMachine(0),
              14_000,
              shard -> !loaded.cluster.settings.shardMap().isHomeShard(shard, "p2"));
        });
  }

  @Test
  void radiosAreJammedInAClusterOfMostlyRadios() {
    assertStallsWithinLimit(
        3,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 3, 9), 500, seed);
          IntStream.of(3, 4, 5)
              .mapToObj(loaded.cluster::getMachine)
              .forEach(radio -> radio.setLinkClass(new LinkClass("jammed", 64, 80, 0.3)));
          return measureStallMillis(loaded, 0, 30_000);
        });
  }

  private static void checkRelayThatOnlySends() {
    assertStallsWithinLimit(
        12,
        seed -> {
          ScriptedCluster script =
              new ScriptedCluster(
                  createLinks(LONG_SATELLITE, 5, 2), ClusterLayout.DEFAULT_EXPIRY_MILLIS, seed);
          script.runForMillis(10_000);
          int relayId = script.getRelay(script.cluster.getMachine(5)).postId;
          script.addCut((senderId, receiverId) -> receiverId == relayId);
          return StallMeter.measureMaxStallMillis(
              script.cluster, script.cluster.getMachine((relayId + 1) % 5), 15_000);
        });
  }

  @Test
  void postFlaps() {
    assertThat(LivenessSimulation.runSeed(8183, null).failure()).isNull();
  }

  /** Each outage makes the partner overdue, and ends before its timeout. */
  @Test
  void ownerHasShortOutages() {
    assertStallsWithinLimit(
        12,
        seed -> {
          ScriptedCluster script =
              new ScriptedCluster(
                  createLinks(LONG_SATELLITE, 5, 2), ClusterLayout.DEFAULT_EXPIRY_MILLIS, 9 + seed);
          script.runForMillis(5_000);
          Machine relay = script.getRelay(script.cluster.getMachine(5));
          relay.setFlapPeriodMillis((int) (725 + 25 * seed));
          return StallMeter.measureMaxStallMillis(
              script.cluster, script.cluster.getMachine((relay.postId + 1) % 5), 12_000);
        });
  }

  /** Liveness seed 8194, and its layout and fault with other seeds. */
  @Test
  void radioReachesOnlyRadios() throws Throwable {
    Throwable failure = LivenessSimulation.runSeed(8194, null).failure();
    if (failure != null) {
      throw failure;
    }
    for (long seed = 1; seed <= 8; seed++) {
      ScriptedCluster script =
          new ScriptedCluster(
              createLinks(SATELLITE, 2, 4), ClusterLayout.DEFAULT_EXPIRY_MILLIS, seed);
      script.addCut(
          SingleFault.createCutFromFastPosts(
              script.cluster, script.standby, new SplittableRandom(seed)));
      assertThat(StallMeter.measureMaxStallMillis(script.cluster, script.owner, 20_000))
          .as("time in which a shard saved no report, with seed %d", seed)
          .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
    }
  }

  @Test
  void relayHasAGrayFailure() {
    checkRelayWithLittleProcessorTime();
    checkRelayThatOnlySends();
  }

  private static void checkRelayWithLittleProcessorTime() {
    assertStallsWithinLimit(
        4,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 5, 2), 300, seed);
          Machine relay = getRelay(loaded, loaded.cluster.getMachine(5));
          relay.processor.setCores(0.002 + 0.0003 * seed);
          return measureStallMillis(loaded, (relay.postId + 1) % 5, 15_000);
        });
  }

  /**
   * Returns the longer of two times: from the crash to a confirmed save, and between two saves
   * since the start of the move. The latter counts saves whose results were lost with {@code lost}.
   */
  private static long measureStallAroundCrashMillis(
      SimulatedCluster cluster, Machine ingress, Machine lost, long crashDelayMillis) {
    Map<String, Long> shownVersionsByTrack = new HashMap<>();
    long[] saveMillisByShard = new long[cluster.getShardCount()];
    Arrays.fill(saveMillisByShard, cluster.scheduler.getMillis());
    LongSummaryStatistics gapsMillis = new LongSummaryStatistics();
    cluster.invariants.add(
        new Invariant() {
          @Override
          public void onShown(SimulatedProcess process, TrackState previous, TrackState track) {
            if (track.version() > shownVersionsByTrack.getOrDefault(track.id(), 0L)) {
              shownVersionsByTrack.put(track.id(), track.version());
              int shard = cluster.history.getShard(track.id());
              gapsMillis.accept(cluster.scheduler.getMillis() - saveMillisByShard[shard]);
              saveMillisByShard[shard] = cluster.scheduler.getMillis();
            }
          }
        });
    Workload workload = new Workload(cluster);
    for (long remainingMillis = crashDelayMillis; remainingMillis > 0; remainingMillis -= 200) {
      IntStream.range(0, cluster.getShardCount())
          .forEach(shard -> workload.submitReport(ingress, workload.getProbeTrackId(shard)));
      cluster.scheduler.runForMillis(Math.min(200, remainingMillis));
    }
    lost.crashProcess();
    gapsMillis.accept(StallMeter.measureMaxStallMillis(cluster, ingress, 20_000));
    return gapsMillis.getMax();
  }

  @Test
  void confirmedSavesContinueWhenAnOwnerIsLostDuringItsProposal() {
    assertStallsWithinLimit(
        12,
        seed -> {
          ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
          script.standby.getProcess().getPost().setDraining(true);
          script.cluster.scheduler.scheduleAfterMillis(
              500 + 250 * seed, script.owner::crashProcess);
          return StallMeter.measureMaxStallMillis(script.cluster, script.others.get(0), 20_000);
        });
  }

  @Test
  void confirmedSavesContinueWhenASuccessorIsLost() {
    assertStallsWithinLimit(
        12,
        seed -> {
          ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
          Machine home = script.owner;
          int shard = script.cluster.settings.shardMap().getShard(home + "/1");
          home.getProcess().getPost().setDraining(true);
          script.runUntil("the post holds no role", () -> !home.getProcess().getPost().holdsRole());
          script.runForMillis(3_000);
          Machine owner =
              script.cluster.getMachine(script.cluster.getGrant(shard).owner().postId());
          home.getProcess().getPost().setDraining(false);
          script.runUntil(
              "the owner stops", () -> owner.getProcess().getPost().getSequencingEpoch(shard) == 0);
          script.cluster.scheduler.scheduleAfterMillis(250 * seed, home::crashProcess);
          return StallMeter.measureMaxStallMillis(script.cluster, owner, 15_000);
        });
  }

  @Test
  void ownerIsLostDuringItsOwnProposal() {
    assertStallsWithinLimit(
        12,
        seed -> {
          ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
          script.standby.getProcess().getPost().setDraining(true);
          return measureStallAroundCrashMillis(
              script.cluster, script.others.get(0), script.owner, 500 + 250 * seed);
        });
  }

  @Test
  void diskOfAMemberStalls() {
    assertStallsWithinLimit(
        6,
        seed -> {
          ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
          Machine member = seed % 2 == 0 ? script.owner : script.standby;
          script.cluster.scheduler.scheduleAfterMillis(4_000, () -> member.disk.setStalled(true));
          return StallMeter.measureMaxStallMillis(script.cluster, script.others.get(0), 16_000);
        });
  }

  @Test
  void ownerOnlySendsBeforeItsOwnProposal() {
    checkOwnerThatOnlySends(500);
  }

  /** The owner wins the vote, but never learns that. */
  @Test
  void ownerOnlySendsAfterItsOwnProposal() {
    checkOwnerThatOnlySends(2_000);
  }

  private static void checkOwnerThatOnlySends(long minDelayMillis) {
    assertStallsWithinLimit(
        3,
        seed -> {
          ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
          script.standby.getProcess().getPost().setDraining(true);
          script.runForMillis(minDelayMillis + 200 * seed);
          script.addCut((senderId, receiverId) -> receiverId == script.owner.postId);
          return StallMeter.measureMaxStallMillis(script.cluster, script.others.get(0), 15_000);
        });
  }

  @Test
  void standbyIsLostDuringAnOffer() {
    checkLossDuringOffer(script -> script.standby);
  }

  @Test
  void ownerIsLostDuringAnOffer() {
    checkLossDuringOffer(script -> script.owner);
  }

  /** The successor's prepare phase competes with the vote that replaces the lost member. */
  private static void checkLossDuringOffer(Function<ScriptedCluster, Machine> selectLostMember) {
    assertStallsWithinLimit(
        12,
        seed -> {
          ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
          script.cluster.scheduler.scheduleAfterMillis(
              2_000, () -> script.owner.getProcess().getPost().setDraining(true));
          return measureStallAroundCrashMillis(
              script.cluster,
              script.others.get(0),
              selectLostMember.apply(script),
              2_000 + 250 * seed);
        });
  }

  @Test
  void successorIsLostDuringAHandoff() {
    assertStallsWithinLimit(
        12,
        seed -> {
          ScriptedCluster script = ScriptedCluster.createUniform(LONG_SATELLITE, 5, seed);
          Machine home = script.owner;
          int shard = script.cluster.settings.shardMap().getShard(home + "/1");
          home.getProcess().getPost().setDraining(true);
          script.runUntil("the post holds no role", () -> !home.getProcess().getPost().holdsRole());
          script.runForMillis(3_000);
          Machine owner =
              script.cluster.getMachine(script.cluster.getGrant(shard).owner().postId());
          home.getProcess().getPost().setDraining(false);
          script.runUntil(
              "the owner stops", () -> owner.getProcess().getPost().getSequencingEpoch(shard) == 0);
          return measureStallAroundCrashMillis(script.cluster, owner, home, 250 * seed);
        });
  }

  @Test
  @ExpectedFailure(bug = "processor-overload", message = "stall in ms")
  void clusterStartsUnderLoadWithLittleProcessorTime() {
    assertStallsWithinLimit(
        3,
        seed -> {
          LoadedCluster loaded =
              new LoadedCluster(
                  createLinks(LONG_SATELLITE, 5, 2), Precision.STANDARD, 6_000, 2_000, seed);
          loaded.cluster.getMachines().forEach(machine -> machine.processor.setCores(0.02));
          return measureStallMillis(loaded, 0, 15_000);
        });
  }
}
