package org.trackpicture.core.placement;

import org.trackpicture.core.link.BatchingPolicy;

/**
 * The uplink rate that a role takes at a fast post besides the updates themselves, in kbit/s. Each
 * batch of a shard has headers and notices, and their number does not depend on the load.
 */
public final class RoleCosts {
  public static final double OWNER_KBPS = 11;

  private static final double MEMBER_NOTICE_BITS = 175;
  private static final double NOTICE_BITS_PER_FOLLOWER = 25;

  /** That of the reference links. */
  private static final long ROUND_TRIP_MILLIS = 600;

  /** A stream's payload is three quarters of its radio's link, and a backup gets a copy. */
  private static final double RELAY_STREAM_FACTOR = 1.5;

  private RoleCosts() {}

  /** Returns the rate of either standby's notices. */
  public static double getNoticeKbps(int followerCount, int linkKbps) {
    int receiverCount = BatchingPolicy.scaleReceiverCount(followerCount, linkKbps);
    return (MEMBER_NOTICE_BITS + NOTICE_BITS_PER_FOLLOWER * followerCount)
        / BatchingPolicy.getBatchIntervalMillis(false, false, ROUND_TRIP_MILLIS, receiverCount);
  }

  /** {@code logKbps} is the rate of all logs, which a stream does not exceed. */
  public static double getRelayKbps(int radioKbps, double logKbps) {
    return RELAY_STREAM_FACTOR * Math.min(radioKbps, logKbps);
  }
}
