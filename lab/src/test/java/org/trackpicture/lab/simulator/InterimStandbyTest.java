package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.Request;
import org.trackpicture.lab.history.Limits;

/** Handoffs between the two fast posts of a cluster in which every pair needs a radio. */
class InterimStandbyTest {
  private static final int FAST_COUNT = 2;

  @ParameterizedTest
  @CsvSource({"1,true", "3,false"})
  void everyPairKeepsARadioDuringADrain(int radioCount, boolean sharesDomain) {
    SimulatedCluster cluster = startCluster(radioCount, sharesDomain, 500);
    List<Grant> grants = new ArrayList<>();
    cluster.invariants.add(
        new Invariant() {
          @Override
          public void onGrant(Grant grant) {
            grants.add(grant);
          }
        });

    cluster.getMachine(0).getProcess().getPost().setDraining(true);
    cluster.scheduler.runForMillis(15_000);

    assertThat(cluster.getMachine(0).getProcess().getPost().holdsRole()).isFalse();
    assertThat(grants)
        .allMatch(
            grant -> Math.max(grant.owner().postId(), grant.standby().postId()) >= FAST_COUNT);
  }

  @Test
  void handoffOfALargeShardWithARadioAsItsStandbyHasNoStall() {
    SimulatedCluster cluster = startCluster(1, true, 20_000);

    cluster.getMachine(0).getProcess().getPost().setDraining(true);

    assertThat(StallMeter.measureMaxStallMillis(cluster, cluster.getMachine(1), 20_000))
        .as("stall in ms")
        .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
  }

  /** Saves {@code trackCount} tracks in the home shard of the first post. */
  private static SimulatedCluster startCluster(
      int radioCount, boolean sharesDomain, int trackCount) {
    ClusterLayout layout =
        ClusterLayout.of(
            LoadedClusters.createLinks(LinkClass.SATELLITE, FAST_COUNT, radioCount),
            ClusterLayout.DEFAULT_EXPIRY_MILLIS);
    SimulatedCluster cluster =
        LoadedClusters.createWithFailureDomains(
            layout, post -> sharesDomain && post.id() < FAST_COUNT ? "shared" : post.name());
    Workload workload = new Workload(cluster);
    new Convergence(cluster, workload, cluster.getMachines()).requireConvergence();
    SplittableRandom random = new SplittableRandom(1);
    // At a higher rate, the plan would find the radio overloaded.
    for (int count = 0; count < trackCount; count += 200) {
      cluster.submitRequests(
          cluster.getMachine(0),
          Stream.<Request>generate(
                  () ->
                      workload.createReport(
                          "p0/" + new UUID(random.nextLong(), random.nextLong()), 0))
              .limit(200)
              .toList());
      cluster.scheduler.runForMillis(1_000);
    }
    cluster.scheduler.runForMillis(20_000);
    return cluster;
  }
}
