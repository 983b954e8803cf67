package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;

/**
 * The ways in which a primary ends a merge. Each leaves the alias's facts complete, with every
 * decision that concerned them, until the alias has fetched them.
 */
final class MergeEndings {
  private MergeEndings() {}

  /** The ids of {@code ended} are different objects, so the track returns to its own position. */
  static TrackFacts separateObjects(TrackFacts facts, MergeState ended) {
    Predicate<String> isLeaving = id -> MergeTree.isInSubtree(facts, id, ended.aliasId());
    // The copies of local decisions omit what a federate has decided about the merged track.
    TrackFacts separated =
        SharedDecisions.inheritValues(
            endMerges(facts, merge -> merge.hasIdsOf(ended)),
            MergeTree.getIds(facts).stream().filter(isLeaving).toList(),
            SharedDecisions.selectFederatedValues(facts, List.of(""))
                .selectSince(MergedFacts.getMergedAtMillis(facts, ended.aliasId())));
    Position shown = Objects.requireNonNull(facts.position());
    Predicate<String> takesPosition = id -> MergeTree.dependsOn(facts, id, ended);
    Position own =
        IdPositions.findLatest(
            facts, takesPosition.negate().and(id -> MergedFacts.isMerged(facts, id)));
    return own != null && takesPosition.test(IdPositions.getTrackId(facts, shown))
        ? separated.withPosition(own)
        : separated;
  }

  /**
   * Ends the merges of {@code trackId} with its primary and its aliases, because it no longer names
   * the object. The track keeps its position, and each part of it the amendments.
   */
  static TrackFacts releaseId(TrackFacts facts, String trackId) {
    Predicate<MergeState> isOfId =
        merge ->
            merge.isActive()
                && !merge.aliasId().isEmpty()
                && (merge.aliasId().equals(trackId) || merge.primaryId().equals(trackId));
    TrackFacts released = endMerges(facts, isOfId);
    Decisions shown =
        SharedDecisions.selectValues(released, MergeTree.getIds(facts))
            .inheritFrom(TrackView.selectAmendments(facts).removeClearings());
    List<String> rootIds = new ArrayList<>(List.of(""));
    facts.merges().stream().filter(isOfId).forEach(merge -> rootIds.add(merge.aliasId()));
    for (String rootId : rootIds) {
      TrackFacts parts = released;
      List<String> partIds =
          MergeTree.getIds(facts).stream()
              .filter(id -> MergeTree.isInSubtree(parts, id, rootId))
              .toList();
      released = SharedDecisions.inheritValues(released, partIds, shown);
    }
    return released;
  }

  static TrackFacts endMerges(TrackFacts facts, Predicate<MergeState> filter) {
    TrackFacts complete = IdPositions.storeLatestPositions(SharedDecisions.copyToAliases(facts));
    return advanceMerges(complete, Phase.SEPARATING, filter);
  }

  /**
   * Gives each merge that the primary has ended by itself the time of that end. Its alias can learn
   * of it much later, and what is decided meanwhile no longer concerns the alias.
   */
  static TrackFacts dateEndings(TrackFacts before, TrackFacts facts, long nowMillis) {
    TrackFacts dated = facts;
    for (MergeState earlier : before.merges()) {
      MergeState merge = earlier.isActive() ? MergedFacts.findCopy(facts, earlier) : null;
      if (merge != null
          && merge.phase() == Phase.SEPARATING
          && !merge.aliasId().isEmpty()
          && merge.origin().equals(earlier.origin())) {
        dated = dated.joinMerge(merge.withOrigin(new Origin(merge.origin().operator(), nowMillis)));
      }
    }
    return dated;
  }

  static TrackFacts advanceMerges(TrackFacts facts, Phase phase, Predicate<MergeState> filter) {
    return facts.withMerges(
        facts.merges().stream()
            .map(
                merge ->
                    merge.phase().compareTo(phase) < 0 && filter.test(merge)
                        ? merge.withPhase(phase)
                        : merge)
            .toList());
  }

  /**
   * Ends the merge of each alias that would have expired, because its id can return as that of
   * another object. An alias that fetches nothing for another expiry time loses its facts.
   */
  static TrackFacts expireMerges(
      TrackState track, TrackFacts facts, long timeMillis, ClusterSettings settings) {
    TrackFacts expired = facts;
    for (MergeState merge : facts.merges()) {
      if (merge.aliasId().isEmpty() || !merge.holdsFacts()) {
        continue;
      }
      long minActiveMillis = timeMillis - getLifetimeMillis(track, facts, merge, settings);
      if (merge.isActive() && isIdle(facts, merge, minActiveMillis)) {
        expired = releaseId(expired, merge.aliasId());
      } else if (isIdle(facts, merge, minActiveMillis - settings.expiryMillis())) {
        expired = advanceMerges(expired, Phase.SEPARATED, merge::hasIdsOf);
      }
    }
    return expired;
  }

  static boolean hasIdleAlias(TrackFacts facts, long minActiveMillis) {
    return facts.merges().stream()
        .anyMatch(
            merge ->
                !merge.aliasId().isEmpty()
                    && merge.holdsFacts()
                    && isIdle(facts, merge, minActiveMillis));
  }

  private static long getLifetimeMillis(
      TrackState track, TrackFacts facts, MergeState merge, ClusterSettings settings) {
    Position own = IdPositions.findLatest(facts, merge.aliasId()::equals);
    return own == null
        ? settings.getLifetimeMillis(track.attributes())
        : settings.getLifetimeMillis(track.attributes().withQuality(own.quality()));
  }

  private static boolean isIdle(TrackFacts facts, MergeState merge, long minActiveMillis) {
    String aliasId = merge.aliasId();
    if (merge.startedAtMillis() >= minActiveMillis
        || facts.sources().stream()
            .filter(source -> source.scope().trackId().equals(aliasId))
            .anyMatch(source -> source.getLastActiveMillis() >= minActiveMillis)) {
      return false;
    }
    List<MergeState> children =
        facts.merges().stream()
            .filter(child -> child.primaryId().equals(aliasId) && child.holdsFacts())
            .toList();
    return children.stream()
            .allMatch(child -> !merge.isActive() && isIdle(facts, child, minActiveMillis))
        && new AlertOrder(facts)
            .getLiveAlerts().stream()
                .noneMatch(alert -> alert.key().scope().trackId().equals(aliasId));
  }
}
