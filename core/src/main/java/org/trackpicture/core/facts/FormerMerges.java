package org.trackpicture.core.facts;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.track.Origin;

/**
 * Keeps the periods in which an id was an alias, so that a late decision finds the ids of its time.
 * An alias has one {@link MergeState} for each primary, which a new merge, a second separation and
 * a reuse overwrite. The period then stays as a <i>record</i>: a separated merge whose {@code
 * primaryId} is qualified with its start, and so names no track.
 */
public final class FormerMerges {
  private FormerMerges() {}

  public static boolean isRecord(MergeState merge) {
    return !Scope.getAliasId(merge.primaryId()).isEmpty();
  }

  /**
   * Returns whether the present object of the track with the facts {@code alias} was an alias at
   * {@code timeMillis}, by its own {@code merge}.
   */
  public static boolean wasMergedAt(TrackFacts alias, MergeState merge, long timeMillis) {
    return merge.startedAtMillis() <= timeMillis
        && (merge.isActive()
            || (timeMillis < merge.origin().decidedAtMillis()
                && !isReusedSince(alias, merge.startedAtMillis())));
  }

  /** Returns whether one record of a merge into {@code primaryId} contains both times. */
  public static boolean hasRecord(
      TrackFacts alias, String primaryId, long fromMillis, long toMillis) {
    return alias.merges().stream()
        .filter(
            merge -> isRecord(merge) && Scope.getSourceName(merge.primaryId()).equals(primaryId))
        .anyMatch(
            record ->
                record.startedAtMillis() <= fromMillis
                    && toMillis < record.origin().decidedAtMillis());
  }

  /** Returns whether the track's own id names another object than at {@code timeMillis}. */
  public static boolean isReusedSince(TrackFacts facts, long timeMillis) {
    return IdReuse.getEndedAtMillis(facts, "") >= timeMillis;
  }

  /** Returns {@code facts} with a record of each period that only {@code before} states. */
  static TrackFacts addRecords(TrackFacts before, TrackFacts facts, ClusterSettings settings) {
    if (before.merges().isEmpty()) {
      return facts;
    }
    TrackFacts recorded = facts;
    for (MergeState merge : MergeRules.getOwnMerges(before).toList()) {
      MergeState next = MergedFacts.findCopy(facts, merge);
      long startMillis = merge.startedAtMillis();
      if (next == null
          || (merge.isActive() && next.isActive())
          || !wasMergedAt(before, merge, startMillis)
          || wasMergedAt(facts, next, startMillis)) {
        continue;
      }
      long endMillis = (merge.isActive() ? next : merge).origin().decidedAtMillis();
      if (endMillis > startMillis) {
        String recordId = Scope.qualifySource(merge.primaryId(), Long.toString(startMillis));
        recorded =
            removeRecords(recorded, endMillis - settings.expiryMillis())
                .joinMerge(
                    new MergeState(
                        recordId, startMillis, Phase.SEPARATED, new Origin("", endMillis), false));
      }
    }
    return recorded;
  }

  /** A decision that is older than the expiry time is refused. */
  private static TrackFacts removeRecords(TrackFacts facts, long minEndMillis) {
    return facts.withMerges(
        facts.merges().stream()
            .filter(merge -> !isRecord(merge) || merge.origin().decidedAtMillis() >= minEndMillis)
            .toList());
  }
}
