package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.replication.FakeCluster.SATELLITE_KBPS;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

class StreamTest {
  private final FakeCluster cluster = FakeCluster.startWithCounts(4, 1);
  private final FakePost satellite = cluster.getPost(2);
  private final FakePost radio = cluster.getPost(4);

  @Test
  void linkThatKeepsUpCarriesEveryVersion() {
    cluster.load = () -> cluster.saveReports("track", 3);
    cluster.runFor(5_000);
    cluster.load = () -> {};

    cluster.runUntilConverged(1_000);
    assertThat(cluster.posts).allMatch(post -> post.compactedStepCount == 0);
    assertThat(radio.getCount("picture_states_received")).isEqualTo(1_500);
  }

  @Test
  void lagIsNotUnderstatedOnceLateClusterTimeIsCorrected() {
    cluster.runUntilConverged(5_000);
    satellite.clusterTimeErrorMillis = -1_500;
    cluster.runFor(3_000);
    cluster.isolatedIds.add(satellite.id);
    cluster.runFor(1_000);
    long lagMillis = satellite.dissemination.getStatus().lagMillis();

    satellite.clusterTimeErrorMillis = 0;
    cluster.runFor(100);

    assertThat(satellite.dissemination.getStatus().lagMillis())
        .isGreaterThanOrEqualTo(lagMillis + 1_500);
  }

  @Test
  void outageCostsOneStatePerChangedTrackAndIsReportedAsLag() {
    cluster.saveReports("quiet", 500);
    cluster.runUntilConverged(5_000);
    cluster.isolatedIds.add(satellite.id);
    cluster.load = () -> cluster.saveReports("busy", 20);
    cluster.runFor(20_000);
    cluster.load = () -> {};
    assertThat(satellite.dissemination.getStatus().lagMillis()).isBetween(20_000L, 21_000L);

    cluster.isolatedIds.clear();
    cluster.runUntilConverged(1_000);

    assertThat(satellite.getCount("picture_states_received")).isEqualTo(500 + 20);
    assertThat(satellite.dissemination.getStatus().lagMillis()).isLessThan(1_000);
  }

  @Test
  void sourceChangeSendsOnlyTheTail() {
    cluster.saveReports("track", 1_000);
    cluster.runUntilConverged(5_000);
    cluster.cutPaths.add(Set.of(1, satellite.id));
    cluster.saveReports("track", 10);

    cluster.shards.forEach(shard -> cluster.assignPair(shard.shard, 1, 3));

    cluster.runUntilConverged(1_000);
    assertThat(satellite.getCount("picture_states_received")).isEqualTo(1_000 + 10);
  }

  @Test
  void cutOffRadiosGoQuietOnceTheyAgree() {
    FakeCluster mixed = FakeCluster.startWithCounts(6, 4);
    List<FakePost> radios = mixed.posts.subList(6, 10);
    mixed.saveReports("track", 5_000);
    mixed.runUntilConverged(20_000);
    mixed.isolatedIds.add(9);
    mixed.saveReports("track", 100);
    mixed.runUntilConverged(5_000);

    mixed.isolatedIds.clear();
    mixed.isolatedIds.addAll(Set.of(0, 1, 2, 3, 4, 5));
    mixed.runUntilConverged(30_000);
    mixed.runFor(20_000);
    radios.forEach(post -> post.receivedByteCount = 0);
    mixed.runFor(30_000);

    assertThat(radios).map(post -> post.receivedByteCount).allMatch(byteCount -> byteCount < 5_000);
  }

