package org.trackpicture.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.host.Clock;

/**
 * Detects that the process gets far less processor time than it needs, and then reserves that time
 * for the HTTP event loops, because no deadline helps a thread that is not scheduled. Thread
 * priorities cannot do that under a control group's quota. A post that is merely busy, also with a
 * flood of requests, uses more processor time and never counts as starved. Thread-safe.
 * journal/bug-processor-overload.md has the measurements.
 */
final class StarvationMonitor {
  private static final long SAMPLE_INTERVAL_MILLIS = 300;

  private static final Logger LOGGER = LoggerFactory.getLogger(StarvationMonitor.class);
  private static final double MAX_STARVED_CORES = 0.15;

  /** Above the protocol thread's longest period. */
  private static final long MIN_STARVED_ITERATION_MILLIS = 30;

  /** A pause of the process looks like one such sample. */
  private static final int MIN_STARVED_SAMPLE_COUNT = 2;

  private static final long MAX_EVENT_LOOP_DELAY_MILLIS = 150;
  private static final long YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Clock clock;
  private final LongSupplier processorMillis;
  private volatile LongSupplier eventLoopDelayMillis = () -> 0;
  private volatile long iterationCount;
  private volatile int starvedSampleCount;
  private long starvedSinceMillis;
  private long sampledAtMillis;
  private long sampledProcessorMillis;
  private long sampledIterationCount;

  /** {@code processorMillis} returns the processor time that all threads have used. */
  StarvationMonitor(Clock clock, LongSupplier processorMillis) {
    this.clock = clock;
    this.processorMillis = processorMillis;
    sampledAtMillis = clock.getMonotonicMillis();
    sampledProcessorMillis = processorMillis.getAsLong();
  }

  void setEventLoopDelay(LongSupplier delayMillis) {
    eventLoopDelayMillis = delayMillis;
  }

  /** Only the protocol thread calls it. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void recordIteration() {
    iterationCount++;
  }

  /** Several threads call it, since each can wait for a second until it is scheduled. */
  synchronized void takeSampleIfDue() {
    long elapsedMillis = clock.getMonotonicMillis() - sampledAtMillis;
    if (elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
      return;
    }
    long usedMillis = processorMillis.getAsLong() - sampledProcessorMillis;
    long newIterationCount = iterationCount - sampledIterationCount;
    sampledAtMillis += elapsedMillis;
    sampledProcessorMillis += usedMillis;
    sampledIterationCount += newIterationCount;
    boolean isSampleStarved =
        usedMillis < MAX_STARVED_CORES * elapsedMillis
            && newIterationCount * MIN_STARVED_ITERATION_MILLIS < elapsedMillis;
    int previousCount = starvedSampleCount;
    starvedSampleCount = isSampleStarved ? previousCount + 1 : 0;
    if (previousCount < MIN_STARVED_SAMPLE_COUNT) {
      starvedSinceMillis = sampledAtMillis;
    } else if (!isSampleStarved) {
      // The first message of a kind can take the processor time of a whole starved second.
      LOGGER.warn(
          "the post lacked processor time for {} ms, and refused requests early",
          sampledAtMillis - starvedSinceMillis);
    }
  }

  boolean isStarved() {
    return starvedSampleCount >= MIN_STARVED_SAMPLE_COUNT;
  }

  /** Returns whether a thread that sends no results must leave the processor to the event loops. */
  boolean mustYield() {
    return isStarved() && eventLoopDelayMillis.getAsLong() > MAX_EVENT_LOOP_DELAY_MILLIS;
  }

  /** Blocks while {@link #mustYield} holds. Closed event loops must report no delay. */
  void yieldToEventLoops() {
    while (mustYield()) {
      LockSupport.parkNanos(YIELD_NANOS);
    }
  }
}
