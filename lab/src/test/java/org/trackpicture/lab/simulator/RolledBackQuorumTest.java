package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.HistoryStatus;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Result;

/** A quorum starts from old or empty disks, while another post has grants that it has forgotten. */
class RolledBackQuorumTest {
  @Test
  void quorumThatLostItsRecordsWaitsForTheRemainingVoter() {
    ScriptedCluster script = createCluster(5, 5);
    long savedVersion = script.saveReport(script.owner).version();
    List<Machine> machines = script.cluster.getMachines();
    machines.forEach(Machine::crashProcess);
    List<Machine> emptied = machines.stream().filter(machine -> machine != script.owner).toList();
    emptied.forEach(machine -> machine.disk.restoreFileCopy(List.of()));

    // The invariants fail if epoch 1 is granted again.
    emptied.forEach(Machine::startProcess);
    script.runForMillis(20_000);
    script.owner.startProcess();
    script.runForMillis(15_000);

    assertThat(machines).allMatch(machine -> script.getShownVersion(machine) == 0);
    restoreCluster(script);
    script.healAndConverge();
    assertThat(script.getShownVersion(script.standby)).isGreaterThan(savedVersion);
  }

  @Test
  void postSetsItsDataAsideOnlyIfAQuorumHasAnEarlierVersion() {
    ScriptedCluster script = createCluster(3, 3);
    Machine machine = script.cluster.getMachine(0);

    for (List<String> olderNames : List.of(List.of("p1"), List.of("p1", "p2"))) {
      AdminCommand command = new AdminCommand.SetAsideData("p0", olderNames);
      assertThat(ForcedRosterTest.executeCommand(script, machine, command).succeeded())
          .isEqualTo(olderNames.size() == 2);
    }
  }

  @Test
  void oldLogDoesNotResumeAfterTheSoleVoterAndItsPartnerLostTheirDisks() {
    ScriptedCluster script = createCluster(3, 1);
    List<Machine> machines = script.cluster.getMachines();
    String trackId = saveHomeTrack(script, machines.get(2));
    machines.get(2).crashProcess();
    script.runForMillis(10_000);
    saveTrack(script, trackId);
    script.cluster.invariants.clear();
    machines.forEach(Machine::crashProcess);
    machines.subList(0, 2).forEach(machine -> machine.disk.restoreRecords(List.of()));

    machines.forEach(Machine::startProcess);
    script.runForMillis(20_000);

    assertThat(machines).noneMatch(machine -> isShown(machine, trackId));
    restoreCluster(script);
    assertThat(machines).allMatch(machine -> isShown(machine, trackId));
  }

