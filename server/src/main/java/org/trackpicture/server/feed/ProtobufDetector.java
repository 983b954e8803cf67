package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.trackpicture.server.metrics.FeedCounters;

/** Counts a CoT connection that speaks TAK protobuf, from which the framer would yield nothing. */
final class ProtobufDetector extends ChannelInboundHandlerAdapter {
  /** The first byte of a message in TAK protocol version 1. */
  private static final byte TAK_PROTOBUF_MAGIC = (byte) 0xBF;

  private final FeedCounters counters;

  ProtobufDetector(FeedCounters counters) {
    this.counters = counters;
  }

  static boolean isProtobuf(ByteBuf bytes) {
    return bytes.isReadable() && bytes.getByte(bytes.readerIndex()) == TAK_PROTOBUF_MAGIC;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isProtobuf((ByteBuf) message)) {
      counters.countEvent("protobuf");
    }
    context.pipeline().remove(this);
    context.fireChannelRead(message);
  }
}
