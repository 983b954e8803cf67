package org.trackpicture.core.codec;

import java.util.function.DoubleUnaryOperator;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;

/** Converts speed and course to a velocity in units of latitude per time unit. */
final class DeadReckoning {
  private static final float METRES_PER_DEGREE = 111_300;
  private static final int MAX_SPEED = 1 << 17;
  private static final int SECANTS_PER_DEGREE = 10;
  private static final float[] SECANTS =
      tabulate(90, SECANTS_PER_DEGREE, angle -> 1 / StrictMath.cos(angle + Math.PI / 3600));
  private static final DeadReckoning STANDARD = new DeadReckoning(Precision.STANDARD);
  private static final DeadReckoning FINE = new DeadReckoning(Precision.FINE);

  /** The velocity of one speed unit. */
  final float unitVelocity;

  final float radiansPerCourseUnit;

  private final float[] sines;
  private final int rightAngle;
  private final float secantsPerPositionUnit;

  private DeadReckoning(Precision precision) {
    sines = tabulate(450, precision.courseUnitsPerDegree, StrictMath::sin);
    rightAngle = 90 * precision.courseUnitsPerDegree;
    radiansPerCourseUnit = (float) (Math.PI / 2 / rightAngle);
    secantsPerPositionUnit = (float) SECANTS_PER_DEGREE / precision.positionUnitsPerDegree;
    unitVelocity =
        precision.positionUnitsPerDegree
            * precision.millisPerTimeUnit
            / (1000 * METRES_PER_DEGREE * precision.speedUnitsPerMetrePerSecond);
  }

  /** All streams share an instance, so that its tables stay in the processor's cache. */
  static DeadReckoning getInstance(Precision precision) {
    return switch (precision) {
      case STANDARD -> STANDARD;
      case FINE -> FINE;
    };
  }

  boolean hasVelocity(int speed, int course) {
    return speed >= 0 && speed < MAX_SPEED && course >= 0 && course < 4 * rightAngle;
  }

  boolean hasVelocities(int speed, int course, Observation previous) {
    return hasVelocity(speed, course) && hasVelocity(previous.speed(), previous.course());
  }

  /** Like {@link #getEastVelocity}, it requires {@link #hasVelocity}. */
  float getNorthVelocity(int speed, int course) {
    return getEastVelocity(speed, course + rightAngle);
  }

  float getEastVelocity(int speed, int course) {
    return speed * unitVelocity * sines[course];
  }

  /** Returns the units of longitude that are as long as one of latitude. */
  float getSecant(int latitude) {
    return SECANTS[Math.min(SECANTS.length - 1, (int) Math.abs(latitude * secantsPerPositionUnit))];
  }

  /** {@code function} must use StrictMath, which gives the same table on every JVM. */
  private static float[] tabulate(int degrees, int stepsPerDegree, DoubleUnaryOperator function) {
    float[] values = new float[degrees * stepsPerDegree];
    for (int step = 0; step < values.length; step++) {
      values[step] = (float) function.applyAsDouble(step * Math.PI / 180 / stepsPerDegree);
    }
    return values;
  }
}
