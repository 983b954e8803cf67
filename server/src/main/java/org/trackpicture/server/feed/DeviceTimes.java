package org.trackpicture.server.feed;

import java.time.Duration;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.SensorReport;

/**
 * Dates one live feed's alerts and deletes by their receipt if their own time cannot be right. A
 * device sends them once and gets no result, so a refusal would lose them unnoticed.
 */
final class DeviceTimes {
  /** The owner's limit, less a margin for the difference between two posts' clocks. */
  private static final long MAX_LEAD_MILLIS = ClusterSettings.MAX_FUTURE_MILLIS - 500;

  /** No track is valid for longer, so an older time is not that of a delayed event. */
  private static final long MAX_DELAY_MILLIS = Duration.ofDays(30).toMillis();

  /** Events that arrive together stay in order after rounding to the coarsest time unit. */
  private static final long MIN_INTERVAL_MILLIS = 100;

  private static final int MAX_TRACK_COUNT = 4_096;
  private static final int MAX_TIMES_PER_TRACK = 16;

  /** The corrected time of each stated one, so that a copy of an event is not a later event. */
  private final Map<String, Map<Long, Long>> correctionsByTrack = new LruMap<>(MAX_TRACK_COUNT);

  private long lastCorrectedMillis;

  /** Returns {@code report} itself unless it is an alert. */
  SensorReport correctAlert(SensorReport report, long receivedAtMillis) {
    String cotType = report.description().cotType();
    if (cotType == null || !Attributes.isAlertType(cotType)) {
      return report;
    }
    return new SensorReport(
        report.trackId(),
        correctTime(report.trackId(), report.observedAtMillis(), receivedAtMillis),
        report.latitudeDegrees(),
        report.longitudeDegrees(),
        report.altitudeMetres(),
        report.speedMetresPerSecond(),
        report.courseDegrees(),
        report.description(),
        report.quality());
  }

  long correctTime(String trackId, long statedMillis, long receivedAtMillis) {
    Map<Long, Long> corrections = correctionsByTrack.getOrDefault(trackId, Map.of());
    Long earlierMillis = corrections.get(statedMillis);
    // A track's only old time can be a constant, which every new event repeats.
    if (earlierMillis != null && (statedMillis > earlierMillis || corrections.size() > 1)) {
      return earlierMillis;
    }
    long maxMillis = receivedAtMillis + MAX_LEAD_MILLIS;
    if (statedMillis <= maxMillis && statedMillis >= receivedAtMillis - MAX_DELAY_MILLIS) {
      return statedMillis;
    }
    // A clock that leads by about the limit must not lose seconds between two of its events.
    long minMillis =
        statedMillis > maxMillis ? maxMillis - 5 * MIN_INTERVAL_MILLIS : receivedAtMillis;
    lastCorrectedMillis =
        Math.min(maxMillis, Math.max(minMillis, lastCorrectedMillis + MIN_INTERVAL_MILLIS));
    correctionsByTrack
        .computeIfAbsent(trackId, unused -> new LruMap<>(MAX_TIMES_PER_TRACK))
        .put(statedMillis, lastCorrectedMillis);
    return lastCorrectedMillis;
  }
}
