package org.trackpicture.core.link;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links.Interest;

/**
 * Decides whether one peer is heard, silent or suspected. The timeout spans enough heartbeats that
 * the measured loss explains it less than once in 10^9, and exceeds every recent gap and pause.
 *
 * <p>All times are on a clock that excludes pauses of this process.
 */
final class FailureDetector {
  private static final Interest[] INTERESTS = Interest.values();
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final double LOG_FALSE_SUSPICION_PROBABILITY = StrictMath.log(1e-9);
  private static final int MIN_HEARTBEAT_COUNT = 8;
  private static final int MAX_HEARTBEAT_COUNT = 24;
  private static final double LOG_FALSE_OVERDUE_PROBABILITY = StrictMath.log(1e-4);
  private static final int MIN_OVERDUE_HEARTBEAT_COUNT = 3;

  /** Covers the polling interval, and a full datagram ahead of a heartbeat on a radio. */
  private static final long OVERDUE_MARGIN_MILLIS = 50;

  private static final double GAP_MARGIN = 1.5;
  private static final double GAP_DECAY_MILLIS = 10_000;

  /** The pauses of 24 posts that lack processor time differ by up to this factor. */
  private static final int PAUSE_MARGIN = 3;

  private static final long MAX_PAUSE_TIMEOUT_MILLIS = 1_200;

  /**
   * After a link on the path has become slow, the usual heartbeats of all its peers would take most
   * of it until its roles have moved. They are rarer for this long.
   */
  private static final long REDUCED_HEARTBEAT_MILLIS = 4_000;

  private static final int REDUCED_HEARTBEAT_FACTOR = 3;

  /** The timeout is at its maximum for longer, because the peer learns of the rate drop later. */
  private static final long EXTENDED_TIMEOUT_MILLIS = 7_000;

  private static final int MAX_FALSE_SUSPICION_MILLIS = 3600;
  private static final double PENALTY_DECAY_MILLIS = 90_000;
  private static final int REMOTE_INTEREST_TIMEOUT_MILLIS = 10_000;

  private final PathMonitor path;
  private final LocalHealth localHealth;
  private final long[] interestStartMillis = new long[INTERESTS.length];
  private @Nullable Interest localInterest;
  private @Nullable Interest remoteInterest;
  private boolean isPathSlow;
  private int meshFactor = 1;

  // Whether this post has asked the peer for lazy sending, and the reverse.
  private boolean isPeerLazy;
  private boolean isLocalLazy;
  private long fastUntilMillis = NEVER;
  private long slowMillis = Long.MAX_VALUE;
  private boolean isSilent;
  private long lastHeardMillis = NEVER;
  private long expectationStartMillis;
  private long unheardStartMillis = NEVER;
  private double heartbeatCount = MIN_HEARTBEAT_COUNT;
  private double overdueHeartbeatCount = MIN_OVERDUE_HEARTBEAT_COUNT;
  private double peakLatenessMillis;

  /** Lengthens the timeout after a short silence, which a stalling peer is likely to repeat. */
  private double penaltyFraction;

  FailureDetector(PathMonitor path, LocalHealth localHealth, long nowMillis) {
    this.localHealth = localHealth;
    this.path = path;
    expectationStartMillis = nowMillis;
    Arrays.fill(interestStartMillis, NEVER);
  }

  /** Returns whether the strongest local interest changed. */
  boolean setInterest(Interest interest, boolean isMonitored, long nowMillis) {
    if (isMonitored == hasInterest(interest)) {
      return false;
    }
    interestStartMillis[interest.ordinal()] = isMonitored ? nowMillis : NEVER;
    Interest previous = localInterest;
    localInterest =
        Arrays.stream(INTERESTS)
            .filter(value -> interestStartMillis[value.ordinal()] != NEVER)
            .findFirst()
            .orElse(null);
    if (isMonitored && localInterest != previous) {
      expectationStartMillis = nowMillis;
    }
    return localInterest != previous;
  }

  boolean hasInterest(Interest interest) {
    return interestStartMillis[interest.ordinal()] != NEVER;
  }

  /** See {@link Links#setLazy}. Its end counts as a new interest. */
  void setLazy(boolean isLazy, long nowMillis) {
    isPeerLazy = isLazy;
    if (!isLazy) {
      expectationStartMillis = nowMillis;
      Arrays.setAll(
          interestStartMillis,
          index ->
              interestStartMillis[index] == NEVER || INTERESTS[index] == Interest.MEMBERSHIP
                  ? interestStartMillis[index]
                  : nowMillis);
    }
  }

  /** The peer needs a round trip to answer on a new path. */
  void restartExpectation(long nowMillis) {
    expectationStartMillis = nowMillis;
    isSilent = false;
    fastUntilMillis = NEVER;
  }

