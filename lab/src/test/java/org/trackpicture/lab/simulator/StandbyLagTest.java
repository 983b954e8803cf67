package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.AdminCommand;

class StandbyLagTest {
  /** A planned change can replace the standby long before any peer is suspected. */
  @Test
  void isolatedStandbyCountsItsLagFromTheStartOfTheSilence() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    // The short outage doubles every timeout.
    script.isolateForMillis(script.standby, 1_000);
    script.runForMillis(10_000);
    Grant grant = script.getGrant();
    Machine standby = script.cluster.getMachine(grant.standby().postId());
    assertThat(getLagMillis(standby, grant.shard())).isLessThan(100);

    script.isolateMachines(standby);
    script.runForMillis(6_000);

    assertThat(getLagMillis(standby, grant.shard())).isBetween(5_700L, 6_000L);
  }

  @Test
  void standbyThatHearsItsOwnerButMissesTheTakeoverCountsItsLag() {
    ScriptedCluster script = saveAfterMissedTakeover();

    assertThat(script.getShownVersion(script.standby)).isZero();
    assertThat(getLagMillis(script.standby, ScriptedCluster.SHARD)).isGreaterThan(200);
  }

  @Test
  void replacedStandbyStatesNoLessLagThanTheAgeOfAnUpdateThatItLacks() {
    ScriptedCluster script = saveAfterMissedTakeover();

    assertThat(getLagMillis(script.standby, ScriptedCluster.SHARD))
        .as("lag of the replaced standby")
        .isGreaterThanOrEqualTo(1_100);
  }

  /** The radios miss their only relay sooner than it misses them. */
  @Test
  void forcedRecoveryStartsOnlyOnceACutOffPairCountsItsLag() {
    ScriptedCluster script =
        ScriptedCluster.createPairs(
            LoadedClusters.createLinks(LinkClass.SATELLITE, 1, 4),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS,
            1);
    script.runForMillis(15_000);
    int shard = script.cluster.settings.shardMap().getShard("p4/track");
    Grant grant = script.cluster.getGrant(shard);
    Machine standby = script.cluster.getMachine(grant.standby().postId());
    Machine survivor = script.cluster.getMachine(1);
    script.isolateMachines(script.cluster.getMachine(grant.owner().postId()), standby);
    script.runUntil(
        "the shard is stopped",
        () -> ScriptedCluster.getStatus(survivor).shards().get(shard).stopped());

    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRecover(List.of(shard)));
    script.runUntil(
        "the shard is recovered", () -> script.cluster.getGrant(shard).epoch() > grant.epoch());
    script.runForMillis(5_000);

    assertThat(getLagMillis(standby, shard)).isGreaterThanOrEqualTo(5_000);
  }

  /** Returns 1.1 s after the new group has saved a report. */
  private static ScriptedCluster saveAfterMissedTakeover() {
    ScriptedCluster script = ScriptedCluster.createUniform(LinkClass.LAN, 5, 1);
    // The decision reaches the first standby neither from the proposer nor from a voter.
    Machine secondStandby = script.members.get(2);
    Stream.concat(Stream.of(secondStandby), script.others.stream())
        .forEach(
            other ->
                Stream.of(script.owner, script.standby)
                    .forEach(
                        member ->
                            script.addCut(
                                SimulatedNetwork.Cut.oneWay(other.postId, member.postId))));
    script.saveReport(script.others.get(0));

    script.runForMillis(1_100);
    return script;
  }

  private static long getLagMillis(Machine machine, int shard) {
    return LoadedCluster.getStatus(machine).picture().shards().get(shard).lagMillis();
  }
}
