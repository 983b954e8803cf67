package org.trackpicture.server.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The earliest possible arrival of what one channel reads: connections or bytes. It is the event
 * loop's watermark, unless the channel may have left data in its socket at an earlier poll. It must
 * be the first handler of the pipeline.
 */
final class ArrivalTracker extends ChannelDuplexHandler {
  /** Netty's default. After this many messages it serves the next channel. */
  private static final int MAX_MESSAGES_PER_READ = 16;

  private static final AttributeKey<ArrivalTime> CONNECTION_TIME =
      AttributeKey.valueOf("connectionTime");

  private @Nullable ArrivalTime readTime;
  private @Nullable ArrivalTime requestTime;
  private boolean mayHaveUnreadData;
  private long readRequestedNanos;
  private long handshakeNanos;
  private long handshakeEndNanos;
  private int messageCount;

  /**
   * Returns the earliest arrival of the current request's first byte. A client cannot send before
   * the TLS handshake, so a request that waited for it counts as earlier by its duration. Such a
   * request follows within a round trip, which is less than that duration.
   */
  ArrivalTime getRequestTime() {
    ArrivalTime time = Objects.requireNonNull(requestTime != null ? requestTime : readTime);
    return time.isAfter(handshakeEndNanos + handshakeNanos)
        ? time
        : time.subtractNanos(handshakeNanos);
  }

  /** Reports that the last byte of the current request was decoded. */
  void finishRequest() {
    requestTime = null;
    handshakeNanos = 0;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    readTime = context.channel().attr(CONNECTION_TIME).get();
    mayHaveUnreadData = readTime != null;
  }

  @Override
  public void read(ChannelHandlerContext context) {
    context.read();
    readRequestedNanos = System.nanoTime();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ArrivalTime watermark = ArrivalWatermark.getWatermark();
    // A complete poll after reading was requested would have found any unread data.
    if (messageCount++ == 0 && (!mayHaveUnreadData || watermark.isAfter(readRequestedNanos))) {
      readTime = watermark;
    }
    if (message instanceof Channel connection) {
      connection.attr(CONNECTION_TIME).set(readTime);
    } else if (requestTime == null) {
      requestTime = readTime;
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    mayHaveUnreadData =
        messageCount >= MAX_MESSAGES_PER_READ || !context.channel().config().isAutoRead();
    messageCount = 0;
    context.fireChannelReadComplete();
  }

  /** Reports the end of the TLS handshake of {@code channel}. */
  void finishHandshake(Channel channel) {
    requestTime = null;
    handshakeEndNanos = Objects.requireNonNull(readTime).monotonicNanos();
    handshakeNanos = handshakeEndNanos - channel.attr(CONNECTION_TIME).get().monotonicNanos();
  }
}
