package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.toHalfOctave;
import static org.trackpicture.core.codec.Quantizers.toOctave;

import org.trackpicture.core.track.Angles;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RoundingSteps;

/** Codes the fields of an observation after its time: speed, course, altitude, then position. */
final class ObservationCoder {
  static final int FIELD_MASK_BITS = 3;
  static final int SPEED_BIT = 1;
  static final int COURSE_BIT = 2;
  static final int ALTITUDE_BIT = 4;

  private static final int LEVEL_CENTIMETRES = 30_480;
  private static final int LEVEL_TOLERANCE_CENTIMETRES = 400;

  private final StreamState stream;
  private final ScalarCoder speedCoder;
  private final ScalarCoder courseCoder;
  private final ScalarCoder altitudeCoder;
  private final PositionCoder positionCoder;
  private final AbsoluteCoder absoluteCoder;
  private final int courseModulus;

  ObservationCoder(StreamState stream, AbsoluteCoder absoluteCoder) {
    this.stream = stream;
    this.absoluteCoder = absoluteCoder;
    courseModulus = 360 * stream.precision.courseUnitsPerDegree;
    speedCoder = new ScalarCoder(stream, TrackVariables.SPEED_VARIABLES);
    courseCoder = new ScalarCoder(stream, TrackVariables.COURSE_VARIABLES);
    altitudeCoder = new ScalarCoder(stream, TrackVariables.ALTITUDE_VARIABLES);
    positionCoder = new PositionCoder(stream, speedCoder, courseCoder);
  }

  /** Returns one bit for each of speed, course and altitude that is known. */
  static int getFieldMask(Observation observation) {
    return (observation.speed() == Observation.UNKNOWN ? 0 : SPEED_BIT)
        | (observation.course() == Observation.UNKNOWN ? 0 : COURSE_BIT)
        | (observation.altitude() == Observation.UNKNOWN ? 0 : ALTITUDE_BIT);
  }

  /** Returns whether {@code observation} can be coded as a change. */
  boolean isPredictable(Observation observation) {
    return observation.course() == Observation.UNKNOWN || isInCircle(observation.course());
  }

  /** Returns whether {@code observation} can be coded in units of {@code steps}. */
  boolean isRounded(Observation observation, Observation previous, RoundingSteps steps) {
    if (steps.bits() == 0) {
      return true;
    }
    int speed = observation.speed();
    int course = observation.course();
    int altitude = observation.altitude();
    return isMultiple((long) observation.latitude() - previous.latitude(), steps.getLatitudeStep())
        && isMultiple(
            (long) observation.longitude() - previous.longitude(),
            steps.getLongitudeStep(observation.latitude(), stream.precision))
        && (speed == Observation.UNKNOWN || isMultiple(speed, steps.getSpeedStep()))
        && (course == Observation.UNKNOWN
            || isMultiple(
                Angles.wrapChange((long) course - previous.course(), courseModulus),
                steps.getCourseStep()))
        && (altitude == Observation.UNKNOWN
            || isMultiple(
                (long) altitude - getKnownValue(previous.altitude()), steps.getAltitudeStep()));
  }

  /** Aircraft level off at whole thousands of feet. */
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
    return (long) ((speed + step / 2) / step) * step;
  }

  Observation codeChange(
      Observation observation, Observation previous, long time, int fieldMask, UpdateStep update) {
    int speed =
        (fieldMask & SPEED_BIT) == 0 || previous.speed() == Observation.UNKNOWN
            ? absoluteCoder.codeField(observation.speed(), fieldMask & SPEED_BIT, update.domain())
            : codeSpeed(observation.speed(), previous.speed(), update);
    stream.attributeBits(CodeLengths.Part.SPEED);
    boolean hasSpeeds = speed != Observation.UNKNOWN && previous.speed() != Observation.UNKNOWN;
    double speedError = hasSpeeds ? speedCoder.getRelativeError() : 0;
    int course =
        (fieldMask & COURSE_BIT) == 0 || !isInCircle(previous.course())
            ? absoluteCoder.codeField(observation.course(), fieldMask & COURSE_BIT, update.domain())
            : codeCourse(observation.course(), speed, speedError, previous, update);
    stream.attributeBits(CodeLengths.Part.COURSE);
    int altitude =
        (fieldMask & ALTITUDE_BIT) == 0 || previous.altitude() == Observation.UNKNOWN
            ? absoluteCoder.codeField(
                observation.altitude(), fieldMask & ALTITUDE_BIT, update.domain())
            : codeAltitude(observation.altitude(), previous.altitude(), speedError, update);
    stream.attributeBits(CodeLengths.Part.ALTITUDE);
    positionCoder.codeChange(observation, speed, course, previous, update);
    stream.attributeBits(CodeLengths.Part.POSITION);
    return new Observation(
        time, positionCoder.getLatitude(), positionCoder.getLongitude(), altitude, speed, course);
  }

  private int codeSpeed(int speed, int previousSpeed, UpdateStep update) {
    int step = update.rounding().getSpeedStep();
    long base = getBaseSpeed(previousSpeed, step);
    speedCoder.setEvidence(positionCoder.estimateSpeedCorrection(update.interval()), 0);
    return (int)
        (base
            + speedCoder.codeChange(
                speed - base,
                step,
                update.rounding().getSpeedDeviation(),
                update,
                toHalfOctave(previousSpeed)));
  }

  private int codeCourse(
      int course, int speed, double speedError, Observation previous, UpdateStep update) {
    int speedChangeClass = Math.min(5, toOctave((long) speed - previous.speed()));
    int hint = Math.min(7, toOctave((long) speed + previous.speed())) * 6 + speedChangeClass;
    courseCoder.setEvidence(
        positionCoder.estimateCourseCorrection(previous.speed(), update.interval()), speedError);
    long change =
        courseCoder.codeChange(
            Angles.wrapChange((long) course - previous.course(), courseModulus),
            update.rounding().getCourseStep(),
            update.rounding().getCourseDeviation(),
            update,
            hint);
    return Angles.addChange(previous.course(), change, courseModulus);
  }

  private int codeAltitude(
      int altitude, int previousAltitude, double speedError, UpdateStep update) {
    altitudeCoder.setEvidence(0, speedError);
    return (int)
        (previousAltitude
            + altitudeCoder.codeChange(
                (long) altitude - previousAltitude,
                update.rounding().getAltitudeStep(),
                update.rounding().getAltitudeDeviation(),
                update,
                isFlightLevel(previousAltitude, stream.precision)
                    ? 0
                    : ScalarCoder.MIN_MOVING_HINT));
  }

  private boolean isInCircle(int course) {
    return course >= 0 && course < courseModulus;
  }

  private static boolean isMultiple(long value, int step) {
    return value % step == 0;
  }
}
