package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.PeriodModel.RECEPTION_CLASS_COUNT;
import static org.trackpicture.core.codec.PeriodModel.REGULARITY_COUNT;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.Quantizers.toHalfOctave;
import static org.trackpicture.core.codec.Quantizers.toOctave;
import static org.trackpicture.core.codec.Ticks.MAX_PHASE_CLASS;

/**
 * Codes whether a slot has changed since it was last examined. A sweep has about ten flags for each
 * update, so their contexts index arrays directly. Most flags belong to tracks that are not due,
 * and take only one context.
 */
final class ChangeFlagCoder {
  /** A flag that is less probable than this, of 2^16, needs no better context. */
  private static final int MAX_QUIET_PROBABILITY = 600;

  // The numbers of classes of each quantity.
  private static final int DUE_COUNT = 16;
  private static final int HOLD_PHASE_COUNT = 6;
  private static final int WIDTH_COUNT = 8;
  private static final int MULTIPLE_COUNT = 6;
  private static final int AGE_COUNT = 31;
  private static final int STEP_COUNT = 13;
  private static final int PERIOD_COUNT = 16;

  private static final int OTHER_GROUP_CONTEXT = 2 * REGULARITY_COUNT * DUE_COUNT;

  // The offsets of the weights of the second and the third context, after those of the first.
  private static final int MISS_WEIGHTS =
      HOLD_PHASE_COUNT * WIDTH_COUNT * (2 * MAX_PHASE_CLASS + 1);
  private static final int AGE_WEIGHTS =
      MISS_WEIGHTS
          + REGULARITY_COUNT * RECEPTION_CLASS_COUNT * MULTIPLE_COUNT * (MAX_PHASE_CLASS + 1);
  private static final int WEIGHT_COUNT = AGE_WEIGHTS + STEP_COUNT * PERIOD_COUNT * AGE_COUNT;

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
    dueModel = new FlagModel(stream, OTHER_GROUP_CONTEXT + 1);
  }

  /** Codes the flag. An unchanged track's window ends here, unless it is in another group. */
  boolean codeChanged(int slot, boolean changed) {
    int group = schedules.getGroup(slot);
    if (group != stream.group && stream.group != 0 && group != 0) {
      return dueModel.codeFlag(OTHER_GROUP_CONTEXT, changed);
    }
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

  private int getDueContext(int slot, int elapsed) {
    int meanStep = schedules.getMeanStep(slot);
    int sendInterval = (int) (((long) schedules.getPeriod(slot) * meanStep) >> 4);
    int dueClass = toHalfOctave(Math.max(0, ticks.toDeciseconds(sendInterval - elapsed) + 1));
    return (2 * schedules.getRegularity(slot) + toBit(PeriodModel.isHeld(meanStep))) * DUE_COUNT
        + Math.min(DUE_COUNT - 1, dueClass);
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

    int widthClass = Math.min(WIDTH_COUNT - 1, toOctave(ticks.toDeciseconds(width)));
    int phaseContext = (holdPhase * WIDTH_COUNT + widthClass) * (2 * MAX_PHASE_CLASS + 1) + phase;

    int trackClass =
        schedules.getRegularity(slot) * RECEPTION_CLASS_COUNT + schedules.getReceptionClass(slot);
    int missClass = trackClass * MULTIPLE_COUNT + Math.min(MULTIPLE_COUNT - 1, multiple);
    int missContext = MISS_WEIGHTS + missClass * (MAX_PHASE_CLASS + 1) + (phase >> 1);

    int periodClass = Math.min(PERIOD_COUNT - 1, toHalfOctave(ticks.toDeciseconds(period) >> 1));
    int stepClass = Math.min(STEP_COUNT - 1, meanStep >> 3) * PERIOD_COUNT + periodClass;
    int ageClass = Math.min(AGE_COUNT - 1, ticks.toDeciseconds(centre) >> 2);
    int ageContext = AGE_WEIGHTS + stepClass * AGE_COUNT + ageClass;
    return Logistic.codeBit(
            stream.coder, weights, phaseContext, missContext, ageContext, toBit(changed))
        != 0;
  }
}