  /**
   * A post on its backup radio talks to other radios when no fast post is left. It then has ten or
   * more partners, whose heartbeats would take a third of its link.
   */
  void setBackupMesh(boolean isBackupMesh) {
    meshFactor = isBackupMesh ? 2 : 1;
  }

  boolean wasEverHeard() {
    return lastHeardMillis != NEVER;
  }

  /**
   * Makes the peer unheard until it answers, as at the start of this process. One that {@code
   * isLost} gets only rare probes.
   */
  void forgetContact(boolean isLost) {
    isSilent |= isLost;
    lastHeardMillis = NEVER;
    remoteInterest = null;
  }

  boolean isPeerLazy() {
    return isPeerLazy;
  }

  boolean isLocalLazy() {
    return isLocalLazy;
  }

  @Nullable Interest getLocalInterest() {
    return localInterest;
  }

  /** Returns the strongest interest of either side, which sets the heartbeat interval of both. */
  @Nullable Interest getSharedInterest() {
    return localInterest == null
            || (remoteInterest != null && remoteInterest.compareTo(localInterest) < 0)
        ? remoteInterest
        : localInterest;
  }

  /** Returns the factor by which the intervals of heartbeats and other answers are lengthened. */
  int getIntervalFactor() {
    return slowMillis < REDUCED_HEARTBEAT_MILLIS ? REDUCED_HEARTBEAT_FACTOR : 1;
  }

  /** Returns the interval of this post's heartbeats. */
  int getHeartbeatIntervalMillis(Interest interest) {
    return getIntervalFactor()
        * getUsualIntervalMillis(isLocalLazy ? Interest.MEMBERSHIP : interest);
  }

  /** Returns the interval of the peer's heartbeats. */
  int getExpectedIntervalMillis(@Nullable Interest interest) {
    return getIntervalFactor()
        * getUsualIntervalMillis(isPeerLazy ? Interest.MEMBERSHIP : interest);
  }

  private int getUsualIntervalMillis(@Nullable Interest interest) {
    return switch (interest == null ? Interest.MEMBERSHIP : interest) {
      case PAIR -> isPathSlow ? meshFactor * TimeBase.RELAY_HEARTBEAT_MILLIS : 75;
      case PICTURE -> isPathSlow ? meshFactor * 200 : 150;
      case MEMBERSHIP ->
          isPathSlow && interest != null
              ? 2 * TimeBase.HEARTBEAT_MILLIS
              : TimeBase.HEARTBEAT_MILLIS;
    };
  }

  /**
   * Records any datagram. Returns whether it ends a silence.
   *
   * @param isDirect false if it took an intermediate post, so that a cut path explains the silence
   */
  boolean recordHeard(boolean isDirect, long nowMillis) {
    long gapMillis = nowMillis - lastHeardMillis;
    Interest interest = getSharedInterest();
    peakLatenessMillis *= Math.max(0, 1 - gapMillis / GAP_DECAY_MILLIS);
    boolean wasFalseSuspicion =
        isSilent && isDirect && interest != null && gapMillis <= MAX_FALSE_SUSPICION_MILLIS;
    penaltyFraction =
        wasFalseSuspicion ? 1 : Math.max(0, penaltyFraction - gapMillis / PENALTY_DECAY_MILLIS);
    // Longer gaps are outages, and gaps around a change of interest follow the old interval.
    if (interest != null
        && gapMillis < 2 * getTimeoutMillis(interest)
        && lastHeardMillis > expectationStartMillis + path.getRoundTripMillis()) {
      peakLatenessMillis =
          Math.max(peakLatenessMillis, (double) (gapMillis - getExpectedIntervalMillis(interest)));
    }
    double logLoss = StrictMath.log(Math.min(0.9, Math.max(0.001, path.getInboundLoss())));
    double requiredCount = 1 + LOG_FALSE_SUSPICION_PROBABILITY / logLoss;
    overdueHeartbeatCount =
        Math.max(MIN_OVERDUE_HEARTBEAT_COUNT, LOG_FALSE_OVERDUE_PROBABILITY / logLoss);
    heartbeatCount = Math.max(MIN_HEARTBEAT_COUNT * (1 + penaltyFraction), requiredCount);
    lastHeardMillis = nowMillis;
    boolean endsSilence = isSilent;
    isSilent = false;
    // A single probe ends the silence. The peer's other datagrams follow once it has the answer.
    expectationStartMillis = endsSilence && !isDirect ? nowMillis : expectationStartMillis;
    unheardStartMillis = endsSilence ? NEVER : unheardStartMillis;
    return endsSilence;
  }

