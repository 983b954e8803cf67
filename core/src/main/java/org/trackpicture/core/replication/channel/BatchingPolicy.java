package org.trackpicture.core.replication.channel;

/**
 * How long updates wait for others at their owner and at each post that passes them on. A wait is a
 * small part of the round trip that follows it, and saves headers. An idle sender does not wait.
 */
public final class BatchingPolicy {
  /**
   * When many receivers catch up at once, the rest wait for the next poll, and heartbeats do not.
   */
  public static final long SEND_SLICE_MILLIS = 15;

  private static final long MAX_FAST_INTERVAL_MILLIS = 50;

  /** A relay is usually its radio's standby, so these messages take the place of heartbeats. */
  private static final long RADIO_INTERVAL_MILLIS = 100;

  /** An idle source still reports its as-of times. */
  private static final long IDLE_INTERVAL_MILLIS = 400;

  private static final int MIN_BATCHES_PER_ROUND_TRIP = 10;
  private static final int MESSAGES_PER_ROUND_TRIP = 16;
  private static final int MIN_MESSAGES_PER_ROUND_TRIP = 6;

  /** With many receivers, the headers of more messages would take over a tenth of 10 Mbit/s. */
  private static final int MAX_MESSAGES_PER_SECOND = 700;

  private BatchingPolicy() {}

  /** Returns the time between an owner's batches, on a grid that lets its shards share a sync. */
  public static long getBatchIntervalMillis(boolean isRadioOwner, long roundTripMillis) {
    long gridMillis = MAX_FAST_INTERVAL_MILLIS / 2;
    return isRadioOwner
        ? RADIO_INTERVAL_MILLIS
        : Math.min(
            MAX_FAST_INTERVAL_MILLIS,
            roundTripMillis / MIN_BATCHES_PER_ROUND_TRIP / gridMillis * gridMillis);
  }

  /** Returns the time between the messages to one of {@code receiverCount} posts on fast links. */
  public static long getFastIntervalMillis(long roundTripMillis, int receiverCount) {
    return Math.max(
        Math.min(MAX_FAST_INTERVAL_MILLIS, 1 + roundTripMillis / MESSAGES_PER_ROUND_TRIP),
        Math.min(
            roundTripMillis / MIN_MESSAGES_PER_ROUND_TRIP,
            1000L * receiverCount / MAX_MESSAGES_PER_SECOND));
  }

  /** A radio without a relay exchanges messages with many posts, and each gets fewer. */
  public static long getRadioIntervalMillis(boolean isRelayed) {
    return RADIO_INTERVAL_MILLIS * (isRelayed ? 1 : 2);
  }

  public static long getIdleIntervalMillis(boolean isRadioLink) {
    return IDLE_INTERVAL_MILLIS * (isRadioLink ? 2 : 1);
  }
}