  @Test
  void framesBetweenUnsubscriptionAndNewSubscriptionDoNotReduceLag() {
    FakeCluster cluster = FakeCluster.startWithCounts(0, 5);
    FakePost subscriber = cluster.getPost(2);
    int shard = cluster.getShardOf("track").shard;
    FakePost source = cluster.getPost(1);
    cluster.saveReport("track");
    cluster.runFor(FakeCluster.TICK_MILLIS);
    // The frame with the track is in flight while the subscriber leaves the source and returns.
    cluster.isolatedIds.add(subscriber.id);
    cluster.grantShard(shard, 0, subscriber.id);
    cluster.installShard(shard);
    cluster.runFor(100);
    subscriber.dissemination.stopPublishing(shard);
    cluster.grantShard(shard, 0, source.id);
    cluster.installShard(shard);
    cluster.runFor(5_000);
    cluster.isolatedIds.clear();
    // The source gets only the unsubscription.
    subscriber.dissemination.runDueTasks();
    subscriber.links.deliverFirstMessage(source.id);
    cluster.saveReport("track");
    long savedMillis = cluster.nowMillis;

    for (int count = 0; count < 200; count++) {
      cluster.nowMillis += FakeCluster.TICK_MILLIS;
      source.dissemination.runDueTasks();
      source.links.deliverMessages();
    }

    assertThat(subscriber.shownById.get("track"))
        .isNotEqualTo(cluster.getSavedTracks().get("track"));
    assertThat(subscriber.dissemination.getStatus().shards().get(shard).lagMillis())
        .isGreaterThanOrEqualTo(cluster.nowMillis - savedMillis);
  }

  @Test
  void subscriptionWaitsAtStandbyThatHasNotInstalled() {
    cluster.saveReport("track");
    cluster.getPost(1).isRunning = false;
    cluster.shards.forEach(shard -> cluster.grantShard(shard.shard, 0, 3));
    cluster.runFor(1_000);
    assertThat(satellite.shownById).isEmpty();

    cluster.shards.forEach(shard -> cluster.installShard(shard.shard));

    cluster.runUntil(() -> satellite.shownById.containsKey("track"), 2 * FakeLinks.DELAY_MILLIS);
  }

  @Test
  void cutPathToStandbyIsBypassedThroughAnotherReplica() {
    cluster.cutPaths.add(Set.of(1, satellite.id));
    cluster.runFor(2_000);

    cluster.saveReports("track", 10);

    cluster.runUntilConverged(1_000);
    assertThat(satellite.dissemination.getStatus().lagMillis()).isLessThan(2_000);
  }

  @Test
  void replicasOfLostPairConvergeToTheNewestOne() {
    cluster.isolatedIds.addAll(Set.of(3, 4));
    cluster.saveReports("track", 10);
    cluster.runUntilConverged(1_000);

    cluster.getPost(0).isRunning = false;
    cluster.getPost(1).isRunning = false;
    cluster.isolatedIds.clear();

    cluster.runUntilConverged(15_000);
  }

  @Test
  void overloadedRadioServesWatchedTracksFirstAndStarvesNone() {
    radio.dissemination.setWatchedFilters(List.of(FakeCluster.createPrefixFilter("watched")));
    Random random = new Random(2);
    List<TrackState> savedStates = new ArrayList<>();
    cluster.load =
        () -> {
          cluster.saveReport("watched" + random.nextInt(20));
          for (int count = 0; count < 150; count++) {
            savedStates.add(
                cluster.saveReport(
                    "other" + random.nextInt(8_000), count % 2 == 0 ? Domain.AIR : Domain.SEA));
          }
        };
    cluster.runFor(20_000);

    PictureStatus status = radio.dissemination.getStatus();
    assertThat(getLongestSilenceMillis("watched")).isLessThan(2_000);
    assertThat(getLongestSilenceMillis("other")).isBetween(2_500L, 15_000L);
    assertThat(radio.shownById).hasSameSizeAs(cluster.getSavedTracks());
    assertThat(status.watchedLagMillis()).isLessThan(status.lagMillis());
    long oldestUnshownMillis =
        savedStates.stream()
            .filter(saved -> saved.version() > radio.shownById.get(saved.id()).version())
            .mapToLong(saved -> Precision.STANDARD.toMillis(saved.observation().time() + 1))
            .min()
            .orElseThrow();
    assertThat(status.lagMillis())
        .isGreaterThanOrEqualTo(cluster.getWallMillis() - oldestUnshownMillis);
  }

