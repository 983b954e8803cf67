package org.trackpicture.core.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.FakeShard;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/** Post 0 owns every shard and post 1 is its standby. */
class LogReplicationTest {
  private final FakeCluster cluster = FakeCluster.startWithCounts(6, 0);
  private final FakeShard shard = cluster.getShardOf("track");
  private final FakePost follower = cluster.getPost(5);
  private final Random random = new Random(1);

  private long sumCounts(String counterName) {
    return cluster.posts.stream().mapToLong(post -> post.getCount(counterName)).sum();
  }

  /** Tracks end and return, so that slots are freed and reused. */
  private void startLoad() {
    cluster.saveReports("track", 300);
    cluster.load =
        () -> {
          String trackId = "track" + random.nextInt(300);
          if (random.nextInt(20) == 0
              && !cluster.getShardOf(trackId).tracks.get(trackId).dropped()) {
            cluster.saveDrop(trackId);
          } else {
            cluster.saveReport(trackId);
          }
        };
    cluster.runFor(3_000);
  }

  /** Sequences an update that the owner sends to all, and that the standby does not save. */
  private TrackState forwardUnsavedUpdate() {
    TrackState saved = cluster.saveReport("track");
    cluster.runFor(1_000);
    cluster.stalledIds.add(1);
    long sentStateCount = cluster.getPost(0).getCount("picture_states_sent");
    TrackState unsaved = shard.sequenceUpdate("track", saved.observation(), Attributes.NONE, false);
    cluster.appendUpdates(shard, List.of(unsaved));
    cluster.runFor(1_000);
    assertThat(cluster.getPost(0).getCount("picture_states_sent")).isEqualTo(sentStateCount + 4);
    assertThat(cluster.posts).map(post -> post.shownById.get("track")).containsOnly(saved);
    return saved;
  }

  @Test
  void changesOfPairAndSourceSendNoTrackInFull() {
    startLoad();
    for (int round = 0; round < 6; round++) {
      for (FakeShard moved : cluster.shards) {
        cluster.assignPair(moved.shard, round % 4, (round + 1) % 4);
      }
      cluster.runFor(round % 2 == 0 ? 50 : 1_000);
    }
    cluster.cutPaths.add(Set.of(cluster.getStandby(shard).id, follower.id));
    cluster.runFor(2_000);

    cluster.stopLoadAndConverge(1_000);
    assertThat(sumCounts("picture_snapshot_states_received")).isZero();
    assertThat(sumCounts("picture_states_encoded"))
        .isEqualTo(cluster.shards.stream().mapToLong(each -> each.index).sum());
  }

  @Test
  void unsavedEntryIsShownOnceTheNextStandbyHasInstalledIt() {
    TrackState saved = forwardUnsavedUpdate();
    cluster.grantShard(shard.shard, 0, 2);
    cluster.runFor(1_000);
    assertThat(follower.shownById.get("track")).isEqualTo(saved);

    cluster.installShard(shard.shard);
    cluster.runFor(300);
    assertThat(follower.shownById.get("track")).isEqualTo(shard.tracks.get("track"));
  }

  @Test
  void unsavedEntryThatTheNextOwnerLacksIsNeverShown() {
    TrackState saved = forwardUnsavedUpdate();
    shard.position = shard.tail.removeLast().previous();
    shard.index--;
    shard.tracks.put("track", saved);
    cluster.stalledIds.clear();
    cluster.assignPair(shard.shard, 1, 2);
    cluster.saveReport("track");

    cluster.stopLoadAndConverge(1_000);
    assertThat(sumCounts("picture_snapshot_states_received")).isZero();
  }

  @Test
  void followersWaitAtTheProposedStandbyAlsoAfterASlowVote() {
    cluster.runFor(1_000);
    cluster.isolatedIds.add(1);
    cluster.runFor(3_500);
    Grant previous = shard.grant;
    cluster.grantShard(shard.shard, 0, 2);
    List<FakePost> followers = cluster.posts.subList(3, 6);
    for (FakePost post : followers) {
      post.staleGrants.put(shard.shard, previous);
      post.dissemination.getLogs().onProposal(shard.grant);
    }
    cluster.runFor(500);
    cluster.installShard(shard.shard);
    cluster.runFor(500);

    TrackState state = cluster.saveReport("track");
    cluster.runFor(cluster.delayMillis * 3 / 2);
    assertThat(followers).map(post -> post.shownById.get("track")).containsOnly(state);
  }

