package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakeLinks;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.FakeShard;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/** Post 1 publishes every shard but {@link #MOVED_SHARD}, which starts at post 2. */
class SubscriberGroupTest {
  private static final int MOVED_SHARD = 0;
  private static final int TRACK_COUNT = 8_000;
  private static final int SUBSCRIBER_COUNT = 7;

  private final FakeCluster cluster = FakeCluster.startWithCounts(SUBSCRIBER_COUNT + 1, 0);
  private final FakePost source = cluster.getPost(1);
  private final FakePost subscriber = cluster.getPost(3);
  private final FakeShard movedShard = cluster.shards.get(MOVED_SHARD);
  private final Random random = new Random(1);

  @BeforeEach
  void startLoad() {
    cluster.assignPair(MOVED_SHARD, 0, 2);
    cluster.saveReports("track", TRACK_COUNT);
    cluster.load = () -> cluster.saveReport("track" + random.nextInt(TRACK_COUNT));
    cluster.runFor(8_000);
  }

  /** Moves the shard to the source, after changing its tracks where no subscriber sees it. */
  private void moveShardWithUnpublishedChanges() {
    for (TrackState state : List.copyOf(movedShard.tracks.values())) {
      Observation last = state.observation();
      movedShard.sequenceUpdate(
          state.id(),
          new Observation(
              cluster.getWallMillis() / 100, random.nextInt(800_000), last.longitude(), 0, 0, 0),
          state.attributes(),
          false);
    }
    cluster.assignPair(MOVED_SHARD, 0, source.id);
  }

  @Test
  void addedShardIsSeededAndEncodedOnce() {
    long seededCount = source.getCount("picture_states_seeded");
    moveShardWithUnpublishedChanges();

    assertThat(source.measureSharingFactor(3_000)).isEqualTo(SUBSCRIBER_COUNT);
    assertThat(source.getCount("picture_states_seeded") - seededCount)
        .isEqualTo((long) SUBSCRIBER_COUNT * movedShard.tracks.size());
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void removedShardLeavesTheStreamSharedAndIsNoLongerSent() {
    cluster.assignPair(1, 0, 2);
    cluster.assignPair(2, 0, 2);
    assertThat(source.measureSharingFactor(3_000)).isEqualTo(SUBSCRIBER_COUNT);

    long encodedCount = source.getCount("picture_states_encoded");
    long startIndex = cluster.shards.get(3).index;
    cluster.runFor(40_000);

    assertThat(source.getCount("picture_states_encoded") - encodedCount)
        .isCloseTo(cluster.shards.get(3).index - startIndex, within(3L));
    assertThat(source.getCount("picture_codec_restarts")).isZero();
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void postWithoutShardsSharesItsFirstStream() {
    FakePost standby = cluster.getPost(4);
    cluster.assignPair(MOVED_SHARD, 0, standby.id);

    assertThat(standby.measureSharingFactor(2_000)).isEqualTo(SUBSCRIBER_COUNT);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void lateSubscribersFormTheirOwnGroupAndMergeWithTheOthers() {
    List<FakePost> latePosts = cluster.posts.subList(5, 8);
    latePosts.forEach(post -> post.staleGrants.put(MOVED_SHARD, movedShard.grant));
    moveShardWithUnpublishedChanges();
    cluster.runFor(500);
    latePosts.forEach(post -> post.staleGrants.clear());

    assertThat(source.measureSharingFactor(1_000)).isBetween(3.0, 4.0);
    // The two dictionaries differ in tracks that are idle, so the merge waits for 30 s.
    cluster.runFor(31_000);
    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void watermarkOfAddedShardFollowsItsLastInitialEntry() {
    cluster.load = () -> {};
    cluster.runFor(1_000);
    moveShardWithUnpublishedChanges();
    cluster.stalledIds.add(source.id);
    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT);

    int messageCount = 0;
    for (; subscriber.dissemination.getWatermark(MOVED_SHARD) < movedShard.index; messageCount++) {
      source.links.deliverFirstMessage(subscriber.id);
    }

    assertThat(messageCount).isGreaterThan(5);
    assertThat(subscriber.getLiveTracks()).isEqualTo(cluster.getSavedTracks());
  }

  @Test
  void memberThatLeavesBeforeTheInitialEntriesAreSentStillGetsThem() {
    moveShardWithUnpublishedChanges();
    cluster.runFor(FakeLinks.DELAY_MILLIS / 2);
    // No frame is sent while no member has capacity.
    cluster.posts.stream()
        .filter(post -> post != source)
        .forEach(post -> post.downlinkFreeMillis = cluster.nowMillis + 1_000.0);
    cluster.runFor(400);
    cluster.cutPaths.add(Set.of(source.id, subscriber.id));
    cluster.runFor(100);
    cluster.cutPaths.clear();

    assertThat(source.getCount("picture_shared_stream_overruns")).isEqualTo(1);
    cluster.stopLoadAndConverge(4_000);
  }

  @Test
  void initialEntriesThatWouldFillTheUplinkGoToPrivateStreams() {
    cluster.load = () -> {};
    cluster.saveReports("extra", 20_000);
    cluster.runFor(8_000);
    source.linkKbps = 1_100;
    moveShardWithUnpublishedChanges();

    assertThat(source.measureSharingFactor(3_000)).isEqualTo(1);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void memberWithGrowingQueueLeavesAlthoughItsShardsKeepChanging() {
    subscriber.downlinkFreeMillis = cluster.nowMillis + 20_000.0;
    for (int round = 0; round < 6; round++) {
      cluster.assignPair(MOVED_SHARD, 0, round % 2 == 0 ? source.id : 2);
      cluster.runFor(1_000);
    }

    assertThat(source.getCount("picture_shared_stream_overruns")).isEqualTo(1);
    cluster.stopLoadAndConverge(20_000);
  }

  @Test
  void shardThatReturnsBeforeItsRemovalIsAppliedStaysSubscribed() {
    cluster.assignPair(1, 0, 2);
    cluster.runFor(40);
    cluster
        .posts
        .subList(5, 8)
        .forEach(post -> post.staleGrants.put(1, cluster.shards.get(1).grant));
    cluster.assignPair(1, 0, source.id);
    cluster.runFor(2_000);
    cluster.posts.forEach(post -> post.staleGrants.clear());
    cluster.runFor(2_000);

    cluster.stopLoadAndConverge(2_000);
  }
}
