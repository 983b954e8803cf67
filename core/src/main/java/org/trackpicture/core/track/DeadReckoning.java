package org.trackpicture.core.track;

import java.util.stream.IntStream;

/**
 * Converts speed and course to a velocity in position units per time unit, with 16 fractional bits.
 */
public final class DeadReckoning {
  public static final int NORTH = 0;
  public static final int EAST = 1;

  /** A velocity of one position unit per time unit. */
  public static final int VELOCITY_SCALE = 1 << 16;

  private static final int STEPS_PER_CIRCLE = 3600;
  private static final long METRES_PER_DEGREE = 111_300;
  private static final int MAX_SPEED = 1 << 17;

  /** Sines and secants in steps of 0.1 degrees, with 14 fractional bits. */
  private static final int[] SINES =
      IntStream.range(0, STEPS_PER_CIRCLE * 5 / 4)
          .map(step -> (int) Math.round(16384 * StrictMath.sin(step * Math.PI / 1800)))
          .toArray();

  private static final int[] SECANTS =
      IntStream.range(0, STEPS_PER_CIRCLE / 4)
          .map(step -> (int) Math.round(16384 / StrictMath.cos((step + 0.5) * Math.PI / 1800)))
          .toArray();

  private final int stepsPerCourseUnit;
  private final int positionUnitsPerStep;

  /** The velocity of one speed unit, with 32 fractional bits. */
  private final long unitVelocity;

  // The results of computeVelocity.
  private long northVelocity;
  private long eastVelocity;
  private long northChange;
  private long eastChange;
  private int secant;

  public DeadReckoning(Precision precision) {
    stepsPerCourseUnit = 10 / precision.courseUnitsPerDegree;
    positionUnitsPerStep = precision.positionUnitsPerDegree / 10;
    unitVelocity =
        (((long) precision.positionUnitsPerDegree * precision.millisPerTimeUnit) << 32)
            / (1000 * METRES_PER_DEGREE * precision.speedUnitsPerMetrePerSecond);
  }

  public boolean hasVelocity(int speed, int course) {
    return speed >= 0
        && speed < MAX_SPEED
        && course >= 0
        && (long) course * stepsPerCourseUnit < STEPS_PER_CIRCLE;
  }

  /** Computes the mean of two reported velocities. If one is unknown, it is 0 and this is false. */
  public boolean computeVelocity(
      int speed, int course, int previousSpeed, int previousCourse, int latitude) {
    secant = SECANTS[Math.min(SECANTS.length - 1, Math.abs(latitude / positionUnitsPerStep))];
    if (!hasVelocity(speed, course) || !hasVelocity(previousSpeed, previousCourse)) {
      northVelocity = eastVelocity = northChange = eastChange = 0;
      return false;
    }
    long north = projectDisplacement(speed, course, STEPS_PER_CIRCLE / 4);
    long east = projectDisplacement(speed, course, 0);
    long previousNorth = projectDisplacement(previousSpeed, previousCourse, STEPS_PER_CIRCLE / 4);
    long previousEast = projectDisplacement(previousSpeed, previousCourse, 0);
    northVelocity = (north + previousNorth) >> 1;
    eastVelocity = (east + previousEast) >> 1;
    northChange = north - previousNorth;
    eastChange = east - previousEast;
    return true;
  }

  public long getVelocity(int axis) {
    return axis == NORTH ? northVelocity : (eastVelocity * secant) >> 14;
  }

  /** Returns the eastward velocity in units of latitude. */
  public long getEastGroundVelocity() {
    return eastVelocity;
  }

  /** Returns the new velocity minus the previous one, in units of latitude. */
  public long getGroundVelocityChange(int axis) {
    return axis == NORTH ? northChange : eastChange;
  }

  /** Returns the units of longitude that are as long as one of latitude. */
  public double getSecant() {
    return secant / 16384.0;
  }

  /** Returns the units of latitude that one unit of speed covers in one time unit. */
  public double getUnitVelocity() {
    return unitVelocity / 0x1p32;
  }

  private long projectDisplacement(int speed, int course, int stepOffset) {
    return (speed * unitVelocity * SINES[course * stepsPerCourseUnit + stepOffset]) >> 30;
  }
}
