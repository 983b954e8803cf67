package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Moves facts between an alias and its primary. Each keeps the id for which it was stated, so a
 * merge can be undone. An alias can have aliases, which move with it.
 */
public final class MergedFacts {
  private MergedFacts() {}

  /** Returns the copy in {@code facts} of the merge with the ids of {@code merge}. */
  public static @Nullable MergeState findCopy(TrackFacts facts, MergeState merge) {
    return findMerge(facts, held -> MergeState.KEY_ORDER.compare(held, merge) == 0);
  }

  /** Returns the active merge of the track's own id. */
  public static @Nullable MergeState findActiveMerge(TrackFacts facts) {
    return findMerge(facts, merge -> merge.aliasId().isEmpty() && merge.isActive());
  }

  /** Returns whether the track still waits for the facts that a former primary holds for it. */
  public static boolean isSeparating(TrackFacts facts) {
    return MergeRules.getOwnMerges(facts).anyMatch(merge -> merge.phase() == Phase.SEPARATING);
  }

  private static @Nullable MergeState findMerge(TrackFacts facts, Predicate<MergeState> filter) {
    for (int index = 0; index < facts.merges().size(); index++) {
      if (filter.test(facts.merges().get(index))) {
        return facts.merges().get(index);
      }
    }
    return null;
  }

  /** Returns the id that takes the requests of this track, or null if it takes them itself. */
  public static @Nullable String findPrimaryId(TrackFacts facts) {
    MergeState merge = findActiveMerge(facts);
    return merge != null && merge.phase() == Phase.MERGED ? merge.primaryId() : null;
  }

  /** Returns the sorted ids whose merge into this track is complete. */
  public static List<String> getMergedIds(TrackFacts facts) {
    return facts.merges().isEmpty()
        ? List.of()
        : facts.merges().stream()
            .map(MergeState::aliasId)
            .filter(id -> !id.isEmpty())
            .filter(id -> leadsTo(facts, id, "", merge -> merge.phase() == Phase.MERGED))
            .distinct()
            .toList();
  }

  /** Returns whether the view counts what was stated for {@code trackId}. */
  static boolean isMerged(TrackFacts facts, String trackId) {
    return trackId.isEmpty() || leadsTo(facts, trackId, "", MergeState::isActive);
  }

  /** Returns when the merge of {@code trackId} into this track began, or 0 for its own id. */
  static long getMergedAtMillis(TrackFacts facts, String trackId) {
    MergeState merge =
        trackId.isEmpty()
            ? null
            : findMerge(facts, held -> held.aliasId().equals(trackId) && holdsFacts(held));
    return merge == null
        ? 0
        : Math.max(merge.startedAtMillis(), getMergedAtMillis(facts, merge.primaryId()));
  }

  /** Each merge leads to a smaller id, so the recursion ends. */
  private static boolean leadsTo(
      TrackFacts facts, String trackId, String rootId, Predicate<MergeState> filter) {
    if (trackId.equals(rootId) || trackId.isEmpty()) {
      return trackId.equals(rootId);
    }
    for (MergeState merge : facts.merges()) {
      if (merge.aliasId().equals(trackId)
          && filter.test(merge)
          && leadsTo(facts, merge.primaryId(), rootId, filter)) {
        return true;
      }
    }
    return false;
  }

  /** Removes what was stated for the ids whose separation is complete. */
  static TrackFacts removeSeparated(TrackFacts facts, Precision precision) {
    if (facts.merges().isEmpty()) {
      return facts;
    }
    Predicate<String> isKept = id -> leadsTo(facts, id, "", MergedFacts::holdsFacts);
    TrackFacts kept =
        selectFacts(
            facts, isKept, merge -> merge.aliasId().isEmpty() || isKept.test(merge.primaryId()));
    Position position = facts.position();
    return position == null || isKept.test(Scope.getAliasId(position.source()))
        ? kept
        : restorePosition(kept, position, precision);
  }

