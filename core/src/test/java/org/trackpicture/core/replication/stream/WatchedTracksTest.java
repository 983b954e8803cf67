package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakeLinks;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.testing.ExpectedFailure;

/** A radio that carries about 3,000 states a second, and whose first load never ends. */
@Execution(ExecutionMode.CONCURRENT)
class WatchedTracksTest {
  private record Update(TrackState state, long savedMillis) {}

  private static final String LISTED_COUNTER = "picture_watched_tracks_listed";

  /** Matches no position of {@link FakeCluster#saveReport}. */
  private static final TrackFilter AREA_FILTER =
      new TrackFilter(-9, -9, -1, -1, TrackFilter.ANY_VALUE_MASK, TrackFilter.ANY_VALUE_MASK, "");

  private final FakeCluster cluster = FakeCluster.startWithCounts(6, 1);
  private final FakePost radio = cluster.getPost(6);
  private final ArrayDeque<Update> unshownUpdates = new ArrayDeque<>();
  private long maxWatchedLagMillis;
  private boolean isBacklogBurst;

  @Test
  void fewWatchedTracksDoNotWaitForBacklog() {
    runLoad(100, 2, List.of());
    assertThat(maxWatchedLagMillis).isLessThan(700);
  }

  @Test
  void newLabelsOfOtherTracksDoNotDelayAWatchedTrack() {
    radio.dissemination.setWatchedFilters(List.of(FakeCluster.createPrefixFilter("watched")));
    for (int second = 0; second < 15; second++) {
      saveStationaryTracks(() -> "");
      cluster.runFor(1_000);
    }
    Random random = new Random(1);

    saveStationaryTracks(() -> new String(random.ints(128, '0', 'z').toArray(), 0, 128));
    cluster.runFor(500);

    for (int count = 0; count < 5; count++) {
      TrackState watched = cluster.saveReport("watched");
      cluster.runFor(2_000);
      assertThat(radio.hasShown(watched)).isTrue();
    }
  }

  private void saveStationaryTracks(Supplier<String> labelSupplier) {
    for (int index = 0; index < 4_000; index++) {
      cluster.saveUpdate(
          "other" + index,
          new Observation(cluster.getWallMillis() / 100, index, 0, 0, 0, 0),
          new Attributes(Domain.LAND, Affiliation.FRIEND, labelSupplier.get(), null, null),
          false);
    }
  }

  @Test
  void watchedTracksCanUseHalfOfLink() {
    runLoad(3_000, 16, List.of());
    assertThat(maxWatchedLagMillis).isLessThan(1_500);
  }

