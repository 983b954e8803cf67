package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;

/**
 * Separates the facts of this cluster from those of its federates. A federate is one source, with
 * its own {@link Scope}. A {@link Drop} of that scope that is not {@code isByOperator} is a
 * <em>retraction</em>: it suspends all facts of the scope until that source states a later one.
 */
public final class FederatedFacts {
  /**
   * An empty entry, in a scope that no federate can have. An owner stores it from cluster version 8
   * on. Without it, a local clearing outranks even later amendments, and an alias's manual entry
   * counts as a sensor's report, as in release 0.4.0.
   */
  private static final Amendments ORDER_MARK = new Amendments(new Scope(":", ""), Decisions.NONE);

  private FederatedFacts() {}

  public static boolean hasFederate(TrackFacts facts) {
    for (int index = 0; index < facts.sources().size(); index++) {
      if (facts.sources().get(index).scope().isFederated()) {
        return true;
      }
    }
    return false;
  }

  public static boolean isRetracted(TrackFacts facts, Scope scope) {
    return scope.isFederated()
        && facts.drops().stream()
            .filter(drop -> drop.scope().equals(scope) && !drop.isByOperator())
            .anyMatch(drop -> getLastActiveMillis(facts, scope) <= drop.droppedAtMillis());
  }

  /** Returns the time of the latest retraction of {@code scope}, even if it has ended, or 0. */
  public static long getRetractedAtMillis(TrackFacts facts, Scope scope) {
    return facts.drops().stream()
        .filter(drop -> drop.scope().equals(scope) && !drop.isByOperator())
        .mapToLong(Drop::droppedAtMillis)
        .reduce(0, Math::max);
  }

  /** Returns the time of the last drop that the federate of {@code source} has stated, or 0. */
  public static long getStatedDropMillis(TrackFacts facts, String source) {
    return facts.drops().stream()
        .filter(drop -> drop.isByOperator() && drop.scope().equals(Scope.ofSource(source)))
        .mapToLong(Drop::droppedAtMillis)
        .reduce(0, Math::max);
  }

  /** Returns the time of the latest drop, retraction or statement of any federate, or 0. */
  public static long getLastDropMillis(TrackFacts facts) {
    return facts.drops().stream()
        .filter(drop -> drop.scope().isFederated())
        .mapToLong(Drop::droppedAtMillis)
        .reduce(0, Math::max);
  }

  /**
   * Returns a federate that has stopped sharing a track or an alert which has not ended, or null.
   */
  public static @Nullable String findUnsharingFederate(TrackFacts facts) {
    for (int index = 0; index < facts.drops().size(); index++) {
      Drop retraction = facts.drops().get(index);
      if (!retraction.isByOperator() && isRetracted(facts, retraction.scope())) {
        TrackFacts shared =
            facts.withDrops(
                facts.drops().stream().filter(drop -> !drop.equals(retraction)).toList());
        int alertCount = new AlertOrder(facts).computeAlerts().size();
        if (new AlertOrder(shared).computeAlerts().size() > alertCount
            || (alertCount == 0 && isReported(shared) && !isReported(facts))) {
          return retraction.scope().cluster();
        }
      }
    }
    return null;
  }

  /** Returns whether a report has followed the drops. */
  public static boolean isReported(TrackFacts facts) {
    return facts.sources().stream()
        .anyMatch(source -> source.lastReportAtMillis() > facts.getDroppedAtMillis(source.scope()));
  }

  /** Returns whether {@code event} is a stale mark that precedes, and so cancels, no alert. */
  public static boolean isPositionMark(Event event) {
    return event.key().type() == Event.Type.STALE_MARK && event.getStatedAtMillis() == 0;
  }

  /** Returns the event by which a statement marks its position of {@code untilMillis} as stale. */
  public static Event createPositionMark(String source, long untilMillis) {
    Event.Key key = new Event.Key(Scope.ofSource(source), Event.Type.STALE_MARK, null, 0, 0);
    return Event.createRemoval(key, source, new Event.Receipts(0, 0), untilMillis);
  }

