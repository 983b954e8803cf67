package org.trackpicture.core.replication.stream;

/** The size and timing of frames, which trade latency against header bytes. */
final class FrameLimits {
  /** States that fill one datagram are sent without waiting for the interval. */
  static final int MIN_FRAME_BYTES = 1_300;

  private static final int FRAMES_PER_ROUND_TRIP = 16;
  private static final long MAX_INTERVAL_MILLIS = 50;

  /** With many subscribers, the headers of more frames would take over a tenth of 10 Mbit/s. */
  private static final int MAX_FRAMES_PER_SECOND = 700;

  private static final int MIN_FRAMES_PER_ROUND_TRIP = 6;

  private FrameLimits() {}

  /** Returns the interval of one stream of a source that has {@code subscriberCount} of them. */
  static long getFastIntervalMillis(long roundTripMillis, int subscriberCount) {
    return Math.max(
        Math.min(MAX_INTERVAL_MILLIS, 1 + roundTripMillis / FRAMES_PER_ROUND_TRIP),
        Math.min(
            roundTripMillis / MIN_FRAMES_PER_ROUND_TRIP,
            1000L * subscriberCount / MAX_FRAMES_PER_SECOND));
  }
}
