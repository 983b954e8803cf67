package org.trackpicture.core.track;

/**
 * Rounds a report to its {@link RoundingSteps}, so that no link carries its noise.
 *
 * <p>It rounds the change since the track's previous observation, not the value. The previous value
 * is then a possible result of every step, so a change of step cannot move a track. Only the speed
 * is a multiple of its step, because 0 must stay 0.
 */
public final class AccuracyRounding {
  /** Dead reckoning only breaks ties, so longer intervals need no exact result. */
  private static final int MAX_RECKONED_TIME_UNITS = 1 << 20;

  private final Precision precision;
  private final DeadReckoning deadReckoning;

  public AccuracyRounding(Precision precision) {
    this.precision = precision;
    deadReckoning = new DeadReckoning(precision);
  }

  /** Returns {@code reported} as the successor of {@code held}. */
  public Observation roundObservation(Observation reported, Accuracy accuracy, Observation held) {
    RoundingSteps steps = RoundingSteps.fromAccuracy(accuracy, precision);
    if (steps.equals(RoundingSteps.NONE)) {
      return reported;
    }
    int interval = (int) Math.min(MAX_RECKONED_TIME_UNITS, reported.time() - held.time());
    deadReckoning.computeVelocity(
        reported.speed(), reported.course(), held.speed(), held.course(), held.latitude());
    int latitude =
        roundValue(
            reported.latitude(),
            held.latitude(),
            steps.getLatitudeStep(),
            held.latitude() + deadReckoning.getDistance(DeadReckoning.NORTH, interval));
    int longitude =
        roundValue(
            reported.longitude(),
            held.longitude(),
            steps.getLongitudeStep(reported.latitude(), precision),
            held.longitude() + deadReckoning.getDistance(DeadReckoning.EAST, interval));
    return new Observation(
        reported.time(),
        Math.abs(precision.toDegrees(latitude)) <= 90 ? latitude : reported.latitude(),
        Math.abs(precision.toDegrees(longitude)) <= 180 ? longitude : reported.longitude(),
        roundValue(reported.altitude(), held.altitude(), steps.getAltitudeStep(), held.altitude()),
        roundValue(reported.speed(), 0, steps.getSpeedStep(), held.speed()),
        roundCourse(reported.course(), held.course(), steps.getCourseStep()));
  }

  /** Returns whether {@code report} can have been rounded to {@code shown}. */
  public static boolean canRoundTo(Request.Report report, Observation shown, Precision precision) {
    Observation reported = report.observation();
    RoundingSteps steps = RoundingSteps.fromAccuracy(report.quality().accuracy(), precision);
    long courseChange = (long) shown.course() - reported.course();
    if (shown.course() != Observation.UNKNOWN && reported.course() != Observation.UNKNOWN) {
      courseChange = Angles.wrapChange(courseChange, 360 * precision.courseUnitsPerDegree);
    }
    return shown.time() == reported.time()
        && isWithinHalfStep(shown.latitude(), reported.latitude(), steps.getLatitudeStep())
        && isWithinHalfStep(
            shown.longitude(),
            reported.longitude(),
            steps.getLongitudeStep(reported.latitude(), precision))
        && isWithinHalfStep(shown.altitude(), reported.altitude(), steps.getAltitudeStep())
        && isWithinHalfStep(shown.speed(), reported.speed(), steps.getSpeedStep())
        && isWithinHalfStep(courseChange, 0, steps.getCourseStep());
  }

  private static boolean isWithinHalfStep(long first, long second, int step) {
    return 2 * Math.abs(first - second) <= step;
  }

  private int roundCourse(int course, int heldCourse, int step) {
    if (course == Observation.UNKNOWN || heldCourse == Observation.UNKNOWN) {
      return course;
    }
    int modulus = 360 * precision.courseUnitsPerDegree;
    int change = (int) Angles.wrapChange((long) course - heldCourse, modulus);
    return Angles.addChange(heldCourse, roundValue(change, 0, step, 0), modulus);
  }

  /**
   * Returns the nearest value that is a whole number of steps from {@code origin}. An even step has
   * many ties. They go towards {@code predicted}, which on average is towards the true value.
   */
  private static int roundValue(int value, int origin, int step, long predicted) {
    if (value == Observation.UNKNOWN || origin == Observation.UNKNOWN) {
      return value;
    }
    int remainder = Math.floorMod(value - origin, step);
    boolean roundsUp = 2 * remainder > step || (2 * remainder == step && predicted > value);
    return value - remainder + (roundsUp ? step : 0);
  }
}