  /**
   * Returns the track to its own last position, unless its sensor has reported since, and so will
   * move it. An observation time never falls, so the position becomes undated.
   */
  private static TrackFacts restorePosition(
      TrackFacts facts, Position ofAlias, Precision precision) {
    Position own =
        facts.merges().stream()
            .filter(merge -> merge.primaryId().isEmpty())
            .flatMap(merge -> Stream.ofNullable(merge.primaryPosition()))
            .max(Position.TIME_ORDER)
            .orElse(null);
    if (own == null
        || !own.hasFix()
        || facts.getLastReportMillis()
            > Math.max(own.enteredAtMillis(), precision.toMillis(own.observation().time() + 1))) {
      return facts;
    }
    Observation observation = own.observation().withTime(ofAlias.observation().time());
    return facts.withPosition(own.withObservation(observation, own.quality().withUndated()));
  }

  /** Returns {@code facts} with the own position of {@code before}, if an alias has replaced it. */
  static TrackFacts keepOwnPosition(TrackFacts before, TrackFacts facts) {
    Position own = before.position();
    Position next = facts.position();
    if (own == null
        || next == null
        || !Scope.getAliasId(own.source()).isEmpty()
        || Scope.getAliasId(next.source()).isEmpty()) {
      return facts;
    }
    Predicate<MergeState> isOfAlias = merge -> merge.primaryId().isEmpty() && merge.isActive();
    return facts.withMerges(
        facts.merges().stream()
            .map(merge -> isOfAlias.test(merge) ? merge.withProgress(merge.phase(), own) : merge)
            .toList());
  }

  /** Only an owner needs the positions of {@link #keepOwnPosition}, so no version carries them. */
  static TrackFacts removeOwnPositions(TrackFacts facts) {
    return facts.merges().isEmpty()
        ? facts
        : facts.withMerges(
            facts.merges().stream().map(merge -> merge.withProgress(merge.phase(), null)).toList());
  }

  private static boolean holdsFacts(MergeState merge) {
    return merge.phase() != Phase.SEPARATED;
  }

  /** Returns the step that gives {@code primaryId} the {@code merge} of {@code alias}. */
  public static Request.MergeStep createTransfer(
      TrackState alias, MergeState merge, String primaryId, ClusterSettings settings) {
    TrackFacts facts = merge.isActive() ? TrackFacts.deriveFacts(alias, settings) : TrackFacts.NONE;
    facts = selectFacts(facts, id -> true, held -> !held.aliasId().isEmpty());
    return new Request.MergeStep(
        primaryId, merge.moveMerge(alias.id(), primaryId), moveFacts(facts, alias.id(), primaryId));
  }

  /**
   * Returns whether the {@code transferred} facts have a lasting alert of each kind that {@code
   * alias} shows, or have ended that alert. Until then, the alias's tombstone would hide it.
   */
  public static boolean coversAlerts(TrackFacts transferred, TrackState alias) {
    return alias.dropped()
        || alias.attributes().alerts().stream()
            .allMatch(
                alert ->
                    transferred.events().stream()
                        .filter(event -> event.isAlert() && event.key().kind() == alert.kind())
                        .anyMatch(
                            event ->
                                !event.isExpired()
                                    || event.getStatedAtMillis() >= alert.statedAtMillis()));
  }

  /** Returns what {@code primary} holds for {@code aliasId}, as the facts of that id. */
  public static TrackFacts extractAliasFacts(
      TrackState primary, String aliasId, ClusterSettings settings) {
    TrackFacts facts = TrackFacts.deriveFacts(primary, settings);
    MergeState merge = findMerge(facts, held -> held.aliasId().equals(aliasId) && holdsFacts(held));
    if (merge == null) {
      return TrackFacts.NONE;
    }
    Predicate<String> isOfAlias = id -> leadsTo(facts, id, aliasId, MergedFacts::holdsFacts);
    // A removal of the merged track has applied to the alias too.
    TrackFacts stated = selectFacts(new AlertOrder(facts).expireEndedAlerts(), isOfAlias);
    List<Drop> drops =
        facts.drops().stream()
            .filter(drop -> drop.scope().equals(Scope.OWN) && drop.isByOperator())
            .filter(drop -> drop.droppedAtMillis() > merge.startedAtMillis())
            .toList();
    List<Amendments> clearings = selectClearings(facts, merge.startedAtMillis());
    return moveFacts(stated, primary.id(), aliasId)
        .joinFacts(TrackFacts.NONE.withDrops(drops).withAmendments(clearings));
  }