  /**
   * A value that a local operator has set outranks every federate's. With {@link #ORDER_MARK} in
   * {@code facts}, a clearing outranks only earlier ones, of the ids that it concerned.
   */
  static Decisions combineAmendments(
      Decisions local, List<Amendments> federated, TrackFacts facts) {
    if (federated.isEmpty()) {
      return local;
    }
    Decisions latest =
        federated.stream().map(Amendments::decisions).reduce(local, Decisions::mergeAmendments);
    if (!facts.amendments().contains(ORDER_MARK)) {
      return local.removeOwnersClearing().inheritFrom(latest);
    }
    Decisions values =
        federated.stream()
            .map(amendments -> selectRemainingValues(amendments, federated, facts))
            .reduce(Decisions.NONE, Decisions::mergeAmendments);
    Decisions ofLocalOperators =
        federated.stream()
            .map(amendments -> selectLocalDecisions(amendments.decisions()))
            .reduce(local, Decisions::mergeAmendments);
    // The latest value can be one that the reuse of an alias's id has ended.
    Decisions clearings =
        Decisions.NONE.withOrigins(
            latest.affiliation() == null ? latest.affiliationOrigin() : Origin.NONE,
            latest.label() == null ? latest.labelOrigin() : Origin.NONE);
    return ofLocalOperators.removeClearings().inheritFrom(values).inheritFrom(clearings);
  }

  /**
   * Returns what this cluster's operators have decided. An import inherits such decisions into its
   * federate's scope when its origin merges it; a federate's own operators have its prefix.
   */
  public static Decisions selectLocalDecisions(Decisions decisions) {
    UnaryOperator<Origin> selectOrigin =
        origin ->
            origin.operator().isEmpty() || Scope.isFederateSource(origin.operator())
                ? Origin.NONE
                : origin;
    return decisions
        .withOrigins(
            selectOrigin.apply(decisions.affiliationOrigin()),
            selectOrigin.apply(decisions.labelOrigin()))
        .selectSince(1);
  }

  /** Returns the values of {@code stated} that no later decision about its id has replaced. */
  private static Decisions selectRemainingValues(
      Amendments stated, List<Amendments> federated, TrackFacts facts) {
    String trackId = stated.scope().trackId();
    Decisions latest = stated.decisions();
    for (Amendments other : facts.amendments()) {
      String otherId = other.scope().trackId();
      if (!other.scope().isFederated() || federated.contains(other)) {
        latest =
            latest.mergeAmendments(
                otherId.equals(trackId)
                    ? other.decisions()
                    : other
                        .decisions()
                        .selectSince(MergeTree.getConnectedAtMillis(facts, otherId, trackId)));
      }
    }
    return latest.removeClearings();
  }

  /** Returns whether {@code source} is no evidence against a federate's exercise. */
  static boolean isManualEntry(SourceFacts source, TrackFacts facts) {
    return source.isManual()
        && (source.scope().trackId().isEmpty() || facts.amendments().contains(ORDER_MARK));
  }

  /** Adds {@link #ORDER_MARK} if that can change the view of {@code facts}. */
  static TrackFacts addOrderMark(TrackFacts facts) {
    boolean hasAliasEntry =
        !facts.merges().isEmpty()
            && hasFederate(facts)
            && facts.sources().stream()
                .anyMatch(source -> source.isManual() && !isManualEntry(source, facts));
    if (facts.amendments().size() < 2 && !hasAliasEntry) {
      return facts;
    }
    TrackFacts marked = facts.joinFacts(TrackFacts.NONE.withAmendments(List.of(ORDER_MARK)));
    return !hasAliasEntry
            && TrackView.selectAmendments(marked).equals(TrackView.selectAmendments(facts))
        ? facts
        : marked;
  }

