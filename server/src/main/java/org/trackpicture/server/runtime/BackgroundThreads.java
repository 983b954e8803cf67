package org.trackpicture.server.runtime;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.trackpicture.core.host.Background;

/** Runs the protocol thread's long computations, and queues their completions for it. */
final class BackgroundThreads implements Background, AutoCloseable {
  /**
   * One large shard has up to three computations at once, and must not delay another's takeover.
   */
  private static final int THREAD_COUNT = 4;

  private final ExecutorService executor =
      Executors.newFixedThreadPool(THREAD_COUNT, task -> new Thread(task, "protocol-background"));

  /** Holds at most one completion per {@code TaskQueue}. */
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();

  private BooleanSupplier isParallel = () -> false;

  @Override
  public void runTask(Runnable computation, Runnable onCompletion) {
    Thread protocolThread = Thread.currentThread();
    executor.execute(
        () -> {
          computation.run();
          completions.add(onCompletion);
          LockSupport.unpark(protocolThread);
        });
  }

  void setParallelCondition(BooleanSupplier condition) {
    isParallel = condition;
  }

  @Override
  public void runInParallel(List<? extends Runnable> tasks) {
    (isParallel.getAsBoolean() ? tasks.parallelStream() : tasks.stream()).forEach(Runnable::run);
  }

  /** Runs the completions that are queued now. Only the protocol thread calls it. */
  void runCompletions() {
    for (int count = completions.size(); count > 0; count--) {
      completions.remove().run();
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
