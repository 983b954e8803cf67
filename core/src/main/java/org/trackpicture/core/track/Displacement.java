package org.trackpicture.core.track;

/** The offset between two nearby positions, in the plane that is tangent at the first. */
public record Displacement(double northMetres, double eastMetres) {

  /** All arguments are in degrees. */
  public static Displacement between(
      double fromLatitude, double fromLongitude, double toLatitude, double toLongitude) {
    return new Displacement(
        (toLatitude - fromLatitude) * Kinematics.METRES_PER_DEGREE,
        Math.IEEEremainder(toLongitude - fromLongitude, 360)
            * Kinematics.METRES_PER_DEGREE
            * StrictMath.cos(Math.toRadians(fromLatitude)));
  }

  /** Returns whether the angle between the two displacements is over 90 degrees. */
  public boolean isOpposedTo(Displacement other) {
    return northMetres * other.northMetres + eastMetres * other.eastMetres < 0;
  }

  public double getLengthMetres() {
    return Math.sqrt(northMetres * northMetres + eastMetres * eastMetres);
  }
}
