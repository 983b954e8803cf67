package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.limitReal;
import static org.trackpicture.core.codec.Quantizers.toBit;

/**
 * Codes the change of speed, course or altitude. A moving average and an alpha-beta filter follow
 * the value, and a {@link Regression} combines them.
 */
final class ScalarCoder {
  static final int VARIABLE_COUNT = 5;

  /** The change per {@link #RATE_TIME_UNITS}. */
  private static final int RATE = 0;

  /** The alpha-beta filter's value minus the last value. */
  private static final int TREND_OFFSET = 1;

  /** The moving average minus the last value; it predicts the return from a noisy sample. */
  private static final int MEAN_OFFSET = 2;

  private static final int LAST_CHANGE = 3;
  private static final int MEAN_ERROR = 4;

  private static final double RATE_TIME_UNITS = 64;

  /** Hints below this value belong to objects that are slow, have stopped or fly level. */
  static final int MIN_MOVING_HINT = 6;

  /** Added to an interval when the rate is learned, so that noise does not dominate short ones. */
  private static final int RATE_DAMPING_MILLIS = 1200;

  // The gains of the filters. The regression makes up for a factor of 2 in any of them.
  private static final double ALPHA = 0.4;
  private static final double BETA = 0.33;
  private static final double MEAN_GAIN = 0.3;
  private static final double ERROR_GAIN = 0.12;

  // Changes as multiples of the noise.
  private static final double WEAK_TREND = 0.25;
  private static final double CLEAR_TREND = 0.8;
  private static final double MAX_NOISE = 2;

  private static final double ROUNDING_NOISE = 0.4;

  // The initial weights of the features, in the order of setFeatures.
  private static final double[] MEAN_WEIGHTS = {0.3, 0.3, 0.4, 0, 0, 0.4, 0};
  private static final double[] SCALE_WEIGHTS = {0.05, 0.5, 0.6, 0.1, 0.1, 0.1, 0.1};

  private final TrackVariables track;
  private final int variables;
  private final int rateDamping;
  private final Regression regression;
  private final DistributionCoder coder;
  private double relativeError;

  ScalarCoder(StreamState stream, int variables) {
    this.variables = variables;
    track = stream.variables;
    rateDamping = RATE_DAMPING_MILLIS / stream.precision.millisPerTimeUnit;
    regression = new Regression(stream, MEAN_WEIGHTS, SCALE_WEIGHTS);
    coder = new DistributionCoder(stream);
  }

  /**
   * Sets what other fields say about the next change: a correction of the last value, and a sign of
   * a manoeuvre in scales of their own.
   */
  void setEvidence(double correction, double relativeError) {
    regression.meanFeatures[4] = limitReal(correction, 2 * getReal(MEAN_ERROR));
    regression.scaleFeatures[5] = relativeError * (getReal(MEAN_ERROR) + ROUNDING_NOISE);
  }

  /**
   * Codes {@code change}, which is a multiple of {@code step}.
   *
   * @param deviation the stated standard deviation, or 0
   * @param hint a class of the other fields that bear on the change
   */
  long codeChange(long change, int step, double deviation, UpdateStep update, int hint) {
    double trend = getReal(RATE) * update.trendInterval() / RATE_TIME_UNITS;
    double noise = (deviation > 0 ? deviation : 0.7 * getReal(MEAN_ERROR)) + ROUNDING_NOISE;
    setFeatures(trend, noise, deviation);
    int trendClass =
        toBit(Math.abs(trend) > WEAK_TREND * noise) + toBit(Math.abs(trend) > CLEAR_TREND * noise);
    double alignedChange = trend < 0 ? -getReal(LAST_CHANGE) : getReal(LAST_CHANGE);
    trendClass = 2 * trendClass + toBit(alignedChange > MAX_NOISE * noise);
    int motionClass = 2 * trendClass + toBit(hint < MIN_MOVING_HINT);
    regression.predictValue(combineContexts(update.getContext(), motionClass));
    // Mirroring makes every trend positive, which halves the number of contexts.
    int sign = trend < 0 ? -1 : 1;
    long result =
        sign
            * coder.codeChange(
                sign * change,
                step,
                sign * regression.getMean(),
                regression.getScale(),
                combineContexts(update.getSensorClass(), motionClass, update.intervalClass()),
                combineContexts(
                    update.getSensorClass(), hint, sign * (1 + update.intervalClass())));
    regression.learnValue((double) result, step);
    updateVariables((double) result, trend, noise, update);
    return result;
  }

  /** Returns the estimate of the true value minus the last value. */
  double getMeanOffset() {
    return getReal(MEAN_OFFSET);
  }

  double getMeanError() {
    return getReal(MEAN_ERROR);
  }

  /** Returns the magnitude of the last residual in units of its predicted scale. */
  double getRelativeError() {
    return relativeError;
  }

  private void setFeatures(double trend, double noise, double deviation) {
    double lastChange = getReal(LAST_CHANGE);
    double[] means = regression.meanFeatures;
    means[0] = trend;
    means[1] = getReal(TREND_OFFSET);
    means[2] = getReal(MEAN_OFFSET);
    means[3] = limitReal(lastChange, MAX_NOISE * noise);
    means[5] = trend - limitReal(trend, WEAK_TREND * noise);
    means[6] = lastChange - means[3];
    double[] scales = regression.scaleFeatures;
    scales[0] = 1;
    scales[1] = deviation;
    scales[2] = getReal(MEAN_ERROR);
    scales[3] = Math.abs(lastChange);
    scales[4] = Math.abs(trend);
    scales[6] = Math.abs(means[1]);
  }

  private void updateVariables(double change, double trend, double noise, UpdateStep update) {
    double error = Math.abs(change - regression.getMean());
    relativeError = limitReal(error / (regression.getScale() + 0.3), 4);
    double firstGain = 1.0 / update.sampleCount();
    setReal(
        MEAN_ERROR,
        getReal(MEAN_ERROR) + (error - getReal(MEAN_ERROR)) * Math.max(ERROR_GAIN, firstGain));
    double residual = change - trend - getReal(TREND_OFFSET);
    double rate = getReal(RATE) * update.trendInterval() / update.interval();
    setReal(
        RATE,
        rate
            + residual
                * Math.max(BETA, firstGain)
                * RATE_TIME_UNITS
                / (update.interval() + rateDamping));
    setReal(TREND_OFFSET, limitReal((ALPHA - 1) * residual, MAX_NOISE * noise));
    setReal(LAST_CHANGE, change);
    double meanOffset = getReal(MEAN_OFFSET) - change;
    boolean hasJumped = Math.abs(meanOffset) > 2 * MAX_NOISE * noise + 1;
    setReal(MEAN_OFFSET, hasJumped ? 0 : meanOffset * Math.min(1 - MEAN_GAIN, 1 / (1 + firstGain)));
  }

  private double getReal(int variable) {
    return track.getReal(variables + variable);
  }

  private void setReal(int variable, double value) {
    track.setReal(variables + variable, value);
  }
}
