package org.trackpicture.core.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackState;

/** The decoder of a log has one live track at the replica's watermark. */
class ReplicaAuditTest {
  private static final LogPosition POSITION = new LogPosition(1, 10);
  private static final long VERSION_FLOOR = 5;

  private final FakeCluster cluster = FakeCluster.startWithCounts(3, 0);
  private final FakePost post = cluster.getPost(2);
  private final Replica replica = post.createEmptyReplica();
  private final TrackState live = cluster.saveReport("track");
  private final int shard = cluster.getShardOf("track").shard;
  private final ReplicatedLog log =
      new ReplicatedLog(cluster, post.counters, cluster.settings, post, replica, shard);
  private final ReplicaAudit audit = new ReplicaAudit(post.counters, replica, List.of(log));

  @BeforeEach
  void resetLog() {
    log.resetLog(
        POSITION, VERSION_FLOOR, new LogReader(cluster.settings.precision(), List.of(live)));
  }

  @Test
  void missingTrackIsRestored() {
    replica.advancePosition(shard, POSITION.index(), VERSION_FLOOR);

    audit.runDueTasks(cluster.nowMillis);

    assertThat(replica.findEntry("track").getState()).isEqualTo(live);
  }

  @Test
  void trackThatAStreamDroppedAfterTheWatermarkIsNotRestored() {
    replica.applyState(shard, null, live, POSITION.index());
    replica.advancePosition(shard, POSITION.index(), VERSION_FLOOR);
    replica.applyState(
        shard, replica.findEntry("track"), cluster.saveDrop("track"), ReplicaEntry.UNBOUNDED);
    cluster.runFor(10 * cluster.getTombstoneRetentionMillis());
    replica.collectTombstones(shard);
    assertThat(replica.findEntry("track")).as("collected tombstone").isNull();

    audit.runDueTasks(cluster.nowMillis);

    assertThat(replica.findEntry("track")).as("audited entry").isNull();
  }
}
