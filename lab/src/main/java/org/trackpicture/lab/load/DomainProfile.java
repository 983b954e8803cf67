package org.trackpicture.lab.load;

import java.util.List;
import org.trackpicture.core.track.Domain;

/**
 * How the tracks of one domain move and are observed. The values are calibrated so that the codec
 * needs about as many bits per update as for recorded ADS-B, tram and AIS reports; {@code
 * docs/performance.md} has the comparison.
 *
 * @param trackShare fraction of the ordinary (not hot) tracks
 */
record DomainProfile(Domain domain, double trackShare, Dynamics dynamics, Sensor sensor) {
  static final DomainProfile AIR =
      new DomainProfile(
          Domain.AIR,
          0.18,
          new Dynamics(90, 250, 0.6, 1.5, 40, 70, 0, 0),
          new Sensor(8.5, 0.28, 0.17, 0.25, 0.6, 0.05));
  static final DomainProfile LAND =
      new DomainProfile(
          Domain.LAND,
          0.41,
          new Dynamics(3, 16, 1.5, 12, 35, 7, 0.17, 20),
          new Sensor(5, 0.8, 1.5, 0.004, 0.06, 0));
  static final DomainProfile SEA =
      new DomainProfile(
          Domain.SEA,
          0.41,
          new Dynamics(3, 11, 0.03, 0.6, 25, 240, 0.1, 900),
          new Sensor(3.6, 0.15, 2.3, 0.35, 0.15, 0));
  static final List<DomainProfile> ALL = List.of(AIR, LAND, SEA);

  /**
   * Motion in legs. Each leg has a new target speed and course, or is a stop. Speeds are in m/s,
   * {@code acceleration} in m/s^2, {@code turnRate} in degrees/s and {@code turnDegrees} is the
   * standard deviation of the course change between legs.
   */
  record Dynamics(
      double minSpeed,
      double maxSpeed,
      double acceleration,
      double turnRate,
      double turnDegrees,
      double meanLegSeconds,
      double stopProbability,
      double meanStopSeconds) {}

  /**
   * Measurement errors, as standard deviations in metres, m/s and degrees.
   *
   * @param jitterFraction largest deviation of a report interval, as a fraction of the period
   * @param missProbability probability that one transmission is not received
   * @param unknownVelocityProbability probability that a track has no speed and course at first
   */
  record Sensor(
      double positionNoise,
      double speedNoise,
      double courseNoise,
      double jitterFraction,
      double missProbability,
      double unknownVelocityProbability) {
    /** Returns the errors, with {@code extraNoiseMetres} added to the position's. */
    Noise getNoise(boolean isStopped, double extraNoiseMetres) {
      // A receiver that stands still holds its position and course.
      double factor = isStopped ? 0.1 : 1;
      return new Noise(
          Math.hypot(positionNoise * factor, extraNoiseMetres),
          speedNoise * factor,
          courseNoise * factor);
    }
  }
}
