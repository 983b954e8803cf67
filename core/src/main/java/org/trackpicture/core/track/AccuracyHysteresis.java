package org.trackpicture.core.track;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a track's accuracy while its sensor states a slightly different one in every report, as a
 * satellite navigation receiver does. Each change would cost more bits than the observation. An
 * occasional change, and two sensors that report in turn, are shown exactly.
 *
 * <p>One instance serves one shard's owner. A new owner shows a few more changes.
 */
public final class AccuracyHysteresis {
  /** The largest ratio between a shown and a stated standard deviation, in either order. */
  static final double MAX_RATIO = 4.0 / 3;

  private static final int MIN_JITTER_SCORE = 4;
  private static final int MAX_JITTER_SCORE = 8;

  /** The last two distinct accuracies that a track's reports stated. */
  private static final class History {
    private Accuracy last;
    private Accuracy beforeLast;

    /** Rises with each new accuracy, and falls with each repeated one. */
    private int jitterScore;

    History(Accuracy held) {
      last = held;
      beforeLast = held;
    }

    void addAccuracy(Accuracy stated) {
      boolean isRepeated = stated.equals(last) || stated.equals(beforeLast);
      jitterScore = Math.max(0, Math.min(MAX_JITTER_SCORE, jitterScore + (isRepeated ? -1 : 1)));
      if (!stated.equals(last)) {
        beforeLast = last;
        last = stated;
      }
    }
  }

  private final Precision precision;
  private final Map<String, History> historiesByTrack = new HashMap<>();

  public AccuracyHysteresis(Precision precision) {
    this.precision = precision;
  }

  /**
   * Returns the accuracy to show for {@code report}, whose track has {@code held}. None of its
   * steps exceeds that of the stated accuracy.
   */
  public Accuracy selectAccuracy(Request.Report report, Accuracy held) {
    Accuracy stated = report.quality().accuracy();
    if (stated.equals(held)) {
      return held;
    }
    History history =
        historiesByTrack.computeIfAbsent(report.trackId(), unused -> new History(held));
    history.addAccuracy(stated);
    if (history.jitterScore < MIN_JITTER_SCORE) {
      return stated;
    }
    RoundingSteps heldSteps = RoundingSteps.fromAccuracy(held, precision);
    RoundingSteps steps = RoundingSteps.fromAccuracy(stated, precision);
    int latitude = report.observation().latitude();
    boolean permitsPosition =
        heldSteps.getLatitudeStep() <= steps.getLatitudeStep()
            && heldSteps.getLongitudeStep(latitude, precision)
                <= steps.getLongitudeStep(latitude, precision);
    boolean permitsAltitude = heldSteps.getAltitudeStep() <= steps.getAltitudeStep();
    boolean permitsSpeed = heldSteps.getSpeedStep() <= steps.getSpeedStep();
    boolean permitsCourse = heldSteps.getCourseStep() <= steps.getCourseStep();
    return new Accuracy(
        selectDeviation(held.horizontalMetres(), stated.horizontalMetres(), permitsPosition),
        selectDeviation(held.altitudeMetres(), stated.altitudeMetres(), permitsAltitude),
        selectDeviation(held.speedMetresPerSecond(), stated.speedMetresPerSecond(), permitsSpeed),
        selectDeviation(held.courseDegrees(), stated.courseDegrees(), permitsCourse));
  }

  public void removeTrack(String trackId) {
    historiesByTrack.remove(trackId);
  }

  private static double selectDeviation(double held, double stated, boolean isHeldStepPermitted) {
    return isHeldStepPermitted && isNear(held, stated) ? held : stated;
  }

  private static boolean isNear(double first, double second) {
    return Double.isNaN(first)
        ? Double.isNaN(second)
        : first <= MAX_RATIO * second && second <= MAX_RATIO * first;
  }
}
