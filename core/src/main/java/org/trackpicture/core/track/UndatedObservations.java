package org.trackpicture.core.track;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Orders observations whose time is only that of their receipt. A delayed copy has the later time,
 * so its values must show that it is not the later observation. One instance serves one shard's
 * owner, where the copies from all feeds and posts meet.
 *
 * <p>An object can repeat its own values, so a copy is only a guess. The guess ends when a source's
 * reports lead away from the track. A position that is only behind the track also applies after a
 * timeout.
 */
public final class UndatedObservations {
  /** A receiver at rest reports speeds up to this. AIS class B slows its reports at 2 knots. */
  public static final double MAX_STATIONARY_METRES_PER_SECOND = 1.03;

  /** The fixes of a receiver at rest lie within this distance of each other. */
  public static final double MAX_JITTER_METRES = 25;

  /** The longest outage of a link. */
  public static final long MAX_COPY_DELAY_MILLIS = 600_000;

  /** Later than this, equal values of an aircraft mean that it hovers. It is stale after 15 s. */
  private static final long MAX_HOVERING_COPY_MILLIS = 12_000;

  /**
   * Later than this, equal values of an object at rest mean that it has returned, as to its berth.
   */
  private static final long MAX_STATIONARY_COPY_MILLIS = 30_000;

  /** After this time an object can have turned full circle, so any report replaces its position. */
  private static final long MAX_DISCARD_MILLIS = 180_000;

  /** A delayed feed approaches the held position. This many reports that leave it are a move. */
  private static final int DEPARTURE_REPORT_COUNT = 3;

  private static final int MAX_DEPARTURE_COUNT = 4_096;

  private record TrackSource(String trackId, String source) {}

  /** Consecutive reports, each further than the last from the position at {@code heldTime}. */
  private record Departure(long heldTime, double distanceMetres, int reportCount) {}

  private final Precision precision;
  private final long discardTimeoutMillis;
  private final ObservationHistory history;
  private final Map<TrackSource, Departure> departures = new LinkedHashMap<>();

  /** The timeout is at most half of {@code expiryMillis}, so a reported track never expires. */
  public UndatedObservations(Precision precision, long expiryMillis, ObservationHistory history) {
    this.precision = precision;
    discardTimeoutMillis = Math.min(MAX_DISCARD_MILLIS, expiryMillis / 2);
    this.history = history;
  }

  /** Returns whether the observations have the same position and altitude. */
  public static boolean haveEqualValues(Observation first, Observation second) {
    return first.latitude() == second.latitude()
        && first.longitude() == second.longitude()
        && first.altitude() == second.altitude();
  }

  /** Returns whether {@code report} repeats or precedes the observation of {@code track}. */
  public boolean isCopyOrEarlier(Request.Report report, TrackState track) {
    Observation reported = report.observation();
    Observation held = track.observation();
    history.addObservation(track.id(), held);
    Displacement displacement = Kinematics.getDisplacement(precision, held, reported);
    boolean isRepeated = isRepeated(reported, track, displacement);
    if (!(isRepeated || isBehind(reported, held, displacement))
        || isAhead(reported, held, displacement)
        || hasNewDescription(report, track)) {
      return false;
    }

    // Equal values whose course leads to the held position are copies in any order of arrival.
    boolean canDepart =
        !isRepeated || Kinematics.getAdvanceMetres(reported, displacement, precision) >= 0;
    if ((!isRepeated && precision.toMillis(reported.time() - held.time()) > discardTimeoutMillis)
        || (canDepart && confirmDeparture(report, held, displacement.getLengthMetres()))) {
      history.discardObservationsBefore(track.id(), held.time());
      return false;
    }
    return true;
  }

  private boolean isRepeated(Observation reported, TrackState track, Displacement displacement) {
    long earlierTime = history.findTime(track.id(), reported);
    if (earlierTime == ObservationHistory.ABSENT) {
      return false;
    }
    long delayMillis = precision.toMillis(reported.time() - earlierTime);
    boolean isNear = displacement.getLengthMetres() <= MAX_JITTER_METRES;
    if (Kinematics.isMoving(reported, precision)) {
      return true;
    }
    // An aircraft that states an altitude and no speed is in flight, but it may hover.
    if (track.attributes().domain() == Domain.AIR
        && reported.speed() == Observation.UNKNOWN
        && reported.altitude() != Observation.UNKNOWN) {
      return delayMillis <= MAX_HOVERING_COPY_MILLIS || !isNear;
    }
    return !isNear && delayMillis <= MAX_STATIONARY_COPY_MILLIS;
  }

  /** Returns whether {@code displacement} is within about 25 degrees of the reverse course. */
  private boolean isBehind(Observation reported, Observation held, Displacement displacement) {
    double heldAdvance = Kinematics.getAdvanceMetres(held, displacement, precision);
    double reportedAdvance = Kinematics.getAdvanceMetres(reported, displacement, precision);
    return displacement.getLengthMetres() > MAX_JITTER_METRES
        && Math.max(heldAdvance, reportedAdvance) <= 0
        && Math.min(heldAdvance, reportedAdvance) < -0.9 * displacement.getLengthMetres();
  }

  /** Returns whether both courses and the reported speed explain {@code displacement}. */
  private boolean isAhead(Observation reported, Observation held, Displacement displacement) {
    double intervalSeconds = precision.toMillis(reported.time() - held.time()) / 1000.0;
    return Kinematics.getAdvanceMetres(held, displacement, precision) > 0
        && Kinematics.getAdvanceMetres(reported, displacement, precision) > 0
        && displacement.getLengthMetres()
            <= precision.toMetresPerSecond(reported.speed()) * intervalSeconds + MAX_JITTER_METRES;
  }

  /**
   * Returns whether {@code report} raises an alert, or differs in its description from the report
   * of the held position, which is the only one that it can be a copy of.
   */
  private static boolean hasNewDescription(Request.Report report, TrackState track) {
    Attributes held = track.attributes();
    String cotType = report.description().cotType();
    if (cotType != null
        && Attributes.isAlertType(cotType)
        && held.alerts().stream().noneMatch(alert -> alert.cotType().equals(cotType))) {
      return true;
    }
    Description stated =
        report.isAlert()
            ? report.description().withValue(Field.COT_TYPE, null)
            : report.description();
    return haveEqualValues(report.observation(), track.observation())
        && !stated.inheritFrom(held.values()).removeUnknownValues().equals(held.values());
  }

  /** Counts {@code report}, and returns whether enough reports of its source leave the track. */
  private boolean confirmDeparture(Request.Report report, Observation held, double distanceMetres) {
    TrackSource key = new TrackSource(report.trackId(), report.source());
    Departure earlier = departures.remove(key);
    int reportCount = distanceMetres > 0 ? 1 : 0;
    if (earlier != null
        && earlier.heldTime() == held.time()
        && distanceMetres >= earlier.distanceMetres()) {
      reportCount = earlier.reportCount() + (distanceMetres > earlier.distanceMetres() ? 1 : 0);
    }
    departures.put(key, new Departure(held.time(), distanceMetres, reportCount));
    if (departures.size() > MAX_DEPARTURE_COUNT) {
      departures.remove(departures.keySet().iterator().next());
    }
    return reportCount >= DEPARTURE_REPORT_COUNT;
  }
}
