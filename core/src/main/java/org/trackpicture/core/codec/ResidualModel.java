package org.trackpicture.core.codec;

/**
 * The adaptive distributions of the fast model. A context is one int: the recent share of zeros and
 * the recent mean bucket of the other values. They select one of the {@link ResidualTables}.
 */
final class ResidualModel {
  private static final int SHARE_BITS = 16;
  private static final int MAX_SHARE = (1 << SHARE_BITS) - 1;
  private static final int MEAN_FRACTION_BITS = 9;
  private static final int RATE_SHIFT = 5;
  private static final int INITIAL_STATE = 4 << MEAN_FRACTION_BITS << SHARE_BITS | MAX_SHARE / 2;

  private final RangeCoder coder;
  private final int[] states;

  ResidualModel(StreamState stream, int contextCount) {
    coder = stream.coder;
    states = stream.createLearnedArray(contextCount, INITIAL_STATE);
  }

  long codeSigned(int context, long value) {
    int zeroShare = states[context] & MAX_SHARE;
    int meanBucket = states[context] >>> SHARE_BITS;
    int table =
        ResidualTables.findTable(
            zeroShare >> (SHARE_BITS - ResidualTables.ZERO_SHARE_BITS),
            meanBucket >> (MEAN_FRACTION_BITS - ResidualTables.MEAN_BUCKET_BITS));
    long result = ResidualTables.codeResidual(coder, table, value);
    int bucket = ResidualTables.getBucket(result);
    int zeroMask = (bucket - 1) >> 31;
    zeroShare += ((MAX_SHARE & zeroMask) - zeroShare) >> RATE_SHIFT;
    meanBucket += (((bucket << MEAN_FRACTION_BITS) - meanBucket) >> RATE_SHIFT) & ~zeroMask;
    states[context] = meanBucket << SHARE_BITS | zeroShare;
    return result;
  }

  /** Codes a count as the signed value that has it as its zigzag form. */
  int codeCount(int context, int count) {
    long value = codeSigned(context, (count >>> 1) ^ -(count & 1));
    return ValueModel.requireCount((value << 1) ^ (value >> 63));
  }
}
