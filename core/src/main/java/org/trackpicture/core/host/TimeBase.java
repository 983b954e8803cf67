package org.trackpicture.core.host;

/** The quantities from which the protocol's intervals and timeouts derive. */
public final class TimeBase {
  /** The promised time within which a connected post shows a saved update. */
  public static final int LAG_BOUND_MILLIS = 2_000;

  /** The promised time within which every request has its result. */
  public static final int RESULT_BOUND_MILLIS = 5_000;

  /** The promised time within which a standby takes over from a silent owner. */
  public static final int TAKEOVER_BOUND_MILLIS = 5_000;

  /** The promised time within which a post converges after it reconnects. */
  public static final int CONVERGENCE_BOUND_MILLIS = 60_000;

  /**
   * A request and its answer on the longest supported path, with the waits at both ends. It applies
   * where no single path's measured round trip does.
   */
  public static final int ROUND_TRIP_BOUND_MILLIS = 1_500;

  /** Both phases of a vote, or one phase and the delivery of its decision. */
  public static final int VOTE_BOUND_MILLIS = 2 * ROUND_TRIP_BOUND_MILLIS;

  /** The heartbeat interval between fast posts that share no role. It doubles on a slow path. */
  public static final int HEARTBEAT_MILLIS = 250;

  /**
   * The heartbeat interval of a pair with a radio, and the interval of a relay's frames, which
   * replace those heartbeats.
   */
  public static final int RELAY_HEARTBEAT_MILLIS = 100;

  /** The interval of the checks that a takeover or a start waits for. */
  public static final int CHECK_INTERVAL_MILLIS = 20;

  /**
   * The interval at which a post refreshes its view of the cluster, and the routes that follow from
   * it.
   */
  public static final int REFRESH_INTERVAL_MILLIS = 50;

  /**
   * The time for which one kind of bulk work may delay heartbeats. The rest waits for the next
   * poll.
   */
  public static final int TIME_SLICE_MILLIS = 15;

  private TimeBase() {}
}
