package org.trackpicture.server.runtime;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongConsumer;
import org.trackpicture.core.host.Clock;
import org.trackpicture.server.task.TaskErrors;

/**
 * Sends heartbeats for a protocol thread that is in one long iteration, as happens before its code
 * is compiled. A takeover would then only move the load to the next post. The heartbeats end after
 * {@link #MAX_STALL_MILLIS}, so that a thread that hangs or stays slow is still replaced.
 */
final class StallWatchdog implements AutoCloseable {
  static final long INTERVAL_MILLIS = 100;

  /** With the suspicion timeout and the vote, a takeover then stays within 5 s. */
  static final long MAX_STALL_MILLIS = 2_000;

  /**
   * Consecutive iterations that are longer than this are one stall. A cold start has shorter ones.
   */
  private static final long MAX_TIMELY_ITERATION_MILLIS = 4 * INTERVAL_MILLIS;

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
  private volatile long heartbeatDeadlineMillis;

  /** {@code heartbeatSender} receives the time at which the stall began. */
  StallWatchdog(Clock clock, LongConsumer heartbeatSender) {
    this.clock = clock;
    this.heartbeatSender = heartbeatSender;
    lastProgressMillis = clock.getMonotonicMillis();
    heartbeatDeadlineMillis = lastProgressMillis + MAX_STALL_MILLIS;
  }

  void startThread() {
    TaskErrors.schedulePeriodicTask(timer, INTERVAL_MILLIS, INTERVAL_MILLIS, this::checkProgress);
  }

  /** Reports that the protocol thread has finished an iteration. */
  void recordProgress() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis - lastProgressMillis <= MAX_TIMELY_ITERATION_MILLIS) {
      heartbeatDeadlineMillis = nowMillis + MAX_STALL_MILLIS;
    }
    lastProgressMillis = nowMillis;
  }

  void checkProgress() {
    long stallStartMillis = lastProgressMillis;
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis - stallStartMillis >= INTERVAL_MILLIS && nowMillis <= heartbeatDeadlineMillis) {
      heartbeatSender.accept(stallStartMillis);
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
