package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.PeriodModel.MEAN_INTERVAL;
import static org.trackpicture.core.codec.PeriodModel.PERIOD_ERROR;
import static org.trackpicture.core.codec.PeriodModel.PHASE;
import static org.trackpicture.core.codec.Quantizers.limitReal;
import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.Quantizers.toGreaterBit;
import static org.trackpicture.core.codec.Quantizers.toRealClass;
import static org.trackpicture.core.codec.TrackVariables.DUE_TIME;
import static org.trackpicture.core.codec.TrackVariables.EXAMINED_TIME;
import static org.trackpicture.core.codec.TrackVariables.PERIOD;
import static org.trackpicture.core.codec.TrackVariables.SPREAD_AND_CLASS;

import org.trackpicture.core.track.Domain;

/**
 * Codes how often a track has changed, and at which times. Both follow from one model: the track
 * reports at multiples of its period, and a frame holds the reports of its <i>window</i>, which
 * have reached the sender since the slot was last examined. Times are in milliseconds since the
 * track's last observation.
 */
final class TimingCoder {
  /** Longer intervals say nothing about a period. */
  private static final int MAX_INTERVAL_MILLIS = 1 << 26;

  private static final int MAX_STEP_COUNT = 1 << 16;

  /** After this many states without a skipped version, the sender probably skips none. */
  private static final int MIN_UNCOMPACTED_COUNT = 100;

  /** A wider window says little about the lag. */
  private static final int MAX_HALF_WIDTH_MILLIS = 900;

  /** With a larger error, a period does not tell in which tenth of a second an observation is. */
  private static final int MAX_PHASE_ERROR_MILLIS = 133;

  // The kinds of prediction. The last is followed by one each for a miss, compaction, and both.
  private static final int UNKNOWN_PERIOD = 0;
  private static final int WHOLE_SECOND = 1;
  private static final int NEW_PERIOD = 2;
  private static final int KNOWN_PERIOD = 3;
  private static final int KIND_COUNT = 7;

  private static final int WIDTH_CLASS_COUNT = 6;
  private static final int MAX_SLOPE_CLASS = 2;
  private static final int LENGTH_CLASS_COUNT = 8;
  private static final int FIRST_PERIODIC_STEP_SHAPE =
      1 + Domain.values().length * LENGTH_CLASS_COUNT;
  private static final double[] INITIAL_WEIGHTS = {
    1, 1, 0.02, 0, 0, 0, 0.3, 0.2, 0.15, 0.05, 0.1, 0.05
  };

  final PeriodModel periodModel;

  private final StreamState stream;
  private final TrackVariables track;
  private final SensorModel sensorModel;
  private final Regression regression;
  private final DistributionCoder stepCoder;
  private final DistributionCoder timeCoder;
  private final ValueModel countModel;
  private final int[] uncompactedCount;
  private final int unitMillis;
  private final float unitsPerMillisecond;

  // The update being coded.
  private long lastMillis;
  private float period;
  private int expectedPhase;
  private float windowStart;
  private float windowEnd;
  private int stepCount;
  private int remainingCount;

  TimingCoder(StreamState stream) {
    this.stream = stream;
    track = stream.variables;
    periodModel = new PeriodModel(stream);
    sensorModel = new SensorModel(stream);
    regression = new Regression(stream, KIND_COUNT * WIDTH_CLASS_COUNT * 16, INITIAL_WEIGHTS);
    stepCoder = new DistributionCoder(stream, FIRST_PERIODIC_STEP_SHAPE + 12);
    timeCoder = new DistributionCoder(stream, 2 * KIND_COUNT + 2 * MAX_SLOPE_CLASS + 1);
    countModel = stream.createModel();
    uncompactedCount = stream.createLearnedArray(1, MIN_UNCOMPACTED_COUNT);
    unitMillis = stream.precision.millisPerTimeUnit;
    unitsPerMillisecond = 1f / unitMillis;
  }

  /** Codes the number of states that the frame holds for {@code slot}. */
  int codeStateCount(int slot, int count) {
    selectWindow(slot);
    float expectedCount = (windowEnd - windowStart) / (track.getReal(MEAN_INTERVAL) + 1);
    return 1
        + countModel
            .selectContext(period == 0 ? -1 : toRealClass(4 * expectedCount))
            .codeCount(count - 1);
  }

  /** Codes the difference between two versions of {@code slot}, and selects that. */
  long codeVersionStep(int slot, long step, int remainingCount) {
    selectWindow(slot);
    this.remainingCount = remainingCount;
    long skippedCount;
    if (remainingCount > 1 || uncompactedCount[0] == MIN_UNCOMPACTED_COUNT) {
      skippedCount = stepCoder.codeChange(step - 1, 1, 0, 0, 0);
    } else if (period == 0) {
      int lengthClass = Math.min(LENGTH_CLASS_COUNT - 1, toRealClass(windowEnd / 2000));
      int shape = 1 + stream.dictionary.getDomain(slot) * LENGTH_CLASS_COUNT + lengthClass;
      skippedCount = stepCoder.codeChange(step - 1, 1, 0, 0.25f, shape);
    } else {
      skippedCount = codeSkippedCount(step - 1);
    }
    uncompactedCount[0] =
        skippedCount == 0 ? Math.min(MIN_UNCOMPACTED_COUNT, uncompactedCount[0] + 1) : 0;
    stepCount = Math.max(1, Quantizers.limitMagnitude(1 + skippedCount, MAX_STEP_COUNT));
    return 1 + skippedCount;
  }

