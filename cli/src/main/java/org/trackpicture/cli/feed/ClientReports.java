package org.trackpicture.cli.feed;

import org.jspecify.annotations.Nullable;
import org.trackpicture.client.Report;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Quality;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;

/** Converts reports to the client library's type. */
public final class ClientReports {
  private ClientReports() {}

  public static Report convertReport(LoadReport report, long startMillis) {
    long observedAtMillis = startMillis + report.observedMillis();
    return convertReport(
        new SensorReport(
            report.trackId(),
            observedAtMillis,
            report.latitudeDegrees(),
            report.longitudeDegrees(),
            report.altitudeMetres(),
            report.speedMetresPerSecond(),
            report.courseDegrees(),
            report.domain(),
            report.affiliation(),
            report.label()),
        report.trackId(),
        observedAtMillis,
        1);
  }

  static Report convertReport(
      SensorReport report, String trackId, long observedAtMillis, double replaySpeed) {
    Quality quality = report.quality();
    Description description = report.description();
    Accuracy accuracy = quality.accuracy();
    int totalSpeed =
        (int) Math.min(Math.ceil(replaySpeed * quality.replaySpeed()), Quality.MAX_REPLAY_SPEED);
    return new Report(
        trackId,
        observedAtMillis,
        report.latitudeDegrees(),
        report.longitudeDegrees(),
        convertUnknown(report.altitudeMetres()),
        convertUnknown(report.speedMetresPerSecond()),
        convertUnknown(report.courseDegrees()),
        getName(report.domain()),
        getName(report.affiliation()),
        report.label(),
        convertUnknown(accuracy.horizontalMetres()),
        convertUnknown(accuracy.altitudeMetres()),
        convertUnknown(accuracy.speedMetresPerSecond()),
        convertUnknown(accuracy.courseDegrees()),
        description.cotType(),
        quality.validitySeconds() == 0 ? null : quality.validitySeconds(),
        quality.isPressureAltitude() ? "pressure" : null,
        quality.isUndated(),
        quality.cotDetail().isEmpty() ? null : quality.cotDetail(),
        totalSpeed > 1 ? totalSpeed : null,
        description.exercise(),
        description.marking(),
        description.squawk(),
        description.icaoAddress(),
        description.team(),
        description.role(),
        quality.startsTrack());
  }

  private static @Nullable Double convertUnknown(double value) {
    return Double.isNaN(value) ? null : value;
  }

  private static @Nullable String getName(@Nullable Enum<?> value) {
    return value == null ? null : ReportFields.getPublicName(value);
  }
}
