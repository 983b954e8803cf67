package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import org.trackpicture.core.wire.MalformedDataException;

/**
 * The adaptive distribution of one kind of value. The caller selects contexts, then codes one
 * value, which is split into binary decisions. Each decision has a weight in the row of each
 * context, and {@link Logistic} turns their sum into its probability.
 */
final class ValueModel {
  // A row holds its key, then the weights of nodes 1 to 15.
  private static final int ZERO_NODE = 1;
  private static final int SIGN_NODE = 2;
  private static final int MAGNITUDE_NODE = 3;
  private static final int MAGNITUDE_NODE_COUNT = 6;

  /** Magnitudes with a lower exponent have all of their decisions in the first row. */
  private static final int LARGE_EXPONENT = 3;

  private static final int ESCAPE_SYMBOL = 15;
  private static final int MAX_COUNT = 1 << 29;

  private final RangeCoder coder;
  private final ContextTable table;
  private final int contextOffset;
  private int[] weights = {};
  private boolean hasThreeContexts;
  private int firstRow;
  private int secondRow;
  private int thirdRow;

  /** {@code modelIndex} separates the contexts of the models that share {@code table}. */
  ValueModel(RangeCoder coder, ContextTable table, int modelIndex) {
    contextOffset = modelIndex * 0x9E3779B1;
    this.coder = coder;
    this.table = table;
  }

  ValueModel selectContext(int context) {
    weights = table.reserveRows();
    hasThreeContexts = false;
    firstRow = findRow(context, 0);
    return this;
  }

  /** Selects three contexts. {@code first} should be the one with the fewest distinct values. */
  ValueModel selectContext(int first, int second, int third) {
    selectContext(first);
    return addContexts(second, third);
  }

  /** Adds two contexts to the one that was just selected. */
  ValueModel addContexts(int second, int third) {
    hasThreeContexts = true;
    secondRow = findRow(second, 1);
    thirdRow = findRow(third, 2);
    return this;
  }

  boolean codeFlag(boolean flag) {
    return codeBit(ZERO_NODE, Quantizers.toBit(flag)) != 0;
  }

  /** Codes the low {@code bitCount} bits of {@code symbol}, each depending on all higher ones. */
  int codeSymbol(int symbol, int bitCount) {
    int lowBitCount = Math.max(0, bitCount - 4);
    int node = 1;
    for (int shift = bitCount - 1; shift >= lowBitCount; shift--) {
      node = node << 1 | codeBit(node, symbol >>> shift & 1);
    }
    int highBits = node - (1 << (bitCount - lowBitCount));
    if (lowBitCount == 0) {
      return highBits;
    }
    selectChildRows(highBits);
    return highBits << lowBitCount | codeSymbol(symbol, lowBitCount);
  }

  /** Codes any {@code value}; the cost grows with its bit length. */
  long codeUnsigned(long value) {
    return codeFlag(value == 0) ? 0 : codeMagnitude(value, MAGNITUDE_NODE);
  }

  int codeCount(int count) {
    return requireCount(codeUnsigned(count));
  }

  static int requireCount(long count) {
    return checkLimit("count", count, MAX_COUNT);
  }

  long codeSigned(long value) {
    if (codeFlag(value == 0)) {
      return 0;
    }
    int sign = codeBit(SIGN_NODE, (int) (value >>> 63));
    long magnitude = codeMagnitude(Math.abs(value), MAGNITUDE_NODE + MAGNITUDE_NODE_COUNT * sign);
    return sign == 0 ? magnitude : -magnitude;
  }

  /** Codes a nonzero magnitude as an exponent and a mantissa, with 6 nodes from {@code node}. */
  private long codeMagnitude(long magnitude, int node) {
    int exponent = 63 - Long.numberOfLeadingZeros(magnitude);
    if (codeBit(node, Quantizers.toBit(exponent > 0)) == 0) {
      return 1;
    }
    if (codeBit(node + 1, Quantizers.toBit(exponent > 1)) == 0) {
      return 2L + codeBit(node + 2, (int) magnitude & 1);
    }
    if (codeBit(node + 3, Quantizers.toBit(exponent >= LARGE_EXPONENT)) == 0) {
      int highBit = codeBit(node + 4, (int) magnitude >> 1 & 1);
      return 4L + 2L * highBit + codeBit(node + 5, (int) magnitude & 1);
    }
    return codeLargeMagnitude(magnitude, exponent);
  }

  private long codeLargeMagnitude(long magnitude, int knownExponent) {
    selectChildRows(0);
    int symbol = codeSymbol(Math.min(knownExponent - LARGE_EXPONENT, ESCAPE_SYMBOL), 4);
    int exponent =
        symbol < ESCAPE_SYMBOL
            ? symbol + LARGE_EXPONENT
            : (int) coder.codeRawBits(knownExponent, 6);
    if (exponent < LARGE_EXPONENT) {
      throw new MalformedDataException(
          "escaped exponent " + exponent + " is less than " + LARGE_EXPONENT);
    }
    hasThreeContexts = false;
    selectChildRows(symbol);
    int rawBitCount = exponent - 2;
    long leadingBits = 4L + codeSymbol((int) (magnitude >>> rawBitCount), 2);
    return leadingBits << rawBitCount | coder.codeRawBits(magnitude, rawBitCount);
  }

  /** Continues a value that needs more decisions than one row holds. */
  private void selectChildRows(int branch) {
    firstRow = findChildRow(firstRow, branch);
    if (hasThreeContexts) {
      secondRow = findChildRow(secondRow, branch);
      thirdRow = findChildRow(thirdRow, branch);
    }
  }

  private int findChildRow(int row, int branch) {
    return findRow(weights[row] * 0x2545F491 + branch, 3);
  }

  private int findRow(int context, int kind) {
    return table.findRow((context + contextOffset) << 3 | (kind + 1));
  }

  private int codeBit(int node, int bit) {
    return hasThreeContexts
        ? Logistic.codeBit(coder, weights, firstRow + node, secondRow + node, thirdRow + node, bit)
        : Logistic.codeBit(coder, weights, firstRow + node, bit);
  }

  /** Selects the context of one {@code field} among those that share this model. */
  ValueModel selectField(Enum<?> field, int context) {
    return selectContext(Quantizers.combineContexts(context, field.ordinal()));
  }
}
