package org.trackpicture.server.access;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.util.function.LongSupplier;

/**
 * Limits the TLS handshakes of each address, before they cost any computation. A handshake that
 * leads to a valid credential does not count. Thread-safe.
 */
public final class HandshakeLimiter {
  private static final int HANDSHAKES_PER_SECOND = 20;

  /** The burst of 4,000 lets every console behind one address reconnect at once. */
  private static final int BURST_SECONDS = 200;

  private static final AttributeKey<Runnable> REFUND_ACTION =
      AttributeKey.valueOf("handshakeRefund");

  private final RateLimiter limiter;

  public HandshakeLimiter(LongSupplier nanoClock) {
    limiter = new RateLimiter(HANDSHAKES_PER_SECOND, BURST_SECONDS, nanoClock);
  }

  /**
   * Returns whether {@code connection}, which comes from {@code address}, may start its handshake.
   */
  public boolean admitHandshake(Channel connection, InetAddress address) {
    connection.attr(REFUND_ACTION).set(() -> limiter.refundEvent(address));
    return limiter.admitEvent(address);
  }

  /** Refunds the handshake of {@code connection}, if it had one. Further calls have no effect. */
  public static void recordAuthentication(Channel connection) {
    Runnable refundAction = connection.attr(REFUND_ACTION).getAndSet(null);
    if (refundAction != null) {
      refundAction.run();
    }
  }
}