  @Test
  void trackThatHasLongWaitedIsSentWithItsNewestState() {
    cluster.saveReports("track", 200);
    cluster.runUntilConverged(2_000);
    cluster.isolatedIds.add(radio.id);
    cluster.load = () -> cluster.saveReports("track", 200);
    cluster.runFor(8_000);
    cluster.isolatedIds.clear();
    cluster.runFor(1_000);
    cluster.load = () -> {};
    cluster.saveDrop("track7");

    cluster.runUntilConverged(3_000);
  }

  @Test
  void busyRadioHoldsBackFrequentTracksAndReturnsToEveryVersionWhenIdle() {
    cluster.load = () -> cluster.saveReports("frequent", 100);
    cluster.runFor(5_000);
    long receivedCount = radio.getCount("picture_states_received");
    cluster.runFor(5_000);
    assertThat(radio.getCount("picture_states_received") - receivedCount)
        .isBetween(100L * 4, 100L * 13);

    cluster.load = () -> cluster.saveReports("frequent", 1);
    cluster.runFor(3_000);
    int compactedStepCount = radio.compactedStepCount;
    cluster.runFor(3_000);
    assertThat(radio.compactedStepCount).isEqualTo(compactedStepCount);
  }

  @Test
  void filterThatArrivesDuringCatchUpGetsItsTracksAndTheirUpdatesFirst() {
    cluster.saveReports("other", 15_000);
    cluster.saveReports("watched", 20);
    cluster.runFor(1_000);

    radio.dissemination.setWatchedFilters(List.of(FakeCluster.createPrefixFilter("watched")));
    cluster.runFor(1_000);
    assertThat(radio.shownById).containsKeys("watched0", "watched19");
    TrackState update = cluster.saveReport("watched0");
    cluster.runFor(1_000);

    assertThat(radio.shownById.get("watched0")).isEqualTo(update);
    assertThat(radio.shownById).hasSizeLessThan(10_000);
  }

  private long getLongestSilenceMillis(String idPrefix) {
    return radio.shownAtMillisById.entrySet().stream()
        .filter(shown -> shown.getKey().startsWith(idPrefix))
        .mapToLong(shown -> cluster.nowMillis - shown.getValue())
        .max()
        .orElseThrow();
  }

