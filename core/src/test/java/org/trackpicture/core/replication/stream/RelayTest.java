package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.replication.FakeCluster.RADIO_KBPS;
import static org.trackpicture.core.replication.FakeCluster.SATELLITE_KBPS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.FakeShard;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackFilter;

class RelayTest {
  private final FakeCluster cluster = FakeCluster.startWithCounts(5, 2);
  private final FakePost radio = cluster.getPost(5);
  private final int firstRelayId = radio.dissemination.getRelayId();

  @Test
  void radiosGetDifferentRelaysAndHearOnlyThose() {
    // The backup reports its mirror once.
    cluster.runFor(1_000);
    radio.senderIds.clear();
    cluster.saveReports("track", 100);
    cluster.runUntilConverged(2_000);

    assertThat(firstRelayId).isNotIn(-1, 0, cluster.getPost(6).dissemination.getRelayId());
    assertThat(radio.senderIds).containsExactly(firstRelayId);
    assertThat(cluster.getPost(2).dissemination.getRelayId()).isEqualTo(-1);
  }

  @Test
  void relayIsKeptAcrossTheRadiosOwnOutage() {
    cluster.isolatedIds.add(radio.id);
    cluster.runFor(30_000);
    cluster.saveReports("track", 100);
    cluster.isolatedIds.clear();

    cluster.runUntilConverged(2_000);
    cluster.runFor(10_000);
    assertThat(radio.dissemination.getRelayId()).isEqualTo(firstRelayId);
  }

  @Test
  void relayComparesALargePictureOverSeveralPolls() {
    Replica replica = radio.createEmptyReplica();
    IntStream.range(0, 20_000)
        .forEach(
            index ->
                replica.applyState(
                    0,
                    null,
                    cluster
                        .shards
                        .get(0)
                        .sequenceUpdate(
                            "track" + index,
                            new Observation(1, 0, 0, 0, 0, 0),
                            Attributes.NONE,
                            false),
                    1));
    Subscription subscription = new Subscription(0, 0, 0);
    subscription.state = Subscription.State.COMPARING;
    TrackEncoder encoder = new TrackEncoder(Precision.STANDARD);
    UnsentChanges unsent = new UnsentChanges(encoder, shard -> subscription, entry -> null);
    ShardScanner scanner = new ShardScanner(replica, encoder, unsent, new WatchedFilters());
    scanner.restartScan(subscription, Subscription.State.COMPARING);

    List<Integer> stateCounts = new ArrayList<>();
    while (subscription.state == Subscription.State.COMPARING) {
      scanner.continueScans(true, 0, unused -> {});
      stateCounts.add(unsent.takeDueBatch(Integer.MAX_VALUE, 0, 0, 0).stateCount());
    }

    assertThat(stateCounts).containsExactly(8_000, 8_000, 4_000);
  }

  @Test
  void drainingRelayIsReplacedByAnIdleOne() {
    cluster.runFor(100);
    cluster.getPost(firstRelayId).isDraining = true;
    cluster.runFor(5_000);

    assertThat(radio.dissemination.getRelayId())
        .isNotIn(-1, firstRelayId, cluster.getPost(6).dissemination.getRelayId());
  }

  @Test
  void relayDeathDuringPrioritizedCatchUpMissesAndRepeatsNoTrack() {
    radio.dissemination.setWatchedFilters(
        List.of(
            new TrackFilter(
                0,
                0,
                200_000,
                800_000,
                TrackFilter.ANY_VALUE_MASK,
                TrackFilter.ANY_VALUE_MASK,
                "")));
    cluster.saveReports("track", 4_000);
    cluster.runUntilConverged(20_000);
    cluster.isolatedIds.add(radio.id);
    cluster.runFor(10_000);
    cluster.saveReports("track", 8_000);
    cluster.saveDrop("track7");
    cluster.runFor(10_000);
    cluster.isolatedIds.clear();
    cluster.runFor(1_500);
    long receivedCount = radio.getCount("picture_states_received");
    assertThat(receivedCount).isBetween(4_001L, 11_000L);

    cluster.getPost(firstRelayId).isRunning = false;

    cluster.runUntilConverged(30_000);
    assertThat(radio.dissemination.getRelayId()).isNotEqualTo(firstRelayId);
  }

