package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Separates the facts of this cluster from those of its federates. A federate is one source, with
 * its own {@link Scope}. A {@link Drop} of that scope that is not {@code isByOperator} is a
 * <em>retraction</em>: it suspends all facts of the scope until that source states a later one.
 */
public final class FederatedFacts {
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
    return MergedFacts.selectScopes(facts, isOwn)
        .withPosition(null)
        .withAmendments(MergedFacts.selectScopes(facts, isOwn.or(isFromFederate)).amendments());
  }

  /** Returns whether the two differ at most in the times at which sources have repeated a value. */
  static boolean haveEqualStatements(TrackFacts first, TrackFacts second) {
    return removeTimes(first).equals(removeTimes(second));
  }

  /** Replaces the drops and the times of the sources by 1 for each time that follows the drops. */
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
    return facts.withSources(sources).withDrops(List.of());
  }
}
