package org.trackpicture.core.codec;

import java.util.Arrays;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * An arithmetic coder for bits and symbols. Each {@code code} method of this package serves both
 * directions: an encoder writes its argument and returns it, and a decoder ignores the argument and
 * returns what it reads. One implementation of the model therefore serves both sides.
 */
final class RangeCoder {
  static final int PROBABILITY_BITS = 16;
  private static final int STATE_BYTES = 7;
  private static final int STATE_BITS = 8 * STATE_BYTES;

  /** Bytes move 4 at a time, because the branch that moves them is unpredictable. */
  private static final int SHIFT_BYTES = 4;

  private static final int MIN_RANGE_BITS = STATE_BITS - 8 * SHIFT_BYTES;
  private static final long MIN_RANGE = 1L << MIN_RANGE_BITS;
  private static final int END_MARKER = 0xA5;
  private static final byte[] NO_BYTES = {};

  private boolean encoding;
  private byte[] bytes = NO_BYTES;
  private int offset;

  /** The start of the interval. A decoder holds it minus the input, so it is at most 0. */
  private long low;

  private long range;

  boolean isEncoding() {
    return encoding;
  }

  /** Starts a frame. {@code buffer} is the input, or the initial output buffer. */
  void startCoding(boolean encoding, byte[] buffer) {
    this.encoding = encoding;
    bytes = buffer;
    offset = 0;
    range = 1L << STATE_BITS;
    low = encoding ? 0 : -readBytes(STATE_BYTES);
  }

  /** Ends the frame with the fewest bytes that, followed by zeros, lie within the interval. */
  byte[] finishEncoding() {
    codeRawBits(END_MARKER, 8);
    int omittedCount = getOmittedByteCount();
    low += (1L << (8 * omittedCount)) - 1;
    writeBytes(STATE_BYTES - omittedCount);
    byte[] frame = Arrays.copyOf(bytes, offset);
    bytes = NO_BYTES;
    return frame;
  }

  /** Verifies that the input ends exactly as the encoder ends it. */
  void finishDecoding() {
    if (codeRawBits(0, 8) != END_MARKER
        || offset - getOmittedByteCount() != bytes.length
        || -low >= 1L << (8 * getOmittedByteCount())) {
      throw new MalformedDataException(
          "track frame of " + bytes.length + " bytes does not end with its last state");
    }
    bytes = NO_BYTES;
  }

  /** Codes {@code bit}, which is 1 with {@code probability} / 2^16. */
  int codeBit(int bit, int probability) {
    long oneRange = (range >>> PROBABILITY_BITS) * probability;
    int result = encoding ? bit : (int) ((-low - oneRange) >>> 63);
    long zeroMask = result - 1L;
    narrowInterval(oneRange & zeroMask, oneRange + ((range - 2 * oneRange) & zeroMask));
    return result;
  }

  /** Codes a flag that costs 10 bits if it is true, and almost nothing otherwise. */
  boolean codeRareFlag(boolean flag) {
    return codeBit(Quantizers.toBit(flag), 1 << (PROBABILITY_BITS - 10)) != 0;
  }

  /** Returns a cumulative frequency, of a total of 2^{@code bitCount}, within the next symbol. */
  int peekFrequency(int bitCount) {
    long frequency = -low / (range >>> bitCount);
    if (frequency >>> bitCount != 0) {
      throw new MalformedDataException("track frame has no symbol before offset " + offset);
    }
    return (int) frequency;
  }

  /** Codes the symbol that has the cumulative frequencies from {@code start} to {@code end}. */
  void codeFrequencies(int start, int end, int bitCount) {
    long unit = range >>> bitCount;
    narrowInterval(unit * start, unit * (end - start));
  }

  /**
   * Codes a symbol below {@code symbolCount}, which is at least 15. The low halves of {@code table}
   * hold the cumulative frequency before each symbol, from {@code offset}, and then the total.
   */
  int codeSymbol(int[] table, int offset, int symbol, int symbolCount) {
    int index = encoding ? offset + symbol : findSymbol(table, offset, symbolCount);
    codeFrequencies((char) table[index], (char) table[index + 1], PROBABILITY_BITS);
    return index - offset;
  }

  /** The binary search among the first 16 symbols has no branch. */
  private int findSymbol(int[] table, int offset, int symbolCount) {
    int frequency = peekFrequency(PROBABILITY_BITS);
    int index = offset + (~(frequency - (char) table[offset + 8]) >> 31 & 8);
    index += ~(frequency - (char) table[index + 4]) >> 31 & 4;
    index += ~(frequency - (char) table[index + 2]) >> 31 & 2;
    index += ~(frequency - (char) table[index + 1]) >>> 31;
    for (; index >= offset + 15; index++) {
      if (index == offset + symbolCount) {
        throw new MalformedDataException("track frame has no symbol for frequency " + frequency);
      }
      if (frequency < (char) table[index + 1]) {
        break;
      }
    }
    return index;
  }

  /** Codes the low {@code bitCount} bits of {@code value} at a cost of one bit each. */
  long codeRawBits(long value, int bitCount) {
    long result = 0;
    for (int shift = bitCount; shift > 0; ) {
      int partBitCount = Math.min(shift, PROBABILITY_BITS);
      shift -= partBitCount;
      int part =
          encoding
              ? (int) (value >>> shift) & ((1 << partBitCount) - 1)
              : peekFrequency(partBitCount);
      codeFrequencies(part, part + 1, partBitCount);
      result = result << partBitCount | part;
    }
    return result;
  }

  /** Returns the information written in this frame. Only statistics depend on it. */
  double getBitCount() {
    return 8.0 * offset + STATE_BITS - Math.log((double) range) / Math.log(2);
  }

  private int getOmittedByteCount() {
    return (63 - Long.numberOfLeadingZeros(range)) / 8;
  }

  private void narrowInterval(long start, long length) {
    low += start;
    range = length;
    if (length < MIN_RANGE) {
      shiftBytes();
    }
  }

  private void shiftBytes() {
    if (encoding) {
      writeBytes(SHIFT_BYTES);
      low = (low & (MIN_RANGE - 1)) << (8 * SHIFT_BYTES);
    } else {
      low = (low << (8 * SHIFT_BYTES)) - readBytes(SHIFT_BYTES);
    }
    range <<= 8 * SHIFT_BYTES;
  }

  /** Adds the carry of {@code low} to the output, then appends its highest bytes. */
  private void writeBytes(int byteCount) {
    if (low >>> STATE_BITS != 0) {
      int index = offset;
      do {
        bytes[--index]++;
      } while (bytes[index] == 0);
    }
    if (offset + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length + 16);
    }
    for (int index = 1; index <= byteCount; index++) {
      bytes[offset++] = (byte) (low >>> (STATE_BITS - 8 * index));
    }
  }

  /** The encoder omits the zero bytes that follow its final byte. */
  private long readBytes(int byteCount) {
    if (offset + byteCount >= bytes.length + STATE_BYTES) {
      throw new MalformedDataException("track frame of " + bytes.length + " bytes is truncated");
    }
    long value = 0;
    for (int index = offset; index < offset + byteCount; index++) {
      value = value << 8 | (index < bytes.length ? bytes[index] & 0xFF : 0);
    }
    offset += byteCount;
    return value;
  }
}
