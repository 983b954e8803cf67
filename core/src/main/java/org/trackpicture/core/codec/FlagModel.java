package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.RangeCoder.PROBABILITY_BITS;

/** The adaptive probability of a flag, for a few contexts that index an array directly. */
final class FlagModel {
  private static final int COUNT_BITS = 10;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
  private static final int MIN_PROBABILITY = 4;

  private final RangeCoder coder;

  /** The probability of true minus one half, in 22 bits, above the number of flags seen. */
  private final int[] counters;

  FlagModel(StreamState stream, int contextCount) {
    coder = stream.coder;
    counters = stream.createLearnedArray(contextCount, 0);
  }

  /** Returns the probability of true as a fraction of 2^16. */
  int getProbability(int context) {
    return (counters[context] ^ Integer.MIN_VALUE) >>> PROBABILITY_BITS;
  }

  boolean codeFlag(int context, boolean flag) {
    int probability =
        Math.max(
            MIN_PROBABILITY,
            Math.min((1 << PROBABILITY_BITS) - MIN_PROBABILITY, getProbability(context)));
    boolean result = coder.codeBit(Quantizers.toBit(flag), probability) != 0;
    learnFlag(context, result);
    return result;
  }

  void learnFlag(int context, boolean flag) {
    int count = counters[context] & MAX_COUNT;
    int probability = counters[context] >> COUNT_BITS;
    int target = (Integer.MIN_VALUE - Quantizers.toBit(flag)) >> COUNT_BITS;
    probability += (target - probability) >> Quantizers.toOctave(count + 1);
    counters[context] = probability << COUNT_BITS | Math.min(MAX_COUNT, count + 1);
  }
}
