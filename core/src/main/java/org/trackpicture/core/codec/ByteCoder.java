package org.trackpicture.core.codec;

import java.util.Arrays;

/**
 * Compresses the bytes of a stream's models, in which many variables are 0 and the exponents of the
 * others are alike. Unlike that of a native library, its output is the same on every machine.
 */
final class ByteCoder {
  private static final int ONE = 1 << RangeCoder.PROBABILITY_BITS;
  private static final int CONTEXT_BITS = 3;
  private static final int ADAPTATION_SHIFT = 4;

  private final RangeCoder coder = new RangeCoder();

  /** A binary tree for each value of the previous byte's high bits. */
  private final int[] probabilities = new int[1 << (CONTEXT_BITS + Byte.SIZE)];

  private ByteCoder(boolean isEncoding, byte[] buffer) {
    coder.startCoding(isEncoding, buffer);
    Arrays.fill(probabilities, ONE / 2);
  }

  static byte[] encodeBytes(byte[] bytes) {
    ByteCoder encoder = new ByteCoder(true, new byte[2 * bytes.length + Long.BYTES]);
    encoder.codeBytes(bytes);
    return encoder.coder.finishEncoding();
  }

  static byte[] decodeBytes(byte[] input, int length) {
    ByteCoder decoder = new ByteCoder(false, input);
    byte[] bytes = new byte[length];
    decoder.codeBytes(bytes);
    decoder.coder.finishDecoding();
    return bytes;
  }

  private void codeBytes(byte[] bytes) {
    int offset = 0;
    for (int index = 0; index < bytes.length; index++) {
      int node = 1;
      for (int shift = Byte.SIZE - 1; shift >= 0; shift--) {
        int probability = probabilities[offset + node];
        int bit = coder.codeBit((bytes[index] >> shift) & 1, probability);
        probabilities[offset + node] += (bit * ONE - probability) / (1 << ADAPTATION_SHIFT);
        node = 2 * node + bit;
      }
      bytes[index] = (byte) node;
      offset = ((node & 0xFF) >> (Byte.SIZE - CONTEXT_BITS)) << Byte.SIZE;
    }
  }
}