  /** The window holds the multiples of the period, of which some are missed. */
  private long codeSkippedCount(long count) {
    float reception = period / (track.getReal(MEAN_INTERVAL) + 1);
    int missClass = toGreaterBit(0.85f, reception) + toGreaterBit(0.6f, reception);
    int shape =
        FIRST_PERIODIC_STEP_SHAPE
            + 4 * missClass
            + 2 * toGreaterBit(track.getReal(PERIOD_ERROR), 0.08f * period)
            + Math.min(1, periodModel.getSkippedCount());
    float expected = windowEnd / period - (int) (windowStart / period - 0.3f) - 1.5f;
    if (expected < 0) {
      // The scale is only a context.
      return stepCoder.codeChange(
          count,
          1,
          0,
          0.07f * (1 + toGreaterBit(expected, -0.35f) + toGreaterBit(expected, -0.15f)),
          shape);
    }
    expected *= missClass == 0 ? 1 : reception;
    return stepCoder.codeChange(count, 1, expected, 0.25f * (1 + (int) (expected / 2)), shape);
  }

  /** Codes the time units since the last observation. It follows {@link #codeVersionStep}. */
  long codeInterval(int slot, long interval) {
    // The first report of a track that was held back is older than its hold, and the others are
    // not.
    int reportCount = stepCount;
    if (stream.holdMillis > 0) {
      float holdStart = Math.max(windowStart, windowEnd - stream.holdMillis);
      windowStart = stepCount == 1 ? windowStart : holdStart;
      windowEnd = stepCount == 1 ? holdStart : windowEnd;
      reportCount = Math.max(1, stepCount - 1);
    } else if (stream.maxAgeMillis > 0 && windowStart < windowEnd - stream.maxAgeMillis) {
      reportCount =
          Math.max(1, (int) (stepCount * stream.maxAgeMillis / (windowEnd - windowStart) + 0.5f));
      windowStart = windowEnd - stream.maxAgeMillis;
    }
    // The reports divide the window into equal parts, and the present one is between two of them.
    float halfWidth = (windowEnd - windowStart) / (reportCount + remainingCount);
    float centre = windowStart + halfWidth * reportCount;
    float error = track.getReal(PERIOD_ERROR);
    float periodic = centre;
    int kind = UNKNOWN_PERIOD;
    if (periodModel.usesWholeSeconds()) {
      periodic = 1000f * Math.max(1, (int) (centre / 1000 + 0.5f));
      error = 0;
      kind = WHOLE_SECOND;
    } else if (period > 0) {
      int multiple = Math.max(stepCount, (int) (centre / period + 0.5f));
      periodic = multiple * period + track.getReal(PHASE);
      error *= (float) Math.sqrt(multiple / (1 + 0.5f * periodModel.getSkippedCount()));
      kind =
          periodModel.getSampleCount() < 3
              ? NEW_PERIOD
              : KNOWN_PERIOD + toBit(multiple > stepCount) + 2 * toBit(stepCount > 1);
    }
    long result =
        stepCount == 1
                && stream.dense
                && halfWidth < 2 * error
                && 12 * sensorModel.getMeanError() < halfWidth
            ? codeWithinWindow(interval, centre, halfWidth, (centre - periodic) / (error * error))
            : codeNearPeriod(interval, periodic, error, centre - periodic, halfWidth, kind);
    if (result > 0 && result < MAX_INTERVAL_MILLIS * unitsPerMillisecond) {
      learnInterval(slot, (int) result * unitMillis, centre, halfWidth);
    }
    return result;
  }

  /**
   * The period is so irregular that it only tilts the distribution within the window by {@code
   * slope}.
   */
  private long codeWithinWindow(long interval, float centre, float halfWidth, float slope) {
    int shape =
        2 * KIND_COUNT
            + MAX_SLOPE_CLASS
            + Quantizers.limitMagnitude((int) (slope * halfWidth), MAX_SLOPE_CLASS);
    return timeCoder.codeChange(
        interval,
        1,
        centre * unitsPerMillisecond,
        halfWidth * unitsPerMillisecond / 2 + 0.1f,
        shape);
  }

