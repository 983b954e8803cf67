package org.trackpicture.server.feed;

/**
 * Detects that a feed reads what has waited during the post's own pause. Its receipt cannot date
 * such a message, and an AIS message's second gives the minute only for a shorter wait.
 */
final class BacklogDetector {
  /** After a longer pause or silence, an undated message has an unknown age. */
  static final long MAX_WAIT_MILLIS = 50_000;

  /** The same for a message that does not state its second. */
  private static final long MAX_UNSTAMPED_WAIT_MILLIS = 5_000;

  private static final long WINDOW_MILLIS = 2_000;

  /** Ends the backlog of a feed whose rate has really risen. */
  private static final long MAX_DRAIN_MILLIS = 60_000;

  /** The usual variation in the message count of a quiet feed's window. */
  private static final int TOLERATED_MESSAGE_COUNT = 10;

  private final long maxPauseMillis;
  private long windowStartMillis;
  private int windowMessageCount;
  private double usualMessageCount;
  private long backlogEndMillis;

  BacklogDetector() {
    this(MAX_WAIT_MILLIS);
  }

  private BacklogDetector(long maxPauseMillis) {
    this.maxPauseMillis = maxPauseMillis;
  }

  static BacklogDetector forProtocol(FeedProtocol protocol) {
    return new BacklogDetector(
        protocol == FeedProtocol.AIS ? MAX_WAIT_MILLIS : MAX_UNSTAMPED_WAIT_MILLIS);
  }

  /** Runs about once a second, so that a longer gap between two calls shows a pause. */
  void recordProgress(long nowMillis) {
    long elapsedMillis = nowMillis - windowStartMillis;
    if (windowStartMillis != 0 && elapsedMillis >= 0 && elapsedMillis < WINDOW_MILLIS) {
      return;
    }
    if (windowStartMillis != 0 && elapsedMillis > maxPauseMillis) {
      backlogEndMillis = nowMillis + MAX_DRAIN_MILLIS;
    } else if (nowMillis >= backlogEndMillis) {
      backlogEndMillis = 0;
      usualMessageCount = Math.max(windowMessageCount, 0.9 * usualMessageCount);
    } else if (windowMessageCount <= 1.25 * usualMessageCount + TOLERATED_MESSAGE_COUNT) {
      // A backlog arrives faster than its sender produces messages.
      backlogEndMillis = 0;
    }
    windowStartMillis = nowMillis;
    windowMessageCount = 0;
  }

  /** Counts an undated message, and returns false if it can belong to a backlog. */
  boolean admitMessage(long nowMillis) {
    recordProgress(nowMillis);
    windowMessageCount++;
    return !isDraining();
  }

  boolean isDraining() {
    return backlogEndMillis != 0;
  }
}
