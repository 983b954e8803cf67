package org.trackpicture.core.codec;

import java.util.Arrays;

/**
 * Predicts the mean and the scale of a value as two weighted sums of features. Each context has its
 * own weights, which learn by recursive maximum likelihood. A stream thus finds the filter gains
 * that suit its sensors.
 *
 * <p>The likelihood is that of Student's t with 2 degrees of freedom. Its heavy tails keep a
 * manoeuvre from disturbing an estimate, and it needs only a square root, which is exact on every
 * JVM.
 */
final class Regression {
  private static final int FEATURE_COUNT = 6;

  // The offsets in a row. A weight is the bits of a float.
  private static final int SAMPLE_COUNT = 0;
  private static final int MEAN_WEIGHTS = 1;
  private static final int SCALE_WEIGHTS = MEAN_WEIGHTS + FEATURE_COUNT;

  /** For each weight, its covariances with those of its half, minus the initial ones. */
  private static final int COVARIANCES = SCALE_WEIGHTS + FEATURE_COUNT;

  private static final int ROW_SIZE = COVARIANCES + 2 * FEATURE_COUNT * FEATURE_COUNT;

  private static final float MIN_SCALE = 0.02f;
  private static final double MIN_SCALE_WEIGHT = 1e-4;
  private static final double MAX_MAGNITUDE = 1e3;

  /** Larger errors, in scales, would lose the probability's digits. */
  private static final double MAX_ERROR = 50;

  /**
   * Learning takes far longer than predicting. The interval between learned samples therefore
   * doubles each time that this many have been learned, up to a limit.
   */
  private static final int SAMPLES_PER_DOUBLING = 512;

  private static final int MAX_SAMPLING_INTERVAL = 128;
  private static final int MAX_SAMPLE_COUNT = SAMPLES_PER_DOUBLING * MAX_SAMPLING_INTERVAL;

  /**
   * How one half of the weights learns.
   *
   * @param variance that of an initial weight
   * @param drift the variance by which a weight may change per learned sample
   */
  private record Prior(int offset, double variance, double drift) {}

  private static final Prior MEAN_PRIOR = new Prior(MEAN_WEIGHTS, 0.15, 2e-6);
  private static final Prior SCALE_PRIOR = new Prior(SCALE_WEIGHTS, 1, 1.5e-4);

  private final RowTable table;
  private final double[] initialWeights;

  /** The features of a value that will be learned, at the offsets of their weights. */
  private final float[] features = new float[COVARIANCES];

  private final double[] gains = new double[FEATURE_COUNT];
  private int[] row = {};
  private boolean isLearning;

  /** {@code initialWeights} are those of the mean, and then those of the scale. */
  Regression(StreamState stream, int contextCount, double[] initialWeights) {
    table = new RowTable(stream, contextCount, ROW_SIZE);
    this.initialWeights = initialWeights;
  }

  /** Precedes the prediction of each value. */
  void selectContext(int context) {
    row = table.getRow(context);
    int sampleCount = row[SAMPLE_COUNT]++;
    isLearning =
        (sampleCount & (Integer.highestOneBit(sampleCount / SAMPLES_PER_DOUBLING | 1) - 1)) == 0;
    if (isLearning) {
      startLearning(context, sampleCount);
    }
  }

  /** The features are parameters, because a loop over an array would take far longer. */
  float predictMean(float f0, float f1, float f2, float f3, float f4, float f5) {
    return sumFeatures(MEAN_WEIGHTS, f0, f1, f2, f3, f4, f5);
  }

  /** The features must not be negative. */
  float predictScale(float f0, float f1, float f2, float f3, float f4, float f5) {
    return MIN_SCALE + sumFeatures(SCALE_WEIGHTS, f0, f1, f2, f3, f4, f5);
  }

  /** Learns that a value, rounded to {@code step}, exceeded its predicted mean by {@code error}. */
  void learnError(float error, float scale, float step) {
    if (isLearning) {
      updateWeights(error, scale, step);
    }
  }

  private float sumFeatures(
      int offset, float f0, float f1, float f2, float f3, float f4, float f5) {
    if (isLearning) {
      System.arraycopy(new float[] {f0, f1, f2, f3, f4, f5}, 0, features, offset, FEATURE_COUNT);
    }
    return (getReal(offset) * f0 + getReal(offset + 1) * f1)
        + (getReal(offset + 2) * f2 + getReal(offset + 3) * f3)
        + (getReal(offset + 4) * f4 + getReal(offset + 5) * f5);
  }

