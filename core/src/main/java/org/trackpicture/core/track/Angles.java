package org.trackpicture.core.track;

/** Arithmetic on angles from 0 to {@code modulus - 1}. The usual cases need no division. */
public final class Angles {
  private Angles() {}

  /** Returns the equivalent of {@code change} that has the least magnitude. */
  public static long wrapChange(long change, int modulus) {
    return change > -modulus / 2 && change < modulus / 2
        ? change
        : Math.floorMod(change + modulus / 2, modulus) - modulus / 2L;
  }

  public static int addChange(int angle, long change, int modulus) {
    long sum = angle + change;
    return sum >= 0 && sum < modulus ? (int) sum : Math.floorMod(sum, modulus);
  }
}
