package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.ObservationFields.getKnownValue;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.UpdateStep.INTERVAL_CLASS_COUNT;

import org.agrona.collections.IntArrayList;
import org.trackpicture.core.track.Angles;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.RoundingSteps;

/**
 * The fast model of an update: one symbol for each field, predicted from the track's previous state
 * and the frame time.
 */
final class FastUpdateCoder implements UpdateCoder {
  private static final int VERSION_STEP_CONTEXT = 0;
  private static final int FIRST_TIME_CONTEXT = 1;
  private static final int UPDATE_COUNT_CONTEXT = 4;
  private static final int FIRST_GAP_CONTEXT = 5;
  private static final int FIRST_KINEMATIC_CONTEXT = FIRST_GAP_CONTEXT + Integer.SIZE;

  // The offsets of the contexts within those of one class of update.
  private static final int SPEED = 0;
  private static final int COURSE = 1;
  private static final int ALTITUDE = 2;
  private static final int LATITUDE = 3;
  private static final int LONGITUDE = 4;
  private static final int LEVEL_ALTITUDE = 5;
  private static final int FIELD_COUNT = 6;

  private static final int MAX_LAG_ERROR = 64;

  private final StreamState stream;
  private final TrackDictionary dictionary;
  private final DeadReckoning deadReckoning;
  private final ResidualModel model;
  private final LagModel lagModel;
  private final int courseModulus;

  FastUpdateCoder(StreamState stream) {
    this.stream = stream;
    lagModel = new LagModel(stream);
    dictionary = stream.dictionary;
    deadReckoning = DeadReckoning.getInstance(stream.precision);
    courseModulus = ObservationFields.getCourseModulus(stream.precision);
    model =
        new ResidualModel(
            stream,
            FIRST_KINEMATIC_CONTEXT
                + UpdateStep.SENSOR_CLASS_COUNT * INTERVAL_CLASS_COUNT * 2 * FIELD_COUNT);
  }

  /** Codes the slot of each update as the gap from the previous one. */
  @Override
  public IntArrayList codeSlots(FramePlan plan) {
    int updateCount = model.codeCount(UPDATE_COUNT_CONTEXT, plan.getUpdateCount());
    int context =
        FIRST_GAP_CONTEXT + Quantizers.toOctave(dictionary.getSlotCount() / (updateCount + 1));
    // The list grows with the input, because a malformed frame can have any updateCount.
    IntArrayList slots = new IntArrayList(Math.min(updateCount, 1024), -1);
    int slot = 0;
    for (int index = 0; index < updateCount; index++) {
      slot += rankGap(model.codeCount(context, rankGap(plan.getSlot(index) - slot)));
      slots.addInt(dictionary.requireSlot(slot));
    }
    return slots;
  }

  /** Swaps 0 and 1, because the next slot is more probable than the same slot again. */
  private static int rankGap(int gap) {
    return gap < 2 ? gap ^ 1 : gap;
  }

  @Override
  public long codeVersionStep(int slot, long step, int remainingCount) {
    return 1 + model.codeSigned(VERSION_STEP_CONTEXT, step - 1);
  }

