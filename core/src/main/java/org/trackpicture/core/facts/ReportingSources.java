package org.trackpicture.core.facts;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Displacement;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Chooses the one source that moves a track, because the biases of several make it step backwards.
 * It is the most accurate, and then the most frequent one. The choice affects only positions, so an
 * owner keeps it in memory, and the next one learns the intervals and courses again.
 */
final class ReportingSources {
  /** Another source takes over if its error or its interval is smaller by this factor. */
  private static final double CLEAR_ADVANTAGE = 2;

  /** A source is overdue after this many of its intervals, when it has missed one report. */
  private static final double OVERDUE_INTERVAL_COUNT = 1.5;

  /** A radar that still sees a track has reported it within this time. */
  private static final long MAX_SCAN_MILLIS = 15_000;

  /** A source that states no velocity shows an object at rest after this time without motion. */
  private static final long MAX_HALT_MILLIS = 60_000;

  /** What the reports of one source show about one track. A source's bias cancels in them. */
  private final class SourceHistory {
    private Observation latest;

    /** The newest observation time of any source when {@link #latest} arrived. */
    private long newestTimeAtArrival;

    /** It is 0 until the source's second report. */
    private long intervalMillis;

    /** The start of the next displacement that exceeds the noise. */
    private Observation waypoint;

    /** The start of the last such displacement, or null if the source has shown no motion. */
    private @Nullable Observation previousWaypoint;

    SourceHistory(Observation first) {
      latest = first;
      waypoint = first;
    }

    void addReport(Request.Report report) {
      long sampleMillis = precision.toMillis(report.observation().time() - latest.time());
      if (sampleMillis <= 0) {
        return;
      }
      // A missed report raises the interval only a little.
      intervalMillis =
          intervalMillis == 0
              ? sampleMillis
              : (3 * intervalMillis + Math.min(sampleMillis, 2 * intervalMillis)) / 4;
      latest = report.observation();
      if (Kinematics.getDisplacement(precision, waypoint, latest).getLengthMetres()
          > Kinematics.MAX_DEVIATIONS
              * Math.sqrt(2)
              * Kinematics.getErrorMetres(report.quality())) {
        previousWaypoint = waypoint;
        waypoint = latest;
      }
    }
  }

  private final Precision precision;

  /** Holds only the tracks that a second source has reported, or that state no velocity. */
  private final Map<String, Map<String, SourceHistory>> historiesByTrack = new HashMap<>();

  ReportingSources(Precision precision) {
    this.precision = precision;
  }

  void removeTrack(String trackId) {
    historiesByTrack.remove(trackId);
  }

  /** Forgets the sources of a track that {@code facts} lack, because the owner has refused them. */
  void retainSources(String trackId, TrackFacts facts) {
    historiesByTrack.computeIfPresent(
        trackId,
        (id, histories) -> {
          boolean hasRemoved = histories.keySet().removeIf(name -> facts.findSource(name) == null);
          return hasRemoved && histories.size() <= 1 ? null : histories;
        });
  }

  /** Learns from {@code report}, whether or not it moves the track. */
  void addReport(TrackState held, Request.Report report) {
    String reportingSource = held.attributes().source();
    Map<String, SourceHistory> histories =
        historiesByTrack.isEmpty() ? null : historiesByTrack.get(held.id());
    if (histories == null || histories.size() > FactLimits.MAX_SOURCE_COUNT) {
      if (report.source().equals(reportingSource)
          && Kinematics.statesVelocity(report.observation(), precision)) {
        return;
      }
      histories = new HashMap<>();
      histories.put(reportingSource, new SourceHistory(held.observation()));
      historiesByTrack.put(held.id(), histories);
    }
    SourceHistory history =
        histories.computeIfAbsent(
            report.source(), unused -> new SourceHistory(report.observation()));
    if (report.observation().time() >= history.latest.time()) {
      history.newestTimeAtArrival = held.observation().time();
      for (SourceHistory other : histories.values()) {
        history.newestTimeAtArrival = Math.max(history.newestTimeAtArrival, other.latest.time());
      }
    }
    history.addReport(report);
  }

