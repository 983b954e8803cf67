package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.replication.FakeCluster.RADIO_KBPS;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;

class SharedStreamTest {
  private static final int TRACK_COUNT = 300;
  private static final int SUBSCRIBER_COUNT = 4;

  private final FakeCluster cluster = FakeCluster.startWithCounts(5, 0);
  private final FakePost source = cluster.getPost(1);
  private final FakePost faulty = cluster.getPost(2);
  private final FakePost healthy = cluster.getPost(3);
  private final Random random = new Random(1);

  @BeforeEach
  void startLoad() {
    cluster.saveReports("track", TRACK_COUNT);
    cluster.runFor(500);
    cluster.load = this::saveUpdates;
    cluster.runFor(3_000);
  }

  /** Tracks end and return, so that each dictionary assigns its slots in its own order. */
  private void saveUpdates() {
    for (int count = 0; count < 5; count++) {
      String trackId = "track" + random.nextInt(TRACK_COUNT);
      if (random.nextInt(20) == 0 && !cluster.getShardOf(trackId).tracks.get(trackId).dropped()) {
        cluster.saveDrop(trackId);
      } else {
        cluster.saveReport(trackId);
      }
    }
  }

  @Test
  void sourceEncodesEachUpdateOnceAndDigestsMatch() {
    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT);

    cluster.runFor(70_000);

    assertThat(healthy.getCount("picture_digests_compared"))
        .isGreaterThanOrEqualTo(FakeCluster.SHARD_COUNT);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void subscriberLeavesDuringOutageAndRejoinsWithoutCostToOthers() {
    long receivedCount = healthy.getCount("picture_states_received");
    long startIndexSum = getIndexSum();
    cluster.isolatedIds.add(faulty.id);
    cluster.runFor(10_000);
    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT - 1);
    assertThat(faulty.dissemination.getStatus().lagMillis()).isGreaterThanOrEqualTo(11_000);

    cluster.isolatedIds.clear();
    cluster.runFor(3_000);

    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT);
    assertThat(healthy.getCount("picture_states_received") - receivedCount)
        .isBetween(getIndexSum() - startIndexSum - 20, getIndexSum() - startIndexSum + 20);
    cluster.stopLoadAndConverge(2_000);
  }

  private long getIndexSum() {
    return cluster.shards.stream().mapToLong(shard -> shard.index).sum();
  }

  @Test
  void subscriberWithGrowingQueueLeavesAndOthersStayCurrent() {
    faulty.linkKbps = 1_000;
    faulty.downlinkFreeMillis = cluster.nowMillis + 8_000.0;
    cluster.runFor(5_000);

    assertThat(source.getCount("picture_shared_stream_overruns")).isEqualTo(1);
    assertThat(healthy.dissemination.getStatus().lagMillis()).isLessThan(500);
    assertThat(faulty.dissemination.getStatus().lagMillis()).isGreaterThanOrEqualTo(5_000);
    cluster.runFor(6_000);
    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void sourceThatStallsKeepsItsMembers() {
    for (int tick = 0; tick < 150; tick++) {
      saveUpdates();
      cluster.nowMillis += FakeCluster.TICK_MILLIS;
    }
    cluster.runFor(500);

    assertThat(source.getCount("picture_shared_stream_overruns")).isZero();
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void flappingSubscriberRejoinsLessAndLessOften() {
    long joinCount = source.getCount("picture_shared_stream_joins");
    for (int round = 0; round < 15; round++) {
      cluster.isolatedIds.add(faulty.id);
      cluster.runFor(200);
      cluster.isolatedIds.clear();
      cluster.runFor(3_800);
    }

    assertThat(source.getCount("picture_shared_stream_joins") - joinCount).isBetween(1L, 5L);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void restartedSubscriberJoinsAlthoughItsDictionaryLacksIdleTracks() {
    cluster.saveReports("idle", 200);
    cluster.runFor(1_000);

    cluster.restartPost(faulty.id, faulty.createCheckpoint());
    cluster.runFor(10_000);
    assertThat(source.measureSharingFactor(1_000)).isLessThan(SUBSCRIBER_COUNT);
    cluster.runFor(22_000);

    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT);
    cluster.saveReports("idle", 200);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void streamIsSharedAgainAfterItsShardsChange() {
    cluster.assignPair(0, 0, 3);
    cluster.runFor(3_000);
    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT);

    cluster.assignPair(0, 0, 1);
    cluster.runFor(5_000);

    assertThat(source.measureSharingFactor(1_000)).isEqualTo(SUBSCRIBER_COUNT);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void manyPrivateStreamsJoinInSeveralRounds() {
    FakeCluster large = FakeCluster.startWithCounts(24, 0);
    FakePost standby = large.getPost(1);
    large.saveReports("track", 8_000);
    large.load = () -> large.saveReport("track" + random.nextInt(8_000));
    large.runFor(8_000);
    large.isolatedIds.add(standby.id);
    large.runFor(100);
    long joinCount = standby.getCount("picture_shared_stream_joins");

    large.isolatedIds.clear();
    // The first overrun doubles the delay to 2 s.
    large.runFor(1_900);
    assertThat(standby.getCount("picture_shared_stream_joins")).isEqualTo(joinCount);

    // Each admission round compares 2,500 slots per subscriber, which is 8 dictionaries here.
    List<Long> joinCountsByRound = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      large.runFor(200);
      joinCountsByRound.add(standby.getCount("picture_shared_stream_joins") - joinCount);
    }

    assertThat(joinCountsByRound).containsExactly(9L, 17L, 23L);
    large.load = () -> {};
    large.runUntilConverged(2_000);
  }

  @Test
  void sourceThatBecomesRadioContinuesWithPrivateStreams() {
    source.linkKbps = RADIO_KBPS;
    cluster.runFor(5_000);

    assertThat(source.measureSharingFactor(1_000)).isEqualTo(1);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void burstThatFillsTheSharedQueueIsCompacted() {
    for (int round = 0; round < 250; round++) {
      cluster.saveReports("track", TRACK_COUNT);
    }

    assertThat(source.getCount("picture_shared_stream_overruns")).isEqualTo(SUBSCRIBER_COUNT);
    cluster.stopLoadAndConverge(2_000);
  }

  @Test
  void retainedSlotsBeyondTheDictionaryAreMalformed() {
    faulty.dissemination.onMessage(
        source.id,
        new StreamMessage.RetainSlots(List.of(new StreamMessage.SlotRange(5, Integer.MAX_VALUE)))
            .toByteArray());

    assertThat(faulty.getCount("picture_malformed_messages")).isEqualTo(1);
  }
}
