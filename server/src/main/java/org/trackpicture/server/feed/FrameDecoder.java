package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import org.trackpicture.core.wire.RecordCodec;

/** Decodes the datagrams or stream frames of one feed, in order. Not thread-safe. */
public interface FrameDecoder {
  /** {@code source} names the connection or sender. */
  void decodeFrame(ByteBuf frame, String source, long receivedAtMillis, FeedSink sink);

  /** Reports what an ended input has left unfinished. */
  default void finishInput(FeedSink sink) {}

  /** Returns the time of the name that the reports of {@code trackId} repeat, or 0 if none. */
  default long getCachedLabelMillis(String trackId) {
    return 0;
  }

  /**
   * Returns an immutable copy of what later messages need, except what was last heard before {@code
   * minTimeMillis}. It is stored with {@link RecordCodec}, so only append to its records.
   */
  Record copyState(long minTimeMillis);

  /** Reads an encoded {@link #copyState}, before the first frame. */
  void restoreState(byte[] bytes);
}
