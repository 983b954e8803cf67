package org.trackpicture.cli.feed;

/** The reports per request of one queue, so that a slow link carries them within the timeout. */
final class BatchLimit {
  /** The first requests of all queues together take about 2 s at 256 kbit/s. */
  private static final int MIN_REPORT_COUNT = 16;

  /** A call that takes this much longer than the fastest one shows a full link. */
  private static final long MAX_QUEUEING_MILLIS = 1_000;

  /** Twice this is within the client's timeout of 8 s. */
  private static final long MAX_DOUBLING_MILLIS = 3_750;

  private final int maxReportCount;
  private int reportCount = MIN_REPORT_COUNT;
  private long fastestCallMillis = Long.MAX_VALUE;

  BatchLimit(int maxReportCount) {
    this.maxReportCount = maxReportCount;
  }

  int getReportCount() {
    return reportCount;
  }

  void recordCall(int sentCount, long durationMillis) {
    if (sentCount == 0) {
      return;
    }
    fastestCallMillis = Math.min(fastestCallMillis, durationMillis);
    if (durationMillis > MAX_DOUBLING_MILLIS + MAX_QUEUEING_MILLIS) {
      reportCount = Math.max(MIN_REPORT_COUNT, reportCount / 2);
    } else if (sentCount == reportCount
        && durationMillis
            < Math.min(MAX_DOUBLING_MILLIS, fastestCallMillis + MAX_QUEUEING_MILLIS)) {
      reportCount = Math.min(maxReportCount, reportCount * 2);
    }
  }
}