  private void startLearning(int context, int sampleCount) {
    for (int index = 0; sampleCount == 0 && index < initialWeights.length; index++) {
      setReal(MEAN_WEIGHTS + index, initialWeights[index]);
    }
    if (sampleCount > MAX_SAMPLE_COUNT) {
      row[SAMPLE_COUNT] -= MAX_SAMPLING_INTERVAL;
    }
    if (sampleCount > 2 * SAMPLES_PER_DOUBLING) {
      table.markFrequent(context);
    }
  }

  private void updateWeights(double error, double scale, double step) {
    double halfWidth = 0.5 * step / scale + 0.01;
    double maxError = halfWidth + MAX_ERROR;
    double low = Math.max(-maxError, Math.min(maxError, error / scale)) - halfWidth;
    double high = low + 2 * halfWidth;
    double lowRoot = 1 / Math.sqrt(1 + low * low);
    double highRoot = 1 / Math.sqrt(1 + high * high);
    // The densities at the ends of the step, relative to its probability.
    double probability = high * highRoot - low * lowRoot;
    double lowDensity = lowRoot * lowRoot * lowRoot / probability;
    double highDensity = highRoot * highRoot * highRoot / probability;
    // Rounding lowers the information of a sample.
    double precision = 1 / (scale * scale + 0.2 * step * step);
    computeGains(MEAN_PRIOR, 0.7 * precision, (lowDensity - highDensity) / scale);
    for (int index = 0; index < FEATURE_COUNT; index++) {
      int offset = MEAN_WEIGHTS + index;
      setReal(offset, getReal(offset) + gains[index]);
      // A weight of the scale changes by a factor, so it stays positive.
      features[SCALE_WEIGHTS + index] *= (float) (getReal(offset + FEATURE_COUNT) / scale);
    }
    computeGains(
        SCALE_PRIOR, 0.7 * scale * scale * precision, low * lowDensity - high * highDensity);
    for (int index = 0; index < FEATURE_COUNT; index++) {
      int offset = SCALE_WEIGHTS + index;
      double factor = 1 + Quantizers.limitReal((float) gains[index], 0.5f);
      setReal(offset, Math.max(MIN_SCALE_WEIGHT, getReal(offset) * factor));
    }
  }

  /**
   * One step of a Kalman filter, for a sample with Fisher's {@code information} and {@code score}.
   */
  private void computeGains(Prior prior, double information, double score) {
    int offset = prior.offset();
    int matrix = COVARIANCES + (offset - MEAN_WEIGHTS) * FEATURE_COUNT;
    double variance = 0;
    for (int first = 0, index = matrix; first < FEATURE_COUNT; first++) {
      double sum = prior.variance() * features[offset + first];
      for (int second = 0; second < FEATURE_COUNT; second++) {
        sum += getReal(index++) * features[offset + second];
      }
      gains[first] = sum;
      variance += sum * features[offset + first];
    }
    if (!(variance >= 0 && variance < Float.MAX_VALUE)) {
      // Absurd features have cost the covariances their digits.
      Arrays.fill(row, matrix, matrix + FEATURE_COUNT * FEATURE_COUNT, 0);
      Arrays.fill(gains, 0);
      return;
    }
    double factor = 1 / (1 + information * variance);
    for (int first = 0, index = matrix; first < FEATURE_COUNT; first++) {
      double gain = information * factor * gains[first];
      for (int second = 0; second < FEATURE_COUNT; second++, index++) {
        row[index] = Float.floatToIntBits((float) (getReal(index) - gain * gains[second]));
      }
      // The limit is for a feature that stays 0, whose variance no sample lowers.
      int diagonal = matrix + first * (FEATURE_COUNT + 1);
      setReal(diagonal, Math.min(0, getReal(diagonal) + prior.drift()));
    }
    for (int index = 0; index < FEATURE_COUNT; index++) {
      gains[index] *= factor * score;
    }
  }

  private float getReal(int index) {
    return Float.intBitsToFloat(row[index]);
  }

  /** Ignores a value that is too large or not a number, and avoids a subnormal one. */
  private void setReal(int index, double value) {
    if (Math.abs(value) < MAX_MAGNITUDE) {
      row[index] = Float.floatToRawIntBits((float) (value + 1 - 1));
    }
  }
}
