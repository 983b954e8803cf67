package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.ObservationCoder.getKnownValue;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toBit;

import org.trackpicture.core.track.Angles;
import org.trackpicture.core.track.DeadReckoning;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.RoundingSteps;

/**
 * The fast model of an update: one symbol for each field, predicted from the track's previous state
 * and the frame time.
 */
final class FastUpdateCoder {
  private static final int VERSION_STEP_CONTEXT = 0;
  private static final int FIRST_TIME_CONTEXT = 1;
  private static final int FIRST_KINEMATIC_CONTEXT = 4;

  // The offsets of the contexts within those of one class of update.
  private static final int SPEED = 0;
  private static final int COURSE = 1;
  private static final int ALTITUDE = 2;
  private static final int LATITUDE = 3;
  private static final int LONGITUDE = 4;
  private static final int LEVEL_ALTITUDE = 5;
  private static final int FIELD_COUNT = 6;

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
                + 2 * Domain.values().length * INTERVAL_CLASS_COUNT * 2 * FIELD_COUNT);
  }

  long codeVersionStep(long step) {
    long result = 1 + model.codeSigned(VERSION_STEP_CONTEXT, step - 1);
    stream.attributeBits(CodeLengths.Part.VERSION);
    return result;
  }

  /** Codes the next observation of {@code slot}. A known course must be within the circle. */
  Observation codeObservation(
      int slot, Observation observation, int fieldMask, RoundingSteps steps) {
    Observation previous = dictionary.getObservation(slot);
    long time =
        codeTime(
            observation.time(),
            previous.time(),
            LagModel.splitByAccuracy(dictionary.getLagClass(slot), steps),
            steps);
    int interval = UpdateStep.limitInterval(time - previous.time());
    int intervalClass =
        Math.min(INTERVAL_CLASS_COUNT - 1, UpdateStep.classifyInterval(interval, stream.precision));
    int sensorClass = 2 * dictionary.getDomain(slot) + toBit(steps.isNoisy());
    int contexts =
        FIRST_KINEMATIC_CONTEXT
            + (sensorClass * INTERVAL_CLASS_COUNT + intervalClass) * 2 * FIELD_COUNT;
    int speed = Observation.UNKNOWN;
    int course = Observation.UNKNOWN;
    int altitude = Observation.UNKNOWN;
    if ((fieldMask & ObservationCoder.SPEED_BIT) != 0) {
      int context = contexts + toBit(previous.speed() == 0) * FIELD_COUNT + SPEED;
      int step = steps.getSpeedStep();
      speed =
          codeChange(
              context,
              observation.speed(),
              ObservationCoder.getBaseSpeed(getKnownValue(previous.speed()), step),
              step);
      stream.attributeBits(CodeLengths.Part.SPEED);
    }
    contexts += toBit((speed | previous.speed()) == 0) * FIELD_COUNT;
    if ((fieldMask & ObservationCoder.COURSE_BIT) != 0) {
      long change =
          Angles.wrapChange((long) observation.course() - previous.course(), courseModulus);
      course =
          Angles.addChange(
              previous.course(),
              codeMultiple(contexts + COURSE, change, steps.getCourseStep()),
              courseModulus);
      stream.attributeBits(CodeLengths.Part.COURSE);
    }
    if ((fieldMask & ObservationCoder.ALTITUDE_BIT) != 0) {
      boolean isLevel = ObservationCoder.isFlightLevel(previous.altitude(), stream.precision);
      altitude =
          codeChange(
              contexts + (isLevel ? LEVEL_ALTITUDE : ALTITUDE),
              observation.altitude(),
              getKnownValue(previous.altitude()),
              steps.getAltitudeStep());
      stream.attributeBits(CodeLengths.Part.ALTITUDE);
    }
    deadReckoning.computeVelocity(
        speed, course, previous.speed(), previous.course(), previous.latitude());
    int latitude =
        codeAxis(
            contexts + LATITUDE,
            observation.latitude(),
            previous.latitude(),
            deadReckoning.getVelocity(DeadReckoning.NORTH) * interval,
            steps.getLatitudeStep());
    int longitude =
        codeAxis(
            contexts + LONGITUDE,
            observation.longitude(),
            previous.longitude(),
            deadReckoning.getVelocity(DeadReckoning.EAST) * interval,
            steps.getLongitudeStep(latitude, stream.precision));
    stream.attributeBits(CodeLengths.Part.POSITION);
    return stream.coder.isEncoding()
        ? observation
        : new Observation(time, latitude, longitude, altitude, speed, course);
  }

  private long codeTime(long time, long previousTime, int lagClass, RoundingSteps steps) {
    int lag = lagModel.getLag(lagClass);
    long predicted = stream.frameTime - Math.floorDiv(lag + Ticks.PER_UNIT / 2, Ticks.PER_UNIT);
    int context = FIRST_TIME_CONTEXT + (predicted - previousTime <= 2 ? 2 : toBit(steps.isNoisy()));
    predicted = Math.max(predicted, previousTime + 1);
    long result = predicted + model.codeSigned(context, time - predicted);
    lagModel.addError(
        lagClass,
        limitMagnitude(
            (stream.frameTime - result) * Ticks.PER_UNIT - lag, MAX_LAG_ERROR * Ticks.PER_UNIT));
    stream.attributeBits(CodeLengths.Part.TIME);
    return result;
  }

  /** {@code scaledDistance} is the predicted change times {@link DeadReckoning#VELOCITY_SCALE}. */
  private int codeAxis(int context, int value, int previous, long scaledDistance, int step) {
    long stepCount = Math.round(scaledDistance / ((double) step * DeadReckoning.VELOCITY_SCALE));
    return codeChange(context, value, previous + stepCount * step, step);
  }

  private int codeChange(int context, int value, long base, int step) {
    return (int) (base + codeMultiple(context, value - base, step));
  }

  private long codeMultiple(int context, long value, int step) {
    return step * model.codeSigned(context, stream.coder.isEncoding() ? value / step : 0);
  }
}
