package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.toHalfOctave;
import static org.trackpicture.core.codec.Quantizers.toOctave;

import org.trackpicture.core.track.Observation;

/** Codes the fields of an observation after its time: speed, course, altitude, then position. */
final class ObservationCoder {
  static final int FIELD_MASK_BITS = 3;
  static final int SPEED_BIT = 1;
  static final int COURSE_BIT = 2;
  static final int ALTITUDE_BIT = 4;

  private final StreamState stream;
  private final ScalarCoder speedCoder;
  private final ScalarCoder courseCoder;
  private final ScalarCoder altitudeCoder;
  private final PositionCoder positionCoder;
  private final ValueModel fieldMaskModel;

  ObservationCoder(StreamState stream) {
    this.stream = stream;
    speedCoder = new ScalarCoder(stream, TrackVariables.SPEED_VARIABLES, 0);
    courseCoder =
        new ScalarCoder(
            stream, TrackVariables.COURSE_VARIABLES, 360 * stream.precision.courseUnitsPerDegree);
    altitudeCoder = new ScalarCoder(stream, TrackVariables.ALTITUDE_VARIABLES, 0);
    positionCoder = new PositionCoder(stream);
    fieldMaskModel = stream.createModel();
  }

  /** Returns one bit for each of speed, course and altitude that is known. */
  static int getFieldMask(Observation observation) {
    return (observation.speed() == Observation.UNKNOWN ? 0 : SPEED_BIT)
        | (observation.course() == Observation.UNKNOWN ? 0 : COURSE_BIT)
        | (observation.altitude() == Observation.UNKNOWN ? 0 : ALTITUDE_BIT);
  }

  /** Returns whether {@link #codeChange} can code {@code observation}. */
  boolean isPredictable(Observation observation) {
    return observation.course() == Observation.UNKNOWN
        || courseCoder.isPredictable(observation.course());
  }

  int codeFieldMask(int fieldMask, int domain, int previousMask) {
    return fieldMaskModel
        .selectContext(combineContexts(domain, previousMask))
        .codeSymbol(fieldMask, FIELD_MASK_BITS);
  }

  /** Codes {@code observation} without reference to an earlier one. */
  Observation codeAbsolute(Observation observation, long time, int domain) {
    int fieldMask = codeFieldMask(getFieldMask(observation), domain, -1);
    int speed =
        (fieldMask & SPEED_BIT) == 0
            ? Observation.UNKNOWN
            : speedCoder.codeAbsolute(observation.speed(), domain);
    int course =
        (fieldMask & COURSE_BIT) == 0
            ? Observation.UNKNOWN
            : courseCoder.codeAbsolute(observation.course(), domain);
    int altitude =
        (fieldMask & ALTITUDE_BIT) == 0
            ? Observation.UNKNOWN
            : altitudeCoder.codeAbsolute(observation.altitude(), domain);
    positionCoder.codeAbsolute(observation, domain);
    return new Observation(
        time, positionCoder.getLatitude(), positionCoder.getLongitude(), altitude, speed, course);
  }

  Observation codeChange(
      Observation observation, Observation previous, long time, int fieldMask, UpdateStep step) {
    int speed = Observation.UNKNOWN;
    int course = Observation.UNKNOWN;
    int altitude = Observation.UNKNOWN;
    if ((fieldMask & SPEED_BIT) != 0) {
      speed =
          codeScalar(
              speedCoder,
              observation.speed(),
              previous.speed(),
              step,
              toHalfOctave(previous.speed()));
      stream.attributeBits(CodeLengths.Part.SPEED);
    }
    int speedChangeClass = Math.min(5, toOctave((long) speed - previous.speed()));
    if ((fieldMask & COURSE_BIT) != 0) {
      int hint = Math.min(7, toOctave((long) speed + previous.speed())) * 6 + speedChangeClass;
      course = codeScalar(courseCoder, observation.course(), previous.course(), step, hint);
      stream.attributeBits(CodeLengths.Part.COURSE);
    }
    if ((fieldMask & ALTITUDE_BIT) != 0) {
      altitude =
          codeScalar(
              altitudeCoder, observation.altitude(), previous.altitude(), step, speedChangeClass);
      stream.attributeBits(CodeLengths.Part.ALTITUDE);
    }
    positionCoder.codeChange(observation, speed, course, previous, step);
    stream.attributeBits(CodeLengths.Part.POSITION);
    return new Observation(
        time, positionCoder.getLatitude(), positionCoder.getLongitude(), altitude, speed, course);
  }

  private static int codeScalar(
      ScalarCoder coder, int value, int previous, UpdateStep step, int hint) {
    return coder.isPredictable(previous)
        ? coder.codeChange(value, previous, step, hint)
        : coder.codeAbsolute(value, step.domain());
  }
}
