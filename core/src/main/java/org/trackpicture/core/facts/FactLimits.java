package org.trackpicture.core.facts;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterSettings;

/** Bounds a track's facts. Within a cluster only the owner applies it, and logs the result. */
public final class FactLimits {
  static final int MAX_SOURCE_COUNT = 32;
  static final int MAX_EVENT_COUNT = 32;
  static final int MAX_MERGE_COUNT = 32;

  private FactLimits() {}

  /** Evicts the oldest sources and events that the view does not need, and unshown details. */
  public static TrackFacts limitFacts(TrackFacts unlimited, ClusterSettings settings) {
    TrackFacts facts = MergedFacts.removeSeparated(limitMerges(unlimited), settings.precision());
    if (facts.sources().size() <= MAX_SOURCE_COUNT && facts.events().isEmpty()) {
      return facts;
    }
    TrackView view = TrackView.computeView(facts, settings);
    Predicate<TrackFacts> keepsView =
        smaller -> TrackView.computeView(smaller, settings).equals(view);
    TrackFacts limited = facts;
    Comparator<SourceFacts> sourceOrder =
        Comparator.comparingLong(SourceFacts::getLastActiveMillis);
    while (limited.sources().size() > MAX_SOURCE_COUNT) {
      limited = evictOne(limited.sources(), sourceOrder, limited::withSources, keepsView);
    }
    // Evicting a removal before the alerts that it has ended would raise them again.
    Comparator<Event> eventOrder =
        Comparator.<Event, Boolean>comparing(event -> isShown(event, view))
            .thenComparing(
                event -> !facts.merges().isEmpty() && isNewestOfKind(event, facts.events()))
            .thenComparingLong(event -> event.receipts().getLastMillis());
    while (limited.events().size() > MAX_EVENT_COUNT) {
      limited = evictOne(limited.events(), eventOrder, limited::withEvents, keepsView);
    }
    // An ended alert can return, so the newest one of each kind keeps its detail too.
    List<Event> events = limited.events();
    return limited.mapEvents(
        event ->
            isShown(event, view) || isNewestOfKind(event, events) ? event : event.withDetail(""));
  }

  /** The oldest separations go first, and those of operators last. */
  private static TrackFacts limitMerges(TrackFacts facts) {
    if (facts.merges().size() <= MAX_MERGE_COUNT) {
      return facts;
    }
    Comparator<MergeState> order =
        Comparator.comparing(MergeState::phase)
            .thenComparing(merge -> !merge.isSeparatedByOperator())
            .thenComparingLong(merge -> -merge.startedAtMillis());
    Stream<MergeState> kept = facts.merges().stream().sorted(order).limit(MAX_MERGE_COUNT);
    return facts.withMerges(kept.sorted(MergeState.KEY_ORDER).toList());
  }

  static boolean isShown(Event event, TrackView view) {
    return event.isAlert()
        && view.alerts().stream()
            .filter(alert -> alert.kind() == event.key().kind())
            .anyMatch(alert -> alert.statedAtMillis() == event.getStatedAtMillis());
  }

  /** Each id counts by itself, because a separation shows its own alerts again. */
  static boolean isNewestOfKind(Event event, List<Event> events) {
    return events.stream()
        .filter(other -> other.key().type() == event.key().type())
        .filter(other -> other.key().kind() == event.key().kind())
        .filter(other -> other.key().scope().equals(event.key().scope()))
        .noneMatch(other -> Event.KEY_ORDER.compare(other, event) > 0);
  }

  /** Removes the first element in {@code order} whose removal keeps the view, or else the first. */
  private static <T> TrackFacts evictOne(
      List<T> elements,
      Comparator<T> order,
      Function<List<T>, TrackFacts> createFacts,
      Predicate<TrackFacts> keepsView) {
    Function<T, TrackFacts> removeElement =
        evicted ->
            createFacts.apply(
                elements.stream().filter(element -> !element.equals(evicted)).toList());
    return elements.stream()
        .sorted(order)
        .map(removeElement)
        .filter(keepsView)
        .findFirst()
        .orElseGet(() -> removeElement.apply(Collections.min(elements, order)));
  }
}
