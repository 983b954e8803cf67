package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Displacement;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;

/**
 * Finds the tombstones that a merge explains. A stream does not name the cause of a drop, so the
 * evidence is a result that names the id's primary, or a version of a possible primary that no
 * report has caused. Thread-safe.
 */
final class AliasTombstones {
  /** Two steps of one merge or separation are shown within this time, even across a takeover. */
  private static final int MAX_STEP_MILLIS =
      Limits.TAKEOVER_MILLIS + Limits.RESULT_MILLIS + Limits.SHOWN_MILLIS;

  /** An aircraft that is reported every 12 s moves about half as far between two reports. */
  private static final double MAX_PRIMARY_DISTANCE_METRES = 10_000;

  /** An alias is hidden from {@code tombstone} until {@code next}, which is null at the end. */
  record Period(ShownUpdate tombstone, @Nullable ShownUpdate next) {}

  private final History history;
  private final Merges merges;
  private final Map<String, List<Period>> periodsById = new ConcurrentHashMap<>();

  AliasTombstones(History history, Merges merges) {
    this.history = history;
    this.merges = merges;
  }

  /** Returns whether two times can be those of one merge or one separation. */
  static boolean isSameOperation(int firstMillis, int secondMillis) {
    return Math.abs((long) firstMillis - secondMillis) <= MAX_STEP_MILLIS;
  }

  /** Returns whether {@code track} was an alias at {@code version}. */
  boolean isAlias(TrackHistory track, long version) {
    return listPeriods(track).stream()
        .anyMatch(
            period ->
                period.tombstone().version() <= version
                    && (period.next() == null || version < period.next().version()));
  }

  List<Period> listPeriods(TrackHistory track) {
    return history.run().objectCount() == 0
        ? List.of()
        : periodsById.computeIfAbsent(track.id(), unused -> findPeriods(track));
  }

  private List<Period> findPeriods(TrackHistory track) {
    List<Period> periods = new ArrayList<>();
    ShownUpdate live = null;
    ShownUpdate tombstone = null;
    for (ShownUpdate update : sortUpdates(track)) {
      if (update.dropped()) {
        tombstone = tombstone == null ? update : tombstone;
      } else {
        addPeriod(periods, track.id(), live, tombstone, update);
        live = update;
        tombstone = null;
      }
    }
    addPeriod(periods, track.id(), live, tombstone, null);
    return periods;
  }

  private static List<ShownUpdate> sortUpdates(TrackHistory track) {
    return track.updates().stream()
        .sorted(
            Comparator.comparingLong(ShownUpdate::version)
                .thenComparingInt(ShownUpdate::shownMillis))
        .toList();
  }

  private void addPeriod(
      List<Period> periods,
      String trackId,
      @Nullable ShownUpdate live,
      @Nullable ShownUpdate tombstone,
      @Nullable ShownUpdate next) {
    if (tombstone == null) {
      return;
    }
    int dropMillis = tombstone.shownMillis();
    int endMillis = next == null ? Integer.MAX_VALUE : next.shownMillis() + Limits.RESULT_MILLIS;
    if (merges.namesPrimary(trackId, dropMillis - MAX_STEP_MILLIS, endMillis)
        || merges.canHaveUnsampledPrimary(trackId)
        || listPossiblePrimaries(trackId, live, dropMillis)
            .anyMatch(primary -> hasVersionWithoutReport(primary, dropMillis))) {
      periods.add(new Period(tombstone, next));
    }
  }

  /** The greater of two ids becomes the alias. A merge by motion can also join two objects. */
  private Stream<TrackHistory> listPossiblePrimaries(
      String trackId, @Nullable ShownUpdate live, int dropMillis) {
    Stream<TrackHistory> neighbors =
        live == null || !history.run().lab().autoMerge()
            ? Stream.empty()
            : history.tracks().stream()
                .filter(
                    other ->
                        listUpdates(other, dropMillis)
                            .anyMatch(update -> isNear(update.observation(), live.observation())));
    return Stream.concat(merges.listRelatedTracks(trackId), neighbors)
        .filter(other -> other.id().compareTo(trackId) < 0);
  }

  private static Stream<ShownUpdate> listUpdates(TrackHistory track, int aroundMillis) {
    return track.updates().stream()
        .filter(update -> isSameOperation(update.shownMillis(), aroundMillis));
  }

  private boolean isNear(Observation first, Observation second) {
    Precision precision = history.run().lab().precision();
    return Displacement.between(
                precision.toDegrees(first.latitude()),
                precision.toDegrees(first.longitude()),
                precision.toDegrees(second.latitude()),
                precision.toDegrees(second.longitude()))
            .getLengthMetres()
        <= MAX_PRIMARY_DISTANCE_METRES;
  }

  /** A version that compaction has hidden from every console counts too. */
  private static boolean hasVersionWithoutReport(TrackHistory track, int aroundMillis) {
    LongSummaryStatistics shownVersions =
        listUpdates(track, aroundMillis).mapToLong(ShownUpdate::version).summaryStatistics();
    Set<Long> savedVersions =
        track.submissions().stream()
            .filter(report -> report.outcome() == Outcome.SAVED)
            .map(Submission::version)
            .collect(Collectors.toSet());
    return LongStream.rangeClosed(shownVersions.getMin(), shownVersions.getMax())
        .anyMatch(version -> !savedVersions.contains(version));
  }
}
