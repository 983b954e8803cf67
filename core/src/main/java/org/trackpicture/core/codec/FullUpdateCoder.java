package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.ObservationFields.ALTITUDE_BIT;
import static org.trackpicture.core.codec.ObservationFields.COURSE_BIT;
import static org.trackpicture.core.codec.ObservationFields.SPEED_BIT;
import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.Quantizers.toOctave;
import static org.trackpicture.core.codec.ScalarCoder.MAX_REST_CLASS;
import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import org.agrona.collections.IntArrayList;
import org.trackpicture.core.track.Angles;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RoundingSteps;

/**
 * The full model of an update, which keeps {@link TrackVariables}. It codes the time, the speed,
 * the course, the altitude and then the position, each with the help of those before it.
 */
final class FullUpdateCoder implements UpdateCoder {
  /**
   * After a frame with fewer updates, the next probably needs too few of the rows that are in use.
   */
  private static final int MIN_PREFETCHING_COUNT = 100;

  /** Limits the memory that a malformed frame can claim. */
  private static final int MAX_UPDATE_COUNT = 1 << 22;

  private static final int MEAN_SPEED_SHIFT = 8;

  private final StreamState stream;
  private final Precision precision;
  private final ChangeSetCoder changeSetCoder;
  private final TimingCoder timingCoder;
  private final ScalarCoder speedCoder;
  private final ScalarCoder courseCoder;
  private final ScalarCoder altitudeCoder;
  private final PositionCoder positionCoder;
  private final AbsoluteCoder absoluteCoder;
  private final ValueModel model;

  /** For each domain, with {@link #MEAN_SPEED_SHIFT} fractional bits. */
  private final int[] meanSpeeds;

  private int lastSlotCount;

  FullUpdateCoder(StreamState stream, AbsoluteCoder absoluteCoder) {
    this.stream = stream;
    this.absoluteCoder = absoluteCoder;
    precision = stream.precision;
    changeSetCoder = new ChangeSetCoder(stream);
    timingCoder = new TimingCoder(stream);
    speedCoder = new ScalarCoder(stream, TrackVariables.SPEED_VARIABLES);
    courseCoder = new ScalarCoder(stream, TrackVariables.COURSE_VARIABLES);
    altitudeCoder = new ScalarCoder(stream, TrackVariables.ALTITUDE_VARIABLES);
    positionCoder = new PositionCoder(stream, speedCoder, courseCoder);
    model = stream.createModel();
    meanSpeeds = stream.createLearnedArray(Domain.values().length, 0);
  }

  @Override
  public IntArrayList codeSlots(FramePlan plan) {
    if (lastSlotCount >= MIN_PREFETCHING_COUNT) {
      stream.rowTables.forEach(RowTable::prefetchRows);
    }
    IntArrayList slots = changeSetCoder.codeSlots(plan.getChangedSlots(), plan.hasOnlyDrops());
    lastSlotCount = slots.size();
    for (int index = 0; index < slots.size(); index++) {
      stream.variables.prefetchSlot(slots.getInt(index));
    }
    if (slots.isEmpty() || !model.selectContext(0).codeFlag(plan.getUpdateCount() > slots.size())) {
      return slots;
    }
    IntArrayList repeatedSlots = new IntArrayList();
    for (int index = 0; index < slots.size(); index++) {
      int slot = slots.getInt(index);
      int count = timingCoder.codeStateCount(slot, plan.countStates(repeatedSlots.size()));
      checkLimit("update count", repeatedSlots.size() + count, MAX_UPDATE_COUNT);
      for (; count > 0; count--) {
        repeatedSlots.addInt(slot);
      }
    }
    return repeatedSlots;
  }

  @Override
  public long codeVersionStep(int slot, long step, int remainingCount) {
    return timingCoder.codeVersionStep(slot, step, remainingCount);
  }

