package org.trackpicture.server.fanout;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;

/** A subscriber's connection. The fan-out thread calls it, so no method may block. */
public interface StreamSink {
  /**
   * Takes ownership of {@code data}, which holds whole messages. The result completes when the
   * socket has accepted the data; until then the data counts against the subscriber's limit.
   */
  Future<?> sendData(ByteBuf data);

  /** Ends the stream after the data that was sent. {@code failed} means that it is incomplete. */
  void finishStream(boolean failed);
}