  /**
   * Returns whether {@code report}, which is later than the position and has been added, takes the
   * track over.
   */
  boolean canTakeOver(TrackState held, Request.Report report) {
    Map<String, SourceHistory> histories = Objects.requireNonNull(historiesByTrack.get(held.id()));
    SourceHistory candidate = Objects.requireNonNull(histories.get(report.source()));
    SourceHistory reporting = histories.get(held.attributes().source());
    long heldIntervalMillis = reporting == null ? 0 : reporting.intervalMillis;
    double heldErrorMetres = Kinematics.getErrorMetres(held.attributes().quality());
    double errorMetres = Kinematics.getErrorMetres(report.quality());
    long ageMillis = precision.toMillis(report.observation().time() - held.observation().time());
    // The interval of a source that has moved the track alone is not known yet.
    boolean hasUnknownInterval = heldIntervalMillis == 0 && hasMovedAlone(held);
    boolean isOverdue =
        hasUnknownInterval
            ? ageMillis
                > (candidate.intervalMillis == 0 ? MAX_SCAN_MILLIS : candidate.intervalMillis)
            : ageMillis > OVERDUE_INTERVAL_COUNT * heldIntervalMillis;
    boolean isPreferred =
        isOverdue
            || CLEAR_ADVANTAGE * errorMetres <= heldErrorMetres
            || (errorMetres < CLEAR_ADVANTAGE * heldErrorMetres
                && candidate.intervalMillis != 0
                && CLEAR_ADVANTAGE * candidate.intervalMillis <= heldIntervalMillis);
    // A source that reports once can show no course, so its position must not wait for one.
    boolean isSpotReport =
        candidate.intervalMillis == 0
            && ageMillis > MAX_SCAN_MILLIS
            && !Kinematics.isBehindCourse(precision, held.observation(), report.observation());
    SourceHistory course =
        candidate.previousWaypoint != null || reporting == null ? candidate : reporting;
    return isPreferred && (isSpotReport || !canBeBehind(held, report, course));
  }

  /**
   * Returns whether {@code report}, which has been added, follows the position of another sensor at
   * a distance that their biases explain. A spot report or a coarse position is corrected instead.
   */
  boolean isBehindByBias(TrackState held, Request.Report report) {
    Map<String, SourceHistory> histories = Objects.requireNonNull(historiesByTrack.get(held.id()));
    SourceHistory candidate = Objects.requireNonNull(histories.get(report.source()));
    SourceHistory reporting = histories.get(held.attributes().source());
    Observation next = report.observation();
    Displacement step = Kinematics.getDisplacement(precision, held.observation(), next);
    boolean isSpotPosition =
        !Kinematics.statesVelocity(held.observation(), precision)
            && !hasMovedAlone(held)
            && (reporting == null || reporting.intervalMillis == 0);
    if (held.attributes().lineage().enteredAtMillis() != 0
        || isSpotPosition
        || step.getLengthMetres() >= Kinematics.MAX_BIAS_METRES
        || isCorrection(held, report)) {
      return false;
    }
    if (Kinematics.statesVelocity(next, precision)) {
      return Kinematics.isMoving(next, precision)
          && Kinematics.isBehindCourse(precision, held.observation(), next);
    }
    // An object that has stopped would never reach the position.
    return candidate.previousWaypoint != null
        && precision.toMillis(next.time() - candidate.waypoint.time()) < MAX_HALT_MILLIS
        && isBehindWaypoints(step, candidate);
  }

  private static boolean hasMovedAlone(TrackState held) {
    return held.observation().time() > held.attributes().facts().observationTime();
  }

  private static boolean isCorrection(TrackState held, Request.Report report) {
    return Kinematics.getErrorMetres(held.attributes().quality())
        >= Kinematics.COARSE_ACCURACY_RATIO * Kinematics.getErrorMetres(report.quality());
  }

  private boolean isBehindWaypoints(Displacement step, SourceHistory history) {
    return step.isOpposedTo(
        Kinematics.getDisplacement(
            precision, Objects.requireNonNull(history.previousWaypoint), history.latest));
  }

  /** Returns whether a source of this cluster is not yet overdue at {@code report}. */
  boolean hasLiveLocalSource(Request.Report report) {
    for (Map.Entry<String, SourceHistory> entry :
        historiesByTrack.getOrDefault(report.trackId(), Map.of()).entrySet()) {
      long intervalMillis = entry.getValue().intervalMillis;
      long heardTime =
          Math.max(entry.getValue().latest.time(), entry.getValue().newestTimeAtArrival);
      if (!Scope.isFederateSource(entry.getKey())
          && precision.toMillis(report.observation().time() - heardTime)
              <= (intervalMillis == 0
                  ? MAX_SCAN_MILLIS
                  : OVERDUE_INTERVAL_COUNT * intervalMillis)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Without a stated velocity, the course is that of one source's own positions. While they show
   * none, any step that only a bias explains can be backwards. An object at rest loses nothing by
   * that wait.
   */
  private boolean canBeBehind(TrackState held, Request.Report report, SourceHistory history) {
    Observation shown = held.observation();
    Observation next = report.observation();
    if (Kinematics.statesVelocity(shown, precision) || Kinematics.statesVelocity(next, precision)) {
      return Kinematics.isBehindCourse(precision, shown, next);
    }
    Displacement step = Kinematics.getDisplacement(precision, shown, next);
    if (history.previousWaypoint != null) {
      return isBehindWaypoints(step, history);
    }
    // A step within the error of a coarse position corrects it.
    double noiseMetres =
        Kinematics.getErrorMetres(
            isCorrection(held, report) ? held.attributes().quality() : report.quality());
    return step.getLengthMetres() > Kinematics.MAX_DEVIATIONS * noiseMetres
        && step.getLengthMetres() < Kinematics.MAX_BIAS_METRES;
  }
}
