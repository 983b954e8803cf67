package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.RangeCoder.PROBABILITY_BITS;

/**
 * Online logistic regression. The log odds of a decision are the sum of one weight for each of its
 * contexts. A weight starts at 0, so a new context changes nothing until it has learned something.
 * Its int holds the log odds in the high bits, and in the low bits the sum of its squared errors,
 * which lowers its learning rate.
 */
final class Logistic {
  private static final int ERROR_SUM_BITS = 11;
  private static final int ERROR_SUM_MASK = (1 << ERROR_SUM_BITS) - 1;
  private static final int ERROR_SUM_FRACTION_BITS = 4;
  private static final int WEIGHT_FRACTION_BITS = 14;
  private static final int LOG_ODDS_FRACTION_BITS = 6;

  /** At this limit the error is too small to change a weight, so no weight overflows. */
  private static final int MAX_LOG_ODDS = 11 << LOG_ODDS_FRACTION_BITS;

  private static final int MAX_ERROR_SUM = 2000;

  private static final char[] PROBABILITIES = new char[2 * MAX_LOG_ODDS + 1];

  // Learning rates by error sum. A secondary context has few samples, so it starts more slowly.
  private static final char[] PRIMARY_RATES = computeRates(1.4, 1, 1);
  private static final char[] SECONDARY_RATES = computeRates(1, 2.5, 0.92);

  static {
    // StrictMath gives the same tables on every JVM.
    for (int index = 0; index < PROBABILITIES.length; index++) {
      double logOdds = (index - MAX_LOG_ODDS + 0.5) / (1 << LOG_ODDS_FRACTION_BITS);
      PROBABILITIES[index] =
          (char) Math.round((1 << PROBABILITY_BITS) / (1 + StrictMath.exp(-logOdds)));
    }
  }

  private Logistic() {}

  /** Codes {@code bit} with the weight at {@code index}, which then learns from it. */
  static int codeBit(RangeCoder coder, int[] weights, int index, int bit) {
    int probability = toProbability(weights[index] >> ERROR_SUM_BITS);
    int result = coder.codeBit(bit, probability);
    int error = (result << PROBABILITY_BITS) - probability;
    weights[index] = updateWeight(weights[index], error, PRIMARY_RATES);
    return result;
  }

  /** Codes {@code bit} with the sum of the weights at {@code index} of two rows. */
  static int codeBit(RangeCoder coder, int[] primaryRow, int[] secondaryRow, int index, int bit) {
    int first = primaryRow[index];
    int second = secondaryRow[index];
    int probability = toProbability((first >> ERROR_SUM_BITS) + (second >> ERROR_SUM_BITS));
    int result = coder.codeBit(bit, probability);
    int error = (result << PROBABILITY_BITS) - probability;
    primaryRow[index] = updateWeight(first, error, PRIMARY_RATES);
    secondaryRow[index] = updateWeight(second, error, SECONDARY_RATES);
    return result;
  }

  /** Codes {@code bit} with the sum of three weights, of which the first is the primary one. */
  static int codeBit(
      RangeCoder coder, int[] weights, int firstIndex, int secondIndex, int thirdIndex, int bit) {
    int first = weights[firstIndex];
    int second = weights[secondIndex];
    int third = weights[thirdIndex];
    int probability =
        toProbability(
            (first >> ERROR_SUM_BITS) + (second >> ERROR_SUM_BITS) + (third >> ERROR_SUM_BITS));
    int result = coder.codeBit(bit, probability);
    int error = (result << PROBABILITY_BITS) - probability;
    weights[firstIndex] = updateWeight(first, error, PRIMARY_RATES);
    weights[secondIndex] = updateWeight(second, error, SECONDARY_RATES);
    weights[thirdIndex] = updateWeight(third, error, SECONDARY_RATES);
    return result;
  }

  /** Returns the probability of a 1, as a fraction of 2^16. */
  private static int toProbability(int logOdds) {
    int index = (logOdds >> (WEIGHT_FRACTION_BITS - LOG_ODDS_FRACTION_BITS)) + MAX_LOG_ODDS;
    return PROBABILITIES[Math.max(0, Math.min(2 * MAX_LOG_ODDS, index))];
  }

  private static char[] computeRates(double factor, double initialErrorSum, double exponent) {
    char[] rates = new char[ERROR_SUM_MASK + 1];
    for (int index = 0; index < rates.length; index++) {
      double errorSum = initialErrorSum + (double) index / (1 << ERROR_SUM_FRACTION_BITS);
      rates[index] =
          (char) ((1 << WEIGHT_FRACTION_BITS) * factor / StrictMath.pow(errorSum, exponent));
    }
    return rates;
  }

  /** {@code error} is the bit minus its probability, as a fraction of 2^16. */
  private static int updateWeight(int weight, int error, char[] rates) {
    int errorSum = weight & ERROR_SUM_MASK;
    int change = (error * rates[errorSum] + (1 << (PROBABILITY_BITS - 1))) >> PROBABILITY_BITS;
    int squaredError = ((error >> 8) * (error >> 8) + (1 << 11)) >> 12;
    return weight
        + (change << ERROR_SUM_BITS)
        + (squaredError & ((errorSum - MAX_ERROR_SUM) >> 31));
  }
}
