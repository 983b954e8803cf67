package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toBit;
import static org.trackpicture.core.codec.Quantizers.toHalfOctave;
import static org.trackpicture.core.codec.Quantizers.toSignedOctave;

import org.trackpicture.core.track.Observation;

/**
 * Codes the change of speed, course or altitude. The prediction is no change or the recent rate of
 * change, whichever has had the lower error on this track. Variables have 4 fractional bits.
 */
final class ScalarCoder {
  static final int VARIABLE_COUNT = 5;

  /** Change per 256 time units. */
  private static final int RATE = 0;

  /** The smoothed value minus the last value; it predicts the return from a noisy sample. */
  private static final int MEAN_OFFSET = 1;

  private static final int HOLD_ERROR = 2;
  private static final int TREND_ERROR = 3;

  /** The filtered value minus the last value, for the prediction from the rate. */
  private static final int TREND_OFFSET = 4;

  private static final int ONE = 16;
  private static final int MAX_CHANGE = 1 << 14;
  private static final int MAX_RATE = 1 << 28;

  /** Hints below this value belong to objects that are slow or have stopped. */
  private static final int MIN_MOVING_HINT = 6;

  /**
   * Added to an interval when the rate is learned, so that rounding does not dominate short ones.
   */
  private static final int RATE_DAMPING_MILLIS = 1200;

  private final StreamState stream;
  private final TrackVariables track;
  private final int variables;
  private final int modulus;
  private final ValueModel model;

  /** A nonzero {@code modulus} makes the value an angle from 0 to {@code modulus - 1}. */
  ScalarCoder(StreamState stream, int variables, int modulus) {
    this.stream = stream;
    this.variables = variables;
    this.modulus = modulus;
    track = stream.variables;
    model = stream.createModel();
  }

  /** Returns whether {@code value} can be coded as a change, and can be the base of one. */
  boolean isPredictable(int value) {
    return modulus == 0 ? value != Observation.UNKNOWN : value >= 0 && value < modulus;
  }

  /** Codes {@code value} without a prediction. */
  int codeAbsolute(int value, int domain) {
    return (int) model.selectContext(combineContexts(-1, domain, 0, 0)).codeSigned(value);
  }

  /** Codes {@code value}. {@code hint} is a class of the other fields that bear on its change. */
  int codeChange(int value, int previous, UpdateStep step, int hint) {
    int slowClass = toBit(hint < MIN_MOVING_HINT);
    if (step.ignoresHistory()) {
      track.setVariable(variables + RATE, 0);
      track.setVariable(variables + TREND_OFFSET, 0);
      track.setVariable(variables + MEAN_OFFSET, 0);
      model.selectContext(
          combineContexts(-2, step.domain(), step.intervalClass() / 3, slowClass),
          combineContexts(-2, step.domain(), hint),
          combineContexts(-2, step.domain(), toHalfOctave(previous)));
      return addChange(previous, model.codeSigned(wrapChange((long) value - previous)));
    }
    int trend =
        track.getVariable(variables + TREND_OFFSET)
            + limitMagnitude(
                ((long) track.getVariable(variables + RATE) * step.interval()) >> 8,
                MAX_CHANGE * ONE);
    int holdError = track.getVariable(variables + HOLD_ERROR);
    int trendError = track.getVariable(variables + TREND_ERROR);
    boolean usesTrend = 3 * trendError < 2 * holdError;
    int base = usesTrend ? (trend + ONE / 2) >> 4 : 0;
    int errorClass = toHalfOctave(Math.min(holdError, trendError) >> 1);
    int meanOffset = track.getVariable(variables + MEAN_OFFSET);
    int expected = usesTrend ? trend - base * ONE : meanOffset;
    model.selectContext(
        combineContexts(
            combineContexts(2 * step.domain() + slowClass, toBit(usesTrend)),
            errorClass >> 3,
            limitMagnitude(toSignedOctave(expected / 3), 3)));
    model.addContexts(
        combineContexts(
            combineContexts(step.domain(), toBit(usesTrend)),
            toSignedOctave(trend / 3),
            errorClass >> 1,
            toSignedOctave(meanOffset / 8)),
        combineContexts(
            combineContexts(step.domain(), limitMagnitude(base, 3)), step.intervalClass(), hint));
    long change = wrapChange(base + model.codeSigned(wrapChange((long) value - previous - base)));
    learnChange(limitMagnitude(change, MAX_CHANGE) * ONE, trend, step);
    return addChange(previous, change);
  }

  /** Returns {@code change}, for an angle as the equivalent change of least magnitude. */
  private long wrapChange(long change) {
    return modulus == 0 ? change : Angles.wrapChange(change, modulus);
  }

  private int addChange(int previous, long change) {
    return modulus == 0 ? (int) (previous + change) : Angles.addChange(previous, change, modulus);
  }

  private void learnChange(int change, int trend, UpdateStep step) {
    int residual = change - trend;
    track.updateMean(variables + HOLD_ERROR, Math.abs(change), 2);
    track.updateMean(variables + TREND_ERROR, Math.abs(residual), 2);
    int gain = step.sampleCount() == 1 ? 256 : 83;
    int dampedInterval = step.interval() + RATE_DAMPING_MILLIS / stream.precision.millisPerTimeUnit;
    long rate = track.getVariable(variables + RATE) + (long) residual * gain / dampedInterval;
    track.setVariable(variables + RATE, limitMagnitude(rate, MAX_RATE));
    track.setVariable(variables + TREND_OFFSET, limitMagnitude(-residual * 5 / 8, ONE * 3 / 8));
    int meanOffset = track.getVariable(variables + MEAN_OFFSET) - change;
    int error =
        Math.min(
            track.getVariable(variables + HOLD_ERROR), track.getVariable(variables + TREND_ERROR));
    boolean jumped = Math.abs(meanOffset) > 5 * ONE + 2 * error;
    // Rounding noise needs a long mean. Larger changes are partly real, and need a short one.
    int retainedEighths = 4 * error > 5 * ONE ? 3 : 5;
    track.setVariable(variables + MEAN_OFFSET, jumped ? 0 : meanOffset * retainedEighths / 8);
  }
}
