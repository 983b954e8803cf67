package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.lab.cluster.LinkProfile;

/** Only a running process that started later may stop a post. */
class DuplicateProcessTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadProcessWithFastClockDoesNotStopItsSuccessor(boolean losesDisk) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Machine machine = script.others.get(0);
    Machine witness = script.others.get(1);
    machine.crashProcess();
    SimulatedNetwork.Cut partition = script.isolateMachines(machine, witness);
    machine.hasAmbiguousIncarnations = true;
    machine.wallOffsetMillis = 300_000;
    machine.startProcess();
    script.runForMillis(5_000);
    machine.crashProcess();
    if (losesDisk) {
      machine.disk.restoreRecords(List.of());
    }
    script.cluster.network.removeCut(partition);
    script.isolateMachines(witness);
    machine.clearFaults();
    awaitConnection(script, machine);
    SimulatedProcess process = machine.getProcess();

    script.cluster.network.removeAllCuts();
    script.runForMillis(10_000);

    assertThat(machine.isUp()).isTrue();
    assertThat(machine.getProcess().equals(process))
        .as("keeps its incarnation")
        .isEqualTo(!losesDisk);
    script.healAndConverge();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierProcessStopsWhenItsLinkReturns(boolean isRecovering) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Machine original = script.others.get(0);
    original.setMtuBytes(0);
    if (isRecovering) {
      original.crashProcess();
      original.startProcess();
    }
    script.runForMillis(5_000);
    Machine replacement = original.createSecondMachine();
    replacement.startProcess();
    awaitConnection(script, replacement);
    SimulatedProcess process = replacement.getProcess();

    original.clearFaults();
    script.runUntil("one process halts", () -> !original.isUp() || !replacement.isUp());
    script.runForMillis(10_000);

    assertThat(original.isUp()).isFalse();
    assertThat(replacement.getProcess()).isSameAs(process);
    awaitConnection(script, replacement);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadReplacementDoesNotStopReturningProcess(boolean hearsPeersLate) {
    ScriptedCluster script = ScriptedCluster.createPairs(3, 1);
    Machine original = script.others.get(0);
    original.setMtuBytes(0);
    script.runForMillis(5_000);
    Machine replacement = original.createSecondMachine();
    replacement.startProcess();
    awaitConnection(script, replacement);
    replacement.crashProcess();
    script.runForMillis(10_000);

    original.uplink.setMtuBytes(LinkProfile.MTU_BYTES);
    script.runForMillis(hearsPeersLate ? 10_000 : 0);
    original.clearFaults();
    script.runForMillis(10_000);

    assertThat(original.isUp()).isTrue();
    awaitConnection(script, original);
  }

  @Test
  void replacementThatWasCutOffStopsTheEarlierProcessOnItsReturn() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Machine original = script.others.get(0);
    original.setMtuBytes(0);
    script.runForMillis(30_000);
    Machine replacement = original.createSecondMachine();
    replacement.startProcess();
    awaitConnection(script, replacement);
    replacement.setMtuBytes(0);
    script.runForMillis(10_000);
    original.clearFaults();
    script.runForMillis(15_000);
    awaitConnection(script, original);

    replacement.clearFaults();
    script.runForMillis(30_000);

    assertThat(original.isUp()).isFalse();
    awaitConnection(script, replacement);
  }

  private static void awaitConnection(ScriptedCluster script, Machine machine) {
    script.runUntil(
        machine + " is connected",
        () -> ScriptedCluster.getStatus(machine).state() == PostStatus.State.CONNECTED);
  }
}