  @Test
  void malformedMessagesAreCountedAndEndTheirSessions() {
    satellite.dissemination.onMessage(0, new byte[0]);
    satellite.dissemination.onMessage(1, new byte[] {99});
    satellite.dissemination.onMessage(
        3, new Confirmer.Confirmation(FakeCluster.SHARD_COUNT, 1, 1, 0).toByteArray());
    cluster.saveReport("track");

    cluster.runUntilConverged(1_000);
    assertThat(satellite.getCount("picture_malformed_messages")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageAfterATruncatedOneIsNotDecodedAgainstTheOldState(boolean isRadio) {
    FakePost receiver = isRadio ? radio : satellite;
    FakePost source = cluster.getPost(isRadio ? radio.dissemination.getRelayId() : 1);
    List<TrackState> savedStates = new ArrayList<>(List.of(cluster.saveReport("track")));
    cluster.runUntilConverged(2_000);
    cluster.load =
        () -> {
          assertThat(savedStates).contains(receiver.shownById.get("track"));
          savedStates.add(cluster.saveReport("track"));
        };
    cluster.runFor(1_000);

    source.links.truncateNextMessage(receiver.id);
    cluster.runFor(2_000);

    cluster.load = () -> {};
    cluster.runUntilConverged(2_000);
    assertThat(receiver.getCount("picture_malformed_messages")).isEqualTo(1);
  }

  @Test
  void digestsMatchUnderCompaction() {
    cluster.saveReports("track", 3_000);
    Random random = new Random(3);
    cluster.load =
        () ->
            IntStream.range(0, 40)
                .forEach(count -> cluster.saveReport("track" + random.nextInt(3_000)));

    cluster.runFor(70_000);

    assertThat(radio.compactedStepCount).isPositive();
    assertThat(radio.getCount("picture_digests_compared"))
        .isGreaterThanOrEqualTo(2 * FakeCluster.SHARD_COUNT);
    assertThat(cluster.posts).allMatch(post -> post.getCount("picture_digest_mismatches") == 0);
  }

  @Test
  void trackThatACheckpointLacksIsRestoredAtTheStart() {
    FakeShard shard = cluster.getShardOf("lost");
    cluster.saveReport("lost");
    cluster.runUntilConverged(1_000);
    // A checkpoint that claims the watermark and lacks the track.
    FakePost damaged = new FakePost(cluster, radio.id, SATELLITE_KBPS);
    damaged.startPost(List.of());
    damaged.dissemination.installShard(shard.shard, 1, shard.index, shard.versionFloor, List.of());
    cluster.restartPost(radio.id, damaged.createCheckpoint());
    assertThat(radio.storedPicture).isEmpty();

    cluster.runUntilConverged(5_000);
  }

  @Test
  void correctionAsksTheOwnerToReplaceFalseTombstoneAndExtraTrack() {
    TrackState live = cluster.saveReport("track");
    FakeShard shard = cluster.getShardOf("track");
    TrackState falseTombstone = Replica.createTombstone(live, 44);
    String extraId =
        IntStream.range(0, 100)
            .mapToObj(index -> "extra" + index)
            .filter(id -> cluster.getShardOf(id).equals(shard))
            .findFirst()
            .orElseThrow();
    TrackState extra =
        new TrackState(extraId, 44, live.epoch(), 0, live.observation(), live.attributes(), false);
    cluster.runUntilConverged(1_000);
    FakePost damaged = new FakePost(cluster, radio.id, SATELLITE_KBPS);
    damaged.startPost(List.of());
    damaged.dissemination.installShard(
        shard.shard, 1, shard.index, 0, List.of(falseTombstone, extra));
    cluster.restartPost(radio.id, damaged.createCheckpoint());

    cluster.runFor(70_000);
    assertThat(radio.resubmittedRequests)
        .containsExactlyInAnyOrder(
            new Request.Restoration(falseTombstone, true), new Request.Restoration(extra, true));

    List<TrackState> repairs =
        List.of(live.withObservation(45, live.observation()), Replica.createTombstone(extra, 45));
    repairs.forEach(state -> shard.tracks.put(state.id(), state));
    shard.index += repairs.size();
    cluster.saveEntries(shard, cluster.appendUpdates(shard, repairs));
    cluster.runUntilConverged(2_000);
  }

  @Test
  void extraTrackAboveTheFloorIsDroppedOnceItIsPastRetention() {
    TrackState extra = cluster.saveReport("extra");
    cluster.runUntilConverged(1_000);
    List<byte[]> checkpoint = radio.createCheckpoint();
    // Only this checkpoint keeps the track, as if a defect had added it.
    cluster.getShardOf("extra").tracks.clear();
    cluster.posts.forEach(
        post -> cluster.restartPost(post.id, post.id == radio.id ? checkpoint : List.of()));
    cluster.shards.forEach(shard -> cluster.assignPair(shard.shard, 0, 1));
    cluster.runFor(70_000);
    assertThat(radio.getCount("picture_digest_mismatches")).isEqualTo(1);
    assertThat(radio.getLiveTracks()).containsValue(extra);
    assertThat(radio.resubmittedRequests).containsExactly(new Request.Restoration(extra, true));

    cluster.runFor(70_000);
    assertThat(radio.getLiveTracks()).isEmpty();
    long mismatchCount = radio.getCount("picture_digest_mismatches");
    cluster.runFor(130_000);

    assertThat(radio.getCount("picture_digest_mismatches")).isEqualTo(mismatchCount);
  }
}
