package org.trackpicture.core.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.replica.Replica;

/** A follower lacks a saved entry, so the lag of its shard grows while other entries arrive. */
class LogRatesTest {
  private static final int SAMPLE_MILLIS = 500;

  private final FakeCluster cluster = FakeCluster.startWithCounts(3, 0);
  private final FakePost follower = cluster.getPost(2);
  private final Replica replica = follower.createEmptyReplica();
  private final ReplicatedLog log =
      new ReplicatedLog(cluster, follower.counters, cluster.settings, follower, replica, 0);
  private final LogRates rates = new LogRates(follower, List.of(log));
  private long entryIndex = 1;
  private boolean lacksProcessor;

  @BeforeEach
  void markShardCurrent() {
    replica.advanceAsOf(0, cluster.nowMillis, cluster.nowMillis);
  }

  @Test
  void followerLeavesTheLogsWhileEntriesFillItsLink() {
    receiveEntries(0.9, 6_000);

    assertThat(rates.followsLogs(follower.id)).isFalse();
  }

  @Test
  void followerKeepsTheLogsOfALateSourceAfterABurst() {
    receiveEntries(0.9, 3_500);
    receiveEntries(0.3, 4_000);

    assertThat(rates.followsLogs(follower.id)).isTrue();
  }

  @Test
  void followerThatLacksProcessorTimeKeepsTheLogs() {
    lacksProcessor = true;

    receiveEntries(0.9, 20_000);

    assertThat(rates.followsLogs(follower.id)).isTrue();
  }

  private void receiveEntries(double linkShare, int durationMillis) {
    byte[] frame = new byte[(int) (linkShare * follower.linkKbps * SAMPLE_MILLIS / Byte.SIZE)];
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += SAMPLE_MILLIS) {
      rates.trySample(lacksProcessor, cluster.nowMillis);
      LogPosition previous = new LogPosition(1, entryIndex);
      LogPosition end = new LogPosition(1, ++entryIndex);
      log.getStore().addEntry(new LogEntry(previous, end, 0, 0, false, frame), cluster.nowMillis);
      log.getStore().markSaved(end);
      cluster.nowMillis += SAMPLE_MILLIS;
    }
  }
}
