package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

class UnsentChangesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void digestIncludesTrackWhoseTombstoneWasCollectedBeforeItWasSent(boolean isCompacted) {
    FakeCluster cluster = FakeCluster.startWithCounts(3, 0);
    int shard = cluster.getShardOf("a").shard;
    TrackState live = cluster.saveReport("a");
    TrackState tombstone = cluster.saveDrop("a");
    Replica replica = cluster.getPost(2).createEmptyReplica();
    replica.applyState(shard, null, tombstone, 2);
    TrackEncoder encoder = new TrackEncoder(Precision.STANDARD);
    encoder.seedTrack(live);
    Subscription subscription = new Subscription(shard, 0, 0);
    UnsentChanges unsent = new UnsentChanges(encoder, unused -> subscription, entry -> null);
    if (isCompacted) {
      unsent.addEntry(replica.findEntry("a"), Priority.WIDE, 0);
    } else {
      unsent.addChange(replica.findEntry("a"), tombstone, Priority.WIDE, 0);
    }

    cluster.runFor(cluster.getTombstoneRetentionMillis() + 1_000);
    replica.advancePosition(shard, 2, tombstone.version());
    replica.collectTombstones(shard);

    assertThat(replica.findEntry("a")).isNull();
    assertThat(unsent.computeDigest(replica, shard)).isEqualTo(ShardDigests.hashState(live));
    assertThat(unsent.computeDigest(replica, (shard + 1) % FakeCluster.SHARD_COUNT)).isZero();
  }
}
