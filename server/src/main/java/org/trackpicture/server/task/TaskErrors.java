package org.trackpicture.server.task;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles the unexpected errors that an executor would store in a future which nobody reads.
 * Outside input can cause them, so one ends the process only if it has ended an event loop.
 */
public final class TaskErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskErrors.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Map<Class<?>, Long> LOG_NANOS_BY_ERROR_CLASS = new HashMap<>();

  private TaskErrors() {}

  /** Unlike {@code scheduleWithFixedDelay}, this continues after a run that has failed. */
  public static void schedulePeriodicTask(
      ScheduledExecutorService executor, long initialDelayMillis, long delayMillis, Runnable task) {
    var unused =
        executor.scheduleWithFixedDelay(
            () -> runTask(task), initialDelayMillis, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code task}, and logs what it throws. */
  public static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error error) {
      logError(error);
    }
  }

  /** Logs at most one error of each class in 10 s. */
  public static synchronized void logError(Throwable error) {
    long nowNanos = System.nanoTime();
    Long lastNanos = LOG_NANOS_BY_ERROR_CLASS.get(error.getClass());
    if (lastNanos == null || nowNanos - lastNanos >= LOG_INTERVAL_NANOS) {
      LOG_NANOS_BY_ERROR_CLASS.put(error.getClass(), nowNanos);
      LOGGER.error("internal error in thread {}", Thread.currentThread().getName(), error);
    }
  }

  /** Passes an error that ends a loop of {@code group} to the handler of uncaught exceptions. */
  public static EventLoopGroup superviseEventLoops(EventLoopGroup group) {
    for (EventExecutor eventLoop : group) {
      eventLoop
          .terminationFuture()
          .addListener(
              termination -> {
                if (!termination.isSuccess()) {
                  Thread thread = Thread.currentThread();
                  thread
                      .getUncaughtExceptionHandler()
                      .uncaughtException(thread, termination.cause());
                }
              });
    }
    return group;
  }
}
