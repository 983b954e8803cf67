package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakeLinks;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

class SeedingTest {
  private static final int TRACK_COUNT = 20_000;

  private final FakeCluster cluster = FakeCluster.startWithCounts(5, 1);
  private final FakePost radio = cluster.getPost(5);
  private final Random random = new Random(1);
  private long firstLoadByteCount;

  private void moveTracks(int count) {
    for (int remaining = count; remaining > 0; remaining--) {
      String trackId = "track" + random.nextInt(TRACK_COUNT);
      TrackState state = cluster.getShardOf(trackId).tracks.get(trackId);
      Observation last = state.observation();
      cluster.saveUpdate(
          trackId,
          new Observation(
              cluster.getWallMillis() / 100,
              last.latitude() + random.nextInt(3),
              last.longitude(),
              last.altitude(),
              0,
              0),
          state.attributes(),
          random.nextInt(500) == 0);
    }
  }

  private long getSeededCount() {
    return cluster.posts.stream().mapToLong(post -> post.getCount("picture_states_seeded")).sum();
  }

  private FakePost loadRadioAndGetRelay() {
    cluster.saveReports("track", TRACK_COUNT);
    cluster.runUntilConverged(30_000);
    firstLoadByteCount = radio.receivedByteCount;
    cluster.load = () -> moveTracks(50);
    cluster.runFor(15_000);
    return cluster.getPost(radio.dissemination.getRelayId());
  }

  @Test
  void newRelayContinuesFromTheStatesThatTheRadioHolds() {
    cluster.isolatedIds.add(loadRadioAndGetRelay().id);
    cluster.runFor(2_000);
    long receivedByteCount = radio.receivedByteCount;
    cluster.runFor(3_000);

    cluster.stopLoadAndConverge(30_000);
    assertThat(getSeededCount()).isGreaterThan(TRACK_COUNT * 3 / 4);
    assertThat(radio.receivedByteCount - receivedByteCount).isLessThan(firstLoadByteCount / 2);
  }

  @Test
  void relayThatIsLostDuringTheExchangeIsReplacedAgain() {
    FakePost first = loadRadioAndGetRelay();
    cluster.isolatedIds.add(first.id);
    cluster.runUntil(() -> radio.dissemination.getRelayId() != first.id, 10_000);
    cluster.runFor(FakeLinks.DELAY_MILLIS / 2);
    assertThat(getSeededCount()).isZero();

    cluster.isolatedIds.clear();
    cluster.isolatedIds.add(radio.dissemination.getRelayId());
    cluster.runFor(10_000);

    cluster.stopLoadAndConverge(30_000);
    assertThat(getSeededCount()).isPositive();
  }

  @Test
  void blockWithAWrongStateIsRejected() {
    ShardReplica source = new ShardReplica();
    ShardReplica subscriber = new ShardReplica();
    for (int index = 0; index < 1_000; index++) {
      TrackState state = cluster.saveReport("track" + index);
      source.getEntries().add(new ReplicaEntry(0, index, state, 1));
      subscriber.getEntries().add(new ReplicaEntry(0, index, state, 1));
    }
    TrackState held = subscriber.getEntries().get(7).getState();
    source
        .getEntries()
        .get(7)
        .setState(
            new TrackState(
                held.id(),
                held.version(),
                1,
                0,
                new Observation(1, 2, 3, 4, 5, 6),
                held.attributes(),
                false));
    Inventory offered = Inventory.fromReplica(subscriber);

    Inventory matched = Inventory.fromOffer(offered.createOffer(0), source, new StateHistory());
    int[] skippedIndexes = matched.findSkippedIndexes(state -> false);

    assertThat(skippedIndexes.length).isIn(64, 1_000 % 64);
    assertThat(matched.getSeedStates(skippedIndexes))
        .isEqualTo(offered.getSeedStates(skippedIndexes))
        .doesNotContain(held);
  }

  @Test
  void statesWithEqualFingerprintsAreResolvedInTheSubscribersOrder() {
    ShardReplica source = new ShardReplica();
    ShardReplica subscriber = new ShardReplica();
    for (int index = 0; index < 5_000; index++) {
      TrackState state = cluster.saveReport("track" + index);
      source.getEntries().add(0, new ReplicaEntry(0, index, state, 1));
      subscriber.getEntries().add(new ReplicaEntry(0, index, state, 1));
    }
    Inventory offered = Inventory.fromReplica(subscriber);
    InventoryMessage.Offer offer = offered.createOffer(0);
    assertThat(IntStream.of(offer.fingerprints()).distinct().count()).isLessThan(4_995);

    Inventory matched = Inventory.fromOffer(offer, source, new StateHistory());

    assertThat(matched.findSkippedIndexes(state -> false)).isEmpty();
    int[] evenIndexes = IntStream.range(0, 2_500).map(index -> 2 * index).toArray();
    assertThat(matched.getSeedStates(evenIndexes)).isEqualTo(offered.getSeedStates(evenIndexes));
  }

  @Test
  void seedWithoutOfferIsMalformed() {
    radio.dissemination.onMessage(2, new InventoryMessage.Seed(0, new int[0]).toByteArray());

    assertThat(radio.getCount("picture_malformed_messages")).isEqualTo(1);
  }

  @Test
  void sortedNumbersSurviveAndTruncationIsMalformed() {
    for (int bound : new int[] {1, 50, 100_000, Integer.MAX_VALUE}) {
      for (int count : new int[] {0, 1, 100}) {
        int[] numbers = random.ints(count, 0, bound).sorted().toArray();
        byte[] bytes = SortedNumbers.write(numbers, new ByteWriter()).toByteArray();
        assertThat(SortedNumbers.read(new ByteReader(bytes))).isEqualTo(numbers);
      }
    }
    byte[] truncated = {3, 0, 1, 0b101};
    assertThatThrownBy(() -> SortedNumbers.read(new ByteReader(truncated)))
        .isInstanceOf(MalformedDataException.class);
  }
}