  /** Records the flags of the peer's newest datagram. */
  void recordFlags(PeerFlags flags, long nowMillis) {
    remoteInterest = flags.interest();
    isLocalLazy = flags.requestsLazySending();
    if (flags.hearsPeer()) {
      unheardStartMillis = NEVER;
    } else if (unheardStartMillis == NEVER) {
      unheardStartMillis = nowMillis;
    }
  }

  void updateSuspicion(boolean awaitsAcknowledgement, boolean isPathSlow, long nowMillis) {
    this.isPathSlow = isPathSlow;
    fastUntilMillis = isPathSlow || lastHeardMillis == NEVER ? fastUntilMillis : nowMillis;
    slowMillis = isPathSlow ? nowMillis - fastUntilMillis : Long.MAX_VALUE;
    if (nowMillis - lastHeardMillis > REMOTE_INTEREST_TIMEOUT_MILLIS) {
      remoteInterest = null;
    }
    Interest interest = getSharedInterest();
    if (interest == null && !awaitsAcknowledgement) {
      expectationStartMillis = nowMillis;
      isSilent = false;
    } else {
      isSilent |= hasTimedOut(interest, expectationStartMillis, nowMillis);
    }
  }

  /** Returns whether heartbeats or acknowledgements are expected and overdue. */
  boolean isSilent() {
    return isSilent;
  }

  boolean isHeard(long nowMillis) {
    if (isSilent) {
      return false;
    }
    // A new interest must not shorten the timeout before the peer can know of it.
    boolean isInterestNew =
        nowMillis - expectationStartMillis
            <= path.getRoundTripMillis() + getTimeoutMillis(localInterest);
    return nowMillis - lastHeardMillis <= getTimeoutMillis(isInterestNew ? null : localInterest);
  }

  boolean isSuspected(long nowMillis) {
    for (Interest interest : INTERESTS) {
      long startMillis = interestStartMillis[interest.ordinal()];
      if (startMillis != NEVER
          && (hasTimedOut(interest, startMillis, nowMillis)
              || isUnheardByPeer(interest, startMillis, nowMillis))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the measured loss explains the present silence less than once in 10^4. */
  boolean isOverdue(long nowMillis) {
    return isOverdue(localInterest, getWaitStartMillis(), nowMillis);
  }

  /**
   * Like {@link #isOverdue(long)}, but also if the peer monitors this post. It then sends
   * heartbeats already, so a new local interest gives it no more time.
   */
  boolean isOverdueBySharedInterest(long nowMillis) {
    return isOverdue(nowMillis) || isOverdue(remoteInterest, lastHeardMillis, nowMillis);
  }

  private long getWaitStartMillis() {
    return Math.max(lastHeardMillis, expectationStartMillis + path.getRoundTripMillis());
  }

  private boolean isOverdue(@Nullable Interest interest, long startMillis, long nowMillis) {
    return interest != null
        && nowMillis - startMillis
            > overdueHeartbeatCount * getExpectedIntervalMillis(interest) + OVERDUE_MARGIN_MILLIS;
  }

  /** Returns whether the peer's newest datagram says that it does not hear this post. */
  boolean reportsSilence() {
    return unheardStartMillis != NEVER;
  }

  long getTimeoutMillis(@Nullable Interest interest) {
    int intervalMillis = getUsualIntervalMillis(isPeerLazy ? Interest.MEMBERSHIP : interest);
    if (slowMillis < EXTENDED_TIMEOUT_MILLIS || localHealth.isDownlinkOverflowing()) {
      return (long) MAX_HEARTBEAT_COUNT * intervalMillis;
    }
    double timeoutMillis =
        Math.max(
            heartbeatCount * intervalMillis, GAP_MARGIN * (peakLatenessMillis + intervalMillis));
    double pauseTimeoutMillis =
        (double)
            Math.min(MAX_PAUSE_TIMEOUT_MILLIS, PAUSE_MARGIN * localHealth.getLongestPauseMillis());
    return (long)
        Math.min(Math.max(timeoutMillis, pauseTimeoutMillis), MAX_HEARTBEAT_COUNT * intervalMillis);
  }

  private boolean hasTimedOut(@Nullable Interest interest, long startMillis, long nowMillis) {
    // First contact also needs the transport's handshake.
    long firstAnswerMillis =
        startMillis + path.getRoundTripMillis() * (lastHeardMillis == NEVER ? 2 : 1);
    return nowMillis - Math.max(lastHeardMillis, firstAnswerMillis) > getTimeoutMillis(interest);
  }

  /**
   * After an outage the peer reports silence for one more round trip, so the report must persist.
   */
  private boolean isUnheardByPeer(Interest interest, long startMillis, long nowMillis) {
    return unheardStartMillis != NEVER
        && nowMillis - Math.max(unheardStartMillis, startMillis)
            > path.getRoundTripMillis() + getTimeoutMillis(interest);
  }
}
