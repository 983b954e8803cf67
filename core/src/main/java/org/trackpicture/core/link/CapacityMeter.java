package org.trackpicture.core.link;

import java.util.OptionalDouble;
import org.trackpicture.core.host.Network;

/**
 * Tests whether a link that fell to a slow rate is fast again. Its own traffic cannot show that,
 * because a slow post sheds its load. The post sends a train of full datagrams to one peer, which
 * returns a train if the first arrived undispersed. A slow link spreads a train out.
 */
final class CapacityMeter {
  private static final int TRAIN_LENGTH = 10;

  /** A shaper's burst passes this many datagrams at any rate, so timing starts with the last. */
  private static final int BURST_COUNT = 5;

  /** Leaves one datagram of the train for a loss. */
  private static final int TIMED_COUNT = 4;

  private static final int TIMED_BITS =
      TIMED_COUNT * (Datagram.CapacityProbe.PADDING_BYTES + Network.OVERHEAD_BYTES) * Byte.SIZE;

  /** A shorter dispersion is within the error of the arrival times. */
  private static final int MIN_MEASURABLE_MILLIS = 8;

  /** Keeps a link near the limit from changing its class with every test. */
  private static final double MIN_PASSING_KBPS = 1.2 * AccessLink.SLOW_KBPS;

  /** A path that is configured below that limit passes at this fraction of its rate. */
  private static final double FULL_RATE_FRACTION = 0.9;

  private static final double USABLE_FRACTION = 0.85;
  private static final int MAX_GAP_MILLIS = 500;
  private static final int MIN_REPLY_INTERVAL_MILLIS = 1000;

  private final Peer peer;
  private final TrafficCounters counters;
  private long lastArrivalMillis;
  private long timingStartMillis;
  private int arrivalCount;
  private long nextReplyMillis;

  CapacityMeter(Peer peer, TrafficCounters counters) {
    this.peer = peer;
    this.counters = counters;
  }

  void transmitTrain(boolean isReply) {
    int pathKbps = isReply ? 0 : getPathKbps();
    for (int index = 0; index < TRAIN_LENGTH; index++) {
      counters.sent.addSection(TrafficCounters.Kind.PADDING, Datagram.CapacityProbe.PADDING_BYTES);
      peer.transmitDatagram(new Datagram.CapacityProbe(isReply, pathKbps), Route.DIRECT);
    }
  }

  private int getPathKbps() {
    return Math.min(peer.getAccessLink().configuredKbps, peer.paths.getRemoteKbps(peer.getPair()));
  }

  /** Returns the usable rate if {@code probe} completes a test that both directions passed. */
  OptionalDouble receiveProbe(Datagram.CapacityProbe probe, long nowMillis) {
    counters.received.addSection(
        TrafficCounters.Kind.PADDING, Datagram.CapacityProbe.PADDING_BYTES);
    arrivalCount = nowMillis - lastArrivalMillis > MAX_GAP_MILLIS ? 1 : arrivalCount + 1;
    lastArrivalMillis = nowMillis;
    if (arrivalCount == BURST_COUNT) {
      timingStartMillis = nowMillis;
    }
    long dispersionMillis = nowMillis - timingStartMillis;
    double rateKbps =
        dispersionMillis < MIN_MEASURABLE_MILLIS
            ? Double.POSITIVE_INFINITY
            : (double) TIMED_BITS / dispersionMillis;
    int pathKbps = probe.isReply() ? getPathKbps() : probe.pathKbps();
    double passingKbps =
        pathKbps < AccessLink.SLOW_KBPS
            ? MIN_PASSING_KBPS
            : Math.min(MIN_PASSING_KBPS, FULL_RATE_FRACTION * pathKbps);
    if (arrivalCount != BURST_COUNT + TIMED_COUNT || rateKbps < passingKbps) {
      return OptionalDouble.empty();
    }
    if (!probe.isReply() && nowMillis >= nextReplyMillis) {
      nextReplyMillis = nowMillis + MIN_REPLY_INTERVAL_MILLIS;
      transmitTrain(true);
    }
    return probe.isReply()
        ? OptionalDouble.of(Math.max(AccessLink.SLOW_KBPS, USABLE_FRACTION * rateKbps))
        : OptionalDouble.empty();
  }
}