  @Override
  public Observation codeObservation(
      int slot, Observation observation, Observation previous, int fieldMask, RoundingSteps steps) {
    float lastIntervalMillis = stream.variables.getReal(PeriodModel.LAST_INTERVAL);
    long time =
        previous.time() + timingCoder.codeInterval(slot, observation.time() - previous.time());
    stream.attributeBits(CodeLengths.Part.TIME);
    int domain = stream.dictionary.getDomain(slot);
    UpdateStep update =
        UpdateStep.create(
            time - previous.time(),
            lastIntervalMillis,
            timingCoder.periodModel.getSampleCount(),
            domain,
            steps,
            precision);
    speedCoder.relativeError = 0;
    int speed =
        (fieldMask & SPEED_BIT) == 0 || previous.speed() == Observation.UNKNOWN
            ? absoluteCoder.codeField(observation.speed(), fieldMask & SPEED_BIT, domain)
            : codeSpeed(observation.speed(), previous.speed(), update);
    stream.attributeBits(CodeLengths.Part.SPEED);
    int course =
        (fieldMask & COURSE_BIT) == 0 || !ObservationFields.isInCircle(previous.course(), precision)
            ? absoluteCoder.codeField(observation.course(), fieldMask & COURSE_BIT, domain)
            : codeCourse(observation, speed, previous, update);
    stream.attributeBits(CodeLengths.Part.COURSE);
    int altitude =
        (fieldMask & ALTITUDE_BIT) == 0 || previous.altitude() == Observation.UNKNOWN
            ? absoluteCoder.codeField(observation.altitude(), fieldMask & ALTITUDE_BIT, domain)
            : codeAltitude(observation.altitude(), previous.altitude(), update);
    stream.attributeBits(CodeLengths.Part.ALTITUDE);
    positionCoder.codeChange(observation, speed, course, previous, update);
    stream.attributeBits(CodeLengths.Part.POSITION);
    return stream.coder.isEncoding()
        ? observation
        : new Observation(
            time, positionCoder.latitude, positionCoder.longitude, altitude, speed, course);
  }

  @Override
  public void finishState(int slot, int remainingCount) {
    stream.variables.reserveSlots(slot + 1);
    if (stream.dictionary.isOccupied(slot)) {
      timingCoder.scheduleSlot(slot, remainingCount == 1);
    } else {
      stream.variables.suspendSlot(slot, stream.frameMillis);
    }
  }

  private int codeSpeed(int speed, int previousSpeed, UpdateStep update) {
    // A speed tends to return to that of similar objects.
    int limitedSpeed =
        Math.abs(Quantizers.limitMagnitude(previousSpeed, Quantizers.MAX_LEARNED_CHANGE));
    int meanSpeed = meanSpeeds[update.domain()] >> MEAN_SPEED_SHIFT;
    meanSpeeds[update.domain()] += limitedSpeed - meanSpeed;
    speedCoder.evidence = (meanSpeed - limitedSpeed) / (meanSpeed + limitedSpeed + 1f);
    int step = update.rounding().getSpeedStep();
    long base = ObservationFields.getBaseSpeed(previousSpeed, step);
    float deviation = (float) update.rounding().getSpeedDeviation();
    int restClass = Math.max(0, MAX_REST_CLASS - toOctave(previousSpeed));
    return (int)
        (base + speedCoder.codeChange(speed - base, -base, step, deviation, restClass, update));
  }

  private int codeCourse(
      Observation observation, int speed, Observation previous, UpdateStep update) {
    courseCoder.evidence = positionCoder.getCourseEvidence();
    courseCoder.otherError = speedCoder.relativeError;
    long change =
        courseCoder.codeChange(
            ObservationFields.getCourseChange(observation, previous, precision),
            0,
            update.rounding().getCourseStep(),
            (float) update.rounding().getCourseDeviation(),
            Math.max(0, MAX_REST_CLASS - toOctave((long) speed + previous.speed())),
            update);
    return Angles.addChange(
        previous.course(), change, ObservationFields.getCourseModulus(precision));
  }

  private int codeAltitude(int altitude, int previousAltitude, UpdateStep update) {
    altitudeCoder.otherError = speedCoder.relativeError;
    long change =
        altitudeCoder.codeChange(
            (long) altitude - previousAltitude,
            0,
            update.rounding().getAltitudeStep(),
            (float) update.rounding().getAltitudeDeviation(),
            toBit(ObservationFields.isFlightLevel(previousAltitude, precision)),
            update);
    return (int) (previousAltitude + change);
  }
}
