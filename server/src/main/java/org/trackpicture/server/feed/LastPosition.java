package org.trackpicture.server.feed;

import org.trackpicture.core.track.Displacement;

/** Where an aircraft was at {@code timeMillis}, in public units. An unknown speed is NaN. */
public record LastPosition(double latitude, double longitude, double speed, long timeMillis) {
  /** Real trackers place one aircraft up to 7.5 km from its previous or its second track. */
  private static final double TRACKER_ERROR_METRES = 10_000;

  private static final double SPEED_MARGIN_METRES_PER_SECOND = 150;
  private static final double UNKNOWN_SPEED_METRES_PER_SECOND = 700;

  double measureDistanceMetres(AsterixTarget target) {
    return Displacement.between(latitude, longitude, target.latitude, target.longitude)
        .getLengthMetres();
  }

  /** Returns whether {@code target} has a position that this aircraft's speed cannot explain. */
  boolean isFarFrom(AsterixTarget target, long targetMillis) {
    double statedSpeed = Math.max(speed, target.speed);
    double maxSpeed =
        Double.isNaN(statedSpeed)
            ? UNKNOWN_SPEED_METRES_PER_SECOND
            : statedSpeed + SPEED_MARGIN_METRES_PER_SECOND;
    return target.hasPosition()
        && measureDistanceMetres(target)
            > TRACKER_ERROR_METRES + maxSpeed * Math.abs(targetMillis - timeMillis) / 1000;
  }
}
