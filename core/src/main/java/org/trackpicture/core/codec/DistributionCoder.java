package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.limitReal;
import static org.trackpicture.core.codec.StudentDistribution.computeInverseRoot;
import static org.trackpicture.core.codec.StudentDistribution.getCumulativeProbability;

/**
 * Codes a change for which a {@link Regression} has predicted a mean and a scale. The distribution
 * starts as a {@link StudentDistribution}, and learns its real shape in each context.
 */
final class DistributionCoder {
  private static final int CLASSES_PER_OCTAVE = 4;
  private static final int MIN_SCALE_CLASS = -5 * CLASSES_PER_OCTAVE;

  /** From twice this scale, the low bits of a residual are uniform and are coded as they are. */
  private static final int MAX_SCALE_EXPONENT = 2;

  private static final int FRACTION_CLASS_COUNT = 8;
  private static final int MAX_BASE_CLASS = 12;
  private static final int MAX_STEP_COUNT = 1 << 30;

  private final RangeCoder coder;
  private final ValueModel model;

  DistributionCoder(StreamState stream) {
    coder = stream.coder;
    model = stream.createModel();
  }

  /**
   * Codes {@code change}, which is a multiple of {@code step}.
   *
   * @param shapeContext is combined with the scale
   * @param meanContext is combined with the mean, and so can learn that no change is probable
   */
  long codeChange(
      long change, int step, double mean, double scale, int shapeContext, int meanContext) {
    double inverseStep = 1.0 / step;
    double shiftedMean = limitReal(mean * inverseStep, MAX_STEP_COUNT) + 0.5;
    long base = (long) Math.floor(shiftedMean);
    int fractionClass = (int) ((shiftedMean - base) * FRACTION_CLASS_COUNT);
    int scaleClass = classifyScale(limitReal(scale * inverseStep, MAX_STEP_COUNT));
    int lowBitCount = Math.max(0, (scaleClass >> 2) - MAX_SCALE_EXPONENT);
    int baseClass = limitMagnitude(base / (1L << lowBitCount), MAX_BASE_CLASS);
    if (lowBitCount > 0) {
      model.selectContext(
          combineContexts(-1, Math.abs(baseClass), 0),
          combineContexts(shapeContext, 32 + lowBitCount),
          combineContexts(meanContext, 32));
      if (model.codeFlag(change == 0)) {
        return 0;
      }
      scaleClass -= CLASSES_PER_OCTAVE * lowBitCount;
      fractionClass = FRACTION_CLASS_COUNT / 2;
    }
    selectDistribution(scaleClass, fractionClass);
    model.addContexts(
        combineContexts(shapeContext, (scaleClass >> 2) + lowBitCount / 2),
        combineContexts(meanContext * 31 + lowBitCount, baseClass));
    long origin = base - (1L << lowBitCount >> 1);
    long offset = (step == 1 ? change : change / step) - origin;
    long highPart = model.codeSigned(offset >> lowBitCount) << lowBitCount;
    return (origin + highPart + coder.codeRawBits(offset, lowBitCount)) * step;
  }

  /** Returns the exponent of {@code scale} and the first two bits of its mantissa. */
  private static int classifyScale(double scale) {
    return Math.max(
        MIN_SCALE_CLASS,
        (int) (Double.doubleToRawLongBits(scale) >> 50) - (Double.MAX_EXPONENT << 2));
  }

  private void selectDistribution(int scaleClass, int fractionClass) {
    if (model.selectContext(combineContexts(scaleClass, fractionClass)).isUntrained()) {
      double mean = (fractionClass + 0.5) / FRACTION_CLASS_COUNT - 0.5;
      double scale = Math.scalb(1 + ((scaleClass & 3) + 0.5) / CLASSES_PER_OCTAVE, scaleClass >> 2);
      model.setSignedPrior(
          value -> {
            double error = (value - mean) / scale;
            return getCumulativeProbability(error, computeInverseRoot(error));
          });
    }
  }
}
