package org.trackpicture.core.codec;

/** Maps magnitudes to the small classes from which contexts are built. */
final class Quantizers {
  /** The predictors limit a change to this, so that no sum or product of theirs overflows. */
  static final int MAX_LEARNED_CHANGE = 1 << 18;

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

  /**
   * Limits {@code value} without a branch. A far larger value than {@code magnitude} can give 0.
   */
  static float limitReal(float value, float magnitude) {
    return 0.5f * (Math.abs(value + magnitude) - Math.abs(value - magnitude));
  }

  /**
   * Returns the half octaves of 1 plus the magnitude of {@code value}: 1 at 0.5, 2 at 1, 3 at 2.
   */
  static int toRealClass(float value) {
    return (Float.floatToRawIntBits(1 + Math.abs(value)) >> 22) - (127 << 1);
  }

  /** Returns a class from {@code -maxClass - 1} to {@code maxClass}. */
  static int toSignedRealClass(float value, int maxClass) {
    return Math.min(maxClass, toRealClass(value)) ^ Float.floatToRawIntBits(value) >> 31;
  }

  /** Returns 1 if {@code value} exceeds {@code limit}. A comparison could become a branch. */
  static int toGreaterBit(float value, float limit) {
    return Float.floatToRawIntBits(limit - value) >>> 31;
  }

  /** Returns the gain of a mean of all samples so far, or of about the last {@code maxCount}. */
  static float getGain(int sampleCount, int maxCount) {
    return 1f / Math.min(sampleCount, maxCount);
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

  /** Moves {@code mean} towards {@code sample} by 2^-{@code shift} of their difference. */
  static int updateMean(int mean, int sample, int shift) {
    return mean + ((sample - mean + (1 << shift >> 1)) >> shift);
  }
}
