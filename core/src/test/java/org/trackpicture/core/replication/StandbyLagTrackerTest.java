package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StandbyLagTrackerTest {
  @Test
  void clockStepMakesNoUnconfirmedStandbyCurrent() {
    FakeCluster cluster = FakeCluster.startWithCounts(5, 0);
    FakeShard shard = cluster.getShardOf("track");
    FakePost standby = cluster.getStandby(shard);
    cluster.runFor(5_000);
    cluster.isolatedIds.add(0);
    cluster.runFor(3_000);

    standby.clusterTimeErrorMillis = 10_000;
    cluster.runFor(500);

    assertThat(standby.dissemination.getStatus().shards().get(shard.shard).lagMillis())
        .isGreaterThanOrEqualTo(3_000);
  }
}
