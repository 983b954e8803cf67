package org.trackpicture.server.runtime;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.trackpicture.core.host.Clock;

/**
 * Sends heartbeats for a protocol thread that is in one long iteration, as happens before its code
 * is compiled. A takeover would then only move the load to the next post. The heartbeats end after
 * {@link #MAX_STALL_MILLIS}, so that a thread that hangs is still replaced.
 */
final class StallWatchdog implements AutoCloseable {
  static final long INTERVAL_MILLIS = 100;

  /** With the suspicion timeout and the vote, a takeover then stays within 5 s. */
  static final long MAX_STALL_MILLIS = 2_000;

  private final Clock clock;
  private final LongConsumer heartbeatSender;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread thread = new Thread(task, "stall-watchdog");
            thread.setDaemon(true);
            return thread;
          });
  private volatile long lastProgressMillis;

  /** {@code heartbeatSender} receives the time at which the stall began. */
  StallWatchdog(Clock clock, LongConsumer heartbeatSender) {
    this.clock = clock;
    this.heartbeatSender = heartbeatSender;
    lastProgressMillis = clock.getMonotonicMillis();
  }

  void startThread() {
    var unused =
        timer.scheduleWithFixedDelay(
            this::checkProgress, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Reports that the protocol thread has finished an iteration. */
  void recordProgress() {
    lastProgressMillis = clock.getMonotonicMillis();
  }

  void checkProgress() {
    long stallStartMillis = lastProgressMillis;
    long stallMillis = clock.getMonotonicMillis() - stallStartMillis;
    if (stallMillis >= INTERVAL_MILLIS && stallMillis <= MAX_STALL_MILLIS) {
      heartbeatSender.accept(stallStartMillis);
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
