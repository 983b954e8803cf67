package org.trackpicture.server.access;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.trackpicture.server.collection.LruMap;

/** A token bucket per key. Thread-safe. */
public final class RateLimiter {

  /** Above this count the least recently used key is forgotten, which refills its bucket. */
  static final int MAX_KEY_COUNT = 10_000;

  private final int eventsPerSecond;
  private final long intervalNanos;
  private final int burstSeconds;
  private final LongSupplier nanoClock;

  /** The time at which each bucket is full again. */
  private final Map<Object, Long> refillNanosByKey = new LruMap<>(MAX_KEY_COUNT);

  /** A full bucket holds the events of {@code burstSeconds}. */
  public RateLimiter(int eventsPerSecond, int burstSeconds, LongSupplier nanoClock) {
    this.burstSeconds = burstSeconds;
    this.eventsPerSecond = eventsPerSecond;
    this.nanoClock = nanoClock;
    intervalNanos = TimeUnit.SECONDS.toNanos(1) / eventsPerSecond;
  }

  public int getEventsPerSecond() {
    return eventsPerSecond;
  }

  /** Returns whether one more event of {@code key} would exceed the limit. */
  public synchronized boolean isExhausted(Object key) {
    return getDeficitNanos(key, nanoClock.getAsLong()) + intervalNanos
        > TimeUnit.SECONDS.toNanos(burstSeconds);
  }

  /**
   * Records one event of {@code key} unless it would exceed the limit, and returns whether it did.
   */
  public synchronized boolean admitEvent(Object key) {
    if (isExhausted(key)) {
      return false;
    }
    recordEvent(key);
    return true;
  }

  public synchronized void recordEvent(Object key) {
    long nowNanos = nanoClock.getAsLong();
    refillNanosByKey.put(key, nowNanos + getDeficitNanos(key, nowNanos) + intervalNanos);
  }

  synchronized void refundEvent(Object key) {
    refillNanosByKey.computeIfPresent(key, (unused, refillNanos) -> refillNanos - intervalNanos);
  }

  private long getDeficitNanos(Object key, long nowNanos) {
    return Math.max(0, refillNanosByKey.getOrDefault(key, nowNanos) - nowNanos);
  }
}
