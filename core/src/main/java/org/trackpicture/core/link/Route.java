package org.trackpicture.core.link;

import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.TimeBase;

/**
 * The next hop towards one peer. A post that hears nothing sends probes through other posts. A post
 * that receives such a probe, and learns from it that its own datagrams do not arrive directly,
 * answers through the same intermediate. Each direction is routed separately.
 */
final class Route {
  static final int DIRECT = -1;

  /** Spans several of the probes that test the direct path. */
  private static final int DIRECT_TIMEOUT_MILLIS = 1200;

  private final Counters.Counter routeChanges;
  private int intermediateId = DIRECT;
  private long lastDirectMillis = Long.MIN_VALUE / 2;
  private long lastProbeMillis = Long.MIN_VALUE / 2;
  private long directStartMillis;

  Route(Counters.Counter routeChanges) {
    this.routeChanges = routeChanges;
  }

  int getIntermediateId() {
    return intermediateId;
  }

  boolean isDirect() {
    return intermediateId == DIRECT;
  }

  boolean hearsDirectly(long nowMillis) {
    return nowMillis - lastDirectMillis <= DIRECT_TIMEOUT_MILLIS;
  }

  /** Probes arrive while the peer is silent if its intermediate has failed. */
  boolean hearsProbes(long nowMillis) {
    return nowMillis - lastProbeMillis <= DIRECT_TIMEOUT_MILLIS;
  }

  void recordProbe(long nowMillis) {
    lastProbeMillis = nowMillis;
    recordDirectArrival(nowMillis);
  }

  void recordDirectArrival(long nowMillis) {
    directStartMillis = hearsDirectly(nowMillis) ? directStartMillis : nowMillis;
    lastDirectMillis = nowMillis;
  }

  /** Applies the flags of a datagram that arrived through {@code arrivalId}. */
  void recordFlags(PeerFlags flags, int arrivalId, boolean isNewest, long nowMillis) {

    if (flags.hearsPeerDirectly()) {
      if (isNewest) {
        setIntermediate(DIRECT);
      }
      // After an outage the peer's flags are out of date for up to a round trip.
    } else if (arrivalId != DIRECT
        && (isDirect() || !flags.hearsPeer())
        && (!hearsDirectly(nowMillis)
            || nowMillis - directStartMillis > TimeBase.ROUND_TRIP_BOUND_MILLIS)) {
      setIntermediate(arrivalId);
    }
  }

  void setIntermediate(int postId) {
    routeChanges.add(postId == intermediateId ? 0 : 1);
    intermediateId = postId;
  }
}