  @Test
  void interruptedResyncKeepsItsCompletedShards() {
    cluster.saveReports("track", 8_000);
    cluster.runUntilConverged(30_000);
    cluster.restartPost(radio.id, List.of());
    cluster.runUntil(() -> radio.getCount("picture_states_received") > 4_500, 30_000);

    cluster.getPost(radio.dissemination.getRelayId()).isRunning = false;

    cluster.runUntilConverged(30_000);
    assertThat(radio.getCount("picture_states_received")).isLessThan(8_000 + 2_200);
  }

  @Test
  void restartedRelayIsReplacedWithoutTheDelay() {
    cluster.runFor(100);

    cluster.restartPost(firstRelayId, List.of());
    cluster.runFor(150);

    assertThat(radio.dissemination.getRelayId()).isNotIn(-1, firstRelayId);
  }

  @Test
  void radiosDoNotMoveToTheFirstPostThatCatchesUpInAColdStart() {
    for (FakePost post : cluster.posts.subList(2, cluster.posts.size())) {
      post.staleGrants.put(0, cluster.shards.get(0).grant);
      cluster.restartPost(post.id, List.of());
    }
    cluster.getPost(0).isDraining = true;
    cluster.runFor(1_000);
    int relayId = radio.dissemination.getRelayId();
    assertThat(radio.isEligible(relayId)).isFalse();

    cluster.runFor(30_000);

    assertThat(radio.dissemination.getRelayId()).isEqualTo(relayId);
    assertThat(radio.dissemination.getRelaySelector().getBackupIds()).containsOnly(-1);
  }

  @Test
  void relayFollowsTheLinkRate() {
    FakePost post = cluster.getPost(2);
    post.linkKbps = RADIO_KBPS;
    cluster.runFor(4_000);
    cluster.saveReports("track", 10);
    cluster.runUntilConverged(2_000);
    assertThat(post.dissemination.getRelayId()).isNotEqualTo(-1);

    post.linkKbps = SATELLITE_KBPS;
    cluster.runFor(1_000);
    post.senderIds.clear();
    cluster.saveReports("track", 10);
    cluster.runUntilConverged(2_000);
    assertThat(post.senderIds).containsExactly(0, 1);
  }

  @Test
  void radioStandbyOfAFastOwnerSendsNoEntries() {
    cluster.shards.forEach(shard -> cluster.assignPair(shard.shard, 0, radio.id));
    cluster.runFor(2_000);

    cluster.saveReports("track", 100);

    cluster.runUntilConverged(2_000);
    assertThat(radio.getCount("picture_states_sent")).isZero();
  }

  @Test
  void brigadeOfRadiosSubscribesAtTheStandbys() {
    FakeCluster radios = FakeCluster.startWithPair(RADIO_KBPS, RADIO_KBPS, RADIO_KBPS);

    radios.saveReports("track", 100);

    radios.runUntilConverged(2_000);
    assertThat(radios.posts).allMatch(post -> post.dissemination.getRelayId() == -1);
  }

  @Test
  void ownerThatBecomesARadioCatchesUpWhileItCreatesTracks() {
    FakePost owner = cluster.getPost(0);
    cluster.load =
        () -> {
          FakeShard shard =
              cluster.getShardOf(cluster.saveReport("track" + cluster.nowMillis).id());
          owner.dissemination.getLogs().commitEntries(shard.shard, shard.position);
        };
    cluster.runFor(1_000);

    owner.linkKbps = RADIO_KBPS;
    cluster.runFor(8_000);

    assertThat(owner.dissemination.getStatus().lagMillis()).isLessThan(2_000);
    cluster.stopLoadAndConverge(2_000);
  }
}
