package org.trackpicture.lab.analysis;

import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.trackpicture.lab.history.HistoryHeader;

/**
 * What one measured console saw after the warm-up, while its post was up and connected.
 *
 * @param submitToShown empty for a filtered console
 * @param partitionSubmitToShown of the reports that were saved on the quorum's side of a settled
 *     partition
 * @param healthySubmitToShown of the reports of healthy posts, also while this post is on the
 *     quorum's side of a partition
 * @param p99ByFault the p99 of those in each of {@link FaultImpact#listWindows}
 * @param currentMillisByJam for each of {@link BearerFailovers#listJams} at its post, see {@link
 *     ProgressCurve#findCurrentMillis}
 * @param p99BySecond saved-to-shown in ms by the second of saving, over the whole run; NaN for none
 * @param exemptIntervals the post's outages, each extended until it had converged
 */
public record ConsoleResult(
    HistoryHeader.ConsoleInfo console,
    Histogram savedToShown,
    Histogram submitToShown,
    Histogram partitionSubmitToShown,
    Histogram healthySubmitToShown,
    double[] p99ByFault,
    Map<Outage, Integer> currentMillisByJam,
    SlowestStages slowestStages,
    double compactedFraction,
    double lateFraction,
    long neverShownReportCount,
    double[] p99BySecond,
    List<Convergence> convergences,
    List<Interval> exemptIntervals) {
  /** Both bounds are inclusive. */
  public record Interval(int startMillis, int endMillis) {
    boolean contains(int atMillis) {
      return startMillis <= atMillis && atMillis <= endMillis;
    }
  }

  static boolean overlapsAny(List<Interval> intervals, int fromMillis, int toMillis) {
    for (int index = 0; index < intervals.size(); index++) {
      if (intervals.get(index).startMillis() <= toMillis
          && intervals.get(index).endMillis() >= fromMillis) {
        return true;
      }
    }
    return false;
  }
}
