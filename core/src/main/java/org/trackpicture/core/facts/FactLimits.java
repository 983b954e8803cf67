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

  // What each alias adds to the limits.
  private static final int SOURCES_PER_ALIAS = 2;
  private static final int EVENTS_PER_ALIAS = 4;

  private FactLimits() {}

  /**
   * Evicts what belongs to separated ids and earlier objects, the oldest sources and events that
   * the view does not need, and unshown details.
   */
  public static TrackFacts limitFacts(TrackFacts unlimited, ClusterSettings settings) {
    TrackFacts facts =
        SharedDecisions.confineClearings(MergedFacts.removeSeparated(limitMerges(unlimited)));
    facts = LegacyRules.markCancelledAlerts(InheritedMarks.keepMarks(unlimited, facts, settings));
    // A tombstone keeps its last values.
    if (!facts.drops().isEmpty() && TrackView.computeView(facts, settings).isLive()) {
      facts = IdReuse.removeEarlierClaims(facts);
    }
    if (facts.sources().size() <= MAX_SOURCE_COUNT && facts.events().isEmpty()) {
      return facts;
    }
    return evictFacts(removeRepeatedAlerts(facts), settings);
  }

  /**
   * An API client's repetition replaces its alert. A feed's earlier ones stay, because only their
   * receipts tell a late copy from a new alert of a clock that has stepped back.
   */
  private static TrackFacts removeRepeatedAlerts(TrackFacts facts) {
    List<Event> events = facts.events();
    List<Event> liveAlerts = new AlertOrder(facts).getLiveAlerts();
    return facts
        .selectEvents(
            event -> event.receipts().lastFeedMillis() != 0 || !isRepeated(event, liveAlerts))
        .mapEvents(
            event -> hasEndedRepetition(event, events, liveAlerts) ? event.toExpired() : event);
  }

  /** An alert ends with its repetition, even if a late retry or a separation adds it again. */
  private static boolean hasEndedRepetition(
      Event alert, List<Event> events, List<Event> liveAlerts) {
    return liveAlerts.contains(alert)
        && events.stream()
            .filter(later -> later.repeatsAlert(alert) && !liveAlerts.contains(later))
            .anyMatch(later -> later.isExpired() || alert.receipts().lastFeedMillis() == 0);
  }

  private static boolean isRepeated(Event event, List<Event> events) {
    return events.stream().anyMatch(later -> later.repeatsAlert(event));
  }

  private static TrackFacts evictFacts(TrackFacts facts, ClusterSettings settings) {
    TrackView view = TrackView.computeView(facts, settings);
    Predicate<TrackFacts> keepsView =
        smaller -> TrackView.computeView(smaller, settings).equals(view);
    int aliasCount =
        (int)
            facts.merges().stream()
                .filter(merge -> !merge.aliasId().isEmpty() && merge.holdsFacts())
                .count();
    TrackFacts limited = facts;
    Comparator<SourceFacts> sourceOrder =
        Comparator.comparingLong(SourceFacts::getLastActiveMillis);
    while (limited.sources().size()
        > Math.min(2 * MAX_SOURCE_COUNT, MAX_SOURCE_COUNT + SOURCES_PER_ALIAS * aliasCount)) {
      limited = evictOne(limited.sources(), sourceOrder, limited::withSources, keepsView);
    }
    int maxEventCount = MAX_EVENT_COUNT + EVENTS_PER_ALIAS * aliasCount;
    if (limited.events().size() > maxEventCount) {
      limited = evictEvents(limited, maxEventCount, view, keepsView);
    }
    // Each source's alert can become the shown one.
    List<Event> events = limited.events();
    List<Event> liveAlerts = new AlertOrder(limited).getLiveAlerts();
    return limited.mapEvents(
        event ->
            needsDetail(event, events, view)
                    || (liveAlerts.contains(event) && isNewestOfSource(event, liveAlerts))
                ? event
                : event.withDetail(""));
  }

  /** An ended alert can return, so the newest one of each kind keeps its detail too. */
  static boolean needsDetail(Event event, List<Event> events, TrackView view) {
    return isShown(event, view) || isNewestOfKind(event, events);
  }

  /**
   * What its own source has repeated goes first, and an alert that has not ended last. Before that
   * come the ended alerts of aliases, because an alias's tombstone would raise them again, and each
   * kind's last cancellation, whose repetition would otherwise question a later alert.
   */
  private static TrackFacts evictEvents(
      TrackFacts facts, int maxCount, TrackView view, Predicate<TrackFacts> keepsView) {
    List<Event> events = facts.events();
    List<Event> liveAlerts = new AlertOrder(facts).getLiveAlerts();
    // Evicting a removal before the alerts that it has ended would raise them again.
    Predicate<TrackFacts> keepsAlerts =
        keepsView.and(smaller -> liveAlerts.containsAll(new AlertOrder(smaller).getLiveAlerts()));
    Comparator<Event> order =
        Comparator.<Event, Boolean>comparing(event -> isShown(event, view))
            .thenComparing(event -> liveAlerts.contains(event) && !isRepeated(event, events))
            .thenComparing(event -> isNewestOfSource(event, events))
            .thenComparing(
                event ->
                    event.isAlert()
                        ? !event.key().scope().trackId().isEmpty()
                            && isNewestOfSource(event, events)
                        : event.key().type() == Event.Type.CANCELLATION
                            && event.key().kind() != null
                            && isNewestOfKind(event, events))
            .thenComparingLong(event -> event.receipts().getLastMillis());
    TrackFacts limited = facts;
    while (limited.events().size() > maxCount) {
      limited = evictOne(limited.events(), order, limited::withEvents, keepsAlerts);
    }
    return limited;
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
  private static boolean isNewestOfKind(Event event, List<Event> events) {
    return findNewerEvents(event, events).findAny().isEmpty();
  }

  /** Each source counts by itself, because its removal ends only its own alerts. */
  static boolean isNewestOfSource(Event event, List<Event> events) {
    return findNewerEvents(event, events)
        .filter(newer -> newer.getReach() == event.getReach())
        .noneMatch(newer -> newer.sources().containsAll(event.sources()));
  }

  private static Stream<Event> findNewerEvents(Event event, List<Event> events) {
    return events.stream()
        .filter(other -> other.key().type() == event.key().type())
        .filter(other -> other.key().kind() == event.key().kind())
        .filter(other -> other.key().scope().equals(event.key().scope()))
        .filter(other -> Event.KEY_ORDER.compare(other, event) > 0);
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