  @Test
  void oldLogOfALateNonVoterDoesNotResumeBesideARestoredQuorum() {
    ScriptedCluster script = createCluster(4, 3);
    List<Machine> voters = script.cluster.getMachines().subList(0, 3);
    Machine nonVoter = script.cluster.getMachine(3);
    List<List<byte[]>> backups = copyDisks(voters);
    restartCluster(script);
    String trackId = saveHomeTrack(script, nonVoter);
    nonVoter.crashProcess();
    script.runForMillis(10_000);
    saveTrack(script, trackId);
    script.cluster.invariants.clear();
    startFromBackups(script, backups);

    nonVoter.startProcess();
    script.runForMillis(20_000);

    assertThat(voters).noneMatch(machine -> isShown(machine, trackId));
    restoreCluster(script);
    assertThat(voters).allMatch(machine -> isShown(machine, trackId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nonVoterWithForgottenEpochsReplacesNoLaterGrant(boolean areDisksEmpty) {
    ScriptedCluster script = createCluster(4, 3);
    List<Machine> machines = script.cluster.getMachines();
    Machine voter = machines.get(0);
    Machine nonVoter = machines.get(3);
    // As the roster copy beside post.toml does.
    machines.forEach(machine -> machine.configuredRoster = script.cluster.getRoster());
    List<List<byte[]>> backups =
        areDisksEmpty ? Collections.nCopies(3, List.of()) : copyDisks(machines.subList(0, 3));
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      restartCluster(script);
    }
    String forgottenTrackId = saveHomeTrack(script, nonVoter);
    nonVoter.crashProcess();
    script.cluster.invariants.clear();
    startFromBackups(script, backups);
    restoreCluster(script);
    long savedVersion = script.saveReport(voter).version();

    nonVoter.startProcess();
    script.runForMillis(30_000);

    assertThat(Histories.getAwaitedCommand(nonVoter))
        .isEqualTo(HistoryStatus.Command.SET_ASIDE_DATA);
    assertThat(ScriptedCluster.getStatus(voter).history().foreignPeerIds()).containsExactly(3);
    assertThat(machines).noneMatch(machine -> isShown(machine, forgottenTrackId));
    Histories.setAsideData(script, nonVoter);
    assertThat(machines).map(script::getShownVersion).containsOnly(savedVersion);
    assertThat(ScriptedCluster.getStatus(voter).history()).isEqualTo(HistoryStatus.NORMAL);
    machines.forEach(Machine::crashProcess);
    machines.forEach(Machine::startProcess);
    script.runForMillis(20_000);
    assertThat(machines).allMatch(machine -> script.getShownVersion(machine) > savedVersion);
  }

  @Test
  void absentPostWithDataFromBeforeTheForkJoinsByItself() {
    ScriptedCluster script = createCluster(5, 5);
    List<Machine> machines = script.cluster.getMachines();
    Machine absent = machines.get(4);
    script.saveReport(script.owner);
    script.runForMillis(3_000);
    absent.crashProcess();
    script.runForMillis(10_000);
    List<List<byte[]>> backups = copyDisks(machines.subList(0, 4));
    long lostVersion = script.saveReport(machines.get(0)).version();
    script.runForMillis(3_000);
    script.cluster.history.setLossPermitted(true);
    startFromBackups(script, backups);
    assertThat(machines.subList(0, 4))
        .map(Histories::getAwaitedCommand)
        .containsOnly(HistoryStatus.Command.RESTORE);

    restoreCluster(script);
    script.healAndConverge();

    assertThat(machines)
        .map(Histories::getHistory)
        .containsOnly(script.cluster.getRoster().history());
    assertThat(script.getShownVersion(absent)).isGreaterThan(lostVersion);
  }

  @Test
  void voterThatMissedARestoreCompletesAStartOfThreeOfFour() {
    ScriptedCluster script = createCluster(4, 4);
    List<Machine> machines = script.cluster.getMachines();
    script.saveReport(script.owner);
    script.runForMillis(3_000);
    machines.get(3).crashProcess();
    script.runForMillis(10_000);
    script.cluster.history.setLossPermitted(true);
    startFromBackups(script, copyDisks(machines.subList(0, 3)));
    script.cluster.executeAdminCommand(
        machines.get(0), new AdminCommand.Restore(List.of("p3"), false));
    script.runForMillis(20_000);
    machines.forEach(Machine::crashProcess);

    machines.subList(1, 4).forEach(Machine::startProcess);
    script.runForMillis(30_000);

    assertThat(machines.subList(1, 4))
        .map(machine -> ScriptedCluster.getStatus(machine).state())
        .containsOnly(PostStatus.State.CONNECTED);
  }

  @Test
  void recoveryAtAReplacedMachineExceedsTheGenerationsOfTheOtherVoters() {
    ScriptedCluster script = createCluster(3, 3);
    List<Machine> machines = script.cluster.getMachines();
    script.saveReport(script.owner);
    script.runForMillis(3_000);
    List<List<byte[]>> backups = copyDisks(machines);
    script.cluster.invariants.clear();
    startFromBackups(script, backups);
    restoreCluster(script);
    long lostVersion = script.saveReport(script.owner).version();
    machines.forEach(Machine::crashProcess);
    machines.get(0).disk.clearAllFiles();
    machines
        .subList(1, 3)
        .forEach(machine -> machine.disk.restoreFileCopy(backups.get(machine.postId)));
    machines.forEach(Machine::startProcess);
    script.runForMillis(20_000);

    restoreCluster(script);

    assertThat(script.getShownVersion(script.owner)).isGreaterThan(lostVersion);
  }

  @Test
  void backupsFromBeforeAForcedRosterDoNotStartItsEraAgain() {
    ScriptedCluster script = createCluster(4, 4);
    List<Machine> survivors = script.cluster.getMachines().subList(0, 2);
    Machine survivor = survivors.get(0);
    script.saveReport(survivor);
    script.runForMillis(3_000);
    List<List<byte[]>> backups = copyDisks(survivors);
    script.cluster.getMachines().subList(2, 4).forEach(Machine::crashProcess);
    script.runForMillis(5_000);
    script.cluster.invariants.clear();
    // The command itself accepts the loss, so the era starts from these backups once.
    startFromBackups(script, backups);
    script.cluster.executeAdminCommand(survivor, new AdminCommand.ForceRoster(List.of(), false));
    script.runForMillis(20_000);
    long lostVersion = script.saveReport(survivor).version();

    survivors.forEach(machine -> machine.configuredRoster = survivor.getProcess().getRoster());
    startFromBackups(script, backups);

    assertThat(script.getShownVersion(survivor)).isZero();
    restoreCluster(script);
    assertThat(script.getShownVersion(survivor)).isGreaterThan(lostVersion);
  }

  @ParameterizedTest
  @CsvSource({"5, 2, 2", "5, 1, 2", "6, 3, 3", "6, 2, 3", "9, 2, 4"})
  void replacedVotersGrantNothingWithoutAMajorityOfTheMembers(
      int postCount, int voterCount, int replacedCount) {
    ScriptedCluster script = createCluster(postCount, voterCount);
    List<Machine> machines = script.cluster.getMachines();
    String trackId = saveHomeTrack(script, machines.get(postCount - 1));

    replaceVotersInPartition(script, replacedCount);
    script.cluster.network.removeAllCuts();
    script.runForMillis(20_000);
    if (ScriptedCluster.getStatus(machines.get(0)).state() == PostStatus.State.RECOVERING) {
      restoreCluster(script);
    }

    assertThat(machines).allMatch(machine -> isShown(machine, trackId));
    saveTrack(script, trackId);
    script.healAndConverge();
  }

  @Test
  void replacedVotersLearnTheGrantsOfOneReachableNonVoter() {
    ScriptedCluster script = createCluster(7, 2);
    List<Machine> machines = script.cluster.getMachines();
    machines.forEach(Machine::crashProcess);
    machines.subList(0, 2).forEach(machine -> machine.disk.clearAllFiles());

    machines.subList(0, 3).forEach(Machine::startProcess);
    script.runForMillis(20_000);
    restoreCluster(script);

    assertThat(script.saveReport(machines.get(0)).version()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void firstBootNeedsAMajorityOfTheMembers(int voterCount) {
    SimulatedCluster cluster = new SimulatedCluster(createLayout(6, voterCount), 1, null);
    Workload workload = new Workload(cluster);
    List<Machine> machines = cluster.getMachines();
    machines.subList(0, 3).forEach(Machine::startProcess);
    cluster.scheduler.runForMillis(30_000);
    assertThat(ScriptedCluster.getStatus(machines.get(0)).shards())
        .allMatch(shard -> shard.grant() == null);

    machines.get(3).startProcess();

    new Convergence(cluster, workload, machines.subList(0, 4)).requireConvergence();
    assertThat(cluster.getGrant(ScriptedCluster.SHARD).generation()).isZero();
    new Convergence(cluster, workload, machines).requireConvergence();
  }

  @Test
  void replacedMajorityOfTheMembersGrantsNoEpochAgain() {
    ScriptedCluster script = createCluster(5, 3);
    List<Machine> machines = script.cluster.getMachines();
    String trackId = saveHomeTrack(script, machines.get(4));

    replaceVotersInPartition(script, 3);
    script.cluster.network.removeAllCuts();
    script.runForMillis(10_000);

    assertThat(ScriptedCluster.getStatus(machines.get(0)).shards())
        .allMatch(shard -> shard.grant() == null);
    assertThat(machines)
        .map(Histories::getAwaitedCommand)
        .containsOnly(HistoryStatus.Command.RESTORE);
    assertThat(
            ForcedRosterTest.executeCommand(script, machines.get(0), new AdminCommand.Bootstrap())
                .detail())
        .contains("p3 has data");
    restoreCluster(script);
    assertThat(machines).allMatch(machine -> isShown(machine, trackId));
    script.healAndConverge();
  }

  @Test
  void mistakenBootstrapMixesNothingAndIsReportedUntilTheReplacedPostsRejoin() {
    ScriptedCluster script = createCluster(5, 3);
    List<Machine> machines = script.cluster.getMachines();
    String trackId = saveHomeTrack(script, machines.get(4));
    script.cluster.invariants.clear();
    replaceVotersInPartition(script, 3);
    assertThat(
            ForcedRosterTest.executeCommand(script, machines.get(0), new AdminCommand.Bootstrap())
                .succeeded())
        .isTrue();
    script.saveReport(machines.get(0));

    script.cluster.network.removeAllCuts();
    script.runForMillis(15_000);

    assertThat(machines)
        .map(machine -> isShown(machine, trackId))
        .containsExactly(false, false, false, true, true);
    assertThat(machines)
        .map(machine -> script.getShownVersion(machine) > 0)
        .containsExactly(true, true, true, false, false);
    assertThat(ScriptedCluster.getStatus(machines.get(0)).history().foreignPeerIds())
        .containsExactly(3, 4);
    assertThat(ScriptedCluster.getStatus(machines.get(4)).history().foreignPeerIds())
        .containsExactly(0, 1, 2);

    // The runbook's remedy.
    startFromBackups(script, Collections.nCopies(3, List.of()));
    restoreCluster(script);
    assertThat(machines)
        .map(ScriptedCluster::getStatus)
        .allMatch(status -> status.state() == PostStatus.State.CONNECTED)
        .allMatch(status -> status.history().equals(HistoryStatus.NORMAL))
        .flatMap(PostStatus::shards)
        .allMatch(shard -> shard.grant().generation() > 0);
    assertThat(machines).allMatch(machine -> isShown(machine, trackId));
    long savedVersion = script.saveReport(machines.get(0)).version();
    script.runForMillis(2_000);
    assertThat(machines).map(script::getShownVersion).containsOnly(savedVersion);
  }

  @Test
  void pairThatOutlivedARestoreOfTheQuorumResumesFromItsDisks() {
    ScriptedCluster script = createCluster(6, 3);

    String trackId = cutPowerAfterRestoreOfVoters(script);

    assertThat(isShown(script.owner, trackId)).as("the shard resumes").isTrue();
  }

  /** Returns a track that a pair of non-voters has saved between the restore and the power loss. */
  private static String cutPowerAfterRestoreOfVoters(ScriptedCluster script) {
    List<Machine> machines = script.cluster.getMachines();
    Machine owner = machines.get(3);
    int shard = owner.postId + 1;
    machines.subList(0, 3).forEach(voter -> voter.getProcess().getPost().setDraining(true));
    script.runUntil(
        "no voter is the standby", () -> script.cluster.getGrant(shard).standby().postId() > 2);
    saveHomeTrack(script, owner);
    Grant grant = script.cluster.getGrant(shard);
    assertThat(grant.standby().postId()).isGreaterThan(2);
    List<List<byte[]>> backups = copyDisks(machines.subList(0, 3));
    script.cluster.invariants.clear();
    script.runForMillis(3_000);
    startFromBackups(script, backups);
    restoreCluster(script);

    String trackId = script.workload.getTrackId(shard, 101);
    saveTrack(script, trackId);
    machines.forEach(Machine::crashProcess);
    machines.forEach(Machine::startProcess);
    script.runForMillis(30_000);
    return trackId;
  }

  private static void replaceVotersInPartition(ScriptedCluster script, int replacedCount) {
    List<Machine> voters = script.cluster.getMachines().subList(0, replacedCount);
    voters.forEach(Machine::crashProcess);
    voters.forEach(machine -> machine.disk.clearAllFiles());
    script.isolateMachines(voters.toArray(Machine[]::new));
    voters.forEach(Machine::startProcess);
    script.runForMillis(30_000);
  }

  /** Some delays leave the post with answers from a quorum of disks that were still empty. */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 3_000})
  void postThatIsCutOffDuringTheFirstStartDetectsNoRollback(long delayMillis) {
    SimulatedCluster cluster = new SimulatedCluster(createLayout(7, 7), 1, null);
    Workload workload = new Workload(cluster);
    List<Machine> machines = cluster.getMachines();
    machines.subList(0, 6).forEach(Machine::startProcess);
    cluster.scheduler.runForMillis(delayMillis);
    cluster.network.addCut(SimulatedNetwork.Cut.createPartition(List.of(5)));
    cluster.scheduler.runForMillis(20_000);
    machines.get(6).startProcess();
    cluster.scheduler.runForMillis(5_000);
    cluster.network.removeAllCuts();
    // Post 5 learns the grants from the only voter whose answer it lacks.
    cluster.network.addCut(SimulatedNetwork.Cut.createPartition(List.of(5, 6)));
    cluster.scheduler.runForMillis(5_000);
    cluster.network.removeAllCuts();
    new Convergence(cluster, workload, machines).requireConvergence();
    int generation = cluster.getGrant(1).generation();

    machines.forEach(Machine::crashProcess);
    machines.forEach(Machine::startProcess);

    new Convergence(cluster, workload, machines).requireConvergence();
    assertThat(cluster.getGrant(1).generation()).isEqualTo(generation + 1);
  }

  private static ClusterLayout createLayout(int postCount, int voterCount) {
    return new ClusterLayout(
        Collections.nCopies(postCount, LinkClass.LAN),
        voterCount,
        1,
        1,
        ClusterLayout.DEFAULT_EXPIRY_MILLIS,
        10,
        100);
  }

  private static ScriptedCluster createCluster(int postCount, int voterCount) {
    return new ScriptedCluster(createLayout(postCount, voterCount), 1);
  }

  private static void restartCluster(ScriptedCluster script) {
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.healAndConverge();
  }

  private static List<List<byte[]>> copyDisks(List<Machine> machines) {
    return machines.stream().map(machine -> machine.disk.copyDurableRecords()).toList();
  }

  private static void startFromBackups(ScriptedCluster script, List<List<byte[]>> backups) {
    List<Machine> machines = script.cluster.getMachines().subList(0, backups.size());
    machines.forEach(Machine::crashProcess);
    machines.forEach(machine -> machine.disk.restoreFileCopy(backups.get(machine.postId)));
    machines.forEach(Machine::startProcess);
    script.runForMillis(20_000);
  }

  /** Sends the command to a post that has the cluster's history, as the CLI does. */
  private static void restoreCluster(ScriptedCluster script) {
    Histories.restoreCluster(
        script,
        script.cluster.getMachines().stream()
            .filter(machine -> machine.isUp() && !Histories.getHistory(machine).isNone())
            .findFirst()
            .orElseThrow());
  }

  private static String saveHomeTrack(ScriptedCluster script, Machine home) {
    int shard = home.postId + 1;
    script.runUntil(
        "the post owns its home shard",
        () -> script.cluster.getGrant(shard).owner().postId() == home.postId);
    String trackId = script.workload.getTrackId(shard, 100);
    saveTrack(script, trackId);
    return trackId;
  }

  private static void saveTrack(ScriptedCluster script, String trackId) {
    assertThat(
            script.awaitResult(script.workload.submitReport(script.cluster.getMachine(0), trackId)))
        .isInstanceOf(Result.Saved.class);
  }

  private static boolean isShown(Machine machine, String trackId) {
    return machine.getProcess().getPicture().get(trackId) != null;
  }
}
