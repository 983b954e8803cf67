package org.trackpicture.server.api;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;

/**
 * Closes a streamed response of which the socket has taken no write within the timeout. A live
 * stream sends a status every second, so only a client that does not read is affected.
 */
final class StalledReaderHandler extends IdleStateHandler {
  private StalledReaderHandler() {
    super(0, Exchange.UNREAD_RESPONSE_TIMEOUT_SECONDS, 0, TimeUnit.SECONDS);
  }

  /** Watches the writes of {@code context}, until the returned handler is removed. */
  static StalledReaderHandler watchWrites(ChannelHandlerContext context) {
    StalledReaderHandler handler = new StalledReaderHandler();
    context.pipeline().addFirst(handler);
    return handler;
  }

  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    var unused = context.close();
  }
}