  /**
   * Returns whether {@code scope} holds a federate's amendments of an import that was then merged
   * here. That federate retracts them with the alias, so the primary keeps them for both clusters.
   */
  static boolean isInherited(TrackFacts facts, Scope scope) {
    long mergedAtMillis = MergedFacts.getMergedAtMillis(facts, scope.trackId());
    return mergedAtMillis != 0
        && facts.sources().stream()
            .noneMatch(source -> source.scope().equals(scope) && source.lastReportAtMillis() != 0)
        && (!isRetracted(facts, scope) || facts.getDroppedAtMillis(scope) >= mergedAtMillis);
  }

  /** Returns the time of the latest report or claim of {@code scope}, or 0. */
  public static long getLastActiveMillis(TrackFacts facts, Scope scope) {
    return facts.sources().stream()
        .filter(source -> source.scope().equals(scope))
        .mapToLong(SourceFacts::getLastActiveMillis)
        .reduce(0, Math::max);
  }

  /**
   * Returns the facts that this cluster has stated for the id and its aliases, without a position,
   * and the amendments that it has inherited from {@code federateName}.
   */
  public static TrackFacts selectOwnFacts(TrackFacts facts, String federateName) {
    Predicate<Scope> isOwn =
        scope -> !scope.isFederated() && MergedFacts.isMerged(facts, scope.trackId());
    Predicate<Scope> isFromFederate =
        scope -> scope.cluster().equals(federateName) && isInherited(facts, scope);
    Predicate<Scope> isAmending = isOwn.or(isFromFederate).or(ORDER_MARK.scope()::equals);
    return MergedFacts.selectScopes(facts, isOwn)
        .withPosition(null)
        .withAmendments(MergedFacts.selectScopes(facts, isAmending).amendments());
  }

  /** Returns the time up to which the claims of {@code scope} are those of an earlier object. */
  public static long getObjectStartMillis(TrackFacts facts, Scope scope) {
    Stream<Long> clearingTimes =
        facts.amendments().stream()
            .filter(amendments -> amendments.scope().equals(scope))
            .map(Amendments::decisions)
            .flatMap(amended -> Stream.of(amended.affiliationOrigin(), amended.labelOrigin()))
            .filter(origin -> origin.operator().isEmpty())
            .map(Origin::decidedAtMillis);
    long clearedAtMillis = clearingTimes.reduce(0L, Math::max);
    return facts.drops().stream()
        .filter(drop -> drop.scope().equals(scope) && !drop.isByOperator() && !scope.isFederated())
        .mapToLong(
            drop ->
                drop.origin().equals(Origin.NONE)
                    ? drop.droppedAtMillis()
                    : Math.min(drop.droppedAtMillis(), clearedAtMillis))
        .reduce(0, Math::max);
  }

  /** Returns whether the two differ at most in the times at which sources have repeated a value. */
  static boolean haveEqualStatements(TrackFacts first, TrackFacts second) {
    return removeTimes(first).equals(removeTimes(second));
  }

  /**
   * Replaces each time of a source by 1 if it follows the drops, and keeps of those only the {@link
   * ImportedMerges}.
   */
  private static TrackFacts removeTimes(TrackFacts facts) {
    List<SourceFacts> sources = new ArrayList<>();
    for (SourceFacts source : facts.sources()) {
      long droppedAtMillis = facts.getDroppedAtMillis(source.scope());
      List<Claim> claims = new ArrayList<>(source.claims());
      LongUnaryOperator toFlag = timeMillis -> timeMillis > droppedAtMillis ? 1 : 0;
      claims.replaceAll(
          claim ->
              new Claim(
                  claim.field(), claim.value(), toFlag.applyAsLong(claim.statedAtMillis()), 0));
      long reportFlag = toFlag.applyAsLong(source.lastReportAtMillis());
      sources.add(new SourceFacts(source.scope(), source.source(), reportFlag, claims));
    }
    return facts
        .withSources(sources)
        .withDrops(
            facts.drops().stream()
                .flatMap(drop -> Stream.ofNullable(drop.importedMerges()))
                .map(merges -> Drop.createRetraction(Scope.OWN, 0, merges))
                .toList());
  }
}
