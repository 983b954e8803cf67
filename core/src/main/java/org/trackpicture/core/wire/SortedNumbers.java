package org.trackpicture.core.wire;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.BitSet;

/**
 * Writes a non-descending array of non-negative numbers as Rice codes of its gaps, which takes
 * about 1.5 bits per number more than the logarithm of the mean gap.
 */
final class SortedNumbers {
  private static final int MAX_REMAINDER_BITS = 30;

  private SortedNumbers() {}

  static ByteWriter write(int[] numbers, ByteWriter writer) {
    writer.writeUnsigned(numbers.length);
    if (numbers.length == 0) {
      return writer;
    }
    // The best divisor is near 0.7 times the mean gap, and this one is within 0.5 to 1 times.
    int meanGap = numbers[numbers.length - 1] / numbers.length;
    int remainderBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(meanGap | 1));
    BitSet bits = new BitSet();
    int position = 0;
    int previous = 0;
    for (int number : numbers) {
      int gap = number - previous;
      previous = number;
      for (int bit = 0; bit < remainderBits; bit++) {
        bits.set(position++, (gap >> bit & 1) != 0);
      }
      position += gap >> remainderBits;
      bits.set(position++);
    }
    return writer.writeByte(remainderBits).writeBytes(bits.toByteArray());
  }

  static int[] read(ByteReader reader) {
    int count = reader.readUnsignedInt();
    if (count == 0) {
      return new int[0];
    }
    int remainderBits = reader.readByte();
    BitSet bits = BitSet.valueOf(reader.readBytes());
    checkLimit("remainderBits", remainderBits, MAX_REMAINDER_BITS);
    checkLimit("count", count, bits.length());
    int[] numbers = new int[count];
    int position = 0;
    long number = 0;
    for (int index = 0; index < count; index++) {
      for (int bit = 0; bit < remainderBits; bit++) {
        number += bits.get(position++) ? 1L << bit : 0;
      }
      int endPosition = bits.nextSetBit(position);
      number += (long) (endPosition - position) << remainderBits;
      if (endPosition < 0 || number > Integer.MAX_VALUE) {
        throw new MalformedDataException("number " + index + " is truncated or too large");
      }
      position = endPosition + 1;
      numbers[index] = (int) number;
    }
    return numbers;
  }
}
