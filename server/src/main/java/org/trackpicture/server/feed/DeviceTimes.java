package org.trackpicture.server.feed;

import java.time.Duration;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.server.report.SensorReport;

/**
 * Dates one live channel's alerts and deletes by their receipt if their own time cannot be right. A
 * device sends them once and gets no result, so a refusal would lose them unnoticed.
 */
final class DeviceTimes {
  /** The owner's limit, less a margin for the difference between two posts' clocks. */
  private static final long MAX_LEAD_MILLIS = ClusterSettings.MAX_FUTURE_MILLIS - 500;

  /** No track is valid for longer, so an older time is not that of a delayed event. */
  private static final long MAX_DELAY_MILLIS = Duration.ofDays(30).toMillis();

  /** Events that arrive together stay in order after rounding to the coarsest time unit. */
  private static final long MIN_INTERVAL_MILLIS = 100;

  private long lastCorrectedMillis;

  /** Returns {@code report} itself unless it is an alert. */
  SensorReport correctAlert(SensorReport report, long receivedAtMillis) {
    String cotType = report.description().cotType();
    if (cotType == null || !Attributes.isAlertType(cotType)) {
      return report;
    }
    return new SensorReport(
        report.trackId(),
        correctTime(report.observedAtMillis(), receivedAtMillis),
        report.latitudeDegrees(),
        report.longitudeDegrees(),
        report.altitudeMetres(),
        report.speedMetresPerSecond(),
        report.courseDegrees(),
        report.description(),
        report.quality());
  }

  long correctTime(long statedMillis, long receivedAtMillis) {
    long maxMillis = receivedAtMillis + MAX_LEAD_MILLIS;
    if (statedMillis <= maxMillis && statedMillis >= receivedAtMillis - MAX_DELAY_MILLIS) {
      return statedMillis;
    }
    // A clock that leads by about the limit must not lose seconds between two of its events.
    long minMillis =
        statedMillis > maxMillis ? maxMillis - 5 * MIN_INTERVAL_MILLIS : receivedAtMillis;
    lastCorrectedMillis =
        Math.min(maxMillis, Math.max(minMillis, lastCorrectedMillis + MIN_INTERVAL_MILLIS));
    return lastCorrectedMillis;
  }
}
