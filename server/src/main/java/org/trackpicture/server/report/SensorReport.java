package org.trackpicture.server.report;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;

/**
 * A valid report in public units, before rounding. NaN means an unknown altitude, speed or course.
 * The constructor throws {@link InvalidReportException}.
 */
public record SensorReport(
    String trackId,
    long observedAtMillis,
    double latitudeDegrees,
    double longitudeDegrees,
    double altitudeMetres,
    double speedMetresPerSecond,
    double courseDegrees,
    Description description,
    Quality quality)
    implements ParsedReport {
  private static final long MAX_TIME_MILLIS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

  public SensorReport {
    ReportFields.checkTrackId(trackId);
    ReportFields.checkRange("observed_at", (double) observedAtMillis, 0, MAX_TIME_MILLIS);
    ReportFields.checkRange("lat", latitudeDegrees, -90, 90);
    ReportFields.checkRange("lon", longitudeDegrees, -180, 180);
    ValueRange.ALT_M.checkValue(altitudeMetres);
    ValueRange.SPEED_MPS.checkValue(speedMetresPerSecond);
    ValueRange.COURSE_DEG.checkValue(courseDegrees);
    String label = description.label();
    String cotType = description.cotType();
    if (label != null && ReportFields.isInvisible(label)) {
      // A blank label must not erase the track's name.
      description = description.withValue(Field.LABEL, null);
    } else if (label != null) {
      ReportFields.checkLabel(label);
    }
    if (cotType != null) {
      ReportFields.checkCotType(cotType);
    }
  }

  /** Creates a report without a CoT type or a stated quality. */
  public SensorReport(
      String trackId,
      long observedAtMillis,
      double latitudeDegrees,
      double longitudeDegrees,
      double altitudeMetres,
      double speedMetresPerSecond,
      double courseDegrees,
      @Nullable Domain domain,
      @Nullable Affiliation affiliation,
      @Nullable String label) {
    this(
        trackId,
        observedAtMillis,
        latitudeDegrees,
        longitudeDegrees,
        altitudeMetres,
        speedMetresPerSecond,
        courseDegrees,
        new Description(domain, affiliation, label, null),
        Quality.NONE);
  }

  public @Nullable Domain domain() {
    return description.domain();
  }

  public @Nullable Affiliation affiliation() {
    return description.affiliation();
  }

  public @Nullable String label() {
    return description.label();
  }

  public Request.Report toRequest(Precision precision, String source) {
    Observation observation =
        precision.roundObservation(
            observedAtMillis,
            latitudeDegrees,
            longitudeDegrees,
            altitudeMetres,
            speedMetresPerSecond,
            courseDegrees);
    int offsetMillis = (int) (observedAtMillis - precision.toMillis(observation.time()));
    return new Request.Report(trackId, observation, source, description, quality, offsetMillis);
  }

  /** Returns this report with {@code earlier}'s attributes where it leaves them unchanged. */
  public SensorReport inheritAttributes(SensorReport earlier) {
    if (quality.startsTrack()) {
      return this;
    }
    SensorReport merged = withDescription(description.inheritFrom(earlier.description));
    return earlier.quality.startsTrack() ? merged.withQuality(quality.withNewTrack()) : merged;
  }

  public SensorReport withLabel(String newLabel) {
    return withDescription(Description.ofLabel(newLabel).inheritFrom(description));
  }

  public SensorReport withTime(long newObservedAtMillis) {
    return copyWith(newObservedAtMillis, description);
  }

  public boolean isAlert() {
    String cotType = description.cotType();
    return cotType != null && AlertKind.fromCotType(cotType) != null;
  }

  public SensorReport withQuality(Quality newQuality) {
    return new SensorReport(
        trackId,
        observedAtMillis,
        latitudeDegrees,
        longitudeDegrees,
        altitudeMetres,
        speedMetresPerSecond,
        courseDegrees,
        description,
        newQuality);
  }

  public SensorReport withDescription(Description newDescription) {
    return copyWith(observedAtMillis, newDescription);
  }

  private SensorReport copyWith(long newObservedAtMillis, Description newDescription) {
    return new SensorReport(
        trackId,
        newObservedAtMillis,
        latitudeDegrees,
        longitudeDegrees,
        altitudeMetres,
        speedMetresPerSecond,
        courseDegrees,
        newDescription,
        quality);
  }
}
