package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.PostStatus;

/** All posts lose power, and the members of a pair start from old copies of their disks. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class CopiedDisksTest {
  private final int standbyCount;
  private final ScriptedCluster script;
  private final Machine other;

  CopiedDisksTest(int standbyCount) {
    this.standbyCount = standbyCount;
    script = ScriptedCluster.createLanGroups(standbyCount, 2 - standbyCount);
    other = script.outsidePair.get(0);
  }

  @Test
  void shardWithTwoFileCopiesStopsUntilForcedRecovery() {
    startFromOldDisks(script.members, SimulatedDisk::restoreBundleCopy);

    assertThat(script.cluster.getMachines())
        .allMatch(machine -> script.getShownVersion(machine) == 0);
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);

    script.cluster.history.setLossPermitted(true);
    script.cluster.executeAdminCommand(other, new AdminCommand.ForceRecover(List.of()));
    script.healAndConverge();
    assertThat(script.getShownVersion(other)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWithOneFileCopyRecoversByItself(boolean isWholeBundle) {
    long savedVersion =
        startFromOldDisks(
            List.of(script.owner),
            isWholeBundle ? SimulatedDisk::restoreBundleCopy : SimulatedDisk::restoreFileCopy);

    script.healAndConverge();

    assertThat(script.getShownVersion(other)).isGreaterThan(savedVersion);
  }

  @Test
  void copiesOfCleanlyStoppedDisksResumeByThemselves() {
    long savedVersion = script.saveReport(other).version();
    script.cluster.getMachines().forEach(machine -> machine.getProcess().getPost().stopCleanly());
    script.runForMillis(1_000);
    script.cluster.getMachines().forEach(CopiedDisksTest::moveToNewDisk);

    script.healAndConverge();

    assertThat(script.getShownVersion(other)).isGreaterThan(savedVersion);
  }

  @Test
  void survivorWithCopiedDiskCanForceARoster() {
    script.cluster.history.setLossPermitted(true);
    script.cluster.getMachines().forEach(CopiedDisksTest::moveToNewDisk);
    other.startProcess();
    script.runForMillis(15_000);

    script.cluster.executeAdminCommand(other, new AdminCommand.ForceRoster(List.of(), false));
    script.runForMillis(5_000);

    assertThat(other.getProcess().getRoster().getVoterCount()).isOne();
  }

  /** A power loss, and old images of both members, leave the same disks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startFromDisksNamesTheLastSavedTime(boolean areImagesOld) {
    script.cluster.invariants.clear();
    long startMillis = script.cluster.scheduler.getTrueWallMillis();
    assertThat(ScriptedCluster.getStatus(other).diskRecovery()).isNull();

    startFromOldDisks(areImagesOld ? script.members : List.of(), SimulatedDisk::restoreRecords);

    long crashMillis = script.cluster.scheduler.getTrueWallMillis() - 20_000;
    for (Machine machine : script.cluster.getMachines()) {
      PostStatus.DiskRecovery recovery = ScriptedCluster.getStatus(machine).diskRecovery();
      assertThat(recovery.shards()).contains(ScriptedCluster.SHARD);
      assertThat(recovery.lastSavedMillis()).isBetween(startMillis - 5_000, crashMillis);
    }
    script.runForMillis(script.cluster.settings.expiryMillis());
    assertThat(ScriptedCluster.getStatus(other).diskRecovery()).isNull();
  }

  @Test
  void oldCopiesOfCleanlyStoppedDisksDoNotResumeAlone() {
    long lostVersion =
        startFromCopiesOfEarlierStop(
            script, script.cluster.getMachines(), SimulatedDisk::restoreFileCopy);

    assertThat(script.getShownVersion(other)).isZero();

    // No disk holds the lost run's epochs, which the invariants would find decided twice.
    script.cluster.invariants.clear();
    Histories.restoreCluster(script, other);
    assertThat(script.getShownVersion(other)).isGreaterThan(lostVersion);
  }

  @Test
  void oldCopiesOfAllBundlesRaiseTheAlarmUntilARestoreGivesHigherVersions() {
    long lostVersion =
        startFromCopiesOfEarlierStop(
            script,
            script.cluster.getMachines(),
            (disk, records) -> {
              // No disk holds the lost run's epochs, which the invariants would find decided twice.
              script.cluster.invariants.clear();
              disk.restoreBundleCopy(records);
            });
    assertThat(script.cluster.getMachines())
        .allMatch(machine -> ScriptedCluster.getStatus(machine).diskRecovery() != null);
    History lostHistory = Histories.getHistory(other);

    Histories.restoreCluster(script, other);

    assertThat(script.cluster.getMachines())
        .allMatch(machine -> ScriptedCluster.getStatus(machine).diskRecovery() == null);
    assertThat(Histories.getHistory(other).id()).isNotEqualTo(lostHistory.id());
    assertThat(script.getShownVersion(other)).isGreaterThan(lostVersion);
  }

  @Test
  void diskThatWasSwitchedOffDoesNotResumeBesideAQuorumOfEmptyDisks() {
    ScriptedCluster small = ScriptedCluster.createLanGroups(standbyCount, 2 - standbyCount);
    List<Machine> machines = small.cluster.getMachines();
    small.saveReport(small.owner);
    small.standby.crashProcess();
    small.runForMillis(10_000);
    small.saveReport(small.owner);
    small.cluster.invariants.clear();
    machines.forEach(Machine::crashProcess);
    machines.stream()
        .filter(machine -> machine != small.standby)
        .forEach(machine -> machine.disk.restoreRecords(List.of()));

    machines.forEach(Machine::startProcess);
    small.runForMillis(20_000);

    assertThat(machines)
        .as("posts that show the old state")
        .allMatch(machine -> small.getShownVersion(machine) == 0);
  }

  @Test
  void eachRestoreOfOneBackupGetsHigherVersions() {
    script.saveReport(other);
    List<Machine> machines = script.cluster.getMachines();
    List<List<byte[]>> oldDisks =
        machines.stream().map(machine -> machine.disk.copyDurableRecords()).toList();
    script.cluster.invariants.clear();
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      long lostVersion = script.saveReport(other).version();
      machines.forEach(Machine::crashProcess);
      machines.forEach(machine -> machine.disk.restoreFileCopy(oldDisks.get(machine.postId)));
      machines.forEach(Machine::startProcess);
      script.runForMillis(20_000);

      Histories.restoreCluster(script, other);

      assertThat(script.getShownVersion(other)).isGreaterThan(lostVersion);
    }
  }

  @Test
  void diskThatWasSwitchedOffDoesNotResumeBesideARestoredQuorum() {
    ScriptedCluster large = ScriptedCluster.createLanGroups(standbyCount, 4 - standbyCount);
    List<Machine> machines = large.cluster.getMachines();
    large.saveReport(large.owner);
    machines.forEach(machine -> machine.getProcess().getPost().stopCleanly());
    large.runForMillis(1_000);
    machines.forEach(Machine::crashProcess);
    List<List<byte[]>> oldDisks =
        machines.stream().map(machine -> machine.disk.copyDurableRecords()).toList();
    large.healAndConverge(large.standby);
    large.saveReport(large.owner);
    machines.forEach(Machine::crashProcess);
    machines.stream()
        .filter(machine -> machine != large.standby)
        .forEach(machine -> machine.disk.restoreFileCopy(oldDisks.get(machine.postId)));

    // The restored posts write a checkpoint while they wait for the last voter.
    machines.stream().filter(machine -> machine != large.standby).forEach(Machine::startProcess);
    machines.forEach(machine -> machine.disk.requestCheckpoint());
    large.runForMillis(5_000);
    machines.forEach(Machine::crashProcess);

    for (int startCount = 0; startCount < 2; startCount++) {
      machines.forEach(Machine::startProcess);
      large.runForMillis(20_000);
      assertThat(machines).allMatch(machine -> large.getShownVersion(machine) == 0);
      machines.forEach(Machine::crashProcess);
    }
  }

  @Test
  void majorityOfOldBundleCopiesWaitsForTheRemainingVoter() {
    ScriptedCluster large = ScriptedCluster.createLanGroups(standbyCount, 4 - standbyCount);
    List<Machine> copied =
        large.cluster.getMachines().stream()
            .filter(machine -> machine != large.outsidePair.get(2))
            .toList();

    startFromCopiesOfEarlierStop(large, copied, SimulatedDisk::restoreBundleCopy);

    assertThat(copied).allMatch(machine -> large.getShownVersion(machine) == 0);
  }

  @Test
  void majorityOfCopiesCanForceARosterWithoutTheRemainingVoter() {
    ScriptedCluster large = ScriptedCluster.createLanGroups(standbyCount, 4 - standbyCount);
    long savedVersion = large.saveReport(large.owner).version();
    large.cluster.getMachines().forEach(CopiedDisksTest::moveToNewDisk);
    large.cluster.getMachines().stream()
        .filter(machine -> machine != large.outsidePair.get(2))
        .forEach(Machine::startProcess);
    large.runForMillis(15_000);

    large.cluster.executeAdminCommand(large.owner, new AdminCommand.ForceRoster(List.of(), false));
    large.runForMillis(20_000);

    assertThat(large.getShownVersion(large.owner)).isGreaterThan(savedVersion);
  }

  /** Returns the version of a saved update that the copies lack. */
  private static long startFromCopiesOfEarlierStop(
      ScriptedCluster script,
      List<Machine> machines,
      BiConsumer<SimulatedDisk, List<byte[]>> restorer) {
    script.saveReport(script.outsidePair.get(0));
    script.cluster.getMachines().forEach(machine -> machine.getProcess().getPost().stopCleanly());
    script.runForMillis(1_000);
    List<List<byte[]>> oldDisks =
        script.cluster.getMachines().stream()
            .map(machine -> machine.disk.copyDurableRecords())
            .toList();
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.healAndConverge();
    long savedVersion = script.saveReport(script.outsidePair.get(0)).version();

    script.cluster.getMachines().forEach(Machine::crashProcess);
    machines.forEach(machine -> restorer.accept(machine.disk, oldDisks.get(machine.postId)));
    machines.forEach(Machine::startProcess);
    script.runForMillis(20_000);
    return savedVersion;
  }

  private static void moveToNewDisk(Machine machine) {
    machine.crashProcess();
    machine.disk.restoreFileCopy(machine.disk.copyDurableRecords());
  }

  /** Returns the version of a saved update that the old disks lack. */
  private long startFromOldDisks(
      List<Machine> machines, BiConsumer<SimulatedDisk, List<byte[]>> restorer) {
    script.saveReport(other);
    script.runForMillis(3_000);
    List<List<byte[]>> oldDisks =
        machines.stream().map(machine -> machine.disk.copyDurableRecords()).toList();
    List<byte[]> otherRecords = other.disk.copyDurableRecords();
    long savedVersion = script.saveReport(other).version();
    script.cluster.getMachines().forEach(Machine::crashProcess);
    // The power fails before the third post has stored the update.
    if (!script.members.contains(other)) {
      other.disk.restoreRecords(otherRecords);
    }
    for (int index = 0; index < machines.size(); index++) {
      restorer.accept(machines.get(index).disk, oldDisks.get(index));
    }
    script.cluster.getMachines().forEach(Machine::startProcess);
    script.runForMillis(20_000);
    return savedVersion;
  }
}
