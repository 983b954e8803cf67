package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.track.TrackState;

/** A partition separates a radio from its relay and both backups. Shard 0 saves on its side. */
class RetainedStreamTest {
  private static final int TRACK_COUNT = 2_000;

  private final FakeCluster cluster = FakeCluster.startWithCounts(7, 1);
  private final FakePost radio = cluster.getPost(7);
  private final Random random = new Random(1);
  private final List<Integer> relayAndBackupIds;
  private final List<Integer> otherIds;

  RetainedStreamTest() {
    cluster.runFor(1_000);
    relayAndBackupIds = radio.getRelayAndBackupIds();
    otherIds =
        cluster.posts.stream()
            .map(post -> post.id)
            .filter(postId -> !relayAndBackupIds.contains(postId))
            .toList();
    for (int shard = 0; shard < FakeCluster.SHARD_COUNT; shard++) {
      int index = shard == 0 ? 0 : 2;
      cluster.assignPair(shard, otherIds.get(index), otherIds.get(index + 1));
    }
    cluster.saveReports("track", TRACK_COUNT);
    cluster.runUntilConverged(10_000);
    cluster.load =
        () -> {
          String trackId = "track" + random.nextInt(TRACK_COUNT);
          cluster.saveReport(trackId);
          if (random.nextInt(5) == 0) {
            cluster.saveDrop(trackId);
          }
        };
    cluster.runFor(3_000);
    assertThat(radio.getRelayAndBackupIds()).isEqualTo(relayAndBackupIds);
  }

  private void runPartition() {
    cluster.partitionedIds.addAll(List.of(radio.id, otherIds.get(0), otherIds.get(1)));
    cluster.runFor(10_000);
    assertThat(radio.dissemination.getRelayId()).isIn(otherIds.get(0), otherIds.get(1));
    TrackState saved = cluster.saveReport(cluster.shards.get(0).tracks.keySet().iterator().next());
    cluster.runFor(2_000);
    assertThat(radio.shownById.get(saved.id()).version()).isGreaterThanOrEqualTo(saved.version());
  }

  /** Shard 0 has moved to the other relay and back. */
  private void endPartitionAndAssertOtherShardsWereKept() {
    cluster.partitionedIds.clear();
    cluster.runFor(3_000);
    cluster.stopLoadAndConverge(2_000);
    assertThat(radio.getCount("picture_source_changes")).isEqualTo(FakeCluster.SHARD_COUNT + 2);
  }

  @Test
  void radioReturnsToItsRelayAndKeepsItsBackups() {
    runPartition();

    endPartitionAndAssertOtherShardsWereKept();
    assertThat(radio.getRelayAndBackupIds()).isEqualTo(relayAndBackupIds);
  }

  @Test
  void backupContinuesIfTheRelayWasLostDuringThePartition() {
    runPartition();
    cluster.getPost(relayAndBackupIds.get(0)).isRunning = false;

    endPartitionAndAssertOtherShardsWereKept();
    assertThat(radio.getCount("picture_streams_resumed")).isEqualTo(1);
  }

  @Test
  void streamIsGivenUpIfTheQuorumMissesItsPostsToo() {
    runPartition();
    relayAndBackupIds.forEach(postId -> cluster.getPost(postId).isRunning = false);
    cluster.partitionedIds.clear();

    cluster.runFor(3_000);
    cluster.stopLoadAndConverge(3_000);
    assertThat(radio.getCount("picture_streams_restored")).isZero();
  }

  @Test
  void radioWithoutAQuorumKeepsTheBackupsOfItsRelay() {
    cluster.partitionedIds.addAll(List.of(radio.id, relayAndBackupIds.get(0), otherIds.get(0)));
    cluster.runFor(10_000);
    cluster.partitionedIds.clear();
    cluster.runFor(500);
    cluster.getPost(relayAndBackupIds.get(0)).isRunning = false;

    cluster.runFor(3_000);
    cluster.stopLoadAndConverge(2_000);
    assertThat(radio.dissemination.getRelayId()).isEqualTo(relayAndBackupIds.get(1));
    assertThat(radio.getCount("picture_source_changes")).isEqualTo(FakeCluster.SHARD_COUNT);
  }
}
