package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.replication.FakeCluster.RADIO_KBPS;
import static org.trackpicture.core.replication.FakeCluster.SATELLITE_KBPS;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.TrackState;

class RestartTest {
  private final FakeCluster cluster = FakeCluster.startWithCounts(5, 1);

  @Test
  void freshClusterWaitsForInstalledGrants() {
    FakeCluster fresh = new FakeCluster(SATELLITE_KBPS, SATELLITE_KBPS, RADIO_KBPS);
    fresh.runFor(20_000);
    fresh.shards.forEach(shard -> fresh.grantShard(shard.shard, 0, 1));
    fresh.runFor(20_000);
    assertThat(fresh.posts).noneMatch(post -> post.dissemination.isCaughtUp());

    fresh.shards.forEach(shard -> fresh.installShard(shard.shard));

    fresh.runUntil(
        () -> fresh.posts.stream().allMatch(post -> post.dissemination.isCaughtUp()), 1_000);
  }

  @Test
  void restartFromCheckpointFetchesOnlyLaterChanges() {
    FakePost radio = cluster.getPost(5);
    cluster.saveReports("track", 200);
    cluster.runFor(10_000);
    List<byte[]> checkpoint = radio.createCheckpoint();
    radio.isRunning = false;
    cluster.saveReports("track", 5);
    cluster.runFor(1_000);

    cluster.restartPost(radio.id, checkpoint);
    assertThat(radio.storedPicture).hasSize(200);
    assertThat(radio.shownById).isEmpty();

    cluster.runUntilConverged(3_000);
    assertThat(radio.compactedStepCount).isZero();
    assertThat(radio.getCount("picture_states_received")).isEqualTo(5);
  }

  @Test
  void restartedPostReportsTheDropsOfItsOutage() {
    FakePost restarted = cluster.getPost(5);
    cluster.saveReport("track");
    cluster.runUntilConverged(10_000);
    List<byte[]> checkpoint = restarted.createCheckpoint();
    restarted.isRunning = false;
    cluster.saveDrop("track");
    cluster.runFor(1_000);

    cluster.restartPost(restarted.id, checkpoint);
    cluster.runFor(10_000);
    assertThat(restarted.unknownDroppedIds).containsExactly("track");
  }

  @Test
  void oldDiskAndDeposedStandbyNeverShowTheOlderPicture() {
    FakePost restarted = cluster.getPost(2);
    FakeShard shard = cluster.getShardOf("track");
    cluster.saveReport("track");
    cluster.runUntilConverged(1_000);
    List<byte[]> oldDisk = restarted.createCheckpoint();
    Grant deposedGrant = shard.grant;
    restarted.isRunning = false;
    cluster.getPost(1).staleGrants.put(shard.shard, deposedGrant);
    cluster.grantShard(shard.shard, 0, 3);
    cluster.installShard(shard.shard);
    TrackState newest = cluster.saveReport("track");

    restarted.staleGrants.put(shard.shard, deposedGrant);
    cluster.restartPost(restarted.id, oldDisk);
    restarted.dissemination.onMessage(
        1, new Confirmer.Confirmation(shard.shard, deposedGrant.epoch(), 1, 0).toByteArray());
    cluster.runFor(20_000);
    assertThat(restarted.shownById).isEmpty();
    assertThat(restarted.dissemination.isCaughtUp()).isFalse();

    restarted.staleGrants.clear();
    cluster.runUntil(() -> !restarted.shownById.isEmpty(), 1_000);
    assertThat(restarted.shownById.values()).containsExactly(newest);
    assertThat(restarted.getCount("picture_states_received")).isEqualTo(1);
  }

  @Test
  void standbyThatKnowsALaterGrantDoesNotConfirm() {
    cluster.grantShard(0, 0, 3);
    FakePost requester = cluster.getPost(2);
    requester.isRunning = false;
    double downlinkFreeMillis = requester.downlinkFreeMillis;

    cluster
        .getPost(1)
        .dissemination
        .onMessage(requester.id, new Confirmer.Request(0, 1, 0, false).toByteArray());
    assertThat(requester.downlinkFreeMillis).isEqualTo(downlinkFreeMillis);

    cluster
        .getPost(1)
        .dissemination
        .onMessage(requester.id, new Confirmer.Request(1, 1, 0, false).toByteArray());
    assertThat(requester.downlinkFreeMillis).isGreaterThan(downlinkFreeMillis);
  }

  @Test
  void radioWaitsWhileItsRelayIsBehindTheStandby() {
    FakePost radio = cluster.getPost(5);
    int relayId = radio.dissemination.getRelayId();
    List.of(0, 1, 2, 3).forEach(postId -> cluster.cutPaths.add(Set.of(postId, relayId)));
    cluster.saveReports("track", 50);

    cluster.restartPost(radio.id, List.of());
    cluster.runFor(5_000);
    assertThat(radio.dissemination.isCaughtUp()).isFalse();

    cluster.cutPaths.clear();
    cluster.runUntil(radio.dissemination::isCaughtUp, 10_000);
    assertThat(radio.getLiveTracks()).isEqualTo(cluster.getSavedTracks());
  }

  @Test
  void shardWithoutReachablePairIsWithheldAndDoesNotBlock() {
    FakePost restarted = cluster.getPost(2);
    cluster.assignPair(0, 3, 4);
    cluster.saveReports("track", 50);
    cluster.runUntilConverged(3_000);
    cluster.isolatedIds.addAll(Set.of(3, 4));

    cluster.restartPost(restarted.id, restarted.createCheckpoint());
    cluster.runUntil(restarted.dissemination::isCaughtUp, 5_000);

    assertThat(restarted.dissemination.getStatus().shards())
        .extracting(PictureStatus.Shard::withheld)
        .containsExactly(true, false, false, false);
    assertThat(restarted.shownById).hasSize(50 - cluster.shards.get(0).tracks.size());
    cluster.isolatedIds.clear();
    cluster.runUntilConverged(10_000);
  }
}
