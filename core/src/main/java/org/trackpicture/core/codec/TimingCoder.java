package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.Quantizers.toHalfOctave;
import static org.trackpicture.core.codec.Quantizers.toOctave;
import static org.trackpicture.core.codec.Quantizers.toSignedOctave;

/**
 * Codes how often the selected track has changed, and at which times. Both follow from one model:
 * the track reports at multiples of its period, and a frame holds the reports of its {@link
 * Window}.
 */
final class TimingCoder {
  /** What predicts the time of an update. */
  private enum Predictor {
    WINDOW,
    PERIOD,
    PERIOD_AFTER_MISS,
    COMPACTED_WINDOW,
    WHOLE_SECOND
  }

  private final StreamState stream;
  private final Ticks ticks;
  private final Window window;
  private final PeriodModel periodModel;
  private final ValueModel countModel;
  private final ValueModel stepFlagModel;
  private final ValueModel stepModel;
  private final ValueModel timeModel;
  private final int[] lastStepCompacted;

  TimingCoder(StreamState stream) {
    this.stream = stream;
    periodModel = new PeriodModel(stream);
    window = new Window(stream, periodModel);
    ticks = stream.ticks;
    countModel = stream.createModel();
    stepFlagModel = stream.createFlagModel();
    stepModel = stream.createModel();
    timeModel = stream.createModel();
    lastStepCompacted = stream.createLearnedArray(1, 0);
  }

  /** Selects {@code slot}, and computes its window from its last state. */
  void selectSlot(int slot) {
    stream.variables.selectSlot(slot);
    window.computeWindow(slot);
  }

  /** Ends the window of {@code slot}, which this frame carries, and schedules the next state. */
  void markSent(int slot) {
    stream.variables.selectSlot(slot);
    stream.schedules.setExaminedTime(slot, stream.getFrameTicks());
    int time = (int) stream.dictionary.getTime(slot) * Ticks.PER_UNIT + periodModel.getPhase();
    int arrivalTime = time + window.computeLag(slot);
    stream.schedules.setSchedule(
        slot, arrivalTime, window.getLagErrorClass(), periodModel, stream.group);
  }

  /** Codes the number of states, beyond the first, that the frame holds for the selected track. */
  int codeExtraStateCount(int extraCount) {
    int context =
        combineContexts(
            toHalfOctave(getExpectedQuarterSteps()),
            toBit(stream.dense),
            toBit(periodModel.getPeriod() == 0));
    return countModel.selectContext(context).codeCount(extraCount);
  }

  /** Codes the difference between two versions of the selected track. */
  long codeVersionStep(long step, int remainingStateCount) {
    int quarterSteps = getExpectedQuarterSteps() / remainingStateCount;
    int heldClass = Math.min(10, toHalfOctave(Math.max(0, periodModel.getMeanStep() / 2 - 8)));
    int frameClass =
        combineContexts(toHalfOctave(quarterSteps), lastStepCompacted[0] + 2 * toBit(stream.dense));
    long result = 1;
    int multiple = Math.min(12, periodModel.getNearestMultiple(window.getCentre()));
    stepFlagModel.selectContext(
        combineContexts(frameClass, toBit(heldClass > 0)),
        combineContexts(multiple, heldClass, periodModel.getRegularity()),
        combineContexts(
            Math.min(ticks.toDeciseconds(window.getEnd()) >> 2, 30),
            toHalfOctave(ticks.toDeciseconds(periodModel.getMeanInterval())),
            toBit(heldClass > 0)));
    if (!stepFlagModel.codeFlag(step == 1)) {
      int expectedStep = Math.max(2, (quarterSteps + 2) / 4);
      stepModel.selectContext(
          combineContexts(frameClass, heldClass, periodModel.getRegularity() / 2));
      stepModel.addContexts(
          combineContexts(
              -1,
              limitMagnitude(multiple - expectedStep, 8),
              Math.min(8, expectedStep),
              periodModel.getRegularity()),
          combineContexts(
              -2,
              limitMagnitude(periodModel.getMeanStep() / 8 - 2 * expectedStep, 8),
              quarterSteps & 3,
              Math.min(8, expectedStep)));
      result = expectedStep + stepModel.codeSigned(step - expectedStep);
    }
    if (result != 1 || quarterSteps > 12) {
      lastStepCompacted[0] = toBit(result != 1);
    }
    return result;
  }

