package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** A radio that carries about 3,000 states a second, and whose first load never ends. */
class WatchedTracksTest {
  private record Update(TrackState state, long savedMillis) {}

  private static final String LISTED_COUNTER = "picture_watched_tracks_listed";

  /** Matches no position of {@link FakeCluster#saveReport}. */
  private static final TrackFilter AREA_FILTER =
      new TrackFilter(-9, -9, -1, -1, TrackFilter.ANY_VALUE_MASK, TrackFilter.ANY_VALUE_MASK, "");

  private final FakeCluster cluster = FakeCluster.startWithCounts(3, 1);
  private final FakePost radio = cluster.getPost(3);
  private final ArrayDeque<Update> unshownUpdates = new ArrayDeque<>();
  private long maxWatchedLagMillis;

  @Test
  void fewWatchedTracksDoNotWaitForBacklog() {
    runLoad(100, 2);
    assertThat(maxWatchedLagMillis).isLessThan(700);
  }

  @Test
  void watchedTracksCanUseHalfOfLink() {
    runLoad(3_000, 16);
    assertThat(maxWatchedLagMillis).isLessThan(1_500);
  }

  @Test
  void watchedTracksThatExceedLinkLeaveShareForOthers() {
    runLoad(3_000, 50);
    assertThat(radio.shownAtMillisById.entrySet())
        .filteredOn(shown -> shown.getKey().startsWith("other"))
        .filteredOn(shown -> shown.getValue() > cluster.nowMillis - 10_000)
        .hasSizeGreaterThan(3_000);
  }

  @Test
  void tracksThatLeftFilterDuringRelayChangeDoNotWaitForBacklog() {
    radio.dissemination.setWatchedFilters(List.of(AREA_FILTER));
    int relayId = showTracksInArea();

    cluster.getPost(relayId).isRunning = false;
    cluster.saveReports("other", 60_000);
    cluster.saveReports("watched", 20);
    cluster.runFor(5_000);

    assertThat(radio.shownById.size()).isLessThan(30_000);
    assertThat(getShownTracksInArea()).isEmpty();
    assertThat(radio.getCount(LISTED_COUNTER)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tracksThatLeftFilterDuringLongOutageDoNotWaitForBacklog(boolean isRelayRestarted) {
    radio.dissemination.setWatchedFilters(List.of(AREA_FILTER));
    int relayId = showTracksInArea();

    moveTracksDuringLongOutage();
    if (isRelayRestarted) {
      cluster.restartPost(relayId, List.of());
    } else {
      cluster.getPost(relayId).isRunning = false;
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
  @ValueSource(booleans = {false, true})
  void tracksThatLeftNewFilterLongAgoDoNotWaitForBacklog(boolean isRelayReplaced) {
    TrackFilter oldFilter = FakeCluster.createPrefixFilter("old");
    radio.dissemination.setWatchedFilters(List.of(oldFilter));
    cluster.saveReports("old", 5);
    int relayId = showTracksInArea();
    moveTracksDuringLongOutage();
    cluster.getPost(relayId).isRunning = !isRelayReplaced;
    cluster.isolatedIds.clear();
    cluster.runFor(3_000);
    long listedCount = radio.getCount(LISTED_COUNTER);
    int staleCount = getShownTracksInArea().size();
    assertThat(staleCount).isPositive();

    radio.dissemination.setWatchedFilters(List.of(oldFilter, AREA_FILTER));
    cluster.runFor(1_500);

    assertThat(radio.shownById.size()).isLessThan(30_000);
    assertThat(getShownTracksInArea()).isEmpty();
    assertThat(radio.getCount(LISTED_COUNTER) - listedCount).isEqualTo(staleCount);
  }

  @Test
  void backupThatBecomesRelayLearnsWhichTracksLeftFilter() {
    radio.dissemination.setWatchedFilters(List.of(AREA_FILTER));
    int relayId = showTracksInArea();
    moveTracksDuringLongOutage();

    cluster.stalledIds.add(relayId);
    cluster.isolatedIds.clear();
    cluster.runFor(1_000);
    assertThat(radio.getCount("picture_backup_subscriptions")).isPositive();
    cluster.getPost(relayId).isRunning = false;
    cluster.runFor(5_000);

    assertThat(radio.shownById.size()).isLessThan(30_000);
    assertThat(getShownTracksInArea()).isEmpty();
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

  /** Returns the id of the radio's relay, which holds no shard afterwards. */
  private int showTracksInArea() {
    int relayId = radio.dissemination.getStatus().relayId();
    cluster.shards.forEach(
        shard -> cluster.assignPair(shard.shard, (relayId + 1) % 3, (relayId + 2) % 3));
    Observation inside = new Observation(cluster.getWallMillis() / 100, -5, -5, 0, 0, 0);
    for (int index = 0; index < 20; index++) {
      cluster.saveUpdate("watched" + index, inside, Attributes.NONE, false);
    }
    cluster.runUntilConverged(5_000);
    return relayId;
  }

  /** Isolates the radio until no history has a state inside {@link #AREA_FILTER}. */
  private void moveTracksDuringLongOutage() {
    cluster.isolatedIds.add(radio.id);
    cluster.saveReports("other", 60_000);
    cluster.runFor(1_000);
    cluster.saveReports("watched", 20);
    cluster.load = () -> cluster.saveReports("other", 2);
    cluster.runFor(2 * StateHistory.RETENTION_MILLIS);
  }

  private List<TrackState> getShownTracksInArea() {
    return radio.shownById.values().stream().filter(AREA_FILTER::matches).toList();
  }

  /** Measures the last 10 s of 25 s. */
  private void runLoad(int watchedTrackCount, int watchedReportsPerTick) {
    radio.dissemination.setWatchedFilters(List.of(FakeCluster.createPrefixFilter("watched")));
    cluster.saveReports("other", 60_000);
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
          while (isShown(unshownUpdates.getFirst().state())) {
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

  private boolean isShown(TrackState state) {
    TrackState shown = radio.shownById.get(state.id());
    return shown != null && shown.version() >= state.version();
  }
}
