package org.trackpicture.core.track;

/**
 * Rounds a report to its {@link RoundingSteps}, so that no link carries its noise.
 *
 * <p>It rounds the change since the track's previous observation, not the value. The previous value
 * is then a possible result of every step, so a change of step cannot move a track. Only the speed
 * is a multiple of its step, because 0 must stay 0.
 *
 * <p>A coordinate never passes the reported one, so a more accurate report cannot move it back.
 */
public record AccuracyRounding(Precision precision) {

  /** Returns {@code reported} as the successor of {@code held}. */
  public Observation roundObservation(Observation reported, Accuracy accuracy, Observation held) {
    RoundingSteps steps = RoundingSteps.fromAccuracy(accuracy, precision);
    if (steps.equals(RoundingSteps.NONE)) {
      return reported;
    }
    int latitude = truncateChange(reported.latitude(), held.latitude(), steps.getLatitudeStep());
    int longitude =
        truncateChange(
            reported.longitude(),
            held.longitude(),
            steps.getLongitudeStep(reported.latitude(), precision));
    // Across the antimeridian, the numerical change has the opposite sign of the movement.
    boolean crossesAntimeridian =
        Math.abs(precision.toDegrees(reported.longitude() - held.longitude())) > 180;
    return new Observation(
        reported.time(),
        latitude,
        crossesAntimeridian ? reported.longitude() : longitude,
        truncateChange(reported.altitude(), held.altitude(), steps.getAltitudeStep()),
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
        && isWithinStep(shown.latitude(), reported.latitude(), steps.getLatitudeStep())
        && isWithinStep(
            shown.longitude(),
            reported.longitude(),
            steps.getLongitudeStep(reported.latitude(), precision))
        && isWithinStep(shown.altitude(), reported.altitude(), steps.getAltitudeStep())
        && isWithinHalfStep(shown.speed(), reported.speed(), steps.getSpeedStep())
        && isWithinHalfStep(courseChange, 0, steps.getCourseStep());
  }

  private static boolean isWithinStep(long first, long second, int step) {
    return Math.abs(first - second) < step;
  }

  /** Returns the last value on the way from {@code held} to {@code reported} in whole steps. */
  private static int truncateChange(int reported, int held, int step) {
    return (reported == Observation.UNKNOWN || held == Observation.UNKNOWN)
        ? reported
        : reported - (reported - held) % step;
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
