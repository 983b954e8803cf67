package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;

/**
 * What a history shows of the ids that have left one track. Each takes its own positions along, and
 * the track returns to the latest one of its remaining ids.
 */
final class Separations {
  /** A merge begins, is listed by its primary, and is completed. */
  static final int MERGE_VERSION_COUNT = 3;

  /** A separation begins and is completed. */
  private static final int SEPARATION_VERSION_COUNT = 2;

  private final CheckContext context;
  private final TrackHistory track;
  private final RoundingRule rounding;

  /** The time of each step of a separation or a repeated merge that no version has claimed. */
  private @Nullable List<Integer> unclaimedStepMillis;

  Separations(CheckContext context, TrackHistory track, RoundingRule rounding) {
    this.context = context;
    this.track = track;
    this.rounding = rounding;
  }

  /**
   * Returns whether each of the {@code earlier} versions with a later position than {@code fallen}
   * had it from an id that had left by then, and whether one left at that time.
   */
  boolean explainsFall(Collection<SavedUpdate> earlier, SavedUpdate fallen) {
    int fallMillis = fallen.savedMillis();
    List<SavedUpdate> reversed =
        earlier.stream()
            .filter(SavedUpdate::hasKnownPosition)
            .filter(other -> other.getObservedMillis() > fallen.getObservedMillis())
            .toList();
    IntPredicate isAtFall = millis -> AliasTombstones.isSameOperation(millis, fallMillis);
    return reversed.stream().anyMatch(other -> hasLeft(other, isAtFall))
        && reversed.stream()
            .allMatch(other -> hasLeft(other, isAtFall.or(millis -> millis < fallMillis)));
  }

  private Stream<TrackHistory> listAliases() {
    return context.merges().listPossibleAliases(track.id());
  }

  /**
   * Returns whether an id has returned with the position of {@code update}, at an accepted time.
   */
  private boolean hasLeft(SavedUpdate update, IntPredicate isAcceptedMillis) {
    return listAliases()
        .flatMap(alias -> listReturnsWithPosition(alias, update))
        .mapToInt(ShownUpdate::shownMillis)
        .anyMatch(isAcceptedMillis);
  }

  /** Returns the returns of {@code alias}, if the position of {@code update} is one of its own. */
  private Stream<ShownUpdate> listReturnsWithPosition(TrackHistory alias, SavedUpdate update) {
    // A report that a result has redirected is recorded for its primary.
    boolean isRedirected =
        listReports(track, update)
            .filter(
                report ->
                    context
                        .merges()
                        .listPrimaryIds(alias.id(), report.resultMillis())
                        .anyMatch(track.id()::equals))
            .anyMatch(
                report ->
                    alias.submissions().stream()
                        .anyMatch(own -> own.sensorIndex() == report.sensorIndex()));
    if (!isRedirected && listReports(alias, update).findAny().isEmpty()) {
      return Stream.empty();
    }
    // It can have left as the alias of another id.
    List<String> primaryIds =
        context.merges().listPrimaryIds(alias.id(), Integer.MAX_VALUE).toList();
    return Stream.concat(
            Stream.of(alias), listAliases().filter(other -> primaryIds.contains(other.id())))
        .flatMap(other -> context.aliasTombstones().listPeriods(other).stream())
        .flatMap(period -> Stream.ofNullable(period.next()))
        .filter(shown -> shown.observedMillis() >= update.getObservedMillis());
  }

  private Stream<Submission> listReports(TrackHistory history, SavedUpdate update) {
    return history.submissions().stream()
        .filter(report -> report.observedMillis() == update.getObservedMillis())
        .filter(report -> rounding.matches(report, update.getObservation()));
  }

  /**
   * Returns whether a version at {@code millis} can be a step of a separation, or of a merge that
   * follows one. Each step explains only one version.
   */
  boolean claimStep(int millis) {
    if (unclaimedStepMillis == null) {
      unclaimedStepMillis =
          Stream.concat(Stream.of(track), listAliases())
              .flatMap(history -> listStepMillis(history).stream())
              .sorted()
              .collect(Collectors.toCollection(ArrayList::new));
    }
    return unclaimedStepMillis.stream()
        .filter(stepMillis -> AliasTombstones.isSameOperation(stepMillis, millis))
        .findFirst()
        .map(unclaimedStepMillis::remove)
        .orElse(false);
  }

  private List<Integer> listStepMillis(TrackHistory history) {
    List<Integer> stepMillis = new ArrayList<>();
    for (AliasTombstones.Period period : context.aliasTombstones().listPeriods(history)) {
      if (!stepMillis.isEmpty()) {
        stepMillis.addAll(
            Collections.nCopies(MERGE_VERSION_COUNT, period.tombstone().shownMillis()));
      }
      if (period.next() != null) {
        stepMillis.addAll(
            Collections.nCopies(SEPARATION_VERSION_COUNT, period.next().shownMillis()));
      }
    }
    return stepMillis;
  }
}
