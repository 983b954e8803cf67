package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.HistoryStatus;

/** All posts start from disks without a history id, and must agree on one. */
class ConversionTest {
  @Test
  void postThatWasOffAdoptsTheIdAlthoughItsBundleWasUpdated() {
    ScriptedCluster script = createStoppedCluster(5, 1);
    Machine absent = script.others.get(0);
    script.healAndConverge(absent);
    absent.configuredRoster = script.cluster.getRoster();

    assertOneConvertedHistory(script);
  }

  @Test
  void reinstalledPostAdoptsTheId() {
    ScriptedCluster script = createStoppedCluster(3, 1);
    script.owner.disk.clearAllFiles();

    assertOneConvertedHistory(script);
  }

  @Test
  void survivorsOfALostMajorityGetAnIdAfterAForcedRoster() {
    ScriptedCluster script = createStoppedCluster(5, 1);
    script.owner.startProcess();
    script.standby.startProcess();
    script.runForMillis(10_000);

    AdminCommand command = new AdminCommand.ForceRoster(List.of(), false);
    assertThat(ForcedRosterTest.executeCommand(script, script.owner, command).succeeded()).isTrue();
    script.healAndConverge(
        script.cluster.getMachines().stream()
            .filter(machine -> !machine.isUp())
            .toArray(Machine[]::new));

    assertThat(Histories.getHistory(script.standby).origin()).isEqualTo(History.Origin.CONVERSION);
    assertThat(script.getShownVersion(script.standby)).isPositive();
  }

  @Test
  void backupsFromBeforeTheConversionKeepLaterRevocationsAndAwaitARestore() {
    ScriptedCluster script = createStoppedCluster(3, 1);
    List<Machine> machines = script.cluster.getMachines();
    List<List<byte[]>> backups =
        machines.stream().map(machine -> machine.disk.copyDurableRecords()).toList();
    script.healAndConverge();
    ForcedRosterTest.executeCommand(
        script, script.owner, new AdminCommand.RevokeCredential("tablet"));
    long lostVersion = script.saveReport(script.owner).version();
    script.cluster.invariants.clear();
    for (Machine machine : machines) {
      machine.crashProcess();
      machine.configuredRoster = script.cluster.getRoster();
      machine.disk.restoreFileCopy(backups.get(machine.postId));
    }
    machines.forEach(Machine::startProcess);
    script.runForMillis(20_000);
    assertThat(machines)
        .map(Histories::getAwaitedCommand)
        .containsOnly(HistoryStatus.Command.RESTORE);

    Histories.restoreCluster(script, script.owner);

    assertThat(machines).allMatch(machine -> script.getShownVersion(machine) > lostVersion);
    assertThat(machines)
        .allMatch(
            machine -> machine.getProcess().getRoster().revokedCredentials().contains("tablet"));
  }

  static IntStream getSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("conversion.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void crashesAndOutagesLeaveOneIdAndEveryTrack(int seed) {
    ScriptedCluster script = createStoppedCluster(2 + seed % 5, seed);
    List<Machine> machines = script.cluster.getMachines();
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 12; step++) {
      machines.forEach(Machine::startProcess);
      script.runForMillis(random.nextInt(700));
      Machine target = machines.get(random.nextInt(machines.size()));
      switch (random.nextInt(4)) {
        case 0 -> script.isolateMachines(target);
        case 1 -> script.cluster.network.removeAllCuts();
        case 2 -> target.crashProcess();
        default -> machines.forEach(Machine::crashProcess);
      }
    }

    assertOneConvertedHistory(script);
  }

  private static ScriptedCluster createStoppedCluster(int postCount, long seed) {
    ScriptedCluster script = ScriptedCluster.createSatellites(postCount, seed);
    script.saveReport(script.owner);
    script.cluster.getMachines().forEach(machine -> machine.getProcess().getPost().stopCleanly());
    script.runForMillis(1_000);
    for (Machine machine : script.cluster.getMachines()) {
      machine.crashProcess();
      machine.disk.restoreRecords(Histories.removeHistory(machine.disk.copyDurableRecords()));
    }
    return script;
  }

  private static void assertOneConvertedHistory(ScriptedCluster script) {
    script.healAndConverge();
    History history = script.cluster.getRoster().history();
    assertThat(history.origin()).isEqualTo(History.Origin.CONVERSION);
    assertThat(script.cluster.getMachines()).map(Histories::getHistory).containsOnly(history);
    assertThat(script.cluster.getMachines())
        .allMatch(machine -> script.getShownVersion(machine) > 0);
  }
}
