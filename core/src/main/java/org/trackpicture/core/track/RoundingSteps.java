package org.trackpicture.core.track;

import java.util.stream.IntStream;

/**
 * The steps to which an {@link Accuracy} permits rounding, in the units of a {@link Precision}. A
 * step is the largest number with three significant bits (1 to 8, 10, 12, 14, 16, 20, ...) that is
 * at most one standard deviation, or else 1. Coordinates are truncated, so their limit is about
 * half of that.
 *
 * @param bits the standard deviations, packed so that the codec can keep them in an array of
 *     primitives
 */
public record RoundingSteps(long bits) {
  /** No accuracy is stated, and every step is 1. */
  public static final RoundingSteps NONE = new RoundingSteps(0);

  /** The longest degree of WGS 84, so that no step exceeds its standard deviation. */
  private static final double METRES_PER_DEGREE = 111_700;

  private static final int MAX_STEP = 2048;

  // The horizontal deviation is above three fields, which each have fewer fractional bits.
  private static final int FRACTION_BITS = 8;
  private static final int FIELD_BITS = 14;
  private static final int FIELD_FRACTION_BITS = 3;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final int BANDS_PER_DEGREE = 10;

  /** The least secant of each band of latitude. */
  private static final int[] SECANTS =
      IntStream.range(0, 90 * BANDS_PER_DEGREE)
          .mapToDouble(band -> StrictMath.cos(Math.toRadians((double) band / BANDS_PER_DEGREE)))
          .mapToInt(cosine -> (int) ((1 << FRACTION_BITS) / cosine))
          .toArray();

  public static RoundingSteps fromAccuracy(Accuracy accuracy, Precision precision) {
    // NaN, which is an accuracy that is not stated, converts to 0.
    double latitudeUnits =
        accuracy.horizontalMetres() / METRES_PER_DEGREE * precision.positionUnitsPerDegree;
    long bits = (long) (Math.max(0, Math.min(MAX_STEP, latitudeUnits)) * (1 << FRACTION_BITS));
    bits =
        appendField(bits, accuracy.altitudeMetres() * 100 / precision.centimetresPerAltitudeUnit);
    bits =
        appendField(bits, accuracy.speedMetresPerSecond() * precision.speedUnitsPerMetrePerSecond);
    return new RoundingSteps(
        appendField(bits, accuracy.courseDegrees() * precision.courseUnitsPerDegree));
  }

  private static long appendField(long bits, double units) {
    return bits << FIELD_BITS
        | (long) Math.max(0, Math.min(FIELD_MASK, units * (1 << FIELD_FRACTION_BITS)));
  }

  public int getLatitudeStep() {
    return toTruncationStep(getHorizontalField());
  }

  /** Returns the step that covers the same distance at {@code latitude} as that of the latitude. */
  public int getLongitudeStep(int latitude, Precision precision) {
    if (bits == 0) {
      return 1;
    }
    int band = Math.abs(latitude / (precision.positionUnitsPerDegree / BANDS_PER_DEGREE));
    long secant = SECANTS[Math.min(SECANTS.length - 1, band)];
    return toTruncationStep((getHorizontalField() * secant) >> FRACTION_BITS);
  }

  public int getAltitudeStep() {
    return toTruncationStep(getField(2) << (FRACTION_BITS - FIELD_FRACTION_BITS));
  }

  public int getSpeedStep() {
    return toStep(getField(1) >> FIELD_FRACTION_BITS);
  }

  public int getCourseStep() {
    return toStep(getField(0) >> FIELD_FRACTION_BITS);
  }

  /**
   * Returns the standard deviation in units of latitude. Each deviation is 0 if it is not stated.
   */
  public double getHorizontalDeviation() {
    return (double) getHorizontalField() / (1 << FRACTION_BITS);
  }

  public double getAltitudeDeviation() {
    return (double) getField(2) / (1 << FIELD_FRACTION_BITS);
  }

  public double getSpeedDeviation() {
    return (double) getField(1) / (1 << FIELD_FRACTION_BITS);
  }

  public double getCourseDeviation() {
    return (double) getField(0) / (1 << FIELD_FRACTION_BITS);
  }

  /** Returns whether the noise of a position is about one unit or more. */
  public boolean isNoisy() {
    return getHorizontalField() >= 7 << (FRACTION_BITS - 3);
  }

  private int getHorizontalField() {
    return (int) (bits >> (3 * FIELD_BITS));
  }

  private int getField(int index) {
    return (int) (bits >> (index * FIELD_BITS)) & FIELD_MASK;
  }

  /**
   * Truncation to a step of n units errs by at most n - 1. With a step up to half of {@code
   * deviation} plus 3/4, it adds at most a twelfth to the variance, as rounding to the deviation
   * does.
   */
  private int toTruncationStep(long deviation) {
    return toStep((deviation + (3 << (FRACTION_BITS - 1))) >> (FRACTION_BITS + 1));
  }

  private int toStep(long units) {
    // This test is predictable, and saves a picture without stated accuracies the arithmetic.
    if (bits == 0) {
      return 1;
    }
    int limited = (int) Math.max(1, Math.min(MAX_STEP, units));
    return limited & -Math.max(1, Integer.highestOneBit(limited) >> 2);
  }
}
