package org.trackpicture.core.placement;

/**
 * The uplink rate that a role takes at a fast post besides the updates themselves, in kbit/s. A
 * shard writes about 20 batches a second at any load, and each has headers and notices.
 */
public final class RoleCosts {
  public static final double OWNER_KBPS = 11;

  private static final double MEMBER_NOTICE_KBPS = 3.5;
  private static final double NOTICE_KBPS_PER_FOLLOWER = 0.5;
  private static final double ENTRY_HEADER_KBPS_PER_FOLLOWER = 0.65;

  /** With more followers, batches become rarer. */
  private static final int MAX_COUNTED_FOLLOWER_COUNT = 24;

  /** A stream's payload is three quarters of its radio's link, and a backup gets a copy. */
  private static final double RELAY_STREAM_FACTOR = 1.5;

  private RoleCosts() {}

  /** Returns the rate of either standby's notices. */
  public static double getNoticeKbps(long followerCount) {
    return MEMBER_NOTICE_KBPS
        + NOTICE_KBPS_PER_FOLLOWER * Math.min(followerCount, MAX_COUNTED_FOLLOWER_COUNT);
  }

  static double getEntryHeaderKbps(long followerCount) {
    return ENTRY_HEADER_KBPS_PER_FOLLOWER * Math.min(followerCount, MAX_COUNTED_FOLLOWER_COUNT);
  }

  /** {@code logKbps} is the rate of all logs, which a stream does not exceed. */
  public static double getRelayKbps(int radioKbps, double logKbps) {
    return RELAY_STREAM_FACTOR * Math.min(radioKbps, logKbps);
  }
}
