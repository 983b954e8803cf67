package org.trackpicture.server.task;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Repeats a task on a daemon thread of its own until it is closed. */
public final class PeriodicTask implements AutoCloseable {
  private final ScheduledExecutorService executor;

  public PeriodicTask(String threadName, long intervalMillis, Runnable task) {
    executor =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory(threadName, true));
    TaskErrors.schedulePeriodicTask(executor, intervalMillis, intervalMillis, task);
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
