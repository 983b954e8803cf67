package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.report.InvalidReportException;

/** Decodes the messages of a text protocol. */
public abstract class FeedDecoder implements FrameDecoder {
  @Override
  public void decodeFrame(ByteBuf frame, String source, long receivedAtMillis, FeedSink sink) {
    for (String line : frame.toString(StandardCharsets.UTF_8).lines().toList()) {
      sink.onEvent("received");
      decodeMessage(line, source, receivedAtMillis, sink);
    }
  }

  /** Decodes one line or CoT event. {@code source} names the connection or sender. */
  public final void decodeMessage(
      String message, String source, long receivedAtMillis, FeedSink sink) {
    try {
      decodeOrThrow(message, source, receivedAtMillis, sink);
    } catch (InvalidReportException exception) {
      sink.onInvalid(String.valueOf(exception.getMessage()));
    }
  }

  abstract void decodeOrThrow(String message, String source, long receivedAtMillis, FeedSink sink);

  /** Returns NaN for a missing or empty {@code text}. */
  static double parseNumber(String field, @Nullable String text) {
    try {
      return text == null || text.isBlank() ? Double.NaN : Double.parseDouble(text);
    } catch (NumberFormatException exception) {
      throw new InvalidReportException(field, String.valueOf(text), "is not a number");
    }
  }
}
