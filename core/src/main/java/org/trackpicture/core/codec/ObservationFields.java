package org.trackpicture.core.codec;

import org.trackpicture.core.track.Angles;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RoundingSteps;

/** The properties of an observation's fields on which both models rely. */
final class ObservationFields {
  static final int FIELD_MASK_BITS = 3;
  static final int SPEED_BIT = 1;
  static final int COURSE_BIT = 2;
  static final int ALTITUDE_BIT = 4;

  /** Aircraft level off at whole thousands of feet. */
  static final int LEVEL_CENTIMETRES = 30_480;

  private static final int LEVEL_TOLERANCE_CENTIMETRES = 400;

  private ObservationFields() {}

  /** Returns one bit for each of speed, course and altitude that is known. */
  static int getFieldMask(Observation observation) {
    return (observation.speed() == Observation.UNKNOWN ? 0 : SPEED_BIT)
        | (observation.course() == Observation.UNKNOWN ? 0 : COURSE_BIT)
        | (observation.altitude() == Observation.UNKNOWN ? 0 : ALTITUDE_BIT);
  }

  static int getCourseModulus(Precision precision) {
    return 360 * precision.courseUnitsPerDegree;
  }

  static boolean isInCircle(int course, Precision precision) {
    return course >= 0 && course < getCourseModulus(precision);
  }

  static long getCourseChange(Observation observation, Observation previous, Precision precision) {
    return Angles.wrapChange(
        (long) observation.course() - previous.course(), getCourseModulus(precision));
  }

  /** Returns whether {@code observation} can be coded in units of {@code steps}. */
  static boolean isRounded(
      Observation observation, Observation previous, RoundingSteps steps, Precision precision) {
    long north = (long) observation.latitude() - previous.latitude();
    long east = (long) observation.longitude() - previous.longitude();
    long climb = (long) observation.altitude() - getKnownValue(previous.altitude());
    return north % steps.getLatitudeStep() == 0
        && east % steps.getLongitudeStep(observation.latitude(), precision) == 0
        && getKnownValue(observation.speed()) % steps.getSpeedStep() == 0
        && (observation.course() == Observation.UNKNOWN
            || getCourseChange(observation, previous, precision) % steps.getCourseStep() == 0)
        && (observation.altitude() == Observation.UNKNOWN || climb % steps.getAltitudeStep() == 0);
  }

  static boolean isFlightLevel(int altitude, Precision precision) {
    return (altitude * precision.centimetresPerAltitudeUnit + LEVEL_TOLERANCE_CENTIMETRES)
            % LEVEL_CENTIMETRES
        < 2 * LEVEL_TOLERANCE_CENTIMETRES;
  }

  /** Returns {@code value}, or 0 if it is unknown. */
  static int getKnownValue(int value) {
    return value == Observation.UNKNOWN ? 0 : value;
  }

  /** Returns the multiple of {@code step} from which the change of {@code speed} is coded. */
  static long getBaseSpeed(int speed, int step) {
    return step == 1 ? speed : (long) ((speed + step / 2) / step) * step;
  }
}
