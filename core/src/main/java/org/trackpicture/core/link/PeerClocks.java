package org.trackpicture.core.link;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.TimeBase;

/** A peer's wall clock and cluster time, as of its last status. */
final class PeerClocks {
  /** The delay in the host does not exceed the time since the last status by this much. */
  private static final long MAX_HOST_DELAY_MILLIS = 30_000;

  /** On a longer path, the estimate of the one-way delay can be wrong by over a second. */
  private static final long MAX_ROUND_TRIP_MILLIS = 2 * TimeBase.ROUND_TRIP_BOUND_MILLIS;

  private final PathMonitor path;
  private ClockStatus status = ClockStatus.UNVERIFIED;
  private boolean hasReading;
  private long readAtMillis;

  // Each is the peer's time minus the local monotonic clock, less the propagation delay.
  private long wallOffsetMillis;
  private long clusterOffsetMillis;

  /** How far the offsets can be too low because every status so far followed a local pause. */
  private long uncertaintyMillis;

  PeerClocks(PathMonitor path) {
    this.path = path;
  }

  /** A status that waited in the host understates the peer's clocks, so it only advances them. */
  void recordStatus(PeerStatus newStatus, long nowMillis, boolean mayHaveWaited, long pauseMillis) {
    if (!mayHaveWaited && path.getLastRoundTripMillis() > MAX_ROUND_TRIP_MILLIS) {
      hasReading = false;
      return;
    }
    long offsetMillis = newStatus.wallMillis() - nowMillis + path.getNewestQueueDelayMillis();
    long maxDelayMillis =
        hasReading && mayHaveWaited ? MAX_HOST_DELAY_MILLIS + nowMillis - readAtMillis : 0;
    wallOffsetMillis = selectOffset(wallOffsetMillis, offsetMillis, maxDelayMillis);
    clusterOffsetMillis =
        selectOffset(clusterOffsetMillis, offsetMillis - newStatus.skewMillis(), maxDelayMillis);
    uncertaintyMillis = hasReading ? Math.min(uncertaintyMillis, pauseMillis) : pauseMillis;
    status = newStatus.clockStatus();
    hasReading = true;
    readAtMillis = nowMillis;
  }

  /** A reading that falls by {@code maxDelayMillis} or more shows that the clock was set back. */
  private static long selectOffset(long heldMillis, long newMillis, long maxDelayMillis) {
    return heldMillis - newMillis < maxDelayMillis ? Math.max(heldMillis, newMillis) : newMillis;
  }

  OptionalLong getWallOffsetMillis(long ownOffsetMillis) {
    return isMeasured()
        ? OptionalLong.of(wallOffsetMillis + estimateDelayMillis(ownOffsetMillis))
        : OptionalLong.empty();
  }

  @Nullable ClockReading getReading(long nowMillis, long ownOffsetMillis) {
    return isMeasured() && nowMillis - readAtMillis < Links.MAX_CLOCK_READING_AGE_MILLIS
        ? new ClockReading(clusterOffsetMillis + estimateDelayMillis(ownOffsetMillis), status)
        : null;
  }

  private boolean isMeasured() {
    return hasReading && path.hasRoundTrip();
  }

  /**
   * Returns the delay of the status. If a pause can explain that the peer's cluster time is behind
   * {@code ownOffsetMillis}, the difference counts as delay, so that it moves no clock back.
   */
  private long estimateDelayMillis(long ownOffsetMillis) {
    long propagationMillis = path.getBaseRoundTripMillis() / 2;
    long deficitMillis = ownOffsetMillis - clusterOffsetMillis - propagationMillis;
    return deficitMillis > 0 && deficitMillis <= uncertaintyMillis
        ? propagationMillis + deficitMillis
        : propagationMillis;
  }
}
