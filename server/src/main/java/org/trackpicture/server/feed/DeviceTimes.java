package org.trackpicture.server.feed;

import static org.trackpicture.core.track.ClockCorrections.MAX_DELAY_MILLIS;
import static org.trackpicture.core.track.ClockCorrections.MIN_INTERVAL_MILLIS;

import java.time.Duration;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.ClockCorrections;
import org.trackpicture.core.track.ClockCorrections.Correction;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.collection.LruMap;

/**
 * Dates one live feed's alerts and deletes by their receipt if their own time cannot be right. A
 * device sends them once and gets no result, so a refusal would lose them unnoticed.
 */
final class DeviceTimes {
  /** The owner's limit, less a margin for the difference between two posts' clocks. */
  private static final long MAX_LEAD_MILLIS = ClusterSettings.MAX_FUTURE_MILLIS - 500;

  /** An alert with less of its validity left has a wrong date, since that is at least a day. */
  private static final long MIN_REMAINING_MILLIS = Duration.ofHours(2).toMillis();

  private static final int MAX_TRACK_COUNT = 4_096;
  private static final long MAX_TIME_STEP_MILLIS = 1_000;

  /** An alert that repeats a time this soon is a sender's duplicate. */
  private static final long MAX_COPY_DELAY_MILLIS = 5_000;

  private static final long MAX_AGE_JITTER_MILLIS = 2_000;

  /** The first of a track's alerts that were received at about {@code ageMillis}. */
  private record AlertAge(long timeMillis, long ageMillis) {}

  private final Map<String, AlertAge> alertAgesByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /**
   * A track's first alert with its latest stated time.
   *
   * @param isClockStopped whether a later delete has stated the same time
   */
  private record StatedAlert(
      String source, long timeMillis, long receivedAtMillis, boolean isClockStopped) {
    StatedAlert withStoppedClock() {
      return new StatedAlert(source, timeMillis, receivedAtMillis, true);
    }
  }

  private final Map<String, StatedAlert> statedAlertsByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /** The owner orders the events of all feeds. This orders those that are only local contacts. */
  private final Map<String, ClockCorrections> correctionsByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /** The first events of a fast clock's burst can be so late that they need no correction. */
  private final Map<String, Long> uncorrectedMillisByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /** Returns {@code report} itself unless it is an alert. */
  Request.Report correctAlert(Request.Report report, Precision precision, long receivedAtMillis) {
    if (!report.isAlert()) {
      return report;
    }
    long maxAgeMillis =
        Math.min(
            MAX_DELAY_MILLIS, report.quality().validitySeconds() * 1000L - MIN_REMAINING_MILLIS);
    Correction event = Correction.fromAlert(report, precision);
    boolean isClockStopped = detectStoppedClock(report, precision, receivedAtMillis);
    long timeMillis =
        correctEvent(report.trackId(), event, maxAgeMillis, isClockStopped, receivedAtMillis);
    long lagMillis = measureClockLag(report.trackId(), timeMillis, receivedAtMillis);
    return report
        .withCorrectedTime(timeMillis, precision)
        .withQuality(report.quality().withClockLag(lagMillis));
  }

  /**
   * Returns whether an earlier alert of the same source and its delete stated the time of {@code
   * alert}.
   */
  private boolean detectStoppedClock(
      Request.Report alert, Precision precision, long receivedAtMillis) {
    long timeMillis = alert.getTimeMillis(precision);
    StatedAlert first = statedAlertsByTrack.get(alert.trackId());
    if (first == null || first.timeMillis() != timeMillis) {
      statedAlertsByTrack.put(
          alert.trackId(), new StatedAlert(alert.source(), timeMillis, receivedAtMillis, false));
      return false;
    }
    return first.isClockStopped()
        && first.source().equals(alert.source())
        && receivedAtMillis - first.receivedAtMillis() > MAX_COPY_DELAY_MILLIS;
  }

  /** The alerts of a slow clock all arrive at one age. Those that an outage has delayed do not. */
  private long measureClockLag(String trackId, long timeMillis, long receivedAtMillis) {
    long ageMillis = receivedAtMillis - timeMillis;
    AlertAge first =
        alertAgesByTrack.computeIfAbsent(trackId, unused -> new AlertAge(timeMillis, ageMillis));
    if (Math.abs(ageMillis - first.ageMillis()) <= MAX_AGE_JITTER_MILLIS) {
      return timeMillis - first.timeMillis() > 2 * MAX_AGE_JITTER_MILLIS
          ? Math.max(0, ageMillis - MAX_AGE_JITTER_MILLIS)
          : 0;
    }
    if (timeMillis > first.timeMillis()) {
      alertAgesByTrack.put(trackId, new AlertAge(timeMillis, ageMillis));
    }
    return 0;
  }

  /** Returns the time of a delete. */
  long correctTime(String trackId, long statedMillis, long receivedAtMillis) {
    // A running clock that states whole seconds can repeat a time only briefly.
    statedAlertsByTrack.computeIfPresent(
        trackId,
        (unused, alert) ->
            alert.timeMillis() == statedMillis
                    && receivedAtMillis - alert.receivedAtMillis() > MAX_TIME_STEP_MILLIS
                ? alert.withStoppedClock()
                : alert);
    return correctEvent(
        trackId,
        new Correction(false, statedMillis, statedMillis, 0),
        MAX_DELAY_MILLIS,
        false,
        receivedAtMillis);
  }

  private long correctEvent(
      String trackId,
      Correction event,
      long maxAgeMillis,
      boolean isClockStopped,
      long receivedAtMillis) {
    long statedMillis = event.statedMillis();
    long maxMillis = receivedAtMillis + MAX_LEAD_MILLIS;
    long timeMillis = statedMillis;
    if (statedMillis > maxMillis) {
      // A clock that leads by about the limit must not lose seconds between two of its events.
      timeMillis =
          Math.max(
              statedMillis - maxMillis < MAX_LEAD_MILLIS
                  ? maxMillis - 5 * MIN_INTERVAL_MILLIS
                  : receivedAtMillis,
              uncorrectedMillisByTrack.getOrDefault(trackId, 0L) + 1);
    } else if (statedMillis < receivedAtMillis - maxAgeMillis) {
      timeMillis = receivedAtMillis;
    } else if (isClockStopped) {
      timeMillis = Math.max(receivedAtMillis, statedMillis + 1);
    }

    ClockCorrections corrections = correctionsByTrack.getOrDefault(trackId, ClockCorrections.NONE);
    timeMillis =
        Math.min(maxMillis, corrections.resolveTime(event.withTime(timeMillis), receivedAtMillis));
    if (timeMillis != statedMillis) {
      correctionsByTrack.put(trackId, corrections.withCorrection(event.withTime(timeMillis)));
    } else {
      uncorrectedMillisByTrack.merge(trackId, timeMillis, Math::max);
    }
    return timeMillis;
  }
}
