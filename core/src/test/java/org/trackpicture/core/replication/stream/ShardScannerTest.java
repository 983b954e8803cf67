package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

class ShardScannerTest {
  @Test
  void laterTombstoneIsNotOmittedAfterOlderOneFreedSeededSlot() {
    FakeCluster cluster = FakeCluster.startWithCounts(3, 0);
    int shard = cluster.getShardOf("a").shard;
    TrackState live = cluster.saveReport("a");
    Replica replica = cluster.getPost(2).createEmptyReplica();
    replica.applyState(shard, null, cluster.saveDrop("a"), 2);
    TrackEncoder encoder = new TrackEncoder(Precision.STANDARD);
    // Version 0 means that the subscriber holds the track, in a version that the source does not
    // know.
    encoder.seedTrack(live.withObservation(0, live.observation()));
    Subscription subscription = new Subscription(shard, 0, 0);
    subscription.state = Subscription.State.COMPARING;
    ShardScanner scanner =
        new ShardScanner(
            replica,
            encoder,
            new UnsentChanges(encoder, unused -> subscription, entry -> null),
            new WatchedFilters());

    scanner.restartScan(subscription, Subscription.State.COMPARING);
    scanner.continueScans(false, 0, unused -> {});

    assertThat(subscription.tryOmitTombstone(replica.findEntry("a"))).isFalse();
  }
}