  @Override
  public Observation codeObservation(
      int slot, Observation observation, Observation previous, int fieldMask, RoundingSteps steps) {
    long time =
        codeTime(
            observation.time(),
            previous.time(),
            LagModel.splitByAccuracy(dictionary.getLagClass(slot), steps),
            steps);
    int interval = UpdateStep.limitInterval(time - previous.time());
    int intervalClass = UpdateStep.classifyInterval(interval, stream.precision);
    int sensorClass = UpdateStep.classifySensor(dictionary.getDomain(slot), steps);
    int contexts =
        FIRST_KINEMATIC_CONTEXT
            + (sensorClass * INTERVAL_CLASS_COUNT + intervalClass) * 2 * FIELD_COUNT;
    int speed = Observation.UNKNOWN;
    int course = Observation.UNKNOWN;
    int altitude = Observation.UNKNOWN;
    if ((fieldMask & ObservationFields.SPEED_BIT) != 0) {
      int context = contexts + toBit(previous.speed() == 0) * FIELD_COUNT + SPEED;
      int step = steps.getSpeedStep();
      speed =
          codeChange(
              context,
              observation.speed(),
              ObservationFields.getBaseSpeed(getKnownValue(previous.speed()), step),
              step);
      stream.attributeBits(CodeLengths.Part.SPEED);
    }
    contexts += toBit((speed | previous.speed()) == 0) * FIELD_COUNT;
    if ((fieldMask & ObservationFields.COURSE_BIT) != 0) {
      long change = ObservationFields.getCourseChange(observation, previous, stream.precision);
      course =
          Angles.addChange(
              previous.course(),
              codeMultiple(contexts + COURSE, change, steps.getCourseStep()),
              courseModulus);
      stream.attributeBits(CodeLengths.Part.COURSE);
    }
    if ((fieldMask & ObservationFields.ALTITUDE_BIT) != 0) {
      boolean isLevel = ObservationFields.isFlightLevel(previous.altitude(), stream.precision);
      altitude =
          codeChange(
              contexts + (isLevel ? LEVEL_ALTITUDE : ALTITUDE),
              observation.altitude(),
              getKnownValue(previous.altitude()),
              steps.getAltitudeStep());
      stream.attributeBits(CodeLengths.Part.ALTITUDE);
    }
    float north = 0;
    float east = 0;
    if (deadReckoning.hasVelocities(speed, course, previous)) {
      north =
          deadReckoning.getNorthVelocity(speed, course)
              + deadReckoning.getNorthVelocity(previous.speed(), previous.course());
      east =
          deadReckoning.getEastVelocity(speed, course)
              + deadReckoning.getEastVelocity(previous.speed(), previous.course());
    }
    int latitude =
        codeAxis(
            contexts + LATITUDE,
            observation.latitude(),
            previous.latitude(),
            north * interval / 2,
            steps.getLatitudeStep());
    int longitude =
        codeAxis(
            contexts + LONGITUDE,
            observation.longitude(),
            previous.longitude(),
            east * interval / 2 * deadReckoning.getSecant(previous.latitude()),
            steps.getLongitudeStep(latitude, stream.precision));
    stream.attributeBits(CodeLengths.Part.POSITION);
    return stream.coder.isEncoding()
        ? observation
        : new Observation(time, latitude, longitude, altitude, speed, course);
  }

  private long codeTime(long time, long previousTime, int lagClass, RoundingSteps steps) {
    int lag = lagModel.getLag(lagClass);
    int unitMillis = stream.precision.millisPerTimeUnit;
    long predicted = stream.frameTime - Math.floorDiv(lag + unitMillis / 2, unitMillis);
    int context = FIRST_TIME_CONTEXT + (predicted - previousTime <= 2 ? 2 : toBit(steps.isNoisy()));
    predicted = Math.max(predicted, previousTime + 1);
    long result = predicted + model.codeSigned(context, time - predicted);
    lagModel.addError(
        lagClass,
        limitMagnitude((stream.frameTime - result) * unitMillis - lag, MAX_LAG_ERROR * unitMillis));
    stream.attributeBits(CodeLengths.Part.TIME);
    return result;
  }

  private int codeAxis(int context, int value, int previous, float predictedChange, int step) {
    long stepCount = (long) Math.rint(predictedChange / step);
    return codeChange(context, value, previous + stepCount * step, step);
  }

  private int codeChange(int context, int value, long base, int step) {
    return (int) (base + codeMultiple(context, value - base, step));
  }

  private long codeMultiple(int context, long value, int step) {
    return step
        * model.codeSigned(context, step > 1 && stream.coder.isEncoding() ? value / step : value);
  }
}
