package org.trackpicture.lab.simulator;

import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Runs a range of seeds on several threads. */
public final class SeedRunner {
  private SeedRunner() {}

  /** Runs the seeds and passes each outcome to {@code onOutcome}, one call at a time. */
  public static void runSeeds(
      LongFunction<Simulation.Outcome> simulation,
      long firstSeed,
      long seedCount,
      int threadCount,
      Consumer<Simulation.Outcome> onOutcome)
      throws InterruptedException {
    AtomicLong nextIndex = new AtomicLong();
    Object outcomeLock = new Object();
    Callable<Boolean> worker =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < seedCount;
              index = nextIndex.getAndIncrement()) {
            Simulation.Outcome outcome = simulation.apply(firstSeed + index);
            synchronized (outcomeLock) {
              onOutcome.accept(outcome);
            }
          }
          return true;
        };
    ForkJoinPool pool = new ForkJoinPool(threadCount);
    try {
      for (Future<Boolean> result : pool.invokeAll(Collections.nCopies(threadCount, worker)))
        result.get();
    } catch (ExecutionException failure) {
      throw new IllegalStateException("a simulator thread failed", failure.getCause());
    } finally {
      pool.shutdownNow();
    }
  }
}
