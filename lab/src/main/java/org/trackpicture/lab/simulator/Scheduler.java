package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run in time order, and in scheduling order at equal times. */
final class Scheduler {
  /** The true Unix time at which every simulation starts. */
  private static final long START_WALL_MILLIS = 1_800_000_000_000L;

  private record Event(long timeMicros, boolean isConcurrent, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      if (timeMicros != other.timeMicros) return Long.compare(timeMicros, other.timeMicros);
      return isConcurrent != other.isConcurrent
          ? Boolean.compare(isConcurrent, other.isConcurrent)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();

  @SuppressWarnings("ThreadLocalUsage") // Each value is removed when its event ends.
  private final ThreadLocal<List<Runnable>> deferredEffects = new ThreadLocal<>();

  private boolean defersEffects;
  private long nowMicros;
  private long scheduledCount;

  long getMicros() {
    return nowMicros;
  }

  long getMillis() {
    return nowMicros / 1000;
  }

  long getTrueWallMillis() {
    return START_WALL_MILLIS + getMillis();
  }

  long getEventCount() {
    return scheduledCount - events.size();
  }

  void scheduleAtMicros(long timeMicros, Runnable action) {
    applyEffect(() -> events.add(new Event(timeMicros, false, scheduledCount++, action)));
  }

  /**
   * Schedules an action that runs after the other events of its time, together with the concurrent
   * ones, on the threads of the caller's fork-join pool. It may change shared state only through
   * {@link #applyEffect}, so the run does not depend on the number of threads.
   */
  void scheduleConcurrent(long timeMicros, Runnable action) {
    applyEffect(() -> events.add(new Event(timeMicros, true, scheduledCount++, action)));
  }

  /** Runs {@code effect} now or, from a concurrent action, when all of those have ended. */
  void applyEffect(Runnable effect) {
    if (defersEffects) Objects.requireNonNull(deferredEffects.get()).add(effect);
    else effect.run();
  }

  void scheduleAfterMillis(long delayMillis, Runnable action) {
    scheduleAtMicros(nowMicros + delayMillis * 1000, action);
  }

  void runForMillis(long durationMillis) {
    long endMicros = nowMicros + durationMillis * 1000;
    while (!events.isEmpty() && events.element().timeMicros <= endMicros) {
      Event event = events.remove();
      nowMicros = event.timeMicros;
      if (event.isConcurrent) runConcurrentEvents(event);
      else event.action.run();
    }
    nowMicros = endMicros;
  }

  /**
   * Tests {@code condition} every {@code stepMillis}; returns false after {@code timeoutMillis}.
   */
  boolean runUntil(BooleanSupplier condition, long stepMillis, long timeoutMillis) {
    long deadlineMillis = getMillis() + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (getMillis() >= deadlineMillis) return false;
      runForMillis(stepMillis);
    }
    return true;
  }

  private void runConcurrentEvents(Event first) {
    List<Event> group = new ArrayList<>(List.of(first));
    while (!events.isEmpty() && events.element().timeMicros == nowMicros)
      group.add(events.remove());
    defersEffects = true;
    List<List<Runnable>> effectsByEvent = group.parallelStream().map(this::collectEffects).toList();
    defersEffects = false;
    effectsByEvent.forEach(effects -> effects.forEach(Runnable::run));
  }

  private List<Runnable> collectEffects(Event event) {
    List<Runnable> effects = new ArrayList<>();
    deferredEffects.set(effects);
    event.action.run();
    deferredEffects.remove();
    return effects;
  }
}
