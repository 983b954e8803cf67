package org.trackpicture.core.link;

/**
 * Every wait for batching on a report's path: at its ingress, at its owner, at each post that
 * passes it on, and in the link layer. All follow the interval of a path's picture messages, which
 * is a small part of its round trip. An idle sender does not wait.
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

  private static final int MESSAGES_PER_ROUND_TRIP = 16;
  private static final int MIN_MESSAGES_PER_ROUND_TRIP = 6;

  /** With many receivers, the headers of more messages would take over a tenth of 10 Mbit/s. */
  private static final int MAX_MESSAGES_PER_SECOND = 700;

  private static final long REFERENCE_KBPS = 10_000;

  private BatchingPolicy() {}

  /**
   * Returns the number of receivers whose headers take the same share of 10 Mbit/s as those of
   * {@code receiverCount} take of {@code linkKbps}. A narrow link thus gets longer intervals.
   */
  public static int scaleReceiverCount(int receiverCount, long linkKbps) {
    return (int) Math.max(receiverCount, receiverCount * REFERENCE_KBPS / Math.max(1, linkKbps));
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

  /**
   * Returns the time between an owner's batches: about the interval of the messages to a typical
   * follower, on a grid that lets its shards share a sync. Each batch costs every follower's
   * session a header and two notices, even if the standbys are near.
   *
   * @param hasThreeLongHops whether the reports take a long hop both to the owner and to a standby.
   *     They decide the tail latency, so they wait half as long.
   */
  public static long getBatchIntervalMillis(
      boolean hasRadioMember,
      boolean hasThreeLongHops,
      long followerRoundTripMillis,
      int peerCount) {
    if (hasRadioMember) {
      return RADIO_INTERVAL_MILLIS;
    }
    long gridMillis = MAX_FAST_INTERVAL_MILLIS / 2;
    long limitMillis = getSharingMillis(getFastIntervalMillis(followerRoundTripMillis, peerCount));
    return gridMillis * Long.highestOneBit(limitMillis / (hasThreeLongHops ? 2 : 1) / gridMillis);
  }

  /**
   * Returns the least time between the partial segments to one peer. Senders have batched all but
   * requests, so the rest waits only to limit headers.
   *
   * @param headerLimitedMillis the interval at which headers take their whole share of the uplink
   */
  static long getSegmentIntervalMillis(boolean isPeerSlow, long headerLimitedMillis) {
    // The margin keeps a radio's frames from waiting a second time.
    long maxIntervalMillis = RADIO_INTERVAL_MILLIS * 9 / 10;
    return isPeerSlow ? maxIntervalMillis : Math.min(maxIntervalMillis, headerLimitedMillis);
  }

  /** Returns how long after a segment on a fast path requests wait to share the next one. */
  static long getRequestIntervalMillis(long roundTripMillis, long headerLimitedMillis) {
    return getSharingMillis(
        Math.max(getFastIntervalMillis(roundTripMillis, 1), 3 * headerLimitedMillis));
  }

  /** Returns a wait that spans one {@code intervalMillis}, even if the next message is late. */
  private static long getSharingMillis(long intervalMillis) {
    return Math.min(RADIO_INTERVAL_MILLIS * 8 / 7, intervalMillis * 3 / 2);
  }
}
