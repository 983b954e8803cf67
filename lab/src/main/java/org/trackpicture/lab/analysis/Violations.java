package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.trackpicture.lab.history.ViolationKind;

/** Counts violations by kind, and keeps the earliest few of each. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_KIND = 10;
  private static final Comparator<Example> TIME_ORDER = Comparator.comparingInt(Example::atMillis);

  /** One violation, at {@code atMillis} since the start of the run. */
  public record Example(int atMillis, ViolationKind kind, String detail) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "%.3f s: %s (promise %d): %s",
          atMillis / 1000.0,
          kind,
          kind.promiseNumber,
          detail);
    }
  }

  private final Map<ViolationKind, Long> counts = new EnumMap<>(ViolationKind.class);
  private final Map<ViolationKind, List<Example>> examples = new EnumMap<>(ViolationKind.class);

  private final List<String> excusedStalls = new ArrayList<>();

  /** Records a stall of over 5 s that is no violation, with the reason. */
  synchronized void addExcusedStall(String description) {
    excusedStalls.add(description);
  }

  public synchronized List<String> getExcusedStalls() {
    return excusedStalls.stream().sorted().toList();
  }

  void addViolation(int atMillis, ViolationKind kind, Supplier<String> detail) {
    addViolation(atMillis, kind, 1, detail);
  }

  synchronized void addViolation(
      int atMillis, ViolationKind kind, long count, Supplier<String> detail) {
    counts.merge(kind, count, Long::sum);
    List<Example> kept = examples.computeIfAbsent(kind, key -> new ArrayList<>());
    if (kept.size() == MAX_EXAMPLES_PER_KIND && atMillis < kept.get(kept.size() - 1).atMillis()) {
      kept.remove(kept.size() - 1);
    }
    if (kept.size() < MAX_EXAMPLES_PER_KIND) {
      kept.add(new Example(atMillis, kind, detail.get()));
      kept.sort(TIME_ORDER);
    }
  }

  public synchronized long getCount() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized Map<ViolationKind, Long> getCountsByKind() {
    return new EnumMap<>(counts);
  }

  public synchronized List<Example> getExamples() {
    return examples.values().stream().flatMap(List::stream).sorted(TIME_ORDER).toList();
  }
}
