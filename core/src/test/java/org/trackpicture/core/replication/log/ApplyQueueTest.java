package org.trackpicture.core.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.track.ShardMap;

class ApplyQueueTest {
  private static final int MAX_SHARD_TRACK_COUNT = 360;

  private final FakeCluster cluster =
      new FakeCluster(new ShardMap(List.of(), 0, 32), FakeCluster.createLinkRates(6, 0));
  private final FakePost follower = cluster.getPost(5);

  @Test
  void backlogIsAppliedInTimeSlicesAndNotWhileMessagesAreReceived() {
    receiveBacklog(1, 500);

    follower.runDueTasks();

    assertThat(follower.shownById.size()).isBetween(1_500, 3_000);
    assertThat(follower.computationCount).isPositive();
    cluster.stopLoadAndConverge(1_000);
  }

  @Test
  void slowPostShortensItsTurns() {
    receiveBacklog(1, 500);
    follower.onShown = () -> cluster.nowMillis++;
    follower.runDueTasks();
    int firstCount = follower.shownById.size();
    // The turns of all 32 shards have started together, and each poll finishes only one of them.
    assertThat(firstCount).isBetween(1, MAX_SHARD_TRACK_COUNT);
    while (follower.shownById.size() < 10_000) {
      int shownCount = follower.shownById.size();
      follower.dissemination.getLogs().applyReceivedEntries();
      assertThat(follower.shownById.size() - shownCount).isBetween(1, MAX_SHARD_TRACK_COUNT);
    }
    cluster.runUntilConverged(30_000);
    cluster.saveReports("other", 10_000);
    runWithoutFollower(500);

    follower.dissemination.getLogs().applyReceivedEntries();

    assertThat(follower.shownById.size() - 10_000).isBetween(1, firstCount / 2);
  }

  @Test
  void substituteFinishesDecodingBeforeItSendsASnapshot() {
    receiveBacklog(1, 500);
    follower.computationMillis = 3_600_000;
    follower.runDueTasks();
    cluster.isolatedIds.addAll(List.of(0, 1, 2, 3));

    cluster.restartPost(4, List.of());

    cluster.runUntil(() -> cluster.getPost(4).dissemination.getEntryCount() == 10_000, 60_000);
    assertThat(cluster.getPost(4).getCount("picture_digest_mismatches")).isZero();
  }

  @Test
  void pollDoesNotWaitForTheDecodingThreads() {
    receiveBacklog(1, 500);
    follower.computationMillis = 100;

    cluster.runFor(50);

    assertThat(follower.computationCount).isPositive();
    assertThat(follower.shownById).isEmpty();
    cluster.stopLoadAndConverge(1_000);
  }

  /** Snapshots, audits, previews and new epochs all need the reader that another thread has. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void postsWithUnfinishedDecodingServeOthersAndConverge(int seed) {
    Random random = new Random(seed);
    FakeCluster faulty =
        new FakeCluster(new ShardMap(List.of(), 0, 8), FakeCluster.createLinkRates(5, 1));
    faulty.shards.forEach(shard -> faulty.assignPair(shard.shard, 0, 1));
    faulty.runFor(1_000);
    for (FakePost post : faulty.posts) {
      post.computationMillis = 300;
      post.onShown = () -> faulty.nowMillis += random.nextInt(400) == 0 ? 16 : 0;
    }
    for (int step = 0; step < 60; step++) {
      faulty.saveReports("track", 400);
      faulty.runFor(random.nextInt(500));
      int postId = random.nextInt(5);
      int otherId = (postId + 1 + random.nextInt(4)) % 5;
      if (step % 3 == 0) {
        faulty.assignPair(random.nextInt(8), postId, otherId);
      } else if (faulty.shards.stream()
          .noneMatch(shard -> shard.grant.standby().postId() == postId)) {
        faulty.restartPost(postId, List.of());
      }
    }

    faulty.stopLoadAndConverge(30_000);

    assertThat(faulty.posts.subList(0, 5)).allMatch(post -> post.computationCount > 0);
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
    follower.diskRecords.addAll(follower.dissemination.getStoredPicture().takeAllRecords());
    cluster.restartPost(follower.id, follower.diskRecords);
    assertThat(Set.copyOf(follower.storedPicture))
        .isEqualTo(Set.copyOf(cluster.getSavedTracks().values()));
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
    runWithoutFollower(durationMillis);
    assertThat(cluster.getPost(4).shownById).hasSize(10_000);
    assertThat(follower.shownById).isEmpty();
  }

  private void runWithoutFollower(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      cluster.nowMillis += 10;
      cluster.posts.forEach(post -> post.links.deliverMessages());
      cluster.posts.subList(0, follower.id).forEach(FakePost::runDueTasks);
    }
  }
}
