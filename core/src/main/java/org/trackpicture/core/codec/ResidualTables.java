package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.toHalfOctave;

/**
 * Fixed distributions of a signed residual, one for each pair of a probability of zero and a scale.
 * All streams share them, so they stay in the processor's cache. A residual is coded as one symbol,
 * which holds its sign and the bucket of its magnitude, then as raw bits within the bucket.
 */
final class ResidualTables {
  /** The arguments of {@link #findTable} have this many fractional bits. */
  static final int ZERO_SHARE_BITS = 8;

  static final int MEAN_BUCKET_BITS = 3;

  private static final int TOTAL_FREQUENCY = 0xFFFF;

  /** Each magnitude below this has its own bucket. The later buckets are half octaves. */
  private static final int DIRECT_BUCKET_COUNT = 8;

  /** The bucket of all magnitudes from 2^24, which are followed by all 64 bits of the value. */
  private static final int ESCAPE_BUCKET = 50;

  private static final int SYMBOL_COUNT = 2 * ESCAPE_BUCKET + 1;
  private static final int ROW_SIZE = SYMBOL_COUNT + 1;
  private static final int SCALE_COUNT = 44;
  private static final double[] ZERO_PROBABILITIES = {
    0.01, 0.05, 0.12, 0.22, 0.35, 0.5, 0.65, 0.8, 0.9, 0.97, 0.998
  };
  private static final int TABLE_COUNT = ZERO_PROBABILITIES.length * SCALE_COUNT;

  /** For each table, the cumulative frequency before each symbol, then the total. */
  private static final int[] STARTS = new int[TABLE_COUNT * ROW_SIZE];

  private static final byte[] ZERO_CLASSES = findNearest(ZERO_PROBABILITIES, ZERO_SHARE_BITS, 1);
  private static final byte[] SCALE_CLASSES;

  static {
    double[] meanBuckets = new double[SCALE_COUNT];
    for (int scaleClass = 0; scaleClass < SCALE_COUNT; scaleClass++) {
      double[] probabilities = computeBucketProbabilities(scaleClass);
      for (int bucket = 1; bucket <= ESCAPE_BUCKET; bucket++) {
        meanBuckets[scaleClass] += bucket * probabilities[bucket];
      }
      for (int zeroClass = 0; zeroClass < ZERO_PROBABILITIES.length; zeroClass++) {
        fillTable(
            zeroClass * SCALE_COUNT + scaleClass, ZERO_PROBABILITIES[zeroClass], probabilities);
      }
    }
    SCALE_CLASSES = findNearest(meanBuckets, MEAN_BUCKET_BITS, ESCAPE_BUCKET + 1);
  }

  private ResidualTables() {}

  /** Returns the table for a share of zeros and a mean bucket of the other residuals. */
  static int findTable(int zeroShare, int meanBucket) {
    return ZERO_CLASSES[zeroShare] * SCALE_COUNT + SCALE_CLASSES[meanBucket];
  }

  static int getBucket(long value) {
    long magnitude = Math.abs(value);
    return magnitude >= 0 && magnitude < DIRECT_BUCKET_COUNT
        ? (int) magnitude
        : Math.min(ESCAPE_BUCKET, toHalfOctave(magnitude) + 2);
  }

  static long codeResidual(RangeCoder coder, int table, long value) {
    int symbol = coder.isEncoding() ? 2 * getBucket(value) - (int) (value >>> 63) : 0;
    symbol = coder.codeSymbol(STARTS, table * ROW_SIZE, symbol, SYMBOL_COUNT);
    int bucket = (symbol + 1) >> 1;
    long magnitude = bucket;
    if (bucket >= DIRECT_BUCKET_COUNT) {
      if (bucket == ESCAPE_BUCKET) {
        return coder.codeRawBits(value, Long.SIZE);
      }
      magnitude = getBucketStart(bucket) + coder.codeRawBits(Math.abs(value), bucket / 2 - 2);
    }
    long signMask = -(symbol & 1);
    return (magnitude ^ signMask) - signMask;
  }

  private static int getBucketStart(int bucket) {
    return bucket < DIRECT_BUCKET_COUNT ? bucket : (2 + (bucket & 1)) << (bucket / 2 - 2);
  }

  /** Nonzero magnitudes follow a Lomax distribution, whose tail suits manoeuvres. */
  private static double[] computeBucketProbabilities(int scaleClass) {
    // StrictMath gives the same tables on every JVM.
    double scale = StrictMath.pow(2, scaleClass / 2.0 + 0.5);
    double[] probabilities = new double[ESCAPE_BUCKET + 1];
    double survival = 1;
    for (int bucket = 1; bucket < ESCAPE_BUCKET; bucket++) {
      double nextSurvival = StrictMath.pow(1 + (getBucketStart(bucket + 1) - 1) / scale, -4);
      probabilities[bucket] = survival - nextSurvival;
      survival = nextSurvival;
    }
    probabilities[ESCAPE_BUCKET] = survival;
    return probabilities;
  }

  /** Every symbol gets a frequency of at least 1, and zero gets what rounding leaves. */
  private static void fillTable(int table, double zeroProbability, double[] bucketProbabilities) {
    int row = table * ROW_SIZE;
    double signTotal = (TOTAL_FREQUENCY - SYMBOL_COUNT) * (1 - zeroProbability) / 2;
    STARTS[row + SYMBOL_COUNT] = TOTAL_FREQUENCY;
    for (int symbol = SYMBOL_COUNT - 1; symbol > 0; symbol--) {
      STARTS[row + symbol] =
          STARTS[row + symbol + 1] - 1 - (int) (signTotal * bucketProbabilities[(symbol + 1) >> 1]);
    }
  }

  /** Maps each fixed-point number below {@code limit} to the index of the nearest of values. */
  private static byte[] findNearest(double[] values, int fractionBits, int limit) {
    byte[] indexes = new byte[limit << fractionBits];
    int nearest = 0;
    for (int index = 0; index < indexes.length; index++) {
      double doubledValue = (2.0 * index + 1) / (1 << fractionBits);
      while (nearest + 1 < values.length && values[nearest] + values[nearest + 1] < doubledValue) {
        nearest++;
      }
      indexes[index] = (byte) nearest;
    }
    return indexes;
  }
}
