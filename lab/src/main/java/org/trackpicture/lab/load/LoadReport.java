package org.trackpicture.lab.load;

import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;

/**
 * One scheduled sensor report, before rounding. Times are offsets from the start of the run, {@code
 * postIndex} is an index into {@link LoadSettings#posts}, and NaN is an unknown value.
 *
 * @param sensorIndex the sensor of a multi-sensor load, or {@link #DEFAULT_SENSOR}
 * @param icaoAddress empty if the report states none
 */
public record LoadReport(
    long submitMillis,
    int postIndex,
    String trackId,
    long observedMillis,
    Domain domain,
    Affiliation affiliation,
    double latitudeDegrees,
    double longitudeDegrees,
    double altitudeMetres,
    double speedMetresPerSecond,
    double courseDegrees,
    String label,
    Accuracy accuracy,
    int sensorIndex,
    String icaoAddress) {
  /** The one source of all reports of the other loads. */
  public static final int DEFAULT_SENSOR = -1;

  public LoadReport(
      long submitMillis,
      int postIndex,
      String trackId,
      long observedMillis,
      Domain domain,
      Affiliation affiliation,
      double latitudeDegrees,
      double longitudeDegrees,
      double altitudeMetres,
      double speedMetresPerSecond,
      double courseDegrees,
      String label,
      Accuracy accuracy) {
    this(
        submitMillis,
        postIndex,
        trackId,
        observedMillis,
        domain,
        affiliation,
        latitudeDegrees,
        longitudeDegrees,
        altitudeMetres,
        speedMetresPerSecond,
        courseDegrees,
        label,
        accuracy,
        DEFAULT_SENSOR,
        "");
  }

  /** Returns the rounded request for a run that starts at the epoch time {@code startMillis}. */
  public Request.Report toRequest(Precision precision, long startMillis) {
    return new Request.Report(
        trackId,
        toObservation(precision, startMillis),
        sensorIndex == DEFAULT_SENSOR ? "" : SensorField.getSensorName(sensorIndex),
        new Description(domain, affiliation, label, null)
            .withValue(Field.ICAO_ADDRESS, icaoAddress.isEmpty() ? null : icaoAddress),
        new Quality(accuracy, 0, false));
  }

  /** Rounds to {@code precision} only, whatever the accuracy. */
  public Observation toObservation(Precision precision, long startMillis) {
    return precision.roundObservation(
        startMillis + observedMillis,
        latitudeDegrees,
        longitudeDegrees,
        altitudeMetres,
        speedMetresPerSecond,
        courseDegrees);
  }

  /** Returns the same observation, submitted at another time or post. */
  public LoadReport withSubmission(long newSubmitMillis, int newPostIndex) {
    return copyReport(newSubmitMillis, newPostIndex, trackId);
  }

  public LoadReport withTrackId(String newTrackId) {
    return copyReport(submitMillis, postIndex, newTrackId);
  }

  /**
   * Returns a report of the same time, with another label and a position about 20 m to the north.
   */
  LoadReport createRenamingReport() {
    return new LoadReport(
        submitMillis,
        postIndex,
        trackId,
        observedMillis,
        domain,
        affiliation,
        latitudeDegrees + 0.0002,
        longitudeDegrees,
        altitudeMetres,
        speedMetresPerSecond,
        courseDegrees,
        label + "X",
        accuracy,
        sensorIndex,
        icaoAddress);
  }

  private LoadReport copyReport(long newSubmitMillis, int newPostIndex, String newTrackId) {
    return new LoadReport(
        newSubmitMillis,
        newPostIndex,
        newTrackId,
        observedMillis,
        domain,
        affiliation,
        latitudeDegrees,
        longitudeDegrees,
        altitudeMetres,
        speedMetresPerSecond,
        courseDegrees,
        label,
        accuracy,
        sensorIndex,
        icaoAddress);
  }
}
