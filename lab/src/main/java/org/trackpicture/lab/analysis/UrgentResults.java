package org.trackpicture.lab.analysis;

import java.util.function.IntPredicate;
import org.HdrHistogram.Histogram;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.Limits;

/** The figures of alerts and decisions. Each is NaN if there were none. */
final class UrgentResults {
  private UrgentResults() {}

  /** Returns the share that was not saved within 5 s, of those sent at the selected times. */
  static double getFailedFraction(History history, IntPredicate isSelectedMillis) {
    return history.getEvents(Event.UrgentResult.class).stream()
        .filter(result -> isSelectedMillis.test(result.sentMillis()))
        .mapToInt(
            result -> result.saved() && getLatencyMillis(result) <= Limits.TAKEOVER_MILLIS ? 0 : 1)
        .average()
        .orElse(Double.NaN);
  }

  /** Returns a percentile of the time from the submission to a saved result. */
  static double getLatencyPercentile(History history, double percentile) {
    Histogram latencies = new Histogram(3);
    history.getEvents(Event.UrgentResult.class).stream()
        .filter(Event.UrgentResult::saved)
        .forEach(result -> latencies.recordValue(getLatencyMillis(result)));
    return FigureCalculator.getPercentile(latencies, percentile);
  }

  private static int getLatencyMillis(Event.UrgentResult result) {
    return result.atMillis() - result.sentMillis();
  }
}