  /** Codes the time since the last observation. It follows {@link #codeVersionStep}. */
  long codeInterval(long interval, long versionStep, int remainingStateCount) {
    int stepCount = Math.max(1, limitMagnitude(versionStep, Ticks.MAX_UNITS));
    int width = window.getWidth();
    // The expected time of the first, or of the last, of several reports within the window.
    int centre =
        stepCount > 1 && remainingStateCount == 1
            ? window.getEnd() - width / (2 * stepCount + 2)
            : window.getStart() + width / (remainingStateCount + 1);
    int multiple = Math.max(getFirstMultiple(centre), Math.min(stepCount, 12));
    int periodic = multiple * periodModel.getPeriod() + periodModel.getPhase();
    int stateWidth = width / remainingStateCount;
    Predictor predictor = selectPredictor(stepCount, multiple);
    int predicted =
        switch (predictor) {
          case WINDOW, COMPACTED_WINDOW -> centre;
          case PERIOD, PERIOD_AFTER_MISS -> limitToWindow(periodic, remainingStateCount);
          case WHOLE_SECOND -> (centre + ticks.perSecond / 2) / ticks.perSecond * ticks.perSecond;
        };
    int errorClass =
        switch (predictor) {
          case WINDOW, WHOLE_SECOND -> toHalfOctave(stateWidth / 6);
          case COMPACTED_WINDOW -> toHalfOctave(width / stepCount);
          case PERIOD, PERIOD_AFTER_MISS -> toHalfOctave(periodModel.getPeriodError() / 2);
        };
    int base = (predicted + Ticks.PER_UNIT / 2) / Ticks.PER_UNIT;
    int fractionShift = errorClass < 6 && predictor != Predictor.WINDOW ? 1 : 3;
    timeModel.selectContext(
        combineContexts(
            predictor.ordinal(), errorClass, (predicted - base * Ticks.PER_UNIT) >> fractionShift));
    addTimeContexts(predictor, base, predicted == centre ? periodic : centre);
    long result = base + timeModel.codeSigned(interval - base);
    if (result > 0 && result < Ticks.MAX_UNITS) {
      periodModel.learnInterval((int) result * Ticks.PER_UNIT, stepCount, centre, stateWidth);
      if (stream.dense && remainingStateCount == 1 && !periodModel.isHeld()) {
        window.learnLag((int) result * Ticks.PER_UNIT);
      }
    }
    return result;
  }

  /** A window that is wider than the period holds several multiples, and the first is likeliest. */
  private int getFirstMultiple(int centre) {
    int period = periodModel.getPeriod();
    return period > 0 && window.getWidth() > period
        ? window.getStart() / period
        : periodModel.getNearestMultiple(centre);
  }

  /** Returns {@code time}, moved near the window if that has a width and holds one state. */
  private int limitToWindow(int time, int remainingStateCount) {
    return window.getWidth() == 0 || remainingStateCount > 1 || periodModel.isExact()
        ? time
        : Math.max(
            window.getStart() - ticks.perDecisecond,
            Math.min(window.getEnd() + 2 * ticks.perDecisecond, time));
  }

  private Predictor selectPredictor(int stepCount, int multiple) {
    if (periodModel.usesWholeSeconds()) {
      return Predictor.WHOLE_SECOND;
    }
    if (stepCount > 2 || (stepCount > 1 && !periodModel.isPeriodic())) {
      return Predictor.COMPACTED_WINDOW;
    }
    if (!periodModel.isPeriodic()) {
      return Predictor.WINDOW;
    }
    return multiple == 1 ? Predictor.PERIOD : Predictor.PERIOD_AFTER_MISS;
  }

  /** {@code alternative} is the prediction, in ticks, of the period or window that was not used. */
  private void addTimeContexts(Predictor predictor, int base, int alternative) {
    int alternativeClass = ticks.toPhaseClass(alternative - base * Ticks.PER_UNIT);
    int lastIntervalClass = toSignedOctave(periodModel.getLastInterval() / Ticks.PER_UNIT - base);
    timeModel.addContexts(
        combineContexts(
            predictor.ordinal(),
            alternativeClass,
            periodModel.getRegularity() / 2,
            toBit(periodModel.isHeld())),
        combineContexts(predictor.ordinal(), toHalfOctave(base), lastIntervalClass));
  }

  /** Returns the number of intervals seen for the selected track, up to a limit. */
  int getSampleCount() {
    return periodModel.getSampleCount();
  }

  private int getExpectedQuarterSteps() {
    int meanInterval = periodModel.getMeanInterval();
    int span = stream.dense && !periodModel.isHeld() ? window.getWidth() : window.getEnd();
    return meanInterval == 0 ? toOctave(ticks.toDeciseconds(span)) : 4 * span / meanInterval;
  }
}
