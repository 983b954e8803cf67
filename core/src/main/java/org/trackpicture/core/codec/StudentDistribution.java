package org.trackpicture.core.codec;

/**
 * Student's t distribution with 2 degrees of freedom, scaled so that its quartiles are near ±0.58.
 * Its heavy tails keep a manoeuvre from disturbing an estimate, and it needs only a square root,
 * which is exact on every JVM.
 */
final class StudentDistribution {
  private StudentDistribution() {}

  /** Returns the term that both functions of {@code value} share. */
  static double computeInverseRoot(double value) {
    return 1 / Math.sqrt(1 + value * value);
  }

  static double getCumulativeProbability(double value, double inverseRoot) {
    return 0.5 + 0.5 * value * inverseRoot;
  }

  static double getDensity(double inverseRoot) {
    return 0.5 * inverseRoot * inverseRoot * inverseRoot;
  }
}
