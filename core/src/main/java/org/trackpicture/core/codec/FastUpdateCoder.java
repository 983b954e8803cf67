package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toBit;

import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;

/**
 * The fast model of an update: one symbol for each field, predicted from the track's previous state
 * and the frame time.
 */
final class FastUpdateCoder {
  private static final int VERSION_STEP_CONTEXT = 0;
  private static final int TIME_CONTEXT = 1;
  private static final int FIRST_KINEMATIC_CONTEXT = 2;

  // The offsets of the contexts within those of one class of update.
  private static final int SPEED = 0;
  private static final int COURSE = 1;
  private static final int ALTITUDE = 2;
  private static final int LATITUDE = 3;
  private static final int LONGITUDE = 4;
  private static final int FIELD_COUNT = 5;

  private static final int INTERVAL_CLASS_COUNT = 12;
  private static final int MAX_LAG_ERROR = 64;

  private final StreamState stream;
  private final TrackDictionary dictionary;
  private final DeadReckoning deadReckoning;
  private final ResidualModel model;
  private final LagModel lagModel = new LagModel();
  private final int courseModulus;

  FastUpdateCoder(StreamState stream) {
    this.stream = stream;
    stream.learnedStates.add(lagModel);
    dictionary = stream.dictionary;
    deadReckoning = new DeadReckoning(stream.precision);
    courseModulus = 360 * stream.precision.courseUnitsPerDegree;
    model =
        new ResidualModel(
            stream,
            FIRST_KINEMATIC_CONTEXT
                + Domain.values().length * INTERVAL_CLASS_COUNT * 2 * FIELD_COUNT);
  }

  long codeVersionStep(long step) {
    long result = 1 + model.codeSigned(VERSION_STEP_CONTEXT, step - 1);
    stream.attributeBits(CodeLengths.Part.VERSION);
    return result;
  }

  /** Codes the next observation of {@code slot}. A known course must be within the circle. */
  Observation codeObservation(int slot, Observation observation, int fieldMask) {
    Observation previous = dictionary.getObservation(slot);
    long time = codeTime(observation.time(), dictionary.getLagClass(slot));
    int interval = UpdateStep.limitInterval(time - previous.time());
    int intervalClass =
        Math.min(INTERVAL_CLASS_COUNT - 1, UpdateStep.classifyInterval(interval, stream.precision));
    int contexts =
        FIRST_KINEMATIC_CONTEXT
            + (dictionary.getDomain(slot) * INTERVAL_CLASS_COUNT + intervalClass) * 2 * FIELD_COUNT;
    int speed = Observation.UNKNOWN;
    int course = Observation.UNKNOWN;
    int altitude = Observation.UNKNOWN;
    if ((fieldMask & ObservationCoder.SPEED_BIT) != 0) {
      int context = contexts + toBit(previous.speed() == 0) * FIELD_COUNT + SPEED;
      speed = codeChange(context, observation.speed(), previous.speed());
      stream.attributeBits(CodeLengths.Part.SPEED);
    }
    contexts += toBit((speed | previous.speed()) == 0) * FIELD_COUNT;
    if ((fieldMask & ObservationCoder.COURSE_BIT) != 0) {
      long change =
          Angles.wrapChange((long) observation.course() - previous.course(), courseModulus);
      course =
          Angles.addChange(
              previous.course(), model.codeSigned(contexts + COURSE, change), courseModulus);
      stream.attributeBits(CodeLengths.Part.COURSE);
    }
    if ((fieldMask & ObservationCoder.ALTITUDE_BIT) != 0) {
      altitude = codeChange(contexts + ALTITUDE, observation.altitude(), previous.altitude());
      stream.attributeBits(CodeLengths.Part.ALTITUDE);
    }
    deadReckoning.computeVelocity(
        speed, course, previous.speed(), previous.course(), previous.latitude());
    int latitude =
        codeChange(
            contexts + LATITUDE,
            observation.latitude(),
            previous.latitude() + (int) deadReckoning.getDistance(DeadReckoning.NORTH, interval));
    int longitude =
        codeChange(
            contexts + LONGITUDE,
            observation.longitude(),
            previous.longitude() + (int) deadReckoning.getDistance(DeadReckoning.EAST, interval));
    stream.attributeBits(CodeLengths.Part.POSITION);
    return stream.coder.isEncoding()
        ? observation
        : new Observation(time, latitude, longitude, altitude, speed, course);
  }

  private long codeTime(long time, int lagClass) {
    int lag = lagModel.getLag(lagClass);
    long predicted = stream.frameTime - Math.floorDiv(lag + Ticks.PER_UNIT / 2, Ticks.PER_UNIT);
    long result = predicted + model.codeSigned(TIME_CONTEXT, time - predicted);
    lagModel.addError(
        lagClass,
        limitMagnitude(
            (stream.frameTime - result) * Ticks.PER_UNIT - lag, MAX_LAG_ERROR * Ticks.PER_UNIT));
    stream.attributeBits(CodeLengths.Part.TIME);
    return result;
  }

  /** An unknown {@code base} counts as 0. */
  private int codeChange(int context, int value, int base) {
    int knownBase = base == Observation.UNKNOWN ? 0 : base;
    return knownBase + (int) model.codeSigned(context, value - knownBase);
  }
}