  /** An operator who has cleared a value of the merged track has also cleared that of the alias. */
  private static List<Amendments> selectClearings(TrackFacts facts, long sinceMillis) {
    Decisions shown = TrackView.selectAmendments(facts).removeOwnersClearing();
    BiFunction<@Nullable Object, Origin, Origin> selectClearing =
        (value, origin) ->
            value == null && origin.decidedAtMillis() > sinceMillis ? origin : Origin.NONE;
    Origin ofAffiliation = selectClearing.apply(shown.affiliation(), shown.affiliationOrigin());
    Origin ofLabel = selectClearing.apply(shown.label(), shown.labelOrigin());
    return Amendments.fromDecisions(new Decisions(null, ofAffiliation, null, ofLabel, Origin.NONE));
  }

  /**
   * Returns what was stated for the ids that {@code idFilter} accepts, with their aliases' merges.
   */
  public static TrackFacts selectFacts(TrackFacts facts, Predicate<String> idFilter) {
    Position position = facts.position();
    return selectFacts(facts, idFilter, merge -> idFilter.test(merge.primaryId()))
        .withPosition(
            position != null && idFilter.test(Scope.getAliasId(position.source()))
                ? position
                : null);
  }

  private static TrackFacts selectFacts(
      TrackFacts facts, Predicate<String> idFilter, Predicate<MergeState> mergeFilter) {
    return selectScopes(facts, scope -> idFilter.test(scope.trackId()))
        .withMerges(facts.merges().stream().filter(mergeFilter).toList());
  }

  static TrackFacts selectScopes(TrackFacts facts, Predicate<Scope> filter) {
    return new TrackFacts(
        facts.position(),
        facts.sources().stream().filter(fact -> filter.test(fact.scope())).toList(),
        facts.amendments().stream().filter(fact -> filter.test(fact.scope())).toList(),
        facts.drops().stream().filter(fact -> filter.test(fact.scope())).toList(),
        facts.events().stream().filter(fact -> filter.test(fact.key().scope())).toList(),
        facts.merges());
  }

  /** Returns the {@code facts} of the track {@code fromId} as the track {@code toId} holds them. */
  public static TrackFacts moveFacts(TrackFacts facts, String fromId, String toId) {
    UnaryOperator<Scope> moveScope =
        scope -> new Scope(scope.cluster(), MergeState.moveId(scope.trackId(), fromId, toId));
    UnaryOperator<String> moveSource =
        source ->
            Scope.qualifySource(source, MergeState.moveId(Scope.getAliasId(source), fromId, toId));
    Position position = facts.position();
    return new TrackFacts(
        position == null ? null : position.withSource(moveSource.apply(position.source())),
        mapSorted(
            facts.sources(), fact -> fact.moveSource(moveScope, moveSource), SourceFacts.KEY_ORDER),
        mapSorted(
            facts.amendments(),
            fact -> new Amendments(moveScope.apply(fact.scope()), fact.decisions()),
            Amendments.KEY_ORDER),
        mapSorted(facts.drops(), drop -> drop.moveDrop(moveScope), Drop.KEY_ORDER),
        mapSorted(facts.events(), event -> event.moveEvent(moveScope, moveSource), Event.KEY_ORDER),
        mapSorted(facts.merges(), merge -> merge.moveMerge(fromId, toId), MergeState.KEY_ORDER));
  }

  private static <T> List<T> mapSorted(
      List<T> facts, UnaryOperator<T> mapper, Comparator<T> order) {
    return facts.stream().map(mapper).sorted(order).toList();
  }
}
