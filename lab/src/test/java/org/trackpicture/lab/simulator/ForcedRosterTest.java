package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Result;

final class ForcedRosterTest {
  private static final AdminCommand FORCE = new AdminCommand.ForceRoster(List.of(), false);

  @Test
  void commandIsRefusedWhileAQuorumRunsOrCanStart() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.standby.crashProcess();
    script.runForMillis(10_000);
    assertRefusal(script, script.owner, FORCE, "a quorum of 3 voters");
    restartMachines(List.of(script.owner));
    restartMachines(script.others);
    assertRefusal(script, script.owner, FORCE, "a quorum");
  }

  @Test
  void commandIsRefusedAtAPostThatReachesAQuorumOnlyThroughAnother() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 2);
    script.others.forEach(
        other ->
            script.addCut(SimulatedNetwork.Cut.createBetween(script.owner.postId, other.postId)));
    script.runForMillis(10_000);
    assertRefusal(script, script.owner, FORCE, "a quorum of 3 voters");
  }

  @Test
  void commandIsRefusedIfEverySurvivorHasAnEmptyDisk() {
    ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
    script.isolateMachines(script.owner);
    script.owner.crashProcess();
    script.owner.disk.restoreRecords(List.of());
    script.owner.startProcess();
    script.runForMillis(10_000);
    assertRefusal(script, script.owner, FORCE, "no reachable post has stored state");
  }

  @Test
  void restartedSoleVoterThatReachesNoMemberForcesRoster() {
    ScriptedCluster script =
        new ScriptedCluster(
            new ClusterLayout(
                Collections.nCopies(4, LinkClass.SATELLITE),
                1,
                1,
                1,
                ClusterLayout.DEFAULT_EXPIRY_MILLIS,
                10,
                100),
            1);
    Machine voter = script.cluster.getMachine(0);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    voter.startProcess();
    script.runForMillis(10_000);

    forceRoster(script, voter);

    script.runForMillis(1_000);
    AdminCommand addition =
        new AdminCommand.AddPost(ClusterLayout.createRosterPost(4, LinkClass.SATELLITE, true));
    assertThat(executeCommand(script, voter, addition).succeeded()).isTrue();
  }

  @Test
  void survivorWithCopiedDiskForcesRoster() {
    ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
    script.isolateMachines(script.owner);
    script.owner.crashProcess();
    script.owner.disk.restoreFileCopy(script.owner.disk.copyDurableRecords());
    script.owner.startProcess();
    script.runForMillis(10_000);
    assertThat(executeCommand(script, script.owner, FORCE).succeeded()).isTrue();
  }

  @Test
  void shortOutageEndsTheCommandWithoutAChange() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 3);
    script.isolateMachines(script.owner, script.standby);
    script.runUntil(
        "the owner is cut off",
        () -> ScriptedCluster.getStatus(script.owner).state() == PostStatus.State.CUT_OFF);
    script.cluster.scheduler.scheduleAfterMillis(2000, script.cluster.network::removeAllCuts);
    assertRefusal(script, script.owner, FORCE, "a quorum of 3 voters");
  }

  @Test
  void dryRunAndAWrongListOfLostPostsChangeNothing() {
    ScriptedCluster script = ScriptedCluster.createPairs(4, 4);
    script.isolateMachines(script.owner, script.standby);
    script.runForMillis(4000);
    Machine survivor = script.others.get(0);
    AdminResult dryRun =
        executeCommand(script, survivor, new AdminCommand.ForceRoster(List.of(), true));
    assertThat(dryRun.succeeded()).isTrue();
    assertThat(dryRun.detail())
        .contains("would have p2, p3", "would fence p0, p1", "shards [0", "may be lost");
    assertRefusal(
        script,
        survivor,
        new AdminCommand.ForceRoster(List.of("p0"), false),
        "the unreachable posts are p0, p1, not p0");
    script.healAndConverge();
  }

  @Test
  void returningMajorityStaysFencedAcrossRestartsAndItsNumbersAreNotReused() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 5);
    List<Machine> survivors = List.of(script.owner, script.others.get(0));
    script.workload.startLoad(100);
    script.isolateMachines(survivors.toArray(Machine[]::new));
    script.runForMillis(4000);
    forceRoster(script, script.owner);
    script.cluster.network.removeAllCuts();
    script.runForMillis(10_000);
    restartMachines(survivors);
    script.runForMillis(10_000);

    Result.Saved fenced = script.saveReport(script.standby);
    Result.Saved surviving = script.saveReport(script.owner);
    assertThat(surviving.version()).isGreaterThan(fenced.version());
    assertThat(surviving.epoch()).isGreaterThan(fenced.epoch());
    convergeSurvivors(script, survivors);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void restartedSurvivorsKeepWhatOnlyOneOfTheirLogsHolds(
      int standbyCount, boolean doesOwnerSurvive) {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, 4 - standbyCount, 6);
    script.isolateGroup();
    List<String> trackIds = script.saveTracks(script.owner, 20);
    List<Machine> survivors =
        List.of(
            doesOwnerSurvive ? script.owner : script.standby,
            script.others.get(0),
            script.others.get(1));
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.cluster.network.removeAllCuts();
    survivors.forEach(Machine::startProcess);
    script.runForMillis(20_000);
    assertThat(survivors)
        .allMatch(
            machine -> ScriptedCluster.getStatus(machine).state() == PostStatus.State.RECOVERING);

    forceRoster(script, survivors.get(1));
    convergeSurvivors(script, survivors);
    for (Machine machine : survivors) {
      assertThat(machine.getProcess().getPicture().keySet()).containsAll(trackIds);
      assertThat(
              ScriptedCluster.getStatus(machine)
                  .counters()
                  .getOrDefault("resubmitted_requests", 0L))
          .isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soleSurvivorKeepsThePictureUntilASecondPostIsAdded(int standbyCount) {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, 2 - standbyCount, 7);
    Machine survivor = script.outsidePair.get(0);
    List<String> trackIds = script.saveTracks(survivor, 20);
    script.runForMillis(2000);
    script.owner.crashProcess();
    script.standby.crashProcess();
    script.runForMillis(4000);
    forceRoster(script, survivor);
    AdminCommand addition =
        new AdminCommand.AddPost(ClusterLayout.createRosterPost(3, LinkClass.SATELLITE, true));
    assertThat(executeCommand(script, survivor, addition).succeeded()).isTrue();
    Machine added = script.cluster.addMachine(script.cluster.getRoster(), LinkClass.SATELLITE);
    convergeSurvivors(script, List.of(survivor, added));
    assertThat(added.getProcess().getPicture().keySet()).containsAll(trackIds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soleSurvivorReplacesAnAddedPostThatNeverRuns(int standbyCount) {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, 2 - standbyCount, 7);
    Machine survivor = script.outsidePair.get(0);
    script.owner.crashProcess();
    script.standby.crashProcess();
    script.runForMillis(4000);
    forceRoster(script, survivor);

    for (AdminCommand command :
        List.of(
            new AdminCommand.AddPost(ClusterLayout.createRosterPost(3, LinkClass.SATELLITE, true)),
            new AdminCommand.RetirePost("p3"),
            new AdminCommand.AddPost(
                ClusterLayout.createRosterPost(4, LinkClass.SATELLITE, true)))) {
      AdminResult result = executeCommand(script, survivor, command);
      assertThat(result.succeeded()).as(result.detail()).isTrue();
    }
  }

  @Test
  void majorityCanBeLostASecondTime() {
    ScriptedCluster script = ScriptedCluster.createSatellites(8, 8);
    List<Machine> machines = script.cluster.getMachines();
    for (int survivorCount : List.of(4, 2)) {
      machines.subList(survivorCount, machines.size()).forEach(Machine::crashProcess);
      script.runForMillis(4000);
      forceRoster(script, machines.get(1));
      convergeSurvivors(script, machines.subList(0, survivorCount));
    }
    assertThat(Eras.getEra(script.getGrant().epoch())).isEqualTo(2);
  }

  private static void forceRoster(ScriptedCluster script, Machine machine) {
    script.cluster.history.setLossPermitted(true);
    AdminResult result = executeCommand(script, machine, FORCE);
    assertThat(result.succeeded()).as(result.detail()).isTrue();
    script.cluster.invariants.add(new FencedPostsHaveNoEffect(script.cluster.getRoster()));
  }

  private static void assertRefusal(
      ScriptedCluster script, Machine machine, AdminCommand command, String expectedCause) {
    AdminResult result = executeCommand(script, machine, command);
    assertThat(result.succeeded()).isFalse();
    assertThat(result.detail()).contains(expectedCause);
    assertThat(script.cluster.getRoster().version()).isOne();
  }

  static AdminResult executeCommand(ScriptedCluster script, Machine machine, AdminCommand command) {
    List<AdminResult> results = new ArrayList<>();
    machine.getProcess().getPost().executeAdminCommand(command, results::add);
    script.runUntil("the command ends", () -> !results.isEmpty());
    return results.get(0);
  }

  private static void restartMachines(List<Machine> machines) {
    machines.forEach(Machine::crashProcess);
    machines.forEach(Machine::startProcess);
  }

  private static void convergeSurvivors(ScriptedCluster script, List<Machine> survivors) {
    script.healAndConverge(
        script.cluster.getMachines().stream()
            .filter(machine -> !survivors.contains(machine))
            .toArray(Machine[]::new));
  }
}
