package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Of two saved requests that contradict each other, the earlier one does not have the higher
 * version. The times that a track stores are not read.
 */
final class LaterRequestNeverReversed implements Invariant {
  private enum Kind {
    REPORT,
    ALERT,
    ENTRY,
    NAME,
    AMENDMENT,
    DROP,
    WITHDRAWAL
  }

  private record SavedRequest(Submission submission, Kind kind, long time, long version) {}

  /** The kinds of later request that a request of each kind would reverse. */
  private static final Map<Kind, List<Kind>> REVERSED_KINDS =
      Map.of(
          Kind.REPORT, List.of(Kind.REPORT, Kind.ALERT, Kind.ENTRY, Kind.DROP),
          Kind.ALERT, List.of(Kind.ALERT, Kind.DROP, Kind.WITHDRAWAL),
          Kind.ENTRY, List.of(Kind.ALERT, Kind.ENTRY, Kind.DROP),
          Kind.NAME, List.of(Kind.NAME, Kind.DROP),
          Kind.AMENDMENT, List.of(Kind.AMENDMENT),
          Kind.DROP, List.of(Kind.REPORT, Kind.ALERT, Kind.ENTRY, Kind.AMENDMENT, Kind.DROP),
          Kind.WITHDRAWAL, List.of(Kind.ALERT, Kind.WITHDRAWAL));

  private final SavedHistory history;
  private final Precision precision;
  private final Map<String, List<SavedRequest>> requestsByTrackId = new HashMap<>();

  /** Includes the alerts whose results are late or unknown. */
  private final Map<String, List<Submission>> alertsByTrackId = new HashMap<>();

  private final Map<String, Set<Long>> versionsWithoutAlertByTrackId = new HashMap<>();

  LaterRequestNeverReversed(SavedHistory history, Precision precision) {
    this.history = history;
    this.precision = precision;
  }

  @Override
  public void onSubmitted(Submission submission) {
    if (submission.request instanceof Request.Report report && report.isAlert())
      alertsByTrackId
          .computeIfAbsent(report.trackId(), unused -> new ArrayList<>())
          .add(submission);
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (alertsByTrackId.containsKey(track.id())
        && (track.dropped() || !track.attributes().isAlert()))
      versionsWithoutAlertByTrackId
          .computeIfAbsent(track.id(), unused -> new HashSet<>())
          .add(track.version());
  }

  @Override
  public void onAnswered(Submission submission) {
    if (!(submission.result instanceof Result.Saved result)
        || submission.request instanceof Request.Restoration) return;
    SavedRequest saved =
        new SavedRequest(
            submission, getKind(submission.request), getTime(submission.request), result.version());
    List<SavedRequest> others =
        requestsByTrackId.computeIfAbsent(
            submission.request.trackId(), unused -> new ArrayList<>());
    // A collected tombstone orders nothing.
    others.removeIf(other -> history.canBeExpired(other.time()));
    for (SavedRequest other : others) {
      requireOrder(other, saved);
      requireOrder(saved, other);
    }
    // SavedNeverLost orders all positions, so the latest report suffices.
    if (saved.kind() == Kind.REPORT)
      others.removeIf(other -> other.kind() == Kind.REPORT && other.time() <= saved.time());
    others.add(saved);
  }

  private void requireOrder(SavedRequest first, SavedRequest second) {
    if (first.version() < second.version()
        && second.time() < first.time() - precision.toTime(getToleranceMillis(first, second))
        && REVERSED_KINDS.getOrDefault(second.kind(), List.of()).contains(first.kind())
        // A coarse report can leave the position to an earlier one.
        && !(second.kind() == Kind.REPORT && Workload.isCoarse(first.submission().request))
        && !isPositionAfterAlertWithoutFix(first, second)
        && !isSlowerSensorsDescription(first, second)
        && !endsAlertAfterRemoval(first, second)
        && !followsEndOfAlertWithoutFix(first, second)
        && (Generations.getGeneration(first.version())
                == Generations.getGeneration(second.version())
            || history.isProtected(first.submission().request.trackId(), first.version()))) {
      throw createViolation(second.submission() + " reverses the later " + first.submission());
    }
  }

