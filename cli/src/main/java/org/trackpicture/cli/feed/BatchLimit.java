package org.trackpicture.cli.feed;

/** The reports per request of one queue, so that a slow link carries them within the timeout. */
final class BatchLimit {
  /** The first requests of all queues together take about 2 s at 256 kbit/s. */
  private static final int MIN_REPORT_COUNT = 16;

  /** The client's timeout is 8 s. */
  private static final long TARGET_CALL_MILLIS = 5_000;

  private final int maxReportCount;
  private int reportCount = MIN_REPORT_COUNT;

  BatchLimit(int maxReportCount) {
    this.maxReportCount = maxReportCount;
  }

  int getReportCount() {
    return reportCount;
  }

  void recordCall(int sentCount, long durationMillis) {
    double factor =
        Math.min(sentCount == reportCount ? 2 : 1, (double) TARGET_CALL_MILLIS / durationMillis);
    reportCount = (int) Math.max(MIN_REPORT_COUNT, Math.min(maxReportCount, reportCount * factor));
  }
}
