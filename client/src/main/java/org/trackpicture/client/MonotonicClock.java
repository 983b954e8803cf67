package org.trackpicture.client;

import java.util.concurrent.TimeUnit;

/** The client's only clock. Its wall clock can be wrong, and is never read. */
final class MonotonicClock {
  private MonotonicClock() {}

  static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
