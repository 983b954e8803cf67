package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.toRealClass;

/**
 * Codes a change for which a mean and a scale are predicted, usually as one symbol. Each
 * combination of mean, scale and shape has a row of counts, which starts as a bell curve and learns
 * the real distribution. Each int of a row has a symbol's count in the high half and its cumulative
 * frequency in the low half.
 */
final class DistributionCoder {
  private static final int SYMBOL_COUNT = 15;

  /** A row starts with the frequency 0. */
  private static final int ROW_SIZE = SYMBOL_COUNT + 1;

  /** The symbol of a residual of 0. The first and the last symbol stand for all beyond them. */
  private static final int CENTRE = SYMBOL_COUNT / 2;

  /** The bit that counts one symbol. A count has fractional bits for its prior. */
  private static final int COUNT_SHIFT = 20;

  private static final int COUNT_UNIT = 1 << (COUNT_SHIFT - Character.SIZE);

  /** The frequencies follow a count whenever it doubles, and at least after this many symbols. */
  private static final int MAX_REBUILD_INTERVAL = 128;

  private static final int MAX_COUNT_SUM =
      Character.MAX_VALUE - (MAX_REBUILD_INTERVAL + 1) * COUNT_UNIT;
  private static final int PRIOR_COUNT_SUM = 32 * COUNT_UNIT;

  /**
   * Neighbouring contexts share a row until it has this sum. Each then starts from a fifth of it.
   */
  private static final int SHARED_COUNT_SUM = 1000 * COUNT_UNIT;

  /** A scale's class counts quarter octaves from 2 to this power. */
  private static final int MIN_SCALE_EXPONENT = -4;

  /** From this class, the low bits of a residual are uniform and are coded as they are. */
  private static final int WIDE_SCALE_CLASS = 24;

  /** The last classes serve the high bits of all wide scales. */
  private static final int SCALE_CLASS_COUNT = WIDE_SCALE_CLASS + 4;

  /** A mean's class is its fraction in eighths, and whether it is below 1. */
  private static final int MEAN_CLASS_COUNT = 16;

  /** For each octave of the scale, the bits of a mean's class that are too fine to matter. */
  private static final int[] FINE_MEAN_BITS = {0, 0, 0, 0, 1, 3, 0, 1};

  /** An anchor that is further from the mean, in scales, is not worth a flag. */
  private static final int MAX_ANCHOR_DISTANCE = 5;

  private final RangeCoder coder;
  private final RowTable table;
  private final ValueModel rareModel;

  DistributionCoder(StreamState stream, int shapeCount) {
    coder = stream.coder;
    table = new RowTable(stream, shapeCount * SCALE_CLASS_COUNT * MEAN_CLASS_COUNT, ROW_SIZE);
    rareModel = stream.createModel();
  }

  /** Codes {@code change}, which is a multiple of {@code step}. */
  long codeChange(long change, int step, float mean, float scale, int shape) {
    // Mirroring makes every mean positive, which halves the number of contexts.
    int sign = Float.floatToRawIntBits(mean) >> 31 | 1;
    return step == 1
        ? sign * codeCount(sign * change, Math.abs(mean), scale, shape)
        : (long) sign
            * step
            * codeCount(sign * change / step, Math.abs(mean) / step, scale / step, shape);
  }

  /**
   * As {@link #codeChange}, where the one change {@code anchor} is more probable than its
   * neighbours.
   */
  long codeAnchoredChange(long change, long anchor, int step, float mean, float scale, int shape) {
    float distance = Math.abs(mean - anchor);
    // The rows learn an anchor that is near the mean.
    if (distance + scale / 4 < 2 * step || distance > MAX_ANCHOR_DISTANCE * scale) {
      return codeChange(change, step, mean, scale, shape);
    }
    int context =
        combineContexts(shape, toRealClass(distance / scale), toRealClass(scale / step) / 2);
    if (rareModel.selectContext(context).codeFlag(change == anchor)) {
      return anchor;
    }
    // The values beyond the anchor, seen from the mean, close its gap.
    int shift = mean < anchor ? step : -step;
    long result =
        codeChange(
            (change - anchor) * shift > 0 ? change - shift : change, step, mean, scale, shape);
    return (result - anchor) * shift >= 0 ? result + shift : result;
  }

  private long codeCount(long count, float mean, float scale, int shape) {
    int eighths = (int) (8 * mean) & ((1 << 30) - 1);
    int base = (eighths + 4) >> 3;
    int scaleClass =
        Math.max(
            0,
            (Float.floatToRawIntBits(scale) >> 21) - 4 * (Float.MAX_EXPONENT + MIN_SCALE_EXPONENT));
    if (scaleClass >= WIDE_SCALE_CLASS) {
      return codeWideCount(count, base, Math.min(scaleClass, 127), shape);
    }
    int meanClass = Math.min(eighths, 8 + (eighths & 7)) & ~FINE_MEAN_BITS[scaleClass >> 2];
    return base + codeResidual(count - base, meanClass, scaleClass, shape);
  }

