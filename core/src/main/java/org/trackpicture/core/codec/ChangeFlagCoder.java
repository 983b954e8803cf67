package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.PeriodModel.REGULARITY_COUNT;
import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.Quantizers.toHalfOctave;
import static org.trackpicture.core.codec.Quantizers.toOctave;
import static org.trackpicture.core.codec.Ticks.MAX_PHASE_CLASS;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Codes whether a slot has changed since it was last examined. A sweep has about ten flags for each
 * update, so their contexts index arrays without a search. Most flags belong to tracks that are not
 * due, and take only one context.
 */
final class ChangeFlagCoder implements LearnedState {
  /** A flag that is less probable than this, of 2^16, needs no better context. */
  private static final int MAX_QUIET_PROBABILITY = 600;

  private static final int DUE_COUNT = 32;

  private static final int DUE_CONTEXT_COUNT = 2 * REGULARITY_COUNT * DUE_COUNT;

  /** The contexts are hashed into the weights without a key: a collision only costs compression. */
  private static final int WEIGHT_BITS = 16;

  private static final int CONTEXT_COUNT = 5;
  private static final int WEIGHT_COUNT = 1 << WEIGHT_BITS;

  private final int[] indexes = new int[CONTEXT_COUNT];

  private final StreamState stream;
  private final SlotSchedules schedules;
  private final Ticks ticks;
  private final FlagModel dueModel;

  /** Empty until the first flag, because a stream with the fast model has none. */
  private int[] weights = {};

  ChangeFlagCoder(StreamState stream) {
    this.stream = stream;
    schedules = stream.schedules;
    ticks = stream.ticks;
    dueModel = new FlagModel(stream, DUE_CONTEXT_COUNT);
    stream.learnedStates.add(this);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    LearnedState.wrapArray(weights, 0).writeTo(writer.writeBoolean(weights.length > 0));
  }

  @Override
  public void readFrom(ByteReader reader) {
    weights = new int[reader.readBoolean() ? WEIGHT_COUNT : 0];
    LearnedState.wrapArray(weights, 0).readFrom(reader);
  }

  /** Codes the flag. An unchanged track's window ends here. */
  boolean codeChanged(int slot, boolean changed) {

    int now = stream.getFrameTicks();
    int elapsed = Ticks.limitSpan(now - schedules.getArrivalTime(slot));
    int context = getDueContext(slot, elapsed);
    boolean result;
    if (dueModel.getProbability(context) < MAX_QUIET_PROBABILITY) {
      result = dueModel.codeFlag(context, changed);
    } else {
      int width = Math.min(elapsed, Ticks.limitSpan(now - schedules.getExaminedTime(slot)));
      result = codeChangedInWindow(slot, elapsed - (width >> 1), width, changed);
      dueModel.learnFlag(context, result);
    }
    if (!result) {
      schedules.setExaminedTime(slot, now);
    }
    return result;
  }

  /** Returns whether a change of {@code slot} would be no surprise. */
  boolean isDue(int slot) {
    return !isInOtherGroup(slot)
        && dueModel.getProbability(
                getDueContext(
                    slot, Ticks.limitSpan(stream.getFrameTicks() - schedules.getArrivalTime(slot))))
            >= MAX_QUIET_PROBABILITY;
  }

  boolean isInOtherGroup(int slot) {
    int group = schedules.getGroup(slot);
    return group != stream.group && stream.group != 0 && group != 0;
  }

  private int getDueContext(int slot, int elapsed) {
    int meanStep = schedules.getMeanStep(slot);
    int sendInterval = (int) (((long) schedules.getPeriod(slot) * meanStep) >> 4);
    // The last classes are those of tracks that have been silent for many periods.
    int silenceClass =
        sendInterval == 0
            ? 0
            : Math.min(3, toOctave(elapsed) - toOctave(sendInterval + ticks.perSecond) - 1);
    int dueClass =
        silenceClass > 0
            ? DUE_COUNT - silenceClass
            : Math.min(
                DUE_COUNT - 4,
                toHalfOctave(
                    sendInterval == 0
                        ? ticks.toDeciseconds(elapsed)
                        : Math.max(0, ticks.toDeciseconds(sendInterval - elapsed) + 1)));
    return (2 * schedules.getRegularity(slot) + toBit(PeriodModel.isHeld(meanStep))) * DUE_COUNT
        + dueClass;
  }

  /** {@code centre} is the time from the track's last observation to the centre of its window. */
  private boolean codeChangedInWindow(int slot, int centre, int width, boolean changed) {
    if (weights.length == 0) {
      weights = new int[WEIGHT_COUNT];
    }
    int period = schedules.getPeriod(slot);
    int meanStep = schedules.getMeanStep(slot);
    int multiple = PeriodModel.getNearestMultiple(centre, period);
    int phase = MAX_PHASE_CLASS + ticks.toPhaseClass(centre - multiple * period);
    // Whether the window is before, at or after the report that usually ends the track's hold.
    int holdPhase =
        1
            + limitMagnitude(multiple - ((meanStep + 8) >> 4), 1)
            + 3 * toBit(PeriodModel.isHeld(meanStep));

    int widthClass = toHalfOctave(ticks.toDeciseconds(width));
    int regularity = schedules.getRegularity(slot);
    boolean isOverdue = 2 * (centre - multiple * period) - width >= ticks.perDecisecond;
    int endPhase = ticks.toPhaseClass(2 * (centre - multiple * period) + width);

    int periodClass = toHalfOctave(ticks.toDeciseconds(period) >> 1);
    int age = ticks.toDeciseconds(centre) >> 2;
    int ageClass = age < 32 ? age : 12 + toHalfOctave((long) age * age);
    int missClass = Math.min(5, multiple);
    setContext(
        0,
        combineContexts(endPhase, toBit(isOverdue), Math.min(2, multiple), Math.max(2, holdPhase)));

    setContext(
        1,
        combineContexts(
            schedules.getLagErrorClass(slot), endPhase, regularity / 2, toBit(multiple == 1)));
    setContext(
        2, combineContexts(regularity, schedules.getReceptionClass(slot), missClass, phase >> 1));
    setContext(3, combineContexts(Math.min(12, meanStep >> 3), periodClass, ageClass));

    setContext(
        4,
        combineContexts(
            ticks.toPhaseClass(centre - schedules.getLastInterval(slot)) / 2,
            widthClass,
            regularity / 2));
    return Logistic.codeBit(stream.coder, weights, indexes, toBit(changed)) != 0;
  }

  private void setContext(int rank, int context) {
    indexes[rank] = ((context * 8 + rank) * 0x9E3779B1) >>> (Integer.SIZE - WEIGHT_BITS);
  }
}
