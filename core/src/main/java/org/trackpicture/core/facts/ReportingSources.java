package org.trackpicture.core.facts;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Chooses the one source that moves a track, because the biases of several make it step backwards.
 * It is the most accurate, and then the most frequent one. The choice affects only positions, so an
 * owner keeps it in memory, and the next one learns the intervals again.
 */
final class ReportingSources {
  /** Another source takes over if its error or its interval is smaller by this factor. */
  private static final double CLEAR_ADVANTAGE = 2;

  /** A source is overdue after this many of its intervals, when it has missed one report. */
  private static final double OVERDUE_INTERVAL_COUNT = 1.5;

  /** {@code intervalMillis} is 0 until the source's second report. */
  private record Cadence(long lastMillis, long intervalMillis) {
    /** A missed report raises the interval only a little. */
    Cadence addReport(long timeMillis) {
      long sampleMillis = timeMillis - lastMillis;
      if (sampleMillis <= 0) {
        return this;
      }
      return new Cadence(
          timeMillis,
          intervalMillis == 0
              ? sampleMillis
              : (3 * intervalMillis + Math.min(sampleMillis, 2 * intervalMillis)) / 4);
    }
  }

  private final Precision precision;

  /** Holds only the tracks that a second source has reported. */
  private final Map<String, Map<String, Cadence>> cadencesByTrack = new HashMap<>();

  ReportingSources(Precision precision) {
    this.precision = precision;
  }

  void removeTrack(String trackId) {
    cadencesByTrack.remove(trackId);
  }

  /** Learns the interval of the source of {@code report}, whether or not it moves the track. */
  void addReport(TrackState held, Request.Report report) {
    String reportingSource = held.attributes().source();
    Map<String, Cadence> cadences =
        cadencesByTrack.isEmpty() ? null : cadencesByTrack.get(held.id());
    if (cadences == null || cadences.size() > FactLimits.MAX_SOURCE_COUNT) {
      if (report.source().equals(reportingSource)) {
        return;
      }
      cadences = new HashMap<>();
      cadences.put(reportingSource, new Cadence(precision.toMillis(held.observation().time()), 0));
      cadencesByTrack.put(held.id(), cadences);
    }
    long timeMillis = precision.toMillis(report.observation().time());
    cadences.merge(
        report.source(),
        new Cadence(timeMillis, 0),
        (earlier, first) -> earlier.addReport(timeMillis));
  }

  /** Returns whether {@code report}, which is later than the position, takes the track over. */
  boolean canTakeOver(TrackState held, Request.Report report) {
    Observation shown = held.observation();
    if (Kinematics.isBehindCourse(precision, shown, report.observation())) {
      return false;
    }
    long heldIntervalMillis = getIntervalMillis(held.id(), held.attributes().source());
    long intervalMillis = getIntervalMillis(held.id(), report.source());
    double heldErrorMetres = Kinematics.getErrorMetres(held.attributes().quality());
    double errorMetres = Kinematics.getErrorMetres(report.quality());
    return precision.toMillis(report.observation().time() - shown.time())
            > OVERDUE_INTERVAL_COUNT * heldIntervalMillis
        || CLEAR_ADVANTAGE * errorMetres <= heldErrorMetres
        || (errorMetres < CLEAR_ADVANTAGE * heldErrorMetres
            && intervalMillis != 0
            && CLEAR_ADVANTAGE * intervalMillis <= heldIntervalMillis);
  }

  private long getIntervalMillis(String trackId, String source) {
    Cadence cadence = cadencesByTrack.getOrDefault(trackId, Map.of()).get(source);
    return cadence == null ? 0 : cadence.intervalMillis();
  }
}
