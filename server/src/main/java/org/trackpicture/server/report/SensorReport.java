package org.trackpicture.server.report;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;

/**
 * A valid report in public units, before rounding. NaN means an unknown altitude, speed or course,
 * and a null attribute means unchanged. The constructor throws {@link InvalidReportException}.
 */
public record SensorReport(
    String trackId,
    long observedAtMillis,
    double latitudeDegrees,
    double longitudeDegrees,
    double altitudeMetres,
    double speedMetresPerSecond,
    double courseDegrees,
    @Nullable Domain domain,
    @Nullable Affiliation affiliation,
    @Nullable String label)
    implements ParsedReport {
  private static final long MAX_TIME_MILLIS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

  public SensorReport {
    ReportFields.checkTrackId(trackId);
    ReportFields.checkRange("observed_at", (double) observedAtMillis, 0, MAX_TIME_MILLIS);
    ReportFields.checkRange("lat", latitudeDegrees, -90, 90);
    ReportFields.checkRange("lon", longitudeDegrees, -180, 180);
    checkOptionalRange("alt_m", altitudeMetres, -20_000, 2_000_000);
    checkOptionalRange("speed_mps", speedMetresPerSecond, 0, 20_000);
    checkOptionalRange("course_deg", courseDegrees, 0, 360);
    if (label != null) {
      ReportFields.checkLabel(label);
    }
  }

  public Request.Report toRequest(Precision precision) {
    Observation observation =
        precision.roundObservation(
            observedAtMillis,
            latitudeDegrees,
            longitudeDegrees,
            altitudeMetres,
            speedMetresPerSecond,
            courseDegrees);
    return new Request.Report(trackId, observation, domain, affiliation, label);
  }

  /** Returns this report with {@code earlier}'s attributes where it leaves them unchanged. */
  public SensorReport inheritAttributes(SensorReport earlier) {
    return withAttributes(
        domain != null ? domain : earlier.domain,
        affiliation != null ? affiliation : earlier.affiliation,
        label != null ? label : earlier.label);
  }

  public SensorReport withLabel(String newLabel) {
    return withAttributes(domain, affiliation, newLabel);
  }

  private SensorReport withAttributes(
      @Nullable Domain newDomain, @Nullable Affiliation newAffiliation, @Nullable String newLabel) {
    return new SensorReport(
        trackId,
        observedAtMillis,
        latitudeDegrees,
        longitudeDegrees,
        altitudeMetres,
        speedMetresPerSecond,
        courseDegrees,
        newDomain,
        newAffiliation,
        newLabel);
  }

  private static void checkOptionalRange(String field, double value, long minimum, long maximum) {
    if (!Double.isNaN(value)) {
      ReportFields.checkRange(field, value, minimum, maximum);
    }
  }
}
