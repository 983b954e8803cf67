package org.trackpicture.core.codec;

/** Maps magnitudes to the small classes from which contexts are built. */
final class Quantizers {
  private Quantizers() {}

  /** Returns {@code value} limited to the range from {@code -magnitude} to {@code magnitude}. */
  static int limitMagnitude(long value, int magnitude) {
    return (int) Math.max(-magnitude, Math.min(magnitude, value));
  }

  static int limitMagnitude(int value, int magnitude) {
    return Math.max(-magnitude, Math.min(magnitude, value));
  }

  /** Returns the bit length of the magnitude of {@code value}: 0, 1, 2, 2, 3, 3, 3, 3, 4, ... */
  static int toOctave(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.abs(value));
  }

  /** Returns a class for the magnitude of {@code value}: 0, 1, 2, 3, 4, 4, 5, 5, 6, 6, 6, 6, ... */
  static int toHalfOctave(long value) {
    int octave = toOctave(value);
    // The maximum serves 0 and 1 without a branch, which would be unpredictable.
    return Math.max(octave, 2 * octave - 2 + (int) (Math.abs(value) >>> (octave - 2) & 1));
  }

  static double limitReal(double value, double magnitude) {
    return Math.max(-magnitude, Math.min(magnitude, value));
  }

  static int toSignedOctave(long value) {
    return Long.signum(value) * toOctave(value);
  }

  static int toBit(boolean value) {
    return value ? 1 : 0;
  }

  /** Combines classes from -64 to 63 into a context. A collision only costs compression. */
  static int combineContexts(int first, int second) {
    return first * 128 + second;
  }

  static int combineContexts(int first, int second, int third) {
    return combineContexts(combineContexts(first, second), third);
  }

  static int combineContexts(int first, int second, int third, int fourth) {
    return combineContexts(combineContexts(first, second, third), fourth);
  }

  /** Moves {@code mean} towards {@code sample} by 2^-{@code shift} of their difference. */
  static int updateMean(int mean, int sample, int shift) {
    return mean + ((sample - mean + (1 << shift >> 1)) >> shift);
  }
}
