package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The ids of a track, connected by its active merges. The track's own id is the empty root. */
final class MergeTree {
  private MergeTree() {}

  /** Returns the root, followed by each id whose facts the view counts. */
  static List<String> getIds(TrackFacts facts) {
    return Stream.concat(Stream.of(""), facts.merges().stream().map(MergeState::aliasId))
        .distinct()
        .filter(id -> MergedFacts.isMerged(facts, id))
        .toList();
  }

  static boolean hasAliases(List<MergeState> merges) {
    for (int index = 0; index < merges.size(); index++) {
      if (merges.get(index).isActive() && !merges.get(index).aliasId().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code trackId} is {@code rootId}, or is merged into it. */
  static boolean isInSubtree(TrackFacts facts, String trackId, String rootId) {
    return MergedFacts.leadsTo(facts, trackId, rootId, MergeState::isActive);
  }

  /**
   * Returns whether {@code link} connects {@code trackId} with the root. An outdated copy can give
   * an id a second primary, so only its newest merge counts.
   */
  static boolean dependsOn(TrackFacts facts, String trackId, MergeState link) {
    return !trackId.isEmpty()
        && facts.merges().stream()
            .filter(merge -> merge.isActive() && merge.aliasId().equals(trackId))
            .filter(merge -> MergedFacts.isMerged(facts, merge.primaryId()))
            .max(Comparator.comparingLong(MergeState::startedAtMillis))
            .filter(merge -> merge.hasIdsOf(link) || dependsOn(facts, merge.primaryId(), link))
            .isPresent();
  }

  /** Returns the merges that connect two ids of {@link #getIds}. */
  static List<MergeState> findPath(TrackFacts facts, String firstId, String secondId) {
    List<MergeState> path = new ArrayList<>();
    for (MergeState merge : facts.merges()) {
      if (merge.isActive()
          && !merge.aliasId().isEmpty()
          && isInSubtree(facts, firstId, merge.aliasId())
              != isInSubtree(facts, secondId, merge.aliasId())) {
        path.add(merge);
      }
    }
    return path;
  }

  /** Returns the time since which two ids are one track, or {@link Long#MAX_VALUE}. */
  static long getConnectedAtMillis(TrackFacts facts, String firstId, String secondId) {
    return MergedFacts.isMerged(facts, firstId) && MergedFacts.isMerged(facts, secondId)
        ? findPath(facts, firstId, secondId).stream()
            .mapToLong(MergeState::startedAtMillis)
            .reduce(0, Math::max)
        : firstId.equals(secondId) ? 0 : Long.MAX_VALUE;
  }
}
