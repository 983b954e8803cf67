package org.trackpicture.lab.load;

import java.util.random.RandomGenerator;

/** What a sensor reads from a {@link TrueState}, in degrees, metres and m/s. */
record Measurement(
    double latitude, double longitude, double altitude, double speed, double course) {

  /** Adds Gaussian errors with the standard deviations of {@code noise}. */
  static Measurement drawMeasurement(TrueState state, Noise noise, RandomGenerator random) {
    double latitude =
        state.latitude()
            + random.nextGaussian() * noise.positionMetres() / Motion.METRES_PER_DEGREE;
    double longitude =
        state.longitude()
            + random.nextGaussian() * noise.positionMetres() / state.getMetresPerLongitudeDegree();
    double altitude = state.altitude() + random.nextGaussian() * Noise.ALTITUDE_METRES;
    double speed = Math.abs(state.speed() + random.nextGaussian() * noise.speedMetresPerSecond());
    double course = state.course() + random.nextGaussian() * noise.courseDegrees();
    return new Measurement(
        roundToStep(latitude, 1e7),
        roundToStep(longitude, 1e7),
        roundToStep(altitude, 100),
        roundToStep(speed, 1000),
        Math.floorMod(Math.round(course * 1000), 360_000) / 1000.0);
  }

  /** Keeps the decimal form of {@code value} as short as a real sensor's. */
  private static double roundToStep(double value, double stepsPerUnit) {
    return Math.rint(value * stepsPerUnit) / stepsPerUnit;
  }
}
