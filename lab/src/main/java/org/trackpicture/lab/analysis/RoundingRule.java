package org.trackpicture.lab.analysis;

import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.history.Submission;

/**
 * Decides whether a shown observation is a submitted one, apart from the product's rounding code. A
 * value with a stated accuracy may be rounded to a step of at most one standard deviation; any
 * other value must be exact at the cluster's precision.
 */
record RoundingRule(Precision precision) {
  /** The shortest degree of latitude, so that the rule holds for any model of the Earth. */
  private static final double METRES_PER_DEGREE = 110_574;

  boolean matches(Submission submission, Observation shown) {
    Observation sent = submission.observation();
    Accuracy accuracy = submission.accuracy();
    double latitudeUnits =
        accuracy.horizontalMetres() / METRES_PER_DEGREE * precision.positionUnitsPerDegree;
    double longitudeUnits =
        latitudeUnits / Math.cos(Math.toRadians(precision.toDegrees(sent.latitude())));
    return sent.time() == shown.time()
        && isWithinHalfStep(sent.latitude(), shown.latitude(), latitudeUnits, 0)
        && isWithinHalfStep(
            sent.longitude(),
            shown.longitude(),
            longitudeUnits,
            360 * precision.positionUnitsPerDegree)
        && isWithinHalfStep(
            sent.altitude(),
            shown.altitude(),
            accuracy.altitudeMetres() * 100 / precision.centimetresPerAltitudeUnit,
            0)
        && isWithinHalfStep(
            sent.speed(),
            shown.speed(),
            accuracy.speedMetresPerSecond() * precision.speedUnitsPerMetrePerSecond,
            0)
        && isWithinHalfStep(
            sent.course(),
            shown.course(),
            accuracy.courseDegrees() * precision.courseUnitsPerDegree,
            360 * precision.courseUnitsPerDegree);
  }

  /**
   * Compares two values in the units of the precision.
   *
   * @param maxStep in units, or NaN for an exact value
   * @param period the value at which the quantity wraps, or 0
   */
  private static boolean isWithinHalfStep(int sent, int shown, double maxStep, int period) {
    if (sent == shown || sent == Observation.UNKNOWN || shown == Observation.UNKNOWN) {
      return sent == shown;
    }
    int distance = Math.abs(sent - shown);
    // The sensor's own value is up to half a unit from sent.
    return Math.min(distance, Math.abs(period - distance)) <= maxStep / 2 + 0.5;
  }
}
