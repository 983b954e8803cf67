package org.trackpicture.core.codec;

/**
 * The adaptive distributions of the fast model. A context is one int: the number of its first
 * samples, the recent share of zeros and the recent mean bucket of the other values. The last two
 * select one of the {@link ResidualTables}.
 */
final class ResidualModel {
  private static final int SHARE_BITS = 13;
  private static final int MAX_SHARE = (1 << SHARE_BITS) - 1;
  private static final int MEAN_FRACTION_BITS = 8;
  private static final int MEAN_BITS = 14;
  private static final int COUNT_SHIFT = SHARE_BITS + MEAN_BITS;

  /**
   * The learning rate falls from 1/2 to the inverse of this, because a log often starts new models.
   */
  private static final int MAX_COUNT = 31;

  private static final int INITIAL_STATE =
      1 << COUNT_SHIFT | 2 << MEAN_FRACTION_BITS << SHARE_BITS | MAX_SHARE / 2;

  private final RangeCoder coder;
  private final int[] states;

  ResidualModel(StreamState stream, int contextCount) {
    coder = stream.coder;
    states = stream.createLearnedArray(contextCount, INITIAL_STATE);
  }

  long codeSigned(int context, long value) {
    int zeroShare = states[context] & MAX_SHARE;
    int meanBucket = (states[context] >> SHARE_BITS) & ((1 << MEAN_BITS) - 1);
    int count = states[context] >>> COUNT_SHIFT;
    int rateShift = Quantizers.toOctave(count);
    int table =
        ResidualTables.findTable(
            zeroShare >> (SHARE_BITS - ResidualTables.ZERO_SHARE_BITS),
            meanBucket >> (MEAN_FRACTION_BITS - ResidualTables.MEAN_BUCKET_BITS));
    long result = ResidualTables.codeResidual(coder, table, value);
    int bucket = ResidualTables.getBucket(result);
    int zeroMask = (bucket - 1) >> 31;
    zeroShare += ((MAX_SHARE & zeroMask) - zeroShare) >> rateShift;
    meanBucket += (((bucket << MEAN_FRACTION_BITS) - meanBucket) >> rateShift) & ~zeroMask;
    states[context] =
        Math.min(MAX_COUNT, count + 1) << COUNT_SHIFT | meanBucket << SHARE_BITS | zeroShare;
    return result;
  }

  /** Codes a count as the signed value that has it as its zigzag form. */
  int codeCount(int context, int count) {
    long value = codeSigned(context, (count >>> 1) ^ -(count & 1));
    return ValueModel.requireCount((value << 1) ^ (value >> 63));
  }
}
