package org.trackpicture.server.access;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;

/** Records the properties by which a {@link ConnectionQuota} selects a connection to evict. */
public final class ConnectionUsage extends ChannelDuplexHandler {
  private static final AttributeKey<Boolean> AUTHENTICATED = AttributeKey.valueOf("authenticated");
  private static final AttributeKey<Boolean> ANSWERED = AttributeKey.valueOf("answered");

  private final Channel channel;
  private final Optional<InetAddress> address;
  private volatile long lastUseNanos = System.nanoTime();

  ConnectionUsage(Channel channel) {
    this.channel = channel;
    address =
        channel.remoteAddress() instanceof InetSocketAddress remoteAddress
            ? Optional.of(remoteAddress.getAddress())
            : Optional.empty();
  }

  public static void recordAuthentication(Channel connection) {
    connection.attr(AUTHENTICATED).set(true);
  }

  public static void recordResponse(Channel connection) {
    connection.attr(ANSWERED).set(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastUseNanos = System.nanoTime();
    context.fireChannelRead(message);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    lastUseNanos = System.nanoTime();
    context.flush();
  }

  Channel getChannel() {
    return channel;
  }

  Optional<InetAddress> getAddress() {
    return address;
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  boolean isAuthenticated() {
    return channel.hasAttr(AUTHENTICATED);
  }

  /** Returns whether the connection has completed a request, and has never sent a credential. */
  boolean isAnonymous() {
    return channel.hasAttr(ANSWERED) && !isAuthenticated();
  }
}
