package org.trackpicture.lab.analysis;

import java.util.Locale;
import java.util.function.IntPredicate;

/**
 * The mean time per stage of the slowest 1% of one console's submit-to-shown latencies. The stages
 * add up to the mean of those latencies. They are NaN without reports.
 *
 * @param sendMillis from the scheduled time until the agent sent the report
 * @param resendMillis from then until it sent what was saved instead: a retry or a later report
 * @param saveMillis from then until that was saved
 * @param showMillis from then until the console showed it
 */
public record SlowestStages(
    double sendMillis, double resendMillis, double saveMillis, double showMillis) {
  /** {@code endMillis} stops the clock of a report that was never shown. */
  static SlowestStages measureStages(
      UpdateTable table, ConsoleReplay replay, IntPredicate isSlowReport, int endMillis) {
    double[] sums = new double[4];
    int reportCount = 0;
    for (int trackIndex = 0; trackIndex < table.getTrackCount(); trackIndex++) {
      int updateIndex = table.firstUpdate[trackIndex];
      int updateEndIndex = table.firstUpdate[trackIndex + 1];
      for (int index = table.firstReport[trackIndex];
          index < table.firstReport[trackIndex + 1];
          index++) {
        if (!isSlowReport.test(index)) {
          continue;
        }
        while (updateIndex < updateEndIndex
            && table.observedMillis[updateIndex] < table.reportObservedMillis[index]) {
          updateIndex++;
        }
        int shownMillis = Math.min(replay.reportShownMillis[index], endMillis);
        boolean isSaved = updateIndex < updateEndIndex;
        addStages(
            sums,
            table.reportScheduledMillis[index],
            table.reportSentMillis[index],
            isSaved ? table.sentMillis[updateIndex] : shownMillis,
            isSaved ? table.savedMillis[updateIndex] : shownMillis,
            shownMillis);
        reportCount++;
      }
    }
    return new SlowestStages(
        sums[0] / reportCount, sums[1] / reportCount, sums[2] / reportCount, sums[3] / reportCount);
  }

  /** Returns an empty string without reports. */
  String formatStages() {
    return Double.isNaN(sendMillis)
        ? ""
        : String.format(
            Locale.ROOT,
            "%.0f / %.0f / %.0f / %.0f",
            sendMillis,
            resendMillis,
            saveMillis,
            showMillis);
  }

  private static void addStages(double[] sums, int startMillis, int... stageEndMillis) {
    int previousMillis = startMillis;
    for (int stage = 0; stage < sums.length; stage++) {
      int endMillis =
          Math.max(
              previousMillis, Math.min(stageEndMillis[stage], stageEndMillis[sums.length - 1]));
      sums[stage] += endMillis - previousMillis;
      previousMillis = endMillis;
    }
  }
}
