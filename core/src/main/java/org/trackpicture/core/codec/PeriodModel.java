package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toHalfOctave;
import static org.trackpicture.core.codec.Quantizers.toOctave;

/**
 * Learns the reporting period of the selected track, and how well it predicts. Times are in ticks.
 */
final class PeriodModel {
  static final int REGULARITY_COUNT = 9;
  static final int RECEPTION_CLASS_COUNT = 8;
  static final int VARIABLE_COUNT = 10;

  /** It has {@link #PERIOD_FRACTION_BITS}, because its errors add up in the phase. */
  private static final int PERIOD = TrackVariables.PERIOD_VARIABLES;

  private static final int MEAN_INTERVAL = PERIOD + 1;
  private static final int PERIOD_ERROR = PERIOD + 2;

  /** The mean saving in code length when the period predicts the time, and not the window. */
  private static final int PERIOD_ADVANTAGE = PERIOD + 3;

  private static final int LAST_INTERVAL = PERIOD + 4;
  private static final int SAMPLE_COUNT = PERIOD + 5;
  private static final int MISMATCH_SCORE = PERIOD + 6;

  /** The share, in 1/256, of recent intervals that were whole seconds, as from a 1 Hz receiver. */
  private static final int WHOLE_SECOND_SHARE = PERIOD + 7;

  /** The mean version step in 1/16, which exceeds 16 if the sender holds the track back. */
  private static final int MEAN_STEP = PERIOD + 8;

  /** The time of the last observation before it was rounded, relative to the centre of its unit. */
  private static final int PHASE = PERIOD + 9;

  private static final int PERIOD_FRACTION_BITS = 5;

  /** A mean step above this marks a track that the sender holds back. */
  private static final int MAX_UNHELD_STEP = 18;

  private static final int MAX_SAMPLE_COUNT = 24;
  private static final int MIN_PERIOD_ADVANTAGE = 58;
  private static final int MIN_WHOLE_SECOND_SHARE = 151;

  /** The mismatch score at which the last interval replaces the period. */
  private static final int PERIOD_RESET_SCORE = 4;

  private final TrackVariables track;
  private final Ticks tickUnits;

  PeriodModel(StreamState stream) {
    track = stream.variables;
    tickUnits = stream.ticks;
  }

  int getPeriod() {
    return (track.getVariable(PERIOD) + (1 << (PERIOD_FRACTION_BITS - 1))) >> PERIOD_FRACTION_BITS;
  }

  int getPhase() {
    return track.getVariable(PHASE);
  }

  int getMeanInterval() {
    return track.getVariable(MEAN_INTERVAL);
  }

  int getPeriodError() {
    return track.getVariable(PERIOD_ERROR);
  }

  int getLastInterval() {
    return track.getVariable(LAST_INTERVAL);
  }

  int getSampleCount() {
    return track.getVariable(SAMPLE_COUNT);
  }

  int getMeanStep() {
    return track.getVariable(MEAN_STEP);
  }

  boolean isPeriodic() {
    return track.getVariable(PERIOD_ADVANTAGE) >= MIN_PERIOD_ADVANTAGE;
  }

  /**
   * Returns whether the period predicts a time to within rounding, and so better than any window.
   */
  boolean isExact() {
    return 4 * track.getVariable(PERIOD_ERROR) < 3 * tickUnits.perDecisecond;
  }

  /** Returns whether intervals are irregular, but mostly whole seconds. */
  boolean usesWholeSeconds() {
    return track.getVariable(WHOLE_SECOND_SHARE) >= MIN_WHOLE_SECOND_SHARE
        && track.getVariable(PERIOD_ERROR) > tickUnits.perDecisecond / 2;
  }

  boolean isHeld() {
    return isHeld(getMeanStep());
  }

  static boolean isHeld(int meanStep) {
    return meanStep > MAX_UNHELD_STEP;
  }

  int getNearestMultiple(int ticks) {
    return getNearestMultiple(ticks, getPeriod());
  }

  static int getNearestMultiple(int ticks, int period) {
    return period == 0 ? 0 : Math.max(1, (ticks + (period >> 1)) / period);
  }

