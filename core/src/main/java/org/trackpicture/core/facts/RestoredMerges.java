package org.trackpicture.core.facts;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.trackpicture.core.facts.MergeState.Phase;

/**
 * Joins the facts of two histories that have merged or separated an id differently. A plain join
 * would leave facts at a track that does not show them. Each such merge therefore returns to the
 * step that moves facts, from which its alias's owner completes it again.
 */
final class RestoredMerges {
  private RestoredMerges() {}

  static TrackFacts joinFacts(TrackFacts present, TrackFacts restored) {
    if (present.merges().isEmpty() && restored.merges().isEmpty()) {
      return present.joinFacts(restored);
    }
    TrackFacts joined = endMerges(present, restored).joinFacts(endMerges(restored, present));
    boolean hasRivalPrimaries =
        MergeRules.getOwnMerges(joined).filter(MergeState::isActive).count() > 1;
    return joined.withMerges(
        joined.merges().stream()
            .map(
                merge ->
                    hasRivalPrimaries && merge.aliasId().isEmpty() && merge.isActive()
                        ? new MergeState(
                            merge.primaryId(),
                            merge.startedAtMillis(),
                            Phase.SEPARATING,
                            merge.origin(),
                            /* isSeparatedByOperator= */ true)
                        : reopenMerge(merge, joined, present, restored))
            .toList());
  }

  /**
   * Replaces the position of {@code joined} by the latest one of its remaining ids, if it is that
   * of an alias whose separation by an operator the join has begun.
   */
  static TrackFacts returnToOwnPosition(
      TrackFacts joined, TrackFacts present, TrackFacts restored) {
    String aliasId = Scope.getAliasId(Objects.requireNonNull(joined.position()).source());
    if (MergedFacts.isMerged(joined, aliasId)
        || joined.merges().stream()
            .filter(merge -> merge.isSeparatedByOperator() && merge.phase() == Phase.SEPARATING)
            .noneMatch(merge -> !merge.aliasId().isEmpty() && hasAdvanced(merge, present))) {
      return joined;
    }
    return Stream.of(present, restored)
        .flatMap(
            facts ->
                Stream.ofNullable(
                    IdPositions.findLatest(facts, id -> MergedFacts.isMerged(joined, id))))
        .filter(position -> MergedFacts.isMerged(joined, Scope.getAliasId(position.source())))
        .max(Position.TIME_ORDER)
        .map(joined::withPosition)
        .orElse(joined);
  }

  private static boolean hasAdvanced(MergeState merge, TrackFacts present) {
    MergeState copy = MergedFacts.findCopy(present, merge);
    return copy != null && (copy.isActive() || copy.startedAtMillis() < merge.startedAtMillis());
  }

  /** Ends the merges of the aliases of {@code facts} that {@code other} has ended. */
  private static TrackFacts endMerges(TrackFacts facts, TrackFacts other) {
    List<MergeState> endedMerges =
        facts.merges().stream()
            .filter(merge -> !merge.aliasId().isEmpty() && merge.isActive())
            .filter(
                merge -> {
                  MergeState copy = MergedFacts.findCopy(other, merge);
                  return copy != null && !merge.joinMerge(copy).isActive();
                })
            .toList();
    return endedMerges.isEmpty()
        ? facts
        : MergeEndings.endMerges(facts, merge -> endedMerges.stream().anyMatch(merge::hasIdsOf));
  }

  private static MergeState reopenMerge(
      MergeState merge, TrackFacts joined, TrackFacts present, TrackFacts restored) {
    MergeState presentCopy = MergedFacts.findCopy(present, merge);
    MergeState restoredCopy = MergedFacts.findCopy(restored, merge);
    if (merge.phase() == Phase.SEPARATED && presentCopy != null) {
      if (presentCopy.holdsFacts()) {
        // The alias has yet to fetch what its primary has accepted in this generation.
        return merge.withPhase(Phase.SEPARATING);
      }
      if (!merge.aliasId().isEmpty() && restoredCopy != null && restoredCopy.isActive()) {
        return restartMerge(merge, Phase.SEPARATING);
      }
    }
    return merge.phase() == Phase.MERGED
            && merge.aliasId().isEmpty()
            && !hasTransferred(present, merge, joined)
            && !hasTransferred(restored, merge, joined)
        ? restartMerge(merge, Phase.MERGED)
        : merge;
  }

  /**
   * Returns {@code joined} with a new start of the track's own merge, if a former primary has
   * returned statements that the present one lacks.
   */
  static TrackFacts repeatTransfer(TrackFacts alias, TrackFacts joined) {
    MergeState merge = MergedFacts.findActiveMerge(joined);
    return merge != null
            && merge.phase() == Phase.MERGED
            && merge.equals(MergedFacts.findActiveMerge(alias))
            && !hasTransferred(alias, merge, joined)
        ? joined.joinMerge(restartMerge(merge, Phase.MERGED))
        : joined;
  }

  /** Returns whether {@code alias} had all statements of {@code joined} when it made the merge. */
  private static boolean hasTransferred(TrackFacts alias, MergeState merge, TrackFacts joined) {
    MergeState copy = MergedFacts.findCopy(alias, merge);
    return copy != null
        && copy.startedAtMillis() == merge.startedAtMillis()
        && copy.phase() == Phase.MERGED
        && alias.withPosition(joined.position()).withMerges(joined.merges()).equals(joined);
  }

  /** A phase only advances, unless the merge has a later start. */
  private static MergeState restartMerge(MergeState merge, Phase phase) {
    return merge.withStart(merge.startedAtMillis() + 1, phase);
  }
}
