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

  /** Returns null if no value arrives within the timeout. */
  interface Source<T> {
    @Nullable T pollValue(long timeout, TimeUnit unit) throws InterruptedException;
  }

  <T> T awaitValue(Source<T> source) throws IOException {
    long startMillis = MonotonicClock.getNowMillis();
    try {
      T value;
      while ((value = source.pollValue(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) == null) {
        checkPost(startMillis);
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

  private void checkPost(long startMillis) throws HttpTimeoutException {
    if (MonotonicClock.getNowMillis() - startMillis >= call.timeout().toMillis()) {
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
