package org.trackpicture.core.federation;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.FormerMerges;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;

/**
 * States the merges that an exported track's object has left, in the form that {@link MergeLink}
 * reads.
 *
 * @param findTrack returns the state of an id, or null
 * @param findPrimary returns the track that takes the requests for an id, or null
 */
record EndedMerges(
    ExportRules rules,
    Function<String, @Nullable TrackState> findTrack,
    Function<String, @Nullable TrackState> findPrimary) {
  /** An active link to an id that no track can have. The import keeps what it has inherited. */
  private static final MergeState CONTINUATION =
      new MergeState("\0", "", 0, Phase.MERGED, Origin.NONE, false, null);

  /** Returns {@code stated} with the links of the track that has {@code facts}. */
  TrackFacts addLinks(TrackFacts stated, TrackFacts facts) {
    // A reuse clears both amended values, unlike a return after an expiry.
    Decisions amended = Statement.findDecisions(facts, Scope.OWN);
    long reusedAtMillis =
        Math.min(
            FederatedFacts.getObjectStartMillis(facts, Scope.OWN),
            Math.min(
                amended.affiliationOrigin().decidedAtMillis(),
                amended.labelOrigin().decidedAtMillis()));
    List<MergeState> ended =
        facts.merges().stream()
            .filter(merge -> !merge.isActive() && merge.startedAtMillis() > reusedAtMillis)
            .filter(merge -> !FormerMerges.isRecord(merge))
            .toList();
    TrackFacts linked = stated;
    for (MergeState merge : ended) {
      if (merge.aliasId().isEmpty()) {
        linked = linked.joinMerge(createPrimaryLink(merge));
      }
    }
    // A later separation can take away the id from which a value was inherited.
    boolean continuesObject =
        ended.stream()
            .max(Comparator.comparingLong(EndedMerges::getLastChangeMillis))
            .filter(this::hasOtherIdEnded)
            .isPresent();
    return continuesObject ? linked.joinMerge(CONTINUATION) : linked;
  }

  /** Names the former primary only if the filter and the markings let it cross, even if dropped. */
  private MergeState createPrimaryLink(MergeState merge) {
    TrackState primary = findPrimary.apply(merge.primaryId());
    long endMillis = merge.origin().decidedAtMillis();
    long reusedAtMillis = getObjectStartMillis(findTrack.apply(merge.primaryId()));
    // The alias continues the object of a reused primary, with its amendments from before the
    // merge.
    boolean isEndedByReuse =
        !merge.isSeparatedByOperator()
            && merge.startedAtMillis() <= reusedAtMillis
            && reusedAtMillis <= endMillis;
    return new MergeState(
        primary == null || rules.selectExport(primary).statement().equals(Statement.RETRACTION)
            ? ""
            : primary.id(),
        isEndedByReuse ? 0 : merge.startedAtMillis(),
        Phase.SEPARATED,
        new Origin("", endMillis),
        false);
  }

  /**
   * Returns whether the other id was reused or has expired, and was not found to be another object.
   * That is unknown until the separation is complete, and the importer cannot restore a value.
   */
  private boolean hasOtherIdEnded(MergeState merge) {
    TrackState other =
        findTrack.apply(merge.aliasId().isEmpty() ? merge.primaryId() : merge.aliasId());
    return !merge.isSeparatedByOperator()
        && (merge.phase() == Phase.SEPARATING
            || other == null
            || other.isExpired()
            || getObjectStartMillis(other) >= merge.startedAtMillis());
  }

  private static long getLastChangeMillis(MergeState merge) {
    return Math.max(merge.startedAtMillis(), merge.origin().decidedAtMillis());
  }

  private static long getObjectStartMillis(@Nullable TrackState state) {
    return state == null
        ? 0
        : FederatedFacts.getObjectStartMillis(
            state.attributes().facts().explicitFacts(), Scope.OWN);
  }
}
