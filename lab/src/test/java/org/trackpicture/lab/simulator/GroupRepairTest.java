package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.RADIO;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.Precision;
import org.trackpicture.testing.ExpectedFailure;

/** Groups get the members that their cluster can give them, whatever happened before. */
@Execution(ExecutionMode.CONCURRENT)
class GroupRepairTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shardLeavesThreeFullDisksOfWhichOneIsNoticedFirst(int firstIndex) {
    ScriptedCluster script = ScriptedCluster.createUniform(LinkClass.LAN, 5, 1);
    script.workload.startLoad(100);
    Machine first = script.members.get(firstIndex);
    first.disk.setFull(true);
    script.runUntil(
        "the first disk is replaced",
        () -> !script.getGrant().getMemberIds().contains(first.postId));
    script.members.forEach(member -> member.disk.setFull(true));
    script.runForMillis(15_000);

    assertThat(getGrants(script.cluster))
        .allSatisfy(
            grant ->
                assertThat(grant.getMemberIds())
                    .containsExactlyInAnyOrder(
                        script.others.get(0).postId, script.others.get(1).postId));
    script.saveReport(script.others.get(0));
  }

  @Test
  void groupsDoNotWaitForTheUnstablePostOfAnotherFailureDomain() {
    ClusterLayout layout =
        ClusterLayout.of(
            Collections.nCopies(5, LinkClass.LAN), ClusterLayout.DEFAULT_EXPIRY_MILLIS);
    SimulatedCluster cluster =
        LoadedClusters.createWithFailureDomains(layout, post -> "domain" + post.id() / 2);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.scheduler.runForMillis(15_000);
    for (int count = 0; count < 5; count++) {
      cluster.getMachine(4).setPaused(true);
      cluster.scheduler.runForMillis(5_000);
      cluster.getMachine(4).setPaused(false);
      cluster.scheduler.runForMillis(3_000);
    }

    cluster.getMachine(0).crashProcess();
    cluster.scheduler.runForMillis(10_000);

    assertThat(getGrants(cluster)).allSatisfy(grant -> assertThat(grant.getMembers()).hasSize(3));
  }

  @Test
  void proposedStandbyFinishesTheVoteOfItsLostOwner() {
    ScriptedCluster script = ScriptedCluster.createPairs(5, 1);
    long version = script.saveReport(script.owner).version();
    List<Machine> slowVoters = script.others.subList(1, 3);
    slowVoters.forEach(voter -> voter.disk.setStalled(true));
    script.workload.startLoad(100);
    script.runForMillis(5_000);
    script.standby.crashProcess();
    script.runForMillis(3_000);
    script.owner.crashProcess();
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);

    slowVoters.forEach(Machine::clearFaults);

    assertThat(script.saveReport(script.others.get(0)).version()).isGreaterThan(version);
    assertThat(script.getGrant().generation()).isZero();
  }

  @Test
  @ExpectedFailure(bug = "lagging-radio-as-only-standby", message = "stall in ms")
  void radioThatHasJustReturnedBecomesTheOnlyStandbyInTime() {
    LoadedCluster loaded =
        new LoadedCluster(
            List.of(SATELLITE, SATELLITE, RADIO), Precision.STANDARD, 30_000, 3_000, 1);
    loaded.runForMillis(1_000);
    loaded.cluster.network.addCut(SimulatedNetwork.Cut.createPartition(List.of(2)));
    loaded.runForMillis(12_000);
    loaded.cluster.network.removeAllCuts();
    loaded.runForMillis(1_000);
    loaded.cluster.getMachine(0).crashProcess();

    assertThat(
            StallMeter.measureMaxStallMillis(loaded.cluster, loaded.cluster.getMachine(1), 6_000))
        .as("stall in ms")
        .isLessThanOrEqualTo(5_000);
  }

  @Test
  void postThatHasRelocatedToARadioReplacesALostStandby() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Machine radio = script.cluster.getMachine(4);
    relocatePost(script, radio, RADIO);
    script.runForMillis(30_000);
    Grant home =
        getGrants(script.cluster).stream()
            .filter(grant -> grant.owner().postId() == radio.postId)
            .findFirst()
            .orElseThrow();

    script.cluster.getMachine(home.getLastStandby().postId()).crashProcess();
    script.runForMillis(15_000);

    assertThat(script.cluster.getGrant(home.shard()).getMemberIds())
        .hasSize(3)
        .doesNotContain(home.getLastStandby().postId());
  }

  @Test
  void postsThatHaveRelocatedToRadiosDoNotSubscribeAgainForEachNewTrack() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    List<Machine> radios = script.cluster.getMachines().subList(2, 5);
    radios.forEach(machine -> relocatePost(script, machine, RADIO));
    script.runForMillis(60_000);
    assertThat(script.getGrant().standby().postId()).isGreaterThanOrEqualTo(2);
    Machine standby = script.cluster.getMachine(script.getGrant().standby().postId());
    long startCount = countSubscriptions(standby);

    for (int index = 0; index < 10; index++) {
      script.awaitResult(
          script.workload.submitReport(
              script.cluster.getMachine(0),
              script.workload.getTrackId(ScriptedCluster.SHARD, 200 + index)));
    }

    assertThat(countSubscriptions(standby)).isEqualTo(startCount);
  }

  @Test
  void lastRadioKeepsOnlyItsHomeShardOnceTheOthersHaveRelocatedToFastLinks() {
    ScriptedCluster script =
        new ScriptedCluster(
            List.of(SATELLITE, SATELLITE, RADIO, RADIO, RADIO),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS,
            1);
    script
        .cluster
        .getMachines()
        .subList(2, 4)
        .forEach(machine -> relocatePost(script, machine, SATELLITE));
    script.runForMillis(40_000);

    assertThat(getGrants(script.cluster))
        .filteredOn(grant -> grant.getMemberIds().contains(4))
        .hasSize(1);
  }

  @Test
  void postWithTheSlowestFastLinkIsFastAgainAfterAFall() {
    LinkClass slowest = new LinkClass("SLOWEST", 1_024, 25, 0);
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(4, SATELLITE));
    links.add(slowest);
    LoadedCluster loaded = LoadedClusters.startCluster(links, 2_000, 1);
    Machine machine = loaded.cluster.getMachine(4);
    machine.setLinkClass(new LinkClass("FALLEN", 64, 25, 0));
    loaded.runForMillis(10_000);
    assertThat(LoadedCluster.getStatus(machine).peers().get(4).radio()).isTrue();

    machine.setLinkClass(slowest);

    assertThat(
            loaded.cluster.scheduler.runUntil(
                () -> !LoadedCluster.getStatus(machine).peers().get(4).radio(), 100, 20_000))
        .isTrue();
  }

  private static void relocatePost(ScriptedCluster script, Machine machine, LinkClass linkClass) {
    machine.crashProcess();
    machine.configuredLinkClass = linkClass;
    script.runForMillis(3_000);
    machine.clearFaults();
    script.runForMillis(10_000);
  }

  private static long countSubscriptions(Machine machine) {
    return ScriptedCluster.getStatus(machine).counters().get("picture_source_changes");
  }

  private static List<Grant> getGrants(SimulatedCluster cluster) {
    return IntStream.range(0, cluster.getShardCount()).mapToObj(cluster::getGrant).toList();
  }
}
