package org.trackpicture.core.track;

/** The units of an {@link Observation}. Values are rounded once, at ingress. */
public enum Precision {
  STANDARD(100, 10_000, 762, 1, 1),
  FINE(10, 100_000, 100, 10, 10);

  public final int millisPerTimeUnit;
  public final int positionUnitsPerDegree;
  public final int centimetresPerAltitudeUnit;
  public final int speedUnitsPerMetrePerSecond;
  public final int courseUnitsPerDegree;

  Precision(
      int millisPerTimeUnit,
      int positionUnitsPerDegree,
      int centimetresPerAltitudeUnit,
      int speedUnitsPerMetrePerSecond,
      int courseUnitsPerDegree) {
    this.millisPerTimeUnit = millisPerTimeUnit;
    this.positionUnitsPerDegree = positionUnitsPerDegree;
    this.centimetresPerAltitudeUnit = centimetresPerAltitudeUnit;
    this.speedUnitsPerMetrePerSecond = speedUnitsPerMetrePerSecond;
    this.courseUnitsPerDegree = courseUnitsPerDegree;
  }

  /**
   * Rounds validated values; NaN means unknown. Time is rounded down, so that rounding never moves
   * an observation into the future. Other values go to the nearest unit, and course wraps at 360.
   */
  public Observation roundObservation(
      long observedAtMillis,
      double latitudeDegrees,
      double longitudeDegrees,
      double altitudeMetres,
      double speedMetresPerSecond,
      double courseDegrees) {
    int course = roundOptional(courseDegrees * courseUnitsPerDegree);
    return new Observation(
        toTime(observedAtMillis),
        (int) Math.round(latitudeDegrees * positionUnitsPerDegree),
        (int) Math.round(longitudeDegrees * positionUnitsPerDegree),
        roundOptional(altitudeMetres * 100 / centimetresPerAltitudeUnit),
        roundOptional(speedMetresPerSecond * speedUnitsPerMetrePerSecond),
        course == Observation.UNKNOWN ? course : Math.floorMod(course, 360 * courseUnitsPerDegree));
  }

  /** Returns the time unit that contains the Unix time {@code millis}. */
  public long toTime(long millis) {
    return Math.floorDiv(millis, millisPerTimeUnit);
  }

  public long toMillis(long time) {
    return time * millisPerTimeUnit;
  }

  public double toDegrees(int latitudeOrLongitude) {
    return (double) latitudeOrLongitude / positionUnitsPerDegree;
  }

  /** Returns NaN for an unknown altitude. */
  public double toMetres(int altitude) {
    return altitude == Observation.UNKNOWN
        ? Double.NaN
        : (double) altitude * centimetresPerAltitudeUnit / 100;
  }

  /** Returns NaN for an unknown speed. */
  public double toMetresPerSecond(int speed) {
    return speed == Observation.UNKNOWN ? Double.NaN : (double) speed / speedUnitsPerMetrePerSecond;
  }

  /** Returns NaN for an unknown course. */
  public double toCourseDegrees(int course) {
    return course == Observation.UNKNOWN ? Double.NaN : (double) course / courseUnitsPerDegree;
  }

  private static int roundOptional(double value) {
    return Double.isNaN(value) ? Observation.UNKNOWN : (int) Math.round(value);
  }
}
