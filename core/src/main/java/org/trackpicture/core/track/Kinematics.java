package org.trackpicture.core.track;

/** Compares two observations of one track. */
public final class Kinematics {
  /** The distance by which a position may exceed the reach of its domain's top speed. */
  private static final double REACH_MARGIN_METRES = 10_000;

  private static final double EARTH_RADIUS_METRES = 6_371_000;
  static final double METRES_PER_DEGREE = Math.toRadians(EARTH_RADIUS_METRES);

  /** An error of more standard deviations than this is not noise. */
  public static final double MAX_DEVIATIONS = 3;

  /** A finer or unstated accuracy counts as this one, which is that of satellite navigation. */
  private static final double GOOD_ACCURACY_METRES = 10;

  /** Radars differ by less than this factor, and all of their positions are worth showing. */
  public static final double COARSE_ACCURACY_RATIO = 5;

  /** Two sensors disagree by less than this, so a longer step is motion. */
  public static final double MAX_BIAS_METRES = 2_000;

  /** An object can have been this much faster between two observations than either states. */
  private static final double SPEED_MARGIN_RATIO = 1.5;

  private Kinematics() {}

  /** Returns whether the object of {@code from} can also be at {@code observation}. */
  public static boolean isReachable(
      TrackState from, Observation observation, Quality quality, Precision precision) {
    return isReachable(from, from.attributes().domain(), observation, quality, precision);
  }

  public static boolean isReachable(
      TrackState from,
      Domain domain,
      Observation observation,
      Quality quality,
      Precision precision) {
    return isReachable(
        precision, domain, from.observation(), from.attributes().quality(), observation, quality);
  }

  /** Returns whether an object of {@code domain} can be at both observations, in either order. */
  public static boolean isReachable(
      Precision precision,
      Domain domain,
      Observation first,
      Quality firstQuality,
      Observation second,
      Quality secondQuality) {
    return domain == Domain.UNKNOWN
        || isWithinReach(
            precision,
            REACH_MARGIN_METRES,
            getTopSpeedMetresPerSecond(domain),
            first,
            firstQuality,
            second,
            secondQuality);
  }

  /**
   * Returns whether a bias, their errors and their stated speeds explain the distance of the two.
   */
  public static boolean isExplainedByBias(
      Precision precision, TrackState held, Domain domain, Request.Report report) {
    Observation first = held.observation();
    Observation second = report.observation();
    double speed =
        first.speed() == Observation.UNKNOWN || second.speed() == Observation.UNKNOWN
            ? getTopSpeedMetresPerSecond(domain)
            : SPEED_MARGIN_RATIO
                * precision.toMetresPerSecond(Math.max(first.speed(), second.speed()));
    return isWithinReach(
        precision,
        MAX_BIAS_METRES,
        speed,
        first,
        held.attributes().quality(),
        second,
        report.quality());
  }

  private static boolean isWithinReach(
      Precision precision,
      double marginMetres,
      double metresPerSecond,
      Observation first,
      Quality firstQuality,
      Observation second,
      Quality secondQuality) {
    // This upper bound of the distance spares nearly every report the trigonometry.
    int positionUnits =
        Math.abs(first.latitude() - second.latitude())
            + Math.abs(first.longitude() - second.longitude());
    if (precision.toDegrees(positionUnits) * METRES_PER_DEGREE <= marginMetres) {
      return true;
    }
    // A fast replay multiplies the interval, and also the error of its rounding.
    double replaySpeed = secondQuality.replaySpeed();
    double timeUnits = (Math.abs(second.time() - first.time()) + 1) * replaySpeed - 1;
    double seconds = timeUnits * precision.millisPerTimeUnit / 1000;
    return getDistanceMetres(precision, first, second)
        <= marginMetres
            + metresPerSecond * seconds
            + MAX_DEVIATIONS * (getErrorMetres(firstQuality) + getErrorMetres(secondQuality));
  }