  /** Returns 0 for an unknown period, else a class that rises with the period's error. */
  int getRegularity() {
    return track.getVariable(SAMPLE_COUNT) < 2
        ? track.getVariable(SAMPLE_COUNT)
        : 2
            + Math.min(
                REGULARITY_COUNT - 3,
                toOctave(tickUnits.toDeciseconds(3 * track.getVariable(PERIOD_ERROR))));
  }

  /** Returns a class that rises with the share of periods in which a report arrives. */
  int getReceptionClass() {
    return Math.min(
        RECEPTION_CLASS_COUNT - 1, toHalfOctave(6 * getPeriod() / (getMeanInterval() + 1)));
  }

  void learnInterval(int ticks, int stepCount, int centre, int stateWidth) {
    if (track.getVariable(PERIOD) > 0) {
      int periodic =
          Math.max(stepCount, getNearestMultiple(isHeld() ? ticks : centre)) * getPeriod()
              + getPhase();
      learnErrors(Math.abs(ticks - periodic), Math.max(stateWidth / 2, Math.abs(ticks - centre)));
      learnPhase(periodic - ticks);
    }
    track.updateMean(
        MEAN_STEP,
        16 * Math.min(stepCount, 64),
        Math.min(1, toOctave(track.getVariable(SAMPLE_COUNT))));
    learnPeriod(ticks, stepCount);
    track.updateMean(WHOLE_SECOND_SHARE, ticks % tickUnits.perSecond == 0 ? 256 : 0, 2);
  }

  /** {@code offset} is the predicted time minus the rounded one. Jitter makes it decay. */
  private void learnPhase(int offset) {
    int limitedOffset = limitMagnitude(Math.floorDiv(3 * offset + 2, 5), Ticks.PER_UNIT / 3);
    track.setVariable(PHASE, getPeriodError() < 5 * Ticks.PER_UNIT / 4 ? limitedOffset : 0);
  }

  private void learnErrors(int periodError, int windowError) {
    int shift = Math.min(4, toOctave(track.getVariable(SAMPLE_COUNT) - 1));
    track.updateMean(PERIOD_ERROR, Math.min(2 * tickUnits.perSecond, periodError), shift);
    int saving =
        toHalfOctave(windowError + Ticks.PER_UNIT / 2)
            - toHalfOctave(periodError + Ticks.PER_UNIT / 2);
    track.updateMean(PERIOD_ADVANTAGE, 16 * saving, shift);
  }

  private void learnPeriod(int ticks, int stepCount) {
    int interval = Math.max(1, ticks / stepCount);
    int sampleCount = track.getVariable(SAMPLE_COUNT);
    int period = getPeriod();
    int multiple = getNearestMultiple(interval);
    boolean tooShort = 11 * interval < 8 * (period - Ticks.PER_UNIT);
    int score = track.getVariable(MISMATCH_SCORE);
    if (tooShort) {
      score += sampleCount < MAX_SAMPLE_COUNT / 2 ? PERIOD_RESET_SCORE : 2;
    } else if (multiple == 1) {
      score = 0;
    } else if (6 * Math.abs(interval - track.getVariable(LAST_INTERVAL)) < interval) {
      score++;
    }
    if (period == 0 || score >= PERIOD_RESET_SCORE) {
      track.setVariable(PERIOD, interval << PERIOD_FRACTION_BITS);
      score = 0;
    } else if (!tooShort) {
      int periodCount = Math.max(stepCount, getNearestMultiple(ticks));
      int exactPeriod = track.getVariable(PERIOD);
      int change =
          limitMagnitude(
              (ticks << PERIOD_FRACTION_BITS) / periodCount - exactPeriod,
              (3 * getPeriodError() + Ticks.PER_UNIT) << PERIOD_FRACTION_BITS);
      track.setVariable(PERIOD, exactPeriod + change / (sampleCount + 1));
    }
    track.setVariable(MISMATCH_SCORE, score);
    track.setVariable(LAST_INTERVAL, interval);
    track.updateMean(MEAN_INTERVAL, interval, Math.min(2, toOctave(sampleCount)));
    track.setVariable(SAMPLE_COUNT, Math.min(MAX_SAMPLE_COUNT, sampleCount + 1));
  }
}
