package org.trackpicture.core.link;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.TimeBase;

/**
 * A peer's wall clock and cluster time, as of its last status.
 *
 * <p>An <em>exchange</em> is a datagram that echoes a timestamp of this post. It bounds the offset
 * between the two monotonic clocks by its round trip. As in NTP, the exchange with the shortest
 * round trip is kept. That offset gives the delay of each status, wherever it has waited.
 */
final class PeerClocks {
  /** An exchange counts as 1 ms longer after each such time, which exceeds any clock's drift. */
  private static final int AGING_MILLIS = 1_000;

  /** Truncation and drift can make a short round trip negative, but not less than this. */
  private static final int MIN_ROUND_TRIP_MILLIS = -20;

  /**
   * One measurement of the offset, which is correct if both directions took equally long.
   *
   * @param offsetMillis the peer's monotonic clock minus the local one, modulo 2^16
   * @param isAsymmetric whether one direction probably took much longer than the other
   */
  private record Exchange(
      short offsetMillis, long roundTripMillis, boolean isAsymmetric, long atMillis) {}

  private record Arrival(PeerStatus status, short timestamp, long atMillis) {}

  private @Nullable Exchange exchange;
  private @Nullable Arrival arrival;
  private long probedAtMillis;

  /** False until the first exchange of a session, whose peer can have another monotonic clock. */
  private boolean isExchangeCurrent;

  void resetSession() {
    arrival = null;
    isExchangeCurrent = false;
  }

  /**
   * @param measuredMillis the round trip. It is negative if this post's monotonic clock has stopped
   *     during the exchange, and the previous one then replaces it.
   * @param mayHaveWaited whether the datagram can have waited in this post's host
   */
  void recordExchange(short timestamp, long measuredMillis, boolean mayHaveWaited, long nowMillis) {
    long roundTripMillis =
        measuredMillis < MIN_ROUND_TRIP_MILLIS && exchange != null
            ? exchange.roundTripMillis
            : Math.max(0, measuredMillis);
    short offsetMillis = (short) (timestamp - nowMillis + roundTripMillis / 2);
    if (exchange != null) {
      long heldMillis = exchange.roundTripMillis + (nowMillis - exchange.atMillis) / AGING_MILLIS;
      // Timestamps are truncated to milliseconds.
      if (Math.abs((short) (offsetMillis - exchange.offsetMillis)) > roundTripMillis / 2 + 2) {
        arrival = isExchangeCurrent ? null : arrival;
        exchange = null;
      } else if (roundTripMillis <= heldMillis) {
        exchange = null;
      }
    }
    if (exchange == null) {
      boolean isAsymmetric = mayHaveWaited || roundTripMillis > TimeBase.ROUND_TRIP_BOUND_MILLIS;
      exchange = new Exchange(offsetMillis, roundTripMillis, isAsymmetric, nowMillis);
    }
    isExchangeCurrent = true;
    probedAtMillis = measuredMillis < MIN_ROUND_TRIP_MILLIS ? 0 : nowMillis - measuredMillis;
  }

  /** Records a status that the peer sent at its monotonic time {@code timestamp}. */
  void recordStatus(PeerStatus status, short timestamp, long nowMillis) {
    arrival = new Arrival(status, timestamp, nowMillis);
  }

  /**
   * Returns the peer's wall clock minus the local monotonic clock. If an asymmetric exchange can
   * explain that the peer's cluster time differs from {@code ownOffsetMillis}, it counts as equal.
   */
  OptionalLong getWallOffsetMillis(long ownOffsetMillis) {
    if (arrival == null || exchange == null || !isExchangeCurrent) {
      return OptionalLong.empty();
    }
    long delayMillis = (short) (arrival.atMillis + exchange.offsetMillis - arrival.timestamp);
    long offsetMillis = arrival.status.wallMillis() + delayMillis - arrival.atMillis;
    long differenceMillis = offsetMillis - arrival.status.skewMillis() - ownOffsetMillis;
    boolean isExplained =
        exchange.isAsymmetric && Math.abs(differenceMillis) <= exchange.roundTripMillis / 2;
    return OptionalLong.of(isExplained ? offsetMillis - differenceMillis : offsetMillis);
  }

  @Nullable ClockReading getReading(long nowMillis, long ownOffsetMillis) {
    OptionalLong wallOffsetMillis = getWallOffsetMillis(ownOffsetMillis);
    return arrival == null
            || wallOffsetMillis.isEmpty()
            || nowMillis - arrival.atMillis >= Links.MAX_CLOCK_READING_AGE_MILLIS
        ? null
        : new ClockReading(
            wallOffsetMillis.getAsLong() - arrival.status.skewMillis(),
            arrival.status.clockStatus(),
            probedAtMillis);
  }
}
