package org.trackpicture.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Waits for the next part of one response, until its timeout or until the post is unresponsive. */
record ResponseWaiter(URI url, Call call, LivenessMonitor monitor, PostDirectory directory) {
  private static final long POLL_INTERVAL_MILLIS = 25;

  /** A longer poll is a stall of this process, during which data can have arrived unread. */
  private static final long MAX_COUNTED_POLL_MILLIS = 250;

  /** Returns null if no value arrives within the timeout. */
  interface Source<T> {
    @Nullable T pollValue(long timeout, TimeUnit unit) throws InterruptedException;
  }

  <T> T awaitValue(Source<T> source) throws IOException {
    long startMillis = MonotonicClock.getNowMillis();
    try {
      long polledMillis = startMillis;
      long waitedMillis = 0;
      T value;
      while ((value = source.pollValue(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) == null) {
        long nowMillis = MonotonicClock.getNowMillis();
        waitedMillis += Math.min(nowMillis - polledMillis, MAX_COUNTED_POLL_MILLIS);
        polledMillis = nowMillis;
        checkPost(startMillis, waitedMillis);
      }
      return value;
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + url);
    }
  }

  void recordData() {
    monitor.recordData(url);
  }

  private void checkPost(long startMillis, long waitedMillis) throws HttpTimeoutException {
    if (waitedMillis >= call.timeout().toMillis()) {
      throw new HttpTimeoutException(
          "no response from " + url + " for " + call.timeout().toMillis() + " ms");
    }
    Optional<URI> replacement =
        call.isRepeatable() ? monitor.findReplacement(url, startMillis) : Optional.empty();
    if (replacement.isPresent()) {
      directory.changePost(url, replacement.get());
      throw new HttpTimeoutException(
          "no response from " + url + ", while " + replacement.get() + " answers");
    }
  }
}
