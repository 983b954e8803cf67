package org.trackpicture.core.codec;

import java.util.stream.IntStream;
import org.trackpicture.core.track.Precision;

/**
 * Converts speed and course to a velocity in position units per time unit, with 16 fractional bits.
 */
final class DeadReckoning {
  static final int NORTH = 0;
  static final int EAST = 1;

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
  private long velocityChange;

  DeadReckoning(Precision precision) {
    stepsPerCourseUnit = 10 / precision.courseUnitsPerDegree;
    positionUnitsPerStep = precision.positionUnitsPerDegree / 10;
    unitVelocity =
        (((long) precision.positionUnitsPerDegree * precision.millisPerTimeUnit) << 32)
            / (1000 * METRES_PER_DEGREE * precision.speedUnitsPerMetrePerSecond);
  }

  boolean hasVelocity(int speed, int course) {
    return speed >= 0
        && speed < MAX_SPEED
        && course >= 0
        && (long) course * stepsPerCourseUnit < STEPS_PER_CIRCLE;
  }

  /** Computes the mean of two reported velocities. If one is unknown, it is 0 and this is false. */
  boolean computeVelocity(
      int speed, int course, int previousSpeed, int previousCourse, int latitude) {
    if (!hasVelocity(speed, course) || !hasVelocity(previousSpeed, previousCourse)) {
      northVelocity = 0;
      eastVelocity = 0;
      return false;
    }
    int secant = SECANTS[Math.min(SECANTS.length - 1, Math.abs(latitude / positionUnitsPerStep))];
    long north = projectDisplacement(speed, course, STEPS_PER_CIRCLE / 4);
    long east = (projectDisplacement(speed, course, 0) * secant) >> 14;
    long previousNorth = projectDisplacement(previousSpeed, previousCourse, STEPS_PER_CIRCLE / 4);
    long previousEast = (projectDisplacement(previousSpeed, previousCourse, 0) * secant) >> 14;
    northVelocity = (north + previousNorth) >> 1;
    eastVelocity = (east + previousEast) >> 1;
    velocityChange = Math.abs(north - previousNorth) + Math.abs(east - previousEast);
    return true;
  }

  long getVelocity(int axis) {
    return axis == NORTH ? northVelocity : eastVelocity;
  }

  /** Returns the difference of the two velocities, summed over the axes. */
  long getVelocityChange() {
    return velocityChange;
  }

  /** Returns the whole position units that the mean velocity covers in {@code interval}. */
  long getDistance(int axis, int interval) {
    return (getVelocity(axis) * interval + (1 << 15)) >> 16;
  }

  private long projectDisplacement(int speed, int course, int stepOffset) {
    return (speed * unitVelocity * SINES[course * stepsPerCourseUnit + stepOffset]) >> 30;
  }
}
