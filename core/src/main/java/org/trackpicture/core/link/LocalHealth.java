package org.trackpicture.core.link;

import org.trackpicture.core.host.TimeBase;

/** What this post observes of its own process and link that can explain the silence of a peer. */
final class LocalHealth {
  /** A longer pause is a suspension of this process, which predicts nothing about its peers. */
  private static final long MAX_PREDICTIVE_MILLIS = 2_000;

  /** A pause is remembered for one to two periods, each of which spans a collection. */
  private static final long PERIOD_MILLIS = 10_000;

  private static final double OVERFLOW_LOSS_FRACTION = 0.35;

  /** Limits the weight of one peer's outage. */
  private static final long MAX_MISSING_COUNT = 8;

  /** Ends the resumption of a post whose receive backlog never does. */
  private static final long MAX_RESUMPTION_MILLIS = 5_000;

  /** A longer step is a pause, which delays the clock readings that wait in the socket. */
  private static final long MAX_REGULAR_STEP_MILLIS = 50;

  /**
   * In a longer step the socket can overflow, whose delay and loss look like those of a slow link.
   */
  private static final long MIN_BACKLOG_STEP_MILLIS = 300;

  private final LossAverage loss = new LossAverage();
  private long backlogEndActiveMillis;
  private long resumedAtMillis;
  private long pauseMemoryEndMillis;

  private long resumptionEndMillis;
  private long previousLongestMillis;
  private long currentLongestMillis;
  private long periodEndMillis;

  /** Records the time between two readings of the clock. */
  void recordStep(long stepMillis, long nowMillis, long activeMillis) {
    if (nowMillis >= periodEndMillis) {
      periodEndMillis = nowMillis + PERIOD_MILLIS;
      previousLongestMillis = currentLongestMillis;
      currentLongestMillis = 0;
    }
    if (stepMillis > MAX_REGULAR_STEP_MILLIS) {
      pauseMemoryEndMillis = nowMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS;
    }
    if (stepMillis >= MIN_BACKLOG_STEP_MILLIS) {
      backlogEndActiveMillis = activeMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS;
    }
    if (stepMillis <= MAX_PREDICTIVE_MILLIS) {
      currentLongestMillis = Math.max(currentLongestMillis, stepMillis);
    } else {
      resumedAtMillis = nowMillis;
      // Covers reading the socket's buffer after a suspension, and the feedback of one round trip.
      resumptionEndMillis = nowMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS;
    }
  }

  /** Returns whether datagrams have waited in the host lately, in time that excludes pauses. */
  boolean hasReceiveBacklog(long activeMillis) {
    return activeMillis < backlogEndActiveMillis;
  }

  /** Returns whether a datagram can have waited in the host, for a backlog or for any pause. */
  boolean mayHaveDelayedDatagrams(long nowMillis, long activeMillis) {
    return hasReceiveBacklog(activeMillis) || nowMillis < pauseMemoryEndMillis;
  }

  void recordReceiveBacklog(long nowMillis, long activeMillis) {
    backlogEndActiveMillis = activeMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS;
    if (isResuming(nowMillis)) {
      resumptionEndMillis =
          Math.min(
              nowMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS,
              resumedAtMillis + MAX_RESUMPTION_MILLIS);
    }
  }

  /**
   * Returns whether a datagram can have waited in the socket during a suspension. Its delay, its
   * clock reading and the gap before it then say nothing about the link.
   */
  boolean isResuming(long nowMillis) {
    return nowMillis < resumptionEndMillis;
  }

  /** Records a datagram of any peer, before which {@code missingCount} of that peer's were lost. */
  void recordArrival(long missingCount) {
    loss.recordArrival(Math.min(missingCount, MAX_MISSING_COUNT));
  }

  /** The loss over all peers shows an overflow much sooner than the loss of one. */
  boolean isDownlinkOverflowing() {
    return loss.getFraction() > OVERFLOW_LOSS_FRACTION;
  }

  /**
   * Peers run the same code under the same load, so their pauses are as long. A garbage collection
   * also stops the heartbeats of a peer's host.
   */
  long getLongestPauseMillis() {
    return Math.max(previousLongestMillis, currentLongestMillis);
  }
}
