package org.trackpicture.server.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.trackpicture.core.host.Background;

/** Runs the protocol thread's long computations, and queues their completions for it. */
final class BackgroundThreads implements Background, AutoCloseable {
  /**
   * One large shard has up to three computations at once, and must not delay another's takeover.
   */
  private static final int THREAD_COUNT = 4;

  private static final int DECODER_COUNT = 3;

  private final ExecutorService executor =
      Executors.newFixedThreadPool(THREAD_COUNT, task -> new Thread(task, "protocol-background"));

  /** Each decodes about a million updates a second. Their callers bound the queue. */
  private final ExecutorService decoders =
      Executors.newFixedThreadPool(DECODER_COUNT, task -> new Thread(task, "protocol-decoder"));

  /** Holds at most one completion per {@code TaskQueue}. */
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();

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

  @Override
  public Computation startComputation(Runnable work) {
    FutureTask<?> task = new FutureTask<>(work, null);
    decoders.execute(task);
    return new Computation() {
      @Override
      public boolean isReady() {
        return task.isDone();
      }

      @Override
      public void join() {
        // This does nothing if another thread has begun the task.
        task.run();
        try {
          task.get();
        } catch (ExecutionException | InterruptedException exception) {
          throw new IllegalStateException("a computation of the protocol failed", exception);
        }
      }
    };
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
    decoders.shutdownNow();
  }
}
