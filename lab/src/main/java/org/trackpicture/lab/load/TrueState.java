package org.trackpicture.lab.load;

import org.trackpicture.core.track.Displacement;

/** An object's true position in degrees, altitude in metres or NaN, speed in m/s and course. */
public record TrueState(
    double latitude, double longitude, double altitude, double speed, double course) {

  /** Returns the offset of a position, in degrees, from this one. */
  public Displacement getDisplacement(double toLatitude, double toLongitude) {
    return Displacement.between(latitude, longitude, toLatitude, toLongitude);
  }

  double getMetresPerLongitudeDegree() {
    return Motion.getMetresPerLongitudeDegree(latitude);
  }

  TrueState moveBy(double northMetres, double eastMetres) {
    return new TrueState(
        latitude + northMetres / Motion.METRES_PER_DEGREE,
        longitude + eastMetres / getMetresPerLongitudeDegree(),
        altitude,
        speed,
        course);
  }

  TrueState moveTowards(double bearingDegrees, double metres) {
    double radians = Math.toRadians(bearingDegrees);
    return moveBy(metres * Math.cos(radians), metres * Math.sin(radians));
  }

  TrueState withVelocity(double newSpeed, double newCourse) {
    return new TrueState(latitude, longitude, altitude, newSpeed, newCourse);
  }

  /** {@code fraction} is 0 for this state and 1 for {@code next}. Courses are not wrapped. */
  TrueState interpolateState(TrueState next, double fraction) {
    return new TrueState(
        latitude + fraction * (next.latitude - latitude),
        longitude + fraction * (next.longitude - longitude),
        altitude + fraction * (next.altitude - altitude),
        speed + fraction * (next.speed - speed),
        course + fraction * (next.course - course));
  }
}
