package org.trackpicture.server.feed;

import org.jspecify.annotations.Nullable;
import org.trackpicture.server.report.InvalidReportException;

/** Decodes the messages of one feed, in order. Not thread-safe. */
public abstract class FeedDecoder {
  /** Decodes one line or CoT event. {@code source} names the connection or sender. */
  public final void decodeMessage(
      String message, String source, long receivedAtMillis, FeedSink sink) {
    try {
      decodeOrThrow(message, source, receivedAtMillis, sink);
    } catch (InvalidReportException exception) {
      sink.onInvalid(String.valueOf(exception.getMessage()));
    }
  }

  /** Reports what an ended input has left unfinished. */
  public void finishInput(FeedSink sink) {}

  /** Returns the time of the name that the reports of {@code trackId} repeat, or 0 if none. */
  long getCachedLabelMillis(String trackId) {
    return 0;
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
