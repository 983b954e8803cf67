package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.limitReal;
import static org.trackpicture.core.codec.StudentDistribution.computeInverseRoot;
import static org.trackpicture.core.codec.StudentDistribution.getCumulativeProbability;
import static org.trackpicture.core.codec.StudentDistribution.getDensity;

/**
 * Predicts the mean and the scale of a value as two weighted sums of features. Each context has its
 * own weights, which learn by gradient descent on the code length under a {@link
 * StudentDistribution}. A stream thus finds the filter gains that suit its sensors.
 */
final class Regression {
  static final int FEATURE_COUNT = 7;

  // The offsets in a row, which starts with its key. A weight is the bits of a float.
  private static final int SAMPLE_COUNT = 1;
  private static final int MEAN_WEIGHTS = 2;
  private static final int SCALE_WEIGHTS = MEAN_WEIGHTS + FEATURE_COUNT;
  private static final int ROW_SIZE = SCALE_WEIGHTS + FEATURE_COUNT;

  private static final double MIN_SCALE = 0.02;
  private static final double MAX_SCALE = 1 << 24;
  private static final double MIN_SCALE_WEIGHT = 1e-4;
  private static final double MAX_WEIGHT = 1e6;

  /** Larger errors, in scales, would lose the probability's digits. */
  private static final double MAX_ERROR = 50;

  // The rate falls with the square root of the sample count.
  private static final double LEARNING_RATE = 1.5;
  private static final int PRIOR_SAMPLE_COUNT = 8;

  /** From this count the learning rate is constant, and only some samples are learned. */
  private static final int STEADY_SAMPLE_COUNT = 8192;

  private static final int STEADY_SAMPLING_INTERVAL = 4;

  /** The caller sets the features before {@link #predictValue}. */
  final double[] meanFeatures = new double[FEATURE_COUNT];

  /** These must not be negative. */
  final double[] scaleFeatures = new double[FEATURE_COUNT];

  private final ContextTable table;
  private final int[] initialRow = new int[ROW_SIZE];
  private int[] rows = initialRow;
  private int row;
  private double mean;
  private double scale;

  Regression(StreamState stream, double[] initialMeanWeights, double[] initialScaleWeights) {
    table = stream.createTable(ROW_SIZE);
    for (int index = 0; index < FEATURE_COUNT; index++) {
      setWeight(MEAN_WEIGHTS + index, initialMeanWeights[index]);
      setWeight(SCALE_WEIGHTS + index, initialScaleWeights[index]);
    }
  }

  void predictValue(int context) {
    rows = table.reserveRows();
    row = table.findRow(context << 1 | 1);
    if (rows[row + SAMPLE_COUNT] == 0) {
      System.arraycopy(initialRow, MEAN_WEIGHTS, rows, row + MEAN_WEIGHTS, 2 * FEATURE_COUNT);
    }
    double meanSum = 0;
    double scaleSum = MIN_SCALE;
    for (int index = 0; index < FEATURE_COUNT; index++) {
      meanSum += getWeight(MEAN_WEIGHTS + index) * meanFeatures[index];
      scaleSum += getWeight(SCALE_WEIGHTS + index) * scaleFeatures[index];
    }
    mean = limitReal(meanSum, MAX_SCALE);
    scale = limitReal(scaleSum, MAX_SCALE);
  }

  double getMean() {
    return mean;
  }

  double getScale() {
    return scale;
  }

  /** Learns that the predicted value, rounded to {@code step}, was {@code value}. */
  void learnValue(double value, double step) {
    int sampleCount = ++rows[row + SAMPLE_COUNT];
    if (sampleCount >= STEADY_SAMPLE_COUNT + STEADY_SAMPLING_INTERVAL) {
      rows[row + SAMPLE_COUNT] = STEADY_SAMPLE_COUNT;
    } else if (sampleCount > STEADY_SAMPLE_COUNT) {
      return;
    }
    double inverseScale = 1 / scale;
    double halfWidth = 0.5 * step * inverseScale + 0.01;
    double error = limitReal((value - mean) * inverseScale, halfWidth + MAX_ERROR);
    double low = error - halfWidth;
    double high = error + halfWidth;
    double lowRoot = computeInverseRoot(low);
    double highRoot = computeInverseRoot(high);
    double probability =
        getCumulativeProbability(high, highRoot) - getCumulativeProbability(low, lowRoot);
    double rate = LEARNING_RATE / (probability * Math.sqrt(sampleCount + PRIOR_SAMPLE_COUNT));
    // Normalizing the gradient makes the rate independent of the units.
    double squareSum = 2 * scale * scale + 0.1 * step * step;
    for (double feature : meanFeatures) {
      squareSum += feature * feature;
    }
    double meanGain = rate * (getDensity(lowRoot) - getDensity(highRoot)) * scale / squareSum;
    double scaleGain =
        limitReal(rate * (low * getDensity(lowRoot) - high * getDensity(highRoot)), 0.9)
            * inverseScale;
    for (int index = 0; index < FEATURE_COUNT; index++) {
      setWeight(
          MEAN_WEIGHTS + index, getWeight(MEAN_WEIGHTS + index) + meanGain * meanFeatures[index]);
      // A weight changes by a factor, so it stays positive.
      double weight = getWeight(SCALE_WEIGHTS + index);
      weight *= 1 + scaleGain * weight * scaleFeatures[index];
      if (weight > MIN_SCALE_WEIGHT && weight < MAX_WEIGHT) {
        setWeight(SCALE_WEIGHTS + index, weight);
      }
    }
  }

  private double getWeight(int offset) {
    return Float.intBitsToFloat(rows[row + offset]);
  }

  private void setWeight(int offset, double weight) {
    rows[row + offset] = Float.floatToRawIntBits((float) weight);
  }
}
