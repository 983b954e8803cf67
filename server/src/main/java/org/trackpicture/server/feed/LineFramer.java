package org.trackpicture.server.feed;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LineBasedFrameDecoder;

/** Splits a byte stream into lines. What remains at its end is a line too. */
final class LineFramer extends LineBasedFrameDecoder {
  LineFramer(int maxLineBytes) {
    super(maxLineBytes, /* stripDelimiter= */ false, /* failFast= */ true);
  }

  /** Completes the last line, so that the decoder accepts it or counts it as invalid. */
  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (actualReadableBytes() > 0) {
      channelRead(context, Unpooled.wrappedBuffer(new byte[] {'\n'}));
    }
    super.channelInactive(context);
  }
}
