package org.trackpicture.server.feed;

import org.trackpicture.core.track.Displacement;

/** Where an aircraft was at {@code timeMillis}, in public units. An unknown speed is NaN. */
public record LastPosition(double latitude, double longitude, double speed, long timeMillis) {
  /** Real trackers place one aircraft up to 7.5 km from its previous or its second track. */
  private static final double TRACKER_ERROR_METRES = 10_000;

  private static final double SPEED_MARGIN_METRES_PER_SECOND = 150;
  private static final double UNKNOWN_SPEED_METRES_PER_SECOND = 700;

  double measureDistanceMetres(AsterixTarget target) {
    return measureDistanceMetres(fromTarget(target, timeMillis));
  }

  double measureDistanceMetres(LastPosition other) {
    return Displacement.between(latitude, longitude, other.latitude, other.longitude)
        .getLengthMetres();
  }

  /** Returns whether {@code target} has a position that this aircraft's speed cannot explain. */
  boolean isFarFrom(AsterixTarget target, long targetMillis) {
    return target.hasPosition() && isFarFrom(fromTarget(target, targetMillis));
  }

  boolean isFarFrom(LastPosition other) {
    double statedSpeed = Math.max(speed, other.speed);
    double maxSpeed =
        Double.isNaN(statedSpeed)
            ? UNKNOWN_SPEED_METRES_PER_SECOND
            : statedSpeed + SPEED_MARGIN_METRES_PER_SECOND;
    return measureDistanceMetres(other)
        > TRACKER_ERROR_METRES + maxSpeed * Math.abs(other.timeMillis - timeMillis) / 1000;
  }

  static LastPosition fromTarget(AsterixTarget target, long timeMillis) {
    return new LastPosition(target.latitude, target.longitude, target.speed, timeMillis);
  }
}
