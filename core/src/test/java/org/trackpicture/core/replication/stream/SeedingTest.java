package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakeLinks;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.FakeShard;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

class SeedingTest {
  private static final int TRACK_COUNT = 20_000;

  private final FakeCluster cluster = FakeCluster.startWithCounts(6, 1);
  private final FakePost radio = cluster.getPost(6);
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
    cluster.separatePairFromRelays(radio);
    cluster.saveReports("track", TRACK_COUNT);
    cluster.runUntilConverged(30_000);
    firstLoadByteCount = radio.receivedByteCount;
    cluster.load = () -> moveTracks(50);
    cluster.runFor(15_000);
    return cluster.getPost(radio.dissemination.getRelayId());
  }

  /** Cuts off the relay and the posts that mirror its stream. */
  private void isolateRelayAndBackups() {
    cluster.isolatedIds.addAll(radio.getRelayAndBackupIds());
  }

  @Test
  void fourthRelayContinuesFromTheStatesThatTheRadioHolds() {
    loadRadioAndGetRelay();
    isolateRelayAndBackups();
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
    isolateRelayAndBackups();
    cluster.runUntil(() -> radio.dissemination.getRelayId() != first.id, 10_000);
    cluster.runFor(FakeLinks.DELAY_MILLIS / 2);
    assertThat(getSeededCount()).isZero();

    cluster.isolatedIds.clear();
    cluster.isolatedIds.add(radio.dissemination.getRelayId());
    cluster.runFor(10_000);
    cluster.stopLoadAndConverge(30_000);

    assertThat(getSeededCount()).isPositive();
  }

  /** Returns the ids, after the radio has received the tracks. */
  private List<String> saveTracksWithLongIds(int count) {
    List<String> trackIds =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(count)
            .toList();
    trackIds.forEach(cluster::saveReport);
    cluster.runUntilConverged(30_000);
    cluster.runFor(3_000);
    radio.receivedByteCount = 0;
    return trackIds;
  }

  @Test
  void restartedRadioGetsNoIdAgainInANewGeneration() {
    List<String> trackIds = saveTracksWithLongIds(3_000);
    cluster.posts.forEach(
        post -> cluster.restartPost(post.id, post.id == radio.id ? radio.diskRecords : List.of()));
    for (FakeShard shard : cluster.shards) {
      shard.startGeneration(List.copyOf(shard.tracks.values()));
      cluster.assignPair(shard.shard, 0, 1);
    }
    trackIds.forEach(cluster::saveReport);
    cluster.isolatedIds.add(radio.id);
    cluster.runFor(3_000);
    cluster.isolatedIds.clear();
    cluster.stopLoadAndConverge(10_000);

    assertThat(getSeededCount()).isZero();
    // A random observation takes 9 bytes, and an id would take 16 more.
    assertThat(radio.receivedByteCount).isLessThan(12L * trackIds.size());
  }

  @Test
  void restartedRadioGetsOnlyTheTracksThatChanged() {
    List<String> trackIds = saveTracksWithLongIds(3_000);
    radio.isRunning = false;
    trackIds.subList(0, 100).forEach(cluster::saveReport);
    trackIds.subList(100, 200).forEach(cluster::saveDrop);
    cluster.runFor(30_000);
    cluster.restartPost(radio.id, radio.diskRecords);
    cluster.stopLoadAndConverge(5_000);

    assertThat(radio.getCount("picture_states_received")).isBetween(200L, 230L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tracksThatBeganAndEndedDuringAnOutageAreNotSent(boolean isRestarted) {
    cluster.saveReport("held");
    cluster.runFor(6_000);
    cluster.isolatedIds.add(radio.id);
    cluster.saveReports("transient", 2_000);
    IntStream.range(0, 2_000).forEach(index -> cluster.saveDrop("transient" + index));
    // Other attributes give the track another fingerprint, so it is not seeded.
    cluster.saveReport("held", Domain.AIR);
    cluster.saveDrop("held");
    cluster.runFor(5_000);
    if (isRestarted) {
      cluster.restartPost(radio.id, radio.diskRecords);
    }
    long receivedCount = radio.getCount("picture_states_received");
    cluster.isolatedIds.clear();
    cluster.runFor(6_000);

    assertThat(radio.dissemination.isCaughtUp()).isTrue();
    assertThat(radio.getLiveTracks()).isEmpty();
    assertThat(radio.getCount("picture_states_received") - receivedCount).isEqualTo(1);
  }

  @Test
  void radioThatBecomesFastGetsTheTombstonesThatWereLeftOut() {
    cluster.isolatedIds.add(radio.id);
    cluster.saveReport("transient");
    TrackState tombstone = cluster.saveDrop("transient");
    cluster.runFor(2_000);
    cluster.isolatedIds.clear();
    cluster.runFor(7_000);
    int shard = cluster.getShardOf("transient").shard;
    assertThat(radio.dissemination.getTracks(shard)).isEmpty();

    radio.linkKbps = FakeCluster.SATELLITE_KBPS;
    cluster.runFor(3_000);

    assertThat(radio.dissemination.getTracks(shard)).containsExactly(tombstone);
  }

  @Test
  void blockWithAWrongStateIsSeededWithItsIdsOnly() {
    ShardReplica source = new ShardReplica();
    List<TrackState> held =
        IntStream.range(0, 1_000).mapToObj(index -> cluster.saveReport("track" + index)).toList();
    held.forEach(state -> source.getEntries().add(new ReplicaEntry(0, 0, 0, state, 1)));
    source
        .getEntries()
        .get(7)
        .setState(
            held.get(7)
                .withContents(new Observation(1, 2, 3, 4, 5, 6), held.get(7).attributes(), false));

    Inventory.Offered offered = Inventory.createOffer(0, held);
    Inventory guesses = Inventory.guessStates(offered.offer(), source, new StateHistory());
    Inventory expected = offered.inventory().getExpectedGuesses(guesses.createMatch());
    List<Inventory.Agreement> agreements = expected.compareBlocks(guesses.createMatch());
    List<TrackState> seeds = guesses.getSeedStates(agreements);

    assertThat(agreements)
        .containsOnlyOnce(Inventory.Agreement.PARTIAL)
        .doesNotContain(Inventory.Agreement.NONE);
    assertThat(seeds)
        .isEqualTo(expected.getSeedStates(agreements))
        .hasSizeGreaterThan(980)
        .doesNotContain(held.get(7));
    assertThat(seeds)
        .filteredOn(state -> state.version() != 0)
        .hasSizeGreaterThan(900)
        .isSubsetOf(held);
  }

  @Test
  void seedWithoutOfferIsMalformed() {
    radio.dissemination.onMessage(
        radio.dissemination.getRelayId(), new InventoryMessage.Seed(0).toByteArray());

    assertThat(radio.getCount("picture_malformed_messages")).isEqualTo(1);
  }
}
