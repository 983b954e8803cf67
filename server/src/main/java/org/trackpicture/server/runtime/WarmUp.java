package org.trackpicture.server.runtime;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import javax.management.JMException;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.task.ThreadPriorities;

/**
 * Makes the JVM load and compile the hot paths of a post with an empty picture, which would
 * otherwise fail its first seconds of load. It runs a {@link WarmUpCluster} inside the process,
 * because compiled code is valid only for the classes that it has seen. journal/cold-start.md has
 * the measurements.
 */
final class WarmUp implements AutoCloseable {
  static final String DIRECTORY_NAME = "warm-up";

  /** A smaller cluster seldom starts under a load that would repay the processor time. */
  private static final int MIN_POST_COUNT = 12;

  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** The compilers need 25 s on two free cores, and three times that where posts share them. */
  private static final long MAX_DURATION_MILLIS = 85_000;

  private static final long IDLE_MILLIS = 1_500;
  private static final long THREAD_EXIT_TIMEOUT_MILLIS = 2_000;
  private static final long THREAD_POLL_NANOS = 50_000_000;

  /** A post that shows more updates a second is warmed by its real load. */
  private static final long MAX_IDLE_STEP_COUNT = 500;

  /** The warm-up has then passed a takeover. */
  private static final long MIN_STEP_COUNT = 60_000;

  /** The compilers have caught up once they work for less than a third of such an interval. */
  private static final long COMPILER_SAMPLE_MILLIS = 2_000;

  /** An error of these threads must not end the real post. */
  private static final class Threads extends ThreadGroup {
    private volatile boolean hasFailed;

    private Threads() {
      super("warm-up");
      setMaxPriority(ThreadPriorities.WARM_UP);
    }

    @Override
    public void uncaughtException(Thread thread, Throwable error) {
      hasFailed = true;
    }
  }

  private volatile boolean isClosed;
  private long sampledAtMillis;
  private long sampledCompilationMillis;

  /** Returns whether the calling thread belongs to a warm-up, whose log would only mislead. */
  static boolean ownsCurrentThread() {
    return Thread.currentThread().getThreadGroup() instanceof Threads;
  }

  void startThread(PostServer server, Path directory) {
    PostStatus status = server.getStatus();
    boolean isNeeded = status.roster().posts().size() >= MIN_POST_COUNT;
    // A new cluster has no users yet, so its clients can wait for compiled code.
    server.setWarmingUp(isNeeded && status.roster().history().isNone());
    Thread thread = new Thread(() -> warmUpIfIdle(server, directory, isNeeded), "warm-up");
    thread.setDaemon(true);
    thread.start();
  }

  private void warmUpIfIdle(PostServer server, Path directory, boolean isNeeded) {
    try {
      // A process that ended during its warm-up has left this.
      IoUtil.delete(directory.toFile(), true);
      if (isNeeded && awaitIdlePost(server)) {
        long startNanos = System.nanoTime();
        long stepCount =
            runCluster(directory, count -> isOver(server, count, getElapsedMillis(startNanos)));
        // The first load would otherwise pay for that garbage. A full collection of a picture is
        // slow.
        if (server.getStepCount() == 0) {
          HeapSizer.compactHeap();
        }
        LOGGER.info(
            "warmed up the code with {} synthetic updates in {} ms",
            stepCount,
            getElapsedMillis(startNanos));
      }
    } catch (InterruptedException | JMException | RuntimeException exception) {
      LOGGER.warn("the warm-up failed, so a start under load is slower: {}", exception.toString());
    } finally {
      server.setWarmingUp(false);
    }
  }

  private static long getElapsedMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private boolean isOver(PostServer server, long syntheticStepCount, long elapsedMillis) {
    return isClosed
        || elapsedMillis >= MAX_DURATION_MILLIS
        || server.getStepCount() > MAX_IDLE_STEP_COUNT * (1 + elapsedMillis / 1000)
        || (areCompilersIdle(elapsedMillis) && syntheticStepCount >= MIN_STEP_COUNT);
  }

  private boolean areCompilersIdle(long elapsedMillis) {
    long intervalMillis = elapsedMillis - sampledAtMillis;
    if (intervalMillis < COMPILER_SAMPLE_MILLIS) {
      return false;
    }
    long busyMillis =
        ManagementFactory.getCompilationMXBean().getTotalCompilationTime()
            - sampledCompilationMillis;
    sampledAtMillis = elapsedMillis;
    sampledCompilationMillis += busyMillis;
    return 3 * busyMillis < intervalMillis;
  }

  /** A post that is catching up cannot yet tell whether the cluster has a load. */
  private boolean awaitIdlePost(PostServer server) throws InterruptedException {
    PostStatus status;
    do {
      status = server.getStatus();
      Thread.sleep(IDLE_MILLIS);
    } while (!isClosed && (isCatchingUp(status) || isCatchingUp(server.getStatus())));
    return !isClosed && server.getStepCount() <= MAX_IDLE_STEP_COUNT;
  }

  private static boolean isCatchingUp(PostStatus status) {
    return !status.picture().caughtUp()
        && status.shards().stream().anyMatch(shard -> shard.grant() != null);
  }

  /**
   * Runs the cluster until {@code isOver} accepts the number of shown updates, and returns that.
   */
  static long runCluster(Path directory, LongPredicate isOver) {
    Threads threads = new Threads();
    // The JDK's one timer thread inherits the group and priority of the first caller.
    CompletableFuture<?> unused =
        new CompletableFuture<>().completeOnTimeout(true, 0, TimeUnit.MILLISECONDS);
    CompletableFuture<Long> stepCount = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            stepCount.complete(
                WarmUpCluster.runCluster(
                    directory, count -> threads.hasFailed || isOver.test(count)));
          } catch (IOException | InterruptedException | RuntimeException | Error exception) {
            stepCount.completeExceptionally(exception);
          }
        };
    new Thread(threads, task, "warm-up-cluster").start();
    long finalStepCount = stepCount.join();
    // A thread that has yet to end would keep all posts' memory beyond the full collection.
    long endNanos = System.nanoTime();
    while (threads.activeCount() > 0 && getElapsedMillis(endNanos) < THREAD_EXIT_TIMEOUT_MILLIS) {
      LockSupport.parkNanos(THREAD_POLL_NANOS);
    }
    return finalStepCount;
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
