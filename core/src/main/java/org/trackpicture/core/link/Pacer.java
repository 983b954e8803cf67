package org.trackpicture.core.link;

import org.trackpicture.core.host.Network;

/**
 * A token bucket in wire bytes. A datagram is sent while the balance is not negative and is paid
 * afterwards.
 */
final class Pacer {
  private static final int BURST_MILLIS = 20;

  /** A busy post polls rarely, and could otherwise use only a fraction of its link. */
  private static final int MAX_CREDITED_MILLIS = 250;

  private static final int MAX_BURST_BYTES = 128 * 1024;
  private static final int URGENT_CREDIT_MILLIS = 50;
  private static final int URGENT_CREDIT_BYTES =
      2 * (Network.MAX_DATAGRAM_BYTES + Network.OVERHEAD_BYTES);

  private double bytesPerMilli;
  private double balanceBytes;
  private long lastRefillMillis;

  void refillTokens(long nowMillis, double rateKbps) {
    bytesPerMilli = rateKbps / Byte.SIZE;
    balanceBytes = getBalanceBytes(nowMillis);
    lastRefillMillis = nowMillis;
  }

  /** Returns the balance after a refill at {@code nowMillis}. */
  double getBalanceBytes(long nowMillis) {
    long elapsedMillis = nowMillis - lastRefillMillis;
    long burstMillis = Math.max(BURST_MILLIS, Math.min(MAX_CREDITED_MILLIS, elapsedMillis));
    return Math.min(
        Math.min(bytesPerMilli * burstMillis, MAX_BURST_BYTES),
        balanceBytes + bytesPerMilli * elapsedMillis);
  }

  /**
   * Urgent datagrams have a credit that exceeds one datagram, so they never wait for other traffic.
   */
  boolean isOpen(boolean isUrgent) {
    return balanceBytes >= (isUrgent ? -getUrgentCreditBytes() : 0);
  }

  /** Returns the time until a datagram that is not urgent can be sent. */
  double getWaitMillis() {
    return balanceBytes >= 0 ? 0 : -balanceBytes / bytesPerMilli;
  }

  /**
   * Heartbeats and acknowledgements are never withheld; the debt that they can cause is bounded.
   */
  void consumeTokens(int wireBytes) {
    balanceBytes = Math.max(balanceBytes - wireBytes, -2 * getUrgentCreditBytes());
  }

  /** Returns whether the pacer has been open for two polls in which nothing was sent. */
  boolean isIdle() {
    return balanceBytes >= Math.min(bytesPerMilli * BURST_MILLIS, MAX_BURST_BYTES) / 2;
  }

  private double getUrgentCreditBytes() {
    return URGENT_CREDIT_BYTES + Math.min(bytesPerMilli * URGENT_CREDIT_MILLIS, MAX_BURST_BYTES);
  }
}
