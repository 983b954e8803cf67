package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.testing.ExpectedFailure;

final class LivenessTest {
  private static final int SEED_COUNT = 8;

  @ParameterizedTest
  @EnumSource
  void everyShardKeepsSavingWhileOnePostFails(SingleFault fault) {
    assertThat(
            LongStream.range(0, SEED_COUNT)
                .mapToObj(
                    index ->
                        LivenessSimulation.runSeed(
                            index * SingleFault.values().length + fault.ordinal(), null))
                .filter(outcome -> outcome.failure() != null)
                .map(Simulation.Outcome::describeFailure))
        .isEmpty();
  }

  /** The first seeds have each kind of fault, and the others cut off the site in one direction. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 70, 86, 120})
  void everyShardKeepsSavingWithASiteAndBackupBearers(long seed) {
    assertThat(SiteSimulation.runSeed(seed, null).failure()).isNull();
  }

  @Test
  @ExpectedFailure(bug = "jammed-site-stalls", message = "saved no report of a healthy post")
  void everyShardKeepsSavingInASitesOutageWithJams() {
    assertThat(SiteSimulation.runSeed(570_291, null).failure()).isNull();
  }

  @Test
  void replacedStandbyWithASlowProcessorUnderstatesNoLag() {
    assertThat(LivenessSimulation.runSeed(100_129, null).failure()).isNull();
  }

  @Test
  void invariantFindsTheOnlyShardThatSavesNothing() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            ClusterLayout.of(
                Collections.nCopies(3, LinkClass.LAN), ClusterLayout.DEFAULT_EXPIRY_MILLIS),
            1,
            null);
    Workload workload = new Workload(cluster);
    new Convergence(cluster, workload, cluster.getMachines()).requireConvergence();
    cluster.invariants.add(new ShardsKeepSaving(cluster, 6000));
    for (int second = 0; second < 6; second++) {
      cluster.scheduler.runForMillis(1000);
      IntStream.of(0, 1, 3)
          .forEach(
              shard ->
                  workload.submitReport(cluster.getMachine(0), workload.getProbeTrackId(shard)));
    }
    assertThatThrownBy(() -> cluster.scheduler.runForMillis(5000))
        .hasMessageContaining("ShardsKeepSaving: shard 2 ");
  }
}