  @Test
  void entryThatTheOwnerFailsToDeliverIsFetched() {
    cluster.runFor(4_000);
    TrackState state =
        shard.sequenceUpdate("track", new Observation(1, 2, 3, 4, 5, 6), Attributes.NONE, false);
    cluster.cutPaths.add(Set.of(0, follower.id));
    cluster.saveEntries(shard, cluster.appendUpdates(shard, List.of(state)));
    cluster.cutPaths.clear();
    cluster.saveReport("track");

    cluster.stopLoadAndConverge(700);
    assertThat(follower.getCount("picture_fetches")).isEqualTo(1);
    assertThat(follower.getCount("picture_states_received")).isEqualTo(2);
  }

  @Test
  void shortOutageIsReplayedFromTheLog() {
    startLoad();
    cluster.isolatedIds.add(follower.id);
    cluster.runFor(5_000);
    cluster.isolatedIds.clear();

    cluster.stopLoadAndConverge(1_000);
    assertThat(sumCounts("picture_snapshot_states_received")).isZero();
  }

  @Test
  void followerContinuesTheLogAfterADifferenceAcrossEpochs() {
    cluster.saveReports("idle", 200);
    startLoad();
    cluster.isolatedIds.add(follower.id);
    cluster.runFor(20_000);
    cluster.shards.forEach(moved -> cluster.assignPair(moved.shard, 1, 2));
    cluster.runFor(20_000);
    cluster.isolatedIds.clear();
    cluster.runFor(1_000);
    cluster.load = () -> cluster.saveReports("track", 100);
    cluster.runFor(6_000);

    cluster.stopLoadAndConverge(1_000);
    assertThat(follower.getCount("picture_snapshot_states_received")).isEqualTo(300);
    assertThat(follower.getCount("picture_digests_compared"))
        .isGreaterThanOrEqualTo(FakeCluster.SHARD_COUNT);
  }

  @Test
  void followerWithAFullLinkDelaysNoOther() {
    startLoad();
    follower.downlinkFreeMillis = cluster.nowMillis + 8_000.0;
    cluster.runFor(5_000);

    assertThat(cluster.getPost(3).dissemination.getStatus().lagMillis()).isLessThan(600);
    assertThat(follower.dissemination.getStatus().lagMillis()).isGreaterThanOrEqualTo(5_000);
    cluster.stopLoadAndConverge(5_000);
  }

  @Test
  void snapshotArrivesWhileTheEntriesOfItsSourceFillTheLink() {
    cluster.isolatedIds.add(follower.id);
    cluster.saveReports("idle", 4_000);
    cluster.load = () -> cluster.saveReport("track");
    cluster.runFor(70_000);
    TrackState missed = cluster.saveReport("track");
    String busyId =
        IntStream.range(0, 100)
            .mapToObj(index -> "busy" + index)
            .filter(trackId -> cluster.getShardOf(trackId).shard != shard.shard)
            .findFirst()
            .orElseThrow();
    cluster.assignPair(cluster.getShardOf(busyId).shard, 1, 2);
    cluster.load =
        () -> {
          // Other traffic takes 99% of the downlink.
          follower.downlinkFreeMillis =
              Math.max(follower.downlinkFreeMillis, (double) cluster.nowMillis)
                  + 0.99 * FakeCluster.TICK_MILLIS;
          if (cluster.nowMillis % 100 < FakeCluster.TICK_MILLIS) {
            IntStream.range(0, 300).forEach(index -> cluster.saveReport(busyId));
          }
        };
    follower.downlinkFreeMillis = cluster.nowMillis + 35.0;
    cluster.isolatedIds.clear();

    cluster.runUntil(() -> follower.dissemination.getWatermark(shard.shard) == shard.index, 20_000);
    assertThat(follower.hasShown(missed)).isTrue();
    assertThat(follower.getCount("picture_snapshot_states_received")).isPositive();
  }

  @Test
  void ownerThatLacksProcessorTimeLetsItsStandbySendTheEntries() {
    startLoad();
    FakePost owner = cluster.getPost(0);
    owner.isOverloaded = true;
    cluster.runFor(1_000);
    long sentStateCount = owner.getCount("picture_states_sent");
    cluster.runFor(2_000);

    assertThat(owner.getCount("picture_states_sent")).isEqualTo(sentStateCount);
    assertThat(follower.dissemination.getStatus().lagMillis()).isLessThan(600);
    cluster.stopLoadAndConverge(1_000);
  }