  /**
   * The centre of the window is {@code offsetMillis} after the prediction {@code periodicMillis}.
   */
  private long codeNearPeriod(
      long interval,
      float periodicMillis,
      float errorMillis,
      float offsetMillis,
      float halfWidthMillis,
      int kind) {
    // The variables here are in time units, and relative to the prediction.
    float error = errorMillis * unitsPerMillisecond;
    float offset = offsetMillis * unitsPerMillisecond;
    float halfWidth = halfWidthMillis * unitsPerMillisecond;
    // The intersection of the window with the times that the period permits, or their distance.
    float reach = periodModel.getSampleCount() < 2 ? halfWidth : 2 * error + 0.5f;
    float low = limitReal(offset - halfWidth, reach);
    float high = limitReal(offset + halfWidth, reach);
    float outside = offset - limitReal(offset, halfWidth + reach);
    int widthClass =
        Math.min(WIDTH_CLASS_COUNT - 1, toRealClass(2 * halfWidth / (reach + 0.01f)) >> 1);
    int errorClass = Math.min(3, toRealClass(errorMillis * 0.01f) >> 1);
    int isOutside = toGreaterBit(Math.abs(outside), 0.01f);
    regression.selectContext(
        ((kind * WIDTH_CLASS_COUNT + widthClass) * 4 + errorClass) * 4
            + 2 * isOutside
            + toBit(stream.dense));
    float mean =
        periodicMillis * unitsPerMillisecond
            + regression.predictMean(
                (low + high) / 2, outside, (high - low) / 2, offset - outside, 0.3f, 0);
    float scale =
        regression.predictScale(
            1, error, Math.abs(high - low), Math.abs(offset), Math.abs(outside), halfWidth);
    long result = timeCoder.codeChange(interval, 1, mean, scale, 2 * kind + isOutside);
    regression.learnError(result - mean, scale, 1);
    return result;
  }

  private void learnInterval(int slot, int millis, float centre, float halfWidth) {
    if (stream.dense && remainingCount == 1 && halfWidth < MAX_HALF_WIDTH_MILLIS) {
      int phase =
          expectedPhase == SensorModel.NO_PHASE
              ? expectedPhase
              : SensorModel.getPhase(lastMillis + millis);
      float lagChange = sensorModel.getPhaseLag(phase) - sensorModel.getPhaseLag(expectedPhase);
      sensorModel.learnError(centre - millis - lagChange, halfWidth, phase);
    }
    track.setSchedule(
        slot,
        PERIOD,
        Float.floatToRawIntBits(periodModel.learnInterval(period, millis, stepCount)));
  }

  /** Predicts the next report of {@code slot}. {@code isLast} ends its window at this frame. */
  void scheduleSlot(int slot, boolean isLast) {
    int dueTime = selectTrack(slot) + (int) (period + track.getReal(PHASE));
    int sampleCount = periodModel.getSampleCount();
    float spread = track.getReal(PERIOD_ERROR) + 4 * sensorModel.getMeanError() + 30;
    if (sampleCount < 4) {
      spread += sampleCount == 0 ? 4000 : 0.3f * period / (1 + 0.5f * sampleCount * sampleCount);
    }
    float inverseSpread = 1 / spread;
    int regularity = Math.min(7, toRealClass(period * inverseSpread / 4) >> 1);
    int receptionClass = Math.min(7, (int) (8 * (period + 1) / (track.getReal(MEAN_INTERVAL) + 1)));
    int historyClass =
        4 * Math.min(3, Quantizers.toOctave(sampleCount / 2))
            + Math.min(3, periodModel.getSkippedCount());
    int classes =
        regularity << ChangeSetCoder.TRACK_CLASS_BITS | historyClass << 3 | receptionClass;
    track.setSchedule(slot, DUE_TIME, dueTime);
    track.setSchedule(
        slot, SPREAD_AND_CLASS, (Float.floatToRawIntBits(inverseSpread) & -1 << 16) | classes);
    if (isLast) {
      track.setWakeTime(
          slot,
          sampleCount < 2 ? stream.frameMillis : dueTime - (int) (3 * spread) - 50,
          stream.group);
      track.setSchedule(slot, EXAMINED_TIME, stream.frameMillis);
    }
  }

  /** Selects {@code slot}, and returns the frame time at which its window would end at 0. */
  private int selectTrack(int slot) {
    track.selectSlot(slot);
    period = track.getPeriod(slot);
    lastMillis = stream.dictionary.getTime(slot) * unitMillis;
    sensorModel.selectSensor(slot, period);
    expectedPhase =
        period > 0
                && periodModel.getSkippedCount() == 0
                && track.getReal(PERIOD_ERROR) < MAX_PHASE_ERROR_MILLIS
            ? SensorModel.getPhase(lastMillis + (int) (period + track.getReal(PHASE)))
            : SensorModel.NO_PHASE;
    return (int) lastMillis + sensorModel.getLag(expectedPhase);
  }

  private void selectWindow(int slot) {
    int originTime = selectTrack(slot);
    int end = Math.max(0, Math.min(MAX_INTERVAL_MILLIS, stream.frameMillis - originTime));
    // A seeded track was never examined.
    boolean hasStart = track.wakeTimes[slot] != 0;
    windowEnd = end;
    windowStart =
        hasStart
            ? Math.max(0, Math.min(end, track.getSchedule(slot, EXAMINED_TIME) - originTime))
            : 0;
  }
}
