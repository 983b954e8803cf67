package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Moves facts between an alias and its primary. Each keeps the id for which it was stated, so a
 * merge can be undone. An alias can have aliases, which move with it.
 */
public final class MergedFacts {
  /**
   * The {@code operationId} of a late amendment's copy for a separated id. A tombstone stores it
   * too, because a repetition could otherwise reach that id only after its return.
   */
  public static final long COPY_OPERATION_ID = Long.MIN_VALUE;

  private MergedFacts() {}

  /** Returns the copy in {@code facts} of the merge with the ids of {@code merge}. */
  public static @Nullable MergeState findCopy(TrackFacts facts, MergeState merge) {
    return findMerge(facts, merge::hasIdsOf);
  }

  static TrackFacts replaceMerge(TrackFacts facts, MergeState merge) {
    return facts.withMerges(
        facts.merges().stream().map(held -> held.hasIdsOf(merge) ? merge : held).toList());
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

  /**
   * Returns whether an alias has left the track, or its id was reused, between {@code earlier} and
   * {@code later}, here or at the origin of an import. Only then can the later version have an
   * earlier observation time.
   */
  public static boolean canStepBack(TrackState earlier, TrackState later) {
    TrackFacts before = earlier.attributes().facts().explicitFacts();
    TrackFacts after = later.attributes().facts().explicitFacts();
    return IdReuse.getEndedAtMillis(after, "") > IdReuse.getEndedAtMillis(before, "")
        || ImportedMerges.getSteppedBackAtMillis(after)
            > ImportedMerges.getSteppedBackAtMillis(before)
        || after.merges().stream().anyMatch(merge -> hasEndedSince(findCopy(before, merge), merge));
  }

  private static boolean hasEndedSince(@Nullable MergeState earlier, MergeState later) {
    return earlier == null
        ? !later.isActive()
        : later.startedAtMillis() > earlier.startedAtMillis()
            || (later.startedAtMillis() == earlier.startedAtMillis()
                && later.phase().compareTo(earlier.phase()) > 0
                && !later.isActive());
  }

  /** Returns whether the view counts what was stated for {@code trackId}. */
  public static boolean isMerged(TrackFacts facts, String trackId) {
    return trackId.isEmpty() || leadsTo(facts, trackId, "", MergeState::isActive);
  }

  /** Returns when the merge of {@code trackId} into this track began, or 0 for its own id. */
  static long getMergedAtMillis(TrackFacts facts, String trackId) {
    MergeState merge =
        trackId.isEmpty()
            ? null
            : findMerge(facts, held -> held.aliasId().equals(trackId) && held.holdsFacts());
    return merge == null
        ? 0
        : Math.max(merge.startedAtMillis(), getMergedAtMillis(facts, merge.primaryId()));
  }

  /** Each merge leads to a smaller id, so the recursion ends. */
  static boolean leadsTo(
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
  static TrackFacts removeSeparated(TrackFacts facts) {
    if (facts.merges().isEmpty()) {
      return facts;
    }
    Predicate<String> isKept = id -> leadsTo(facts, id, "", MergeState::holdsFacts);
    TrackFacts kept =
        selectFacts(
            facts, isKept, merge -> merge.aliasId().isEmpty() || isKept.test(merge.primaryId()));
    return kept.withMerges(
        kept.merges().stream()
            .map(merge -> merge.holdsFacts() ? merge : merge.withPositions(null, null))
            .toList());
  }

  /**
   * The tombstone of an alias keeps the facts of its own aliases that have left {@code primary}
   * since. A repeated {@code transfer} must not add them to an id that was merged again.
   */
  static Request.MergeStep removeSeparated(Request.MergeStep transfer, TrackFacts primary) {
    TrackFacts facts = transfer.facts();
    Predicate<MergeState> holdsFacts =
        merge -> {
          MergeState copy = findCopy(primary, merge);
          return (copy == null ? merge : merge.joinMerge(copy)).holdsFacts();
        };
    return facts.merges().stream().allMatch(holdsFacts)
        ? transfer
        : new Request.MergeStep(
            transfer.trackId(),
            transfer.merge(),
            selectFacts(facts, id -> leadsTo(facts, id, transfer.merge().aliasId(), holdsFacts)));
  }

  /** Returns the step that gives {@code primaryId} the {@code merge} of {@code alias}. */
  public static Request.MergeStep createTransfer(
      TrackState alias, MergeState merge, String primaryId, ClusterSettings settings) {
    TrackFacts facts =
        merge.isActive()
            ? SharedDecisions.copyToAliases(
                IdPositions.adoptPositions(TrackFacts.deriveFacts(alias, settings)))
            : IdReuse.selectEnding(alias.attributes().facts().explicitFacts(), merge);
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
    TrackFacts facts = SharedDecisions.copyToAliases(TrackFacts.deriveFacts(primary, settings));
    if (!leadsTo(facts, aliasId, "", MergeState::holdsFacts)) {
      return TrackFacts.NONE;
    }
    // The primary applies its removals to the alerts of an alias for as long as it shows them.
    TrackFacts stated =
        selectFacts(
            new AlertOrder(facts).expireEndedAlerts(),
            id -> leadsTo(facts, id, aliasId, MergeState::holdsFacts));
    Position position =
        IdPositions.findLatest(facts, id -> MergeTree.isInSubtree(facts, id, aliasId));
    Position own = IdPositions.findLatest(facts, aliasId::equals);
    return IdPositions.storePosition(
        moveFacts(stated.withPosition(position), primary.id(), aliasId),
        Position.movePosition(own, primary.id(), aliasId));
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
    UnaryOperator<String> moveSource = source -> moveSource(source, fromId, toId);
    return new TrackFacts(
        Position.movePosition(facts.position(), fromId, toId),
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

  static String moveSource(String source, String fromId, String toId) {
    return Scope.qualifySource(source, MergeState.moveId(Scope.getAliasId(source), fromId, toId));
  }

  private static <T> List<T> mapSorted(
      List<T> facts, UnaryOperator<T> mapper, Comparator<T> order) {
    return facts.stream().map(mapper).sorted(order).toList();
  }
}
