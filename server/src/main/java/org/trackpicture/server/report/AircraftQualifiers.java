package org.trackpicture.server.report;

/** What ADS-B and radar messages state about a position and its emitter, besides the values. */
public final class AircraftQualifiers {
  /** The usual error of multilateration by low-cost receivers, and of rebroadcast radar data. */
  public static final double COARSE_ACCURACY_METRES = 200;

  /** The 95% bounds of the navigation accuracy categories (NACp) from 1, after DO-260B. */
  private static final double[] BOUND_METRES_BY_CATEGORY = {
    18_520, 7_408, 3_704, 1_852, 926, 555.6, 185.2, 92.6, 30, 10, 3
  };

  /** The radius that holds 95% of a circular normal distribution, in standard deviations. */
  private static final double BOUND_DEVIATION_COUNT = 2.448;

  private AircraftQualifiers() {}

  /** Returns one standard deviation per axis, or NaN for an unknown or reserved category. */
  public static double getAccuracyMetres(double accuracyCategory) {
    return accuracyCategory >= 1 && accuracyCategory <= BOUND_METRES_BY_CATEGORY.length
        ? BOUND_METRES_BY_CATEGORY[(int) accuracyCategory - 1] / BOUND_DEVIATION_COUNT
        : Double.NaN;
  }
}
