package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.TrackState;

/**
 * Who has stated what about one track, and when. {@link #joinFacts} is commutative, associative and
 * idempotent, so no order of arrival changes the {@link TrackView}. Each list is sorted by the key
 * of its elements. Immutable.
 */
public record TrackFacts(
    @Nullable Position position,
    List<SourceFacts> sources,
    List<Amendments> amendments,
    List<Drop> drops,
    List<Event> events,
    List<MergeState> merges) {
  public static final TrackFacts NONE =
      new TrackFacts(null, List.of(), List.of(), List.of(), List.of(), List.of());

  /** The source of all manual entries, so that each operator can correct another's. */
  public static final String MANUAL_ENTRY = "manual entry";

  static TrackFacts ofSource(String source, long lastReportAtMillis, List<Claim> claims) {
    return NONE.withSources(
        List.of(new SourceFacts(Scope.ofSource(source), source, lastReportAtMillis, claims)));
  }

  /** Returns a lower bound of the facts behind {@code version}, whose view is that version's. */
  public static TrackFacts deriveFacts(TrackState version, ClusterSettings settings) {
    return version.attributes().facts().expandFacts(version, settings.precision(), false);
  }

  public TrackFacts joinFacts(TrackFacts other) {
    return new TrackFacts(
        Position.joinPositions(position, other.position),
        joinLists(sources, other.sources, SourceFacts.KEY_ORDER, SourceFacts::joinSource),
        joinLists(amendments, other.amendments, Amendments.KEY_ORDER, Amendments::joinAmendments),
        joinLists(drops, other.drops, Drop.KEY_ORDER, Drop::joinDrop),
        joinLists(events, other.events, Event.KEY_ORDER, Event::joinEvent),
        joinLists(merges, other.merges, MergeState.KEY_ORDER, MergeState::joinMerge));
  }

  /**
   * Merges two lists that are sorted by {@code keyOrder}, and joins the elements with equal keys.
   */
  static <T> List<T> joinLists(
      List<T> first, List<T> second, Comparator<T> keyOrder, BinaryOperator<T> join) {
    if (first.isEmpty() || second.isEmpty()) {
      return first.isEmpty() ? second : first;
    }
    List<T> joined = new ArrayList<>(first.size() + second.size());
    int firstIndex = 0;
    int secondIndex = 0;
    while (firstIndex < first.size() && secondIndex < second.size()) {
      int order = keyOrder.compare(first.get(firstIndex), second.get(secondIndex));
      joined.add(
          order == 0
              ? join.apply(first.get(firstIndex++), second.get(secondIndex++))
              : order < 0 ? first.get(firstIndex++) : second.get(secondIndex++));
    }
    joined.addAll(first.subList(firstIndex, first.size()));
    joined.addAll(second.subList(secondIndex, second.size()));
    return List.copyOf(joined);
  }

  public @Nullable SourceFacts findSource(String source) {
    for (int index = 0; index < sources.size(); index++) {
      SourceFacts facts = sources.get(index);
      if (facts.source().equals(source)) {
        return facts;
      }
    }
    return null;
  }

  @Nullable Claim findClaim(String source, Field field) {
    SourceFacts facts = findSource(source);
    return facts == null ? null : facts.findClaim(field);
  }

  boolean containsEvent(Event.Key key) {
    return events.stream().anyMatch(event -> event.key().equals(key));
  }

  /** Returns the time of the latest report or manual entry, or 0. */
  public long getLastReportMillis() {
    long timeMillis = 0;
    for (int index = 0; index < sources.size(); index++) {
      timeMillis = Math.max(timeMillis, sources.get(index).lastReportAtMillis());
    }
    return timeMillis;
  }

  /** Returns the time of the latest report or manual entry of {@code source}, or 0. */
  long getLastReportMillis(String source) {
    SourceFacts facts = findSource(source);
    return facts == null ? 0 : facts.lastReportAtMillis();
  }

  /** Returns the time of the latest manual entry for any id of the track, or 0. */
  long getLastEntryMillis() {
    return sources.stream()
        .filter(SourceFacts::isManual)
        .mapToLong(SourceFacts::lastReportAtMillis)
        .reduce(0, Math::max);
  }

  /** Returns the time of the latest report or claim, or 0. */
  public long getLastActiveMillis() {
    return sources.stream().mapToLong(SourceFacts::getLastActiveMillis).reduce(0, Math::max);
  }

  /** Returns the time up to which the reports and claims of {@code scope} are dropped, or 0. */
  public long getDroppedAtMillis(Scope scope) {
    if (!merges.isEmpty() && !MergedFacts.isMerged(this, scope.trackId())) {
      return getLastActiveMillis();
    }
    long timeMillis = 0;
    for (int index = 0; index < drops.size(); index++) {
      Drop drop = drops.get(index);
      if (coversScope(drop, scope)
          && isInForce(drop)
          && (drop.isByOperator()
              || !scope.isFederated()
              || FederatedFacts.isRetracted(this, scope))) {
        timeMillis = Math.max(timeMillis, drop.droppedAtMillis());
      }
    }
    return timeMillis;
  }

  /**
   * Returns whether nothing was stated since the drops. A tombstone keeps its last values, and so
   * does a slow clock's alert that follows a drop.
   */
  boolean showsDroppedClaims() {
    for (int index = 0; index < sources.size(); index++) {
      SourceFacts source = sources.get(index);
      if (source.getLastActiveMillis() > getDroppedAtMillis(source.scope())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the view counts a claim of {@code scope} from {@code timeMillis}. */
  public boolean countsClaim(Scope scope, long timeMillis) {
    return timeMillis > getDroppedAtMillis(scope) || showsDroppedClaims();
  }

  public boolean isInForce(Drop drop) {
    return !drop.isDeferred() || getLastReportMillis() > drop.droppedAtMillis();
  }

  /**
   * Repeats each deferred drop that {@code filter} accepts as an ordinary one, which no later
   * deferral replaces.
   */
  TrackFacts confirmDrops(Predicate<Drop> filter) {
    return joinDrops(filter.and(Drop::isDeferred), false, this);
  }

  /**
   * Returns these facts with {@link Drop#isDeferred} set in each drop that {@code filter} accepts.
   */
  TrackFacts deferDrops(Predicate<Drop> filter) {
    return joinDrops(filter, true, withDrops(drops.stream().filter(filter.negate()).toList()));
  }

  private TrackFacts joinDrops(Predicate<Drop> filter, boolean isDeferred, TrackFacts base) {
    return drops.stream()
        .filter(filter)
        .map(drop -> drop.withDeferred(isDeferred))
        .reduce(base, TrackFacts::joinDrop, TrackFacts::joinFacts);
  }

  /**
   * A local operator's drop also covers each federate, and each alias that was merged before it.
   */
  boolean coversScope(Drop drop, Scope scope) {
    return drop.scope().equals(scope)
        || (drop.isByOperator()
            && drop.scope().equals(Scope.OWN)
            && drop.droppedAtMillis() >= MergedFacts.getMergedAtMillis(this, scope.trackId()));
  }

  /** Returns the time of the latest drop, stale mark or cancellation, or 0. */
  public long getLastRemovalMillis() {
    long timeMillis = getDroppedAtMillis(Scope.OWN);
    for (Event event : events) {
      timeMillis = event.isAlert() ? timeMillis : Math.max(timeMillis, event.untilMillis());
    }
    return timeMillis;
  }

  /** Returns false if an operator or another source has described or reported the track too. */
  public boolean belongsOnlyTo(String source) {
    Predicate<String> isSource = name -> Scope.getSourceName(name).equals(source);
    Decisions decisions = TrackView.selectAmendments(this);
    return decisions.affiliation() == null
        && decisions.label() == null
        && sources.stream()
            .filter(facts -> facts.getLastActiveMillis() > getDroppedAtMillis(facts.scope()))
            .filter(facts -> !FormerMarkings.isRecord(facts))
            .allMatch(facts -> isSource.test(facts.source()) || facts.source().isEmpty())
        && new AlertOrder(this)
            .getLiveAlerts().stream().flatMap(alert -> alert.sources().stream()).allMatch(isSource);
  }

  /**
   * Returns these facts with the end of each alert that is valid for less than {@code timeMillis}.
   */
  public TrackFacts expireAlerts(long timeMillis) {
    return mapEvents(
        event -> event.isAlert() && event.untilMillis() < timeMillis ? event.toExpired() : event);
  }

  public TrackFacts selectEvents(Predicate<Event> filter) {
    return withEvents(events.stream().filter(filter).toList());
  }

  TrackFacts mapEvents(UnaryOperator<Event> mapper) {
    return withEvents(events.stream().map(mapper).toList());
  }

  public TrackFacts joinEvent(Event event) {
    return joinFacts(NONE.withEvents(List.of(event)));
  }

  public TrackFacts joinDrop(Drop drop) {
    return joinFacts(NONE.withDrops(List.of(drop)));
  }

  public TrackFacts joinMerge(MergeState merge) {
    return joinFacts(NONE.withMerges(List.of(merge)));
  }

  public TrackFacts withPosition(@Nullable Position newPosition) {
    return new TrackFacts(newPosition, sources, amendments, drops, events, merges);
  }

  public TrackFacts withSources(List<SourceFacts> newSources) {
    return new TrackFacts(position, newSources, amendments, drops, events, merges);
  }

  public TrackFacts withAmendments(List<Amendments> newAmendments) {
    return new TrackFacts(position, sources, newAmendments, drops, events, merges);
  }

  public TrackFacts withDrops(List<Drop> newDrops) {
    return new TrackFacts(position, sources, amendments, newDrops, events, merges);
  }

  public TrackFacts withEvents(List<Event> newEvents) {
    return new TrackFacts(position, sources, amendments, drops, newEvents, merges);
  }

  public TrackFacts withMerges(List<MergeState> newMerges) {
    return new TrackFacts(position, sources, amendments, drops, events, newMerges);
  }
}