  @Test
  void ownerIsCongestedOnlyWhileItsEntriesWaitForMostFollowers() {
    startLoad();
    LogReplication ownerLogs = cluster.getPost(0).dissemination.getLogs();
    follower.downlinkFreeMillis = cluster.nowMillis + 6_000.0;
    cluster.runFor(2_500);
    assertThat(ownerLogs.isCongested()).isFalse();

    cluster
        .posts
        .subList(2, 5)
        .forEach(post -> post.downlinkFreeMillis = cluster.nowMillis + 3_500.0);
    cluster.runFor(2_500);
    assertThat(ownerLogs.isCongested()).isTrue();

    cluster.stopLoadAndConverge(5_000);
    assertThat(ownerLogs.isCongested()).isFalse();
  }

  @Test
  void differenceFromAWrongBaseIsReplacedByAbsoluteStates() {
    cluster.saveReport("track");
    FakePost damaged = new FakePost(cluster, follower.id, FakeCluster.SATELLITE_KBPS);
    damaged.startPost(List.of());
    damaged.dissemination.installShard(shard.shard, 1, shard.index, 0, List.of());

    cluster.restartPost(follower.id, damaged.createCheckpoint());

    cluster.runUntilConverged(1_000);
    assertThat(follower.getCount("picture_replacing_snapshots")).isEqualTo(1);
  }

  @Test
  void auditReportsAnExtraTrackUntilItIsPastRetention() {
    TrackState extra =
        new TrackState(
            "track",
            1,
            1,
            0,
            new Observation(cluster.getWallMillis() / 100, 0, 0, 0, 0, 0),
            Attributes.NONE,
            false);
    cluster.restartPost(follower.id, List.of());
    follower.dissemination.installShard(shard.shard, 1, 0, 0, List.of(extra));
    cluster.restartPost(follower.id, follower.createCheckpoint());

    cluster.runFor(35_000);
    assertThat(follower.getCount("picture_digest_mismatches")).isPositive();
    assertThat(follower.getLiveTracks()).containsValue(extra);
    assertThat(follower.resubmittedRequests).contains(new Request.Restoration(extra, true));

    cluster.runUntilConverged(130_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entryThatFailsDecodingOrItsDigestIsNotShownAndLeadsToASnapshot(boolean isTruncated) {
    TrackState state =
        shard.sequenceUpdate("track", new Observation(1, 2, 3, 4, 5, 6), Attributes.NONE, false);
    LogEntry entry = cluster.appendUpdates(shard, List.of(state)).get(0);
    LogEntry damaged =
        new LogEntry(
            entry.previous(),
            entry.end(),
            0,
            1,
            false,
            Arrays.copyOf(entry.frame(), entry.frame().length - (isTruncated ? 1 : 0)));
    follower.dissemination.getLogs().addEntries(shard.shard, List.of(damaged));
    cluster.saveEntries(shard, List.of(entry));

    assertThat(follower.dissemination.getLogs().commitEntries(shard.shard, entry.end())).isFalse();
    assertThat(follower.shownById).isEmpty();
    cluster.runUntilConverged(1_000);
    assertThat(
            follower.getCount(
                isTruncated ? "picture_malformed_messages" : "picture_digest_mismatches"))
        .isEqualTo(1);
  }

  @Test
  void fastLinkThatCannotCarryTheLogsTakesCompactedStreamsUntilItCan() {
    FakeCluster small = FakeCluster.startWithPair(100_000, 100_000, 1_000);
    FakeShard busy = small.getShardOf("track");
    LogReplication slowLogs = small.getPost(2).dissemination.getLogs();
    small.load =
        () ->
            small.saveEntries(
                busy,
                small.appendUpdates(
                    busy,
                    random
                        .ints(600, 0, 800_000)
                        .mapToObj(
                            latitude ->
                                busy.sequenceUpdate(
                                    "track",
                                    new Observation(
                                        small.getWallMillis() / 100, latitude, 0, 0, 0, 0),
                                    Attributes.NONE,
                                    false))
                        .toList()));
    small.runUntil(() -> !slowLogs.isFollowing(), 60_000);
    assertThat(small.getPost(2).getCount("picture_fetches")).isZero();
    small.runFor(3_000);
    assertThat(small.getPost(2).dissemination.getStatus().lagMillis()).isLessThan(2_000);

    small.stopLoadAndConverge(2_000);
    small.runUntil(slowLogs::isFollowing, 15_000);
    small.saveReport("track");
    small.stopLoadAndConverge(2_000);
  }
}
