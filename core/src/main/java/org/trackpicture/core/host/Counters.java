package org.trackpicture.core.host;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Monotonic event counts by snake-case name. The server exports each as a metric. */
public final class Counters {
  private final Map<String, Counter> countersByName = new HashMap<>();

  /** One count. Hot paths keep the instance to avoid a lookup. */
  public static final class Counter {
    private long value;

    public void add(long amount) {
      value += amount;
    }
  }

  public Counter getCounter(String name) {
    return countersByName.computeIfAbsent(name, unused -> new Counter());
  }

  public void incrementCounter(String name) {
    getCounter(name).add(1);
  }

  public Map<String, Long> getSnapshot() {
    Map<String, Long> snapshot = new TreeMap<>();
    countersByName.forEach((name, counter) -> snapshot.put(name, counter.value));
    return Collections.unmodifiableMap(snapshot);
  }
}
