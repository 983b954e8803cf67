package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A post under load is suspended on a machine whose uptime stops too. */
class SuspendedPostTest {
  private ScriptedCluster script = ScriptedCluster.createWithRadio(2);

  /**
   * The lag must be right before, at and after the correction. The phase of the peers' heartbeats
   * decides when that occurs, so seeds are tried until one has it within 250 ms.
   */
  @Test
  void postStatesItsLagOnceItsClusterTimeIsCorrected() {
    boolean isCorrected = false;
    for (long seed = 2; seed <= 20 && !isCorrected; seed++) {
      script = ScriptedCluster.createWithRadio(seed);
      Machine machine = script.cluster.getMachine(0);
      suspendUnderLoad(machine);
      runAndCheckLag(machine, 250);
      isCorrected = hasCorrectTime(machine);
      runAndCheckLag(machine, 1_250);
      assertThat(hasCorrectTime(machine)).as("corrected after 1.5 s with seed %d", seed).isTrue();
      script.runForMillis(3_750);
    }

    assertThat(isCorrected).as("cluster time is corrected 250 ms after a resume").isTrue();
  }

  private void runAndCheckLag(Machine machine, int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      script.runForMillis(10);
      for (Invariant invariant : script.cluster.invariants) {
        if (invariant instanceof LagIsReported lagCheck) lagCheck.checkLag(machine.getProcess());
      }
    }
  }

  private boolean hasCorrectTime(Machine machine) {
    long clusterMillis = ScriptedCluster.getStatus(machine).clusterTimeMillis();
    return Math.abs(clusterMillis - script.cluster.scheduler.getTrueWallMillis()) <= 1_000;
  }

  /** The other members save without it, so its confirmations from before the suspension are old. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void replacedStandbyStatesItsLagOnceItsClusterTimeIsCorrected(long seed) {
    ScriptedCluster satellites = ScriptedCluster.createSatellites(5, seed);
    satellites.runForMillis(30_000);
    Machine standby = satellites.standby;
    SimulatedNetwork.Cut outage = satellites.isolateMachines(standby);
    standby.getProcess().suspendForMillis(17_000);
    satellites.cluster.network.removeCut(outage);
    satellites.runUntil(
        "the cluster time is corrected",
        () ->
            satellites.cluster.scheduler.getTrueWallMillis()
                    - standby.getProcess().getPost().getClusterTimeMillis()
                < 1_000);
    satellites.isolateMachines(standby);
    satellites.runForMillis(100);

    assertThat(getLagMillis(standby)).isGreaterThanOrEqualTo(17_000);
  }

  /** Until a peer answers, the post cannot tell a suspension from a step of its clock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jumpOfTheWallClockCountsAsLagUntilAPeerAnswers(boolean isSuspension) {
    Machine machine = script.others.get(0);
    SimulatedNetwork.Cut outage = script.isolateMachines(machine);
    if (isSuspension) {
      machine.getProcess().suspendForMillis(17_000);
    } else {
      machine.wallOffsetMillis += 17_000;
    }
    script.runForMillis(100);
    assertThat(getLagMillis(machine)).isGreaterThanOrEqualTo(17_000);

    script.cluster.network.removeCut(outage);
    script.runForMillis(isSuspension ? 10_000 : 2_000);

    assertThat(getLagMillis(machine)).isLessThan(2_000);
  }

  @Test
  void correctionOfAFastClockHidesNoSuspension() {
    Machine machine = script.others.get(0);
    machine.wallOffsetMillis = 3_600_000;
    script.runForMillis(10_000);
    script.isolateMachines(machine);

    machine.wallOffsetMillis = 0;
    machine.getProcess().suspendForMillis(17_000);
    script.runForMillis(100);

    assertThat(getLagMillis(machine)).isBetween(17_000L, 19_000L);
  }

  private static long getLagMillis(Machine machine) {
    return ScriptedCluster.getStatus(machine)
        .picture()
        .shards()
        .get(ScriptedCluster.SHARD)
        .lagMillis();
  }

  @Test
  void reportThatWasAppliedDuringTheSuspensionIsNotAnsweredSuperseded() {
    suspendUnderLoad(script.cluster.getMachine(3));
    script.runForMillis(500);

    script.runForMillis(7_000);
  }

  private void suspendUnderLoad(Machine machine) {
    script.workload.startLoad(200);
    script.runForMillis(3_000);
    machine.getProcess().suspendForMillis(17_000);
  }
}