  @Test
  void watchedTracksThatExceedLinkLeaveShareForOthers() {
    runLoad(3_000, 50, List.of());
    assertThat(radio.shownAtMillisById.entrySet())
        .filteredOn(shown -> shown.getKey().startsWith("other"))
        .filteredOn(shown -> shown.getValue() > cluster.nowMillis - 10_000)
        .hasSizeGreaterThan(3_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void wideOrManyOtherConsolesDoNotRemoveAConsolesPriority(int otherNarrowCount) {
    List<TrackFilter> filters =
        new ArrayList<>(List.of(TrackFilter.ALL, FakeCluster.createPrefixFilter("other")));
    IntStream.range(0, otherNarrowCount)
        .forEach(index -> filters.add(FakeCluster.createPrefixFilter("other" + (1_000 + index))));

    runLoad(100, 2, filters);

    assertThat(maxWatchedLagMillis).isLessThan(700);
  }

  @Test
  void watchedLagIsLowDuringAnEndlessFirstLoadAndHighUntilANewFilterIsServed() {
    runLoad(100, 2, List.of());
    assertThat(radio.dissemination.getStatus().lagMillis()).isGreaterThan(10_000);
    assertThat(radio.dissemination.getStatus().watchedLagMillis()).isLessThan(1_500);

    radio.dissemination.setWatchedFilters(List.of(FakeCluster.createPrefixFilter("other59")));
    cluster.runFor(2 * FakeLinks.DELAY_MILLIS);
    assertThat(radio.dissemination.getStatus().watchedLagMillis()).isGreaterThan(10_000);

    cluster.runFor(3_000);
    assertThat(radio.dissemination.getStatus().watchedLagMillis()).isLessThan(1_500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void watchedLagFallsAfterARelayChangeWhileALargePictureStaysBehind(int lostPostCount) {
    cluster.separatePairFromRelays(radio);
    cluster.saveReports("bulk", 120_000);
    runLoad(100, 2, List.of());

    stopRelays(lostPostCount);
    cluster.runFor(10_000);

    assertThat(radio.dissemination.getStatus().lagMillis()).isGreaterThan(30_000);
    for (int second = 0; second < 5; second++) {
      assertThat(radio.dissemination.getStatus().watchedLagMillis()).isLessThan(1_500);
      cluster.runFor(1_000);
    }
  }

  @Test
  @ExpectedFailure(bug = "early-relay-loss-lists-tracks", message = "listed tracks")
  void relayChangeBeforeAMirrorIsReadyListsNoTracks() {
    radio.dissemination.setWatchedFilters(List.of(AREA_FILTER));
    showTracksInArea();

    stopRelays(1);
    saveOtherTracks();
    cluster.saveReports("watched", 20);
    cluster.runFor(5_000);

    assertThat(radio.shownById.size()).isLessThan(30_000);
    assertThat(getShownTracksInArea()).isEmpty();
    assertThat(radio.dissemination.getStatus().watchedLagMillis()).isLessThan(1_500);
    assertThat(radio.getCount(LISTED_COUNTER)).as("listed tracks").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void tracksThatLeftFilterDuringRelayChangeDoNotWaitForBacklog(int lostPostCount) {
    radio.dissemination.setWatchedFilters(List.of(AREA_FILTER));
    showTracksInArea();
    // The backups report their mirrors within this time.
    cluster.runFor(1_000);

    stopRelays(lostPostCount);
    saveOtherTracks();
    cluster.saveReports("watched", 20);
    cluster.runFor(5_000);

    assertThat(radio.getCount("picture_streams_resumed")).isEqualTo(lostPostCount < 3 ? 1 : 0);
    assertThat(radio.shownById.size()).isLessThan(30_000);
    assertThat(getShownTracksInArea()).isEmpty();
    assertThat(radio.getCount(LISTED_COUNTER)).isLessThanOrEqualTo(lostPostCount < 3 ? 0 : 20);
    assertThat(radio.dissemination.getStatus().watchedLagMillis()).isLessThan(1_500);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "3,true"})
  void tracksThatLeftFilterDuringLongOutageDoNotWaitForBacklog(
      int lostPostCount, boolean isRelayRestarted) {
    radio.dissemination.setWatchedFilters(List.of(AREA_FILTER));
    showTracksInArea();

    moveTracksDuringLongOutage();
    stopRelays(lostPostCount);
    if (isRelayRestarted) {
      cluster.restartPost(radio.dissemination.getRelayId(), List.of());
    }
    cluster.isolatedIds.clear();
    cluster.runFor(5_000);

    assertThat(radio.shownById.size()).isLessThan(30_000);
    assertThat(getShownTracksInArea()).isEmpty();
    long listedCount = radio.getCount(LISTED_COUNTER);
    cluster.runFor(10_000);
    assertThat(radio.getCount(LISTED_COUNTER)).isEqualTo(listedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void tracksThatLeftNewFilterLongAgoDoNotWaitForBacklog(int lostPostCount) {
    TrackFilter oldFilter = FakeCluster.createPrefixFilter("old");
    radio.dissemination.setWatchedFilters(List.of(oldFilter));
    cluster.saveReports("old", 5);
    showTracksInArea();
    moveTracksDuringLongOutage();
    stopRelays(lostPostCount);
    cluster.isolatedIds.clear();
    cluster.runFor(3_000);
    long listedCount = radio.getCount(LISTED_COUNTER);
    int staleCount = getShownTracksInArea().size();
    assertThat(staleCount).isPositive();

    radio.dissemination.setWatchedFilters(List.of(oldFilter, AREA_FILTER));
    cluster.runFor(1_500);

    assertThat(radio.shownById.size()).isLessThan(30_000);
    assertThat(getShownTracksInArea()).isEmpty();
    assertThat(radio.getCount(LISTED_COUNTER) - listedCount)
        .isEqualTo(lostPostCount == 0 ? 0 : staleCount);
  }

  @Test
  void backupThatBecomesRelayLearnsWhichTracksLeftFilter() {
    radio.dissemination.setWatchedFilters(List.of(AREA_FILTER));
    showTracksInArea();
    int relayId = radio.dissemination.getRelayId();
    moveTracksDuringLongOutage();

    cluster.stalledIds.add(relayId);
    cluster.isolatedIds.clear();
    cluster.runFor(1_000);
    cluster.getPost(relayId).isRunning = false;
    cluster.runFor(5_000);

    assertThat(radio.shownById.size()).isLessThan(30_000);
    assertThat(getShownTracksInArea()).isEmpty();
  }

  /** The backlog is a burst: all of its tracks have the same observation time. */
  @Nested
  class BurstBacklog {
    BurstBacklog() {
      isBacklogBurst = true;
    }

    @Test
    void fewWatchedTracksDoNotWaitForBacklog() {
      WatchedTracksTest.this.fewWatchedTracksDoNotWaitForBacklog();
    }

    @Test
    void watchedTracksCanUseHalfOfLink() {
      WatchedTracksTest.this.watchedTracksCanUseHalfOfLink();
    }

    @Test
    void watchedTracksThatExceedLinkLeaveShareForOthers() {
      WatchedTracksTest.this.watchedTracksThatExceedLinkLeaveShareForOthers();
    }

    @Test
    void backupThatBecomesRelayLearnsWhichTracksLeftFilter() {
      WatchedTracksTest.this.backupThatBecomesRelayLearnsWhichTracksLeftFilter();
    }

    @Test
    void radioThatKeepsItsRelayAndFiltersListsNoTracks() {
      WatchedTracksTest.this.radioThatKeepsItsRelayAndFiltersListsNoTracks();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void tracksThatLeftFilterDuringRelayChangeDoNotWaitForBacklog(int lostPostCount) {
      WatchedTracksTest.this.tracksThatLeftFilterDuringRelayChangeDoNotWaitForBacklog(
          lostPostCount);
    }

    @ParameterizedTest
    @CsvSource({"1,false", "1,true", "3,false", "3,true"})
    void tracksThatLeftFilterDuringLongOutageDoNotWaitForBacklog(
        int lostPostCount, boolean isRelayRestarted) {
      WatchedTracksTest.this.tracksThatLeftFilterDuringLongOutageDoNotWaitForBacklog(
          lostPostCount, isRelayRestarted);
    }
  }

  /** Stops nothing, the relay, or its backups too. */
  private void stopRelays(int count) {
    radio.getRelayAndBackupIds().stream()
        .limit(count)
        .forEach(postId -> cluster.getPost(postId).isRunning = false);
  }

  private void saveOtherTracks() {
    if (isBacklogBurst) {
      cluster.saveReports("other", 60_000);
      return;
    }
    // With their different times, these tracks are no burst, which would yield to all others.
    Random random = new Random(1);
    for (int index = 0; index < 60_000; index++) {
      Observation observation =
          new Observation(
              cluster.getWallMillis() / 100 - index / 40,
              random.nextInt(800_000),
              random.nextInt(800_000),
              random.nextInt(999),
              random.nextInt(300),
              random.nextInt(360));
      cluster.saveUpdate("other" + index, observation, Attributes.NONE, false);
    }
  }

  @Test
  void radioThatKeepsItsRelayAndFiltersListsNoTracks() {
    radio.dissemination.setWatchedFilters(List.of(AREA_FILTER));
    showTracksInArea();
    cluster.runFor(2_000);

    moveTracksDuringLongOutage();
    cluster.isolatedIds.clear();
    cluster.runFor(2_000);

    assertThat(getShownTracksInArea()).isEmpty();
    assertThat(radio.getCount(LISTED_COUNTER)).isZero();
  }

  private void showTracksInArea() {
    cluster.separatePairFromRelays(radio);
    Observation inside = new Observation(cluster.getWallMillis() / 100, -5, -5, 0, 0, 0);
    for (int index = 0; index < 20; index++) {
      cluster.saveUpdate("watched" + index, inside, Attributes.NONE, false);
    }
    cluster.runUntilConverged(5_000);
  }

  /** Isolates the radio until no history has a state inside {@link #AREA_FILTER}. */
  private void moveTracksDuringLongOutage() {
    cluster.isolatedIds.add(radio.id);
    saveOtherTracks();
    cluster.runFor(1_000);
    cluster.saveReports("watched", 20);
    cluster.load = () -> cluster.saveReports("other", 2);
    cluster.runFor(2 * StateHistory.RETENTION_MILLIS);
  }

  private List<TrackState> getShownTracksInArea() {
    return radio.shownById.values().stream().filter(AREA_FILTER::matches).toList();
  }

  /** Measures the last 10 s of 25 s. */
  private void runLoad(
      int watchedTrackCount, int watchedReportsPerTick, List<TrackFilter> otherFilters) {
    radio.dissemination.setWatchedFilters(
        Stream.concat(otherFilters.stream(), Stream.of(FakeCluster.createPrefixFilter("watched")))
            .toList());
    saveOtherTracks();
    Random random = new Random(1);
    cluster.load =
        () -> {
          for (int count = 0; count < watchedReportsPerTick; count++) {
            TrackState state = cluster.saveReport("watched" + random.nextInt(watchedTrackCount));
            unshownUpdates.add(new Update(state, cluster.nowMillis));
          }
          for (int count = 0; count < 50; count++) {
            cluster.saveReport("other" + random.nextInt(60_000));
          }
          while (radio.hasShown(unshownUpdates.getFirst().state())) {
            unshownUpdates.removeFirst();
          }
          maxWatchedLagMillis =
              Math.max(
                  maxWatchedLagMillis, cluster.nowMillis - unshownUpdates.getFirst().savedMillis());
        };
    cluster.runFor(15_000);
    maxWatchedLagMillis = 0;
    cluster.runFor(10_000);
  }
}
