package org.trackpicture.core.wire;

/** Stable 64-bit hashes. Shard assignment depends on them, so they are part of the disk format. */
public final class Hashes {
  private Hashes() {}

  /** Returns FNV-1a over the UTF-16 code units of {@code text}, followed by {@link #mixBits}. */
  public static long hashText(String text) {
    long hash = 0xCBF29CE484222325L;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * 0x100000001B3L;
    }
    return mixBits(hash);
  }

  /** Returns the CRC-32C of {@code bytes}. */
  public static long computeCrc32c(byte[] bytes) {
    int crc = -1;
    for (byte value : bytes) {
      crc ^= value & 0xFF;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc >>> 1) ^ (0x82F63B78 & -(crc & 1));
      }
    }
    return Integer.toUnsignedLong(~crc);
  }

  public static long combineHashes(long first, long second) {
    return mixBits(mixBits(first + 0x9E3779B97F4A7C15L) + second);
  }

  /** Returns the SplitMix64 finalizer of {@code value}. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