  /**
   * Returns whether {@code report} is much coarser than {@code held}, and its error explains their
   * distance.
   */
  public static boolean isCoarseCopy(Precision precision, TrackState held, Request.Report report) {
    double errorMetres = getErrorMetres(report.quality());
    return errorMetres >= COARSE_ACCURACY_RATIO * getErrorMetres(held.attributes().quality())
        && getDistanceMetres(precision, held.observation(), report.observation())
            <= MAX_DEVIATIONS * Math.sqrt(2) * errorMetres;
  }

  /** Returns the great-circle distance. Strict arithmetic gives every post the same result. */
  public static double getDistanceMetres(
      Precision precision, Observation first, Observation second) {
    double firstLatitude = Math.toRadians(precision.toDegrees(first.latitude()));
    double secondLatitude = Math.toRadians(precision.toDegrees(second.latitude()));
    double northSine = StrictMath.sin((secondLatitude - firstLatitude) / 2);
    double eastSine =
        StrictMath.sin(
            Math.toRadians(precision.toDegrees(second.longitude() - first.longitude())) / 2);
    double haversine =
        northSine * northSine
            + StrictMath.cos(firstLatitude) * StrictMath.cos(secondLatitude) * eastSine * eastSine;
    return 2 * EARTH_RADIUS_METRES * StrictMath.asin(Math.min(1, Math.sqrt(haversine)));
  }

  /** The limits cover a theatre ballistic missile, a high-speed train and a torpedo. */
  private static double getTopSpeedMetresPerSecond(Domain domain) {
    return switch (domain) {
      case AIR -> 3_000;
      case LAND -> 120;
      case SEA -> 60;
      case UNKNOWN -> Double.POSITIVE_INFINITY;
    };
  }

  /** Returns whether {@code next} lies behind {@code held} on every course that the two state. */
  public static boolean isBehindCourse(Precision precision, Observation held, Observation next) {
    Displacement displacement = getDisplacement(precision, held, next);
    double heldAdvanceMetres = getAdvanceMetres(held, displacement, precision);
    double nextAdvanceMetres = getAdvanceMetres(next, displacement, precision);
    return Math.min(heldAdvanceMetres, nextAdvanceMetres) < 0
        && Math.max(heldAdvanceMetres, nextAdvanceMetres) <= 0;
  }

  /** Returns whether {@code observation} states a speed, and a course unless it is at rest. */
  public static boolean statesVelocity(Observation observation, Precision precision) {
    return observation.speed() != Observation.UNKNOWN
        && (observation.course() != Observation.UNKNOWN || !isMoving(observation, precision));
  }

  public static Displacement getDisplacement(
      Precision precision, Observation from, Observation to) {
    return Displacement.between(
        precision.toDegrees(from.latitude()),
        precision.toDegrees(from.longitude()),
        precision.toDegrees(to.latitude()),
        precision.toDegrees(to.longitude()));
  }

  public static boolean isMoving(Observation observation, Precision precision) {
    return precision.toMetresPerSecond(observation.speed())
        > UndatedObservations.MAX_STATIONARY_METRES_PER_SECOND;
  }

  /** Returns the part of {@code displacement} along the course, or 0 without a stated motion. */
  static double getAdvanceMetres(
      Observation observation, Displacement displacement, Precision precision) {
    if (!isMoving(observation, precision) || observation.course() == Observation.UNKNOWN) {
      return 0;
    }
    double courseRadians = Math.toRadians(precision.toCourseDegrees(observation.course()));
    return displacement.northMetres() * StrictMath.cos(courseRadians)
        + displacement.eastMetres() * StrictMath.sin(courseRadians);
  }

  /** Returns the stated horizontal accuracy, but no less than that of satellite navigation. */
  public static double getErrorMetres(Quality quality) {
    double statedMetres = quality.accuracy().horizontalMetres();
    return statedMetres > GOOD_ACCURACY_METRES ? statedMetres : GOOD_ACCURACY_METRES;
  }
}
