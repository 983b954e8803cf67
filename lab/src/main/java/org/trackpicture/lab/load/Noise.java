package org.trackpicture.lab.load;

import org.trackpicture.core.track.Accuracy;

/** The standard deviations of a sensor's errors. {@code positionMetres} is per axis. */
public record Noise(double positionMetres, double speedMetresPerSecond, double courseDegrees) {
  static final double ALTITUDE_METRES = 1;

  Accuracy toAccuracy(boolean hasAltitude) {
    return new Accuracy(
        positionMetres,
        hasAltitude ? ALTITUDE_METRES : Double.NaN,
        speedMetresPerSecond,
        courseDegrees);
  }
}
