package org.trackpicture.core.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.track.ShardMap;

class ApplyQueueTest {
  private final FakeCluster cluster =
      new FakeCluster(new ShardMap(List.of(), 0, 32), FakeCluster.createLinkRates(6, 0));
  private final FakePost follower = cluster.getPost(5);

  @Test
  void backlogIsAppliedInTimeSlicesAndNotWhileMessagesAreReceived() {
    receiveBacklog(1, 500);

    follower.runDueTasks();

    assertThat(follower.shownById.size()).isBetween(1_500, 3_000);
    assertThat(follower.parallelRoundCount).isPositive();
    cluster.stopLoadAndConverge(1_000);
  }

  @Test
  void slowPostShortensItsRounds() {
    receiveBacklog(1, 500);
    follower.onShown = () -> cluster.nowMillis++;
    follower.runDueTasks();
    int firstCount = follower.shownById.size();

    follower.dissemination.getLogs().applyReceivedEntries();

    assertThat(follower.shownById.size() - firstCount).isBetween(1, firstCount / 2);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, true"})
  void backlogThatExceedsRetentionIsRequestedAgain(int updatesPerTrack, boolean expectsSnapshot) {
    receiveBacklog(updatesPerTrack, 61_000);

    cluster.stopLoadAndConverge(5_000);

    assertThat(follower.getCount("picture_snapshot_states_received") > 0)
        .isEqualTo(expectsSnapshot);
  }

  @Test
  void lateBacklogIsAppliedWithFewerIntermediatePositions() {
    receiveBacklog(4, 2_500);

    cluster.stopLoadAndConverge(1_000);

    assertThat(follower.getCount("picture_states_received")).isBetween(10_000L, 25_000L);
    assertThat(cluster.getPost(4).getCount("picture_states_received")).isEqualTo(40_000);
  }

  /** Leaves 10,000 tracks unapplied at the follower, which then applies 100 per millisecond. */
  private void receiveBacklog(int updatesPerTrack, long durationMillis) {
    cluster.shards.forEach(shard -> cluster.assignPair(shard.shard, 0, 1));
    cluster.runFor(1_000);
    AtomicInteger shownCount = new AtomicInteger();
    follower.onShown = () -> cluster.nowMillis += shownCount.incrementAndGet() % 100 == 0 ? 1 : 0;
    for (int round = 0; round < updatesPerTrack; round++) {
      cluster.saveReports("track", 10_000);
    }
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      cluster.nowMillis += 10;
      cluster.posts.forEach(post -> post.links.deliverMessages());
      cluster.posts.subList(0, follower.id).forEach(FakePost::runDueTasks);
    }
    assertThat(cluster.getPost(4).shownById).hasSize(10_000);
    assertThat(follower.shownById).isEmpty();
  }
}
