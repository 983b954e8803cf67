package org.trackpicture.core.replication.stream;

/** Decides when one subscriber leaves a shared stream, and when it tries to join one again. */
final class SharingPolicy {
  private static final long MIN_JOIN_DELAY_MILLIS = 1_000;

  /** The delay doubles up to this value for a subscriber that keeps falling behind. */
  private static final long MAX_JOIN_DELAY_MILLIS = 64_000;

  /** A link drains a shorter queue by itself, at less cost than a private encoder. */
  private static final long WINDOW_MILLIS = 2_000;

  private long joinDelayMillis = MIN_JOIN_DELAY_MILLIS;
  private long nextAttemptMillis;
  private long joinedMillis;
  private long windowStartMillis;
  private long windowByteCount;

  /** Returns whether an attempt to join is due, and if so schedules the next. */
  boolean tryStartAttempt(long nowMillis) {
    if (nowMillis < nextAttemptMillis) {
      return false;
    }
    nextAttemptMillis = nowMillis + MIN_JOIN_DELAY_MILLIS;
    return true;
  }

  void onJoined(long nowMillis) {
    joinedMillis = nowMillis;
    windowStartMillis = nowMillis;
    windowByteCount = 0;
  }

  /** Gives the other subscribers time to make the same change, so that they join together. */
  void onSubscriptionsChanged(long nowMillis) {
    nextAttemptMillis = Math.max(nextAttemptMillis, nowMillis + MIN_JOIN_DELAY_MILLIS);
  }

  void onFellBehind(long nowMillis) {
    joinDelayMillis =
        nowMillis - joinedMillis >= MAX_JOIN_DELAY_MILLIS
            ? MIN_JOIN_DELAY_MILLIS
            : Math.min(MAX_JOIN_DELAY_MILLIS, 2 * joinDelayMillis);
    nextAttemptMillis = nowMillis + joinDelayMillis;
  }

  void addSentBytes(int byteCount) {
    windowByteCount += byteCount;
  }

  /** Returns whether the window has ended, so that {@link #endWindow} must be called. */
  boolean isWindowComplete(long nowMillis) {
    return nowMillis - windowStartMillis >= WINDOW_MILLIS;
  }

  /** Returns whether the link still queues a frame from before the window. */
  boolean endWindow(long queuedByteCount, long nowMillis) {
    boolean isBehind = queuedByteCount > windowByteCount + FrameLimits.MIN_FRAME_BYTES;
    windowStartMillis = nowMillis;
    windowByteCount = 0;
    return isBehind;
  }
}
