package org.trackpicture.lab.analysis;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;

/**
 * What a history shows of the ids that have left one track. Each takes its own positions along, and
 * the track returns to the latest one of its remaining ids.
 */
record Separations(CheckContext context, TrackHistory track, RoundingRule rounding) {
  /**
   * Returns whether each of the {@code earlier} versions with a later position than {@code
   * observedMillis} had it from an id that has left.
   */
  boolean explainsFall(Collection<SavedUpdate> earlier, int observedMillis) {
    return earlier.stream()
        .filter(SavedUpdate::hasKnownPosition)
        .filter(other -> other.getObservedMillis() > observedMillis)
        .allMatch(other -> listAliases().anyMatch(alias -> hasTakenAlong(alias, other)));
  }

  private Stream<TrackHistory> listAliases() {
    return context.merges().listPossibleAliases(track.id());
  }

  /** Returns whether the position of {@code update} is one of {@code alias}, which has returned. */
  private boolean hasTakenAlong(TrackHistory alias, SavedUpdate update) {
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
      return false;
    }
    // It can have left as the alias of another id.
    List<String> primaryIds =
        context.merges().listPrimaryIds(alias.id(), Integer.MAX_VALUE).toList();
    return Stream.concat(
            Stream.of(alias), listAliases().filter(other -> primaryIds.contains(other.id())))
        .flatMap(Separations::listReturns)
        .anyMatch(shown -> shown.observedMillis() >= update.getObservedMillis());
  }

  private Stream<Submission> listReports(TrackHistory history, SavedUpdate update) {
    return history.submissions().stream()
        .filter(report -> report.observedMillis() == update.getObservedMillis())
        .filter(report -> rounding.matches(report, update.getObservation()));
  }

  /** Returns the live versions of {@code history} that follow a tombstone. */
  private static Stream<ShownUpdate> listReturns(TrackHistory history) {
    long dropVersion =
        history.updates().stream()
            .filter(ShownUpdate::dropped)
            .mapToLong(ShownUpdate::version)
            .reduce(Long.MAX_VALUE, Math::min);
    return history.updates().stream()
        .filter(shown -> !shown.dropped() && shown.version() > dropVersion);
  }

  /** Returns how often the track or one of its possible aliases has been seen to return. */
  long countReturns() {
    return Stream.concat(Stream.of(track), listAliases())
        .filter(history -> listReturns(history).findAny().isPresent())
        .flatMap(
            history ->
                history.updates().stream()
                    .filter(ShownUpdate::dropped)
                    .map(ShownUpdate::version)
                    .distinct())
        .count();
  }
}