  /**
   * The tolerance between two clocks raises an alert from before the removal {@code first}. The
   * withdrawal {@code second}, which follows that alert, then restores the effect of {@code first}.
   */
  private boolean endsAlertAfterRemoval(SavedRequest first, SavedRequest second) {
    long minAlertTime = first.time() - precision.toTime(ClusterSettings.MAX_FUTURE_MILLIS);
    return first.submission().request instanceof Request.Drop
        && second.submission().request instanceof Request.Withdrawal withdrawal
        && alertsByTrackId.getOrDefault(withdrawal.trackId(), List.of()).stream()
            .filter(alert -> canBeAppliedBetween(alert, first, second))
            .map(alert -> getTime(alert.request))
            .anyMatch(time -> minAlertTime <= time && time <= second.time());
  }

  private static boolean canBeAppliedBetween(
      Submission alert, SavedRequest first, SavedRequest second) {
    if (!(alert.result instanceof Result.Saved saved))
      return !(alert.result instanceof Result.Refused || alert.result instanceof Result.Superseded);
    // A merge can apply an alert of an earlier generation.
    return saved.version() < second.version()
        && (first.version() < saved.version()
            || Generations.getGeneration(saved.version())
                < Generations.getGeneration(second.version()));
  }

  /** An alert without a fix that a version between the two has ended leaves nothing to reverse. */
  private boolean followsEndOfAlertWithoutFix(SavedRequest first, SavedRequest second) {
    return first.kind() == Kind.ALERT
        && !((Request.Report) first.submission().request).hasFix()
        && second.submission().request instanceof Request.Withdrawal withdrawal
        && versionsWithoutAlertByTrackId.getOrDefault(withdrawal.trackId(), Set.of()).stream()
            .anyMatch(version -> first.version() < version && version < second.version());
  }

  private static boolean isPositionAfterAlertWithoutFix(SavedRequest first, SavedRequest second) {
    return (second.kind() == Kind.REPORT || second.kind() == Kind.ENTRY)
        && first.kind() == Kind.ALERT
        && !((Request.Report) first.submission().request).hasFix();
  }

  /** A description is ordered only against the reports of its own source. */
  private static boolean isSlowerSensorsDescription(SavedRequest first, SavedRequest second) {
    return second.kind() == Kind.REPORT
        && second.submission().result instanceof Result.Saved saved
        && saved.omitsPosition()
        && first.submission().request instanceof Request.Report faster
        && !faster.source().equals(((Request.Report) second.submission().request).source());
  }

  private static long getToleranceMillis(SavedRequest first, SavedRequest second) {
    Request firstRequest = first.submission().request;
    Request secondRequest = second.submission().request;
    return (secondRequest instanceof Request.Drop && firstRequest instanceof Request.Report)
            || (firstRequest instanceof Request.Drop && second.kind() == Kind.ALERT)
        ? ClusterSettings.MAX_FUTURE_MILLIS
        : 0;
  }

  private long getTime(Request request) {
    if (request instanceof Request.Report report) return report.observation().time();
    return precision.toTime(
        request instanceof Request.Withdrawal withdrawal
            ? withdrawal.timeMillis()
            : ((Request.Dated) request).origin().decidedAtMillis());
  }

  private static Kind getKind(Request request) {
    if (request instanceof Request.Report report)
      return report.isAlert() ? Kind.ALERT : Kind.REPORT;
    if (request instanceof Request.Withdrawal withdrawal)
      return withdrawal.drops() ? Kind.DROP : Kind.WITHDRAWAL;
    if (request instanceof Request.ManualEntry) return Kind.ENTRY;
    if (request instanceof Request.Naming) return Kind.NAME;
    return request instanceof Request.Amendment ? Kind.AMENDMENT : Kind.DROP;
  }
}