  private long codeWideCount(long count, int base, int scaleClass, int shape) {
    int lowBitCount = (scaleClass - WIDE_SCALE_CLASS) / 4 + 1;
    long origin = base - (1L << lowBitCount >> 1);
    long offset = count - origin;
    int meanClass = Math.min(CENTRE, base >> lowBitCount);
    long highPart =
        codeResidual(offset >> lowBitCount, meanClass, WIDE_SCALE_CLASS + scaleClass % 4, shape);
    return origin + (highPart << lowBitCount) + coder.codeRawBits(offset, lowBitCount);
  }

  private long codeResidual(long residual, int meanClass, int scaleClass, int shape) {
    int context = getContext(meanClass, scaleClass, shape);
    int[] row = table.findRow(context);
    if (row == null) {
      context = selectNewContext(meanClass, scaleClass, shape);
      row = table.getRow(context);
    }
    int symbol =
        coder.codeSymbol(
            row, 0, CENTRE + Quantizers.limitMagnitude(residual, CENTRE), SYMBOL_COUNT);
    row[symbol + 1] += 1 << COUNT_SHIFT;
    int count = row[symbol + 1] >>> COUNT_SHIFT;
    if ((count & (count - 1) & (MAX_REBUILD_INTERVAL - 1)) == 0) {
      rebuildFrequencies(context);
    }
    int limited = symbol - CENTRE;
    return Math.abs(limited) < CENTRE ? limited : codeTail(residual, limited, scaleClass, shape);
  }

  private long codeTail(long residual, int limit, int scaleClass, int shape) {
    int sign = Integer.signum(limit);
    rareModel.selectContext(combineContexts(-1, shape, sign * (scaleClass / 4 + 1)));
    return limit + sign * rareModel.codeUnsigned(sign * (residual - limit));
  }

  private static int getContext(int meanClass, int scaleClass, int shape) {
    return (shape * SCALE_CLASS_COUNT + scaleClass) * MEAN_CLASS_COUNT + meanClass;
  }

  /** Returns the context to use in place of one that has no row yet. */
  private int selectNewContext(int meanClass, int scaleClass, int shape) {
    int sharedBits = FINE_MEAN_BITS[scaleClass >> 2] | FINE_MEAN_BITS[(scaleClass >> 2) + 1];
    int sharedContext = getContext(meanClass & ~sharedBits, scaleClass & ~1, shape);
    if (table.findRow(sharedContext) == null) {
      double mean = ((meanClass & ~sharedBits) + (sharedBits + 1) / 2.0) / 8;
      double scale = Math.scalb(2 + (scaleClass & 2) * 0.375, MIN_SCALE_EXPONENT + scaleClass / 4);
      boolean isWide = scaleClass >= WIDE_SCALE_CLASS;
      setPrior(
          sharedContext, isWide ? 0 : mean - Math.floor(mean + 0.5), isWide ? scale / 2 : scale);
    }
    int[] sharedRow = table.getRow(sharedContext);
    if (sumCounts(sharedRow) < SHARED_COUNT_SUM) {
      return sharedContext;
    }
    int context = getContext(meanClass, scaleClass, shape);
    for (int index = 1; index <= SYMBOL_COUNT; index++) {
      table.getRow(context)[index] =
          (1 + (sharedRow[index] >>> Character.SIZE) / 5) << Character.SIZE;
    }
    rebuildFrequencies(context);
    return context;
  }

  /** The curve is the distribution of a {@link Regression}, with lighter tails. */
  private void setPrior(int context, double mean, double scale) {
    double start = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      double error = (symbol - CENTRE + 0.5 - mean) / scale;
      error *= 1 + 0.5 * Math.min(4, Math.abs(error));
      double end =
          symbol == SYMBOL_COUNT - 1 ? 1 : 0.5 + 0.5 * error / Math.sqrt(1 + error * error);
      table.getRow(context)[symbol + 1] =
          (1 + (int) ((end - start) * PRIOR_COUNT_SUM)) << Character.SIZE;
      start = end;
    }
    rebuildFrequencies(context);
  }

  private static int sumCounts(int[] row) {
    int countSum = 0;
    for (int entry : row) {
      countSum += entry >>> Character.SIZE;
    }
    return countSum;
  }

  /** Also halves the counts before one of them could overflow, which forgets old symbols. */
  private void rebuildFrequencies(int context) {
    int[] row = table.getRow(context);
    int countSum = sumCounts(row);
    if (countSum > SHARED_COUNT_SUM) {
      table.markFrequent(context);
    }
    long frequencyPerCount = ((long) (Character.MAX_VALUE - SYMBOL_COUNT) << 16) / countSum;
    int shift = Quantizers.toBit(countSum > MAX_COUNT_SUM);
    int cumulativeCount = 0;
    for (int index = 1; index <= SYMBOL_COUNT; index++) {
      int count = row[index] >>> Character.SIZE;
      cumulativeCount += count;
      int frequency = index + (int) ((cumulativeCount * frequencyPerCount) >> 16);
      row[index] = ((count + shift) >> shift) << Character.SIZE | frequency;
    }
  }
}
