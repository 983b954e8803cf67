package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.TrackState;

/**
 * The ids that one version of a track consists of. The track's own id is the empty one.
 *
 * @param pathsById the active merges that lead from each id to the track
 * @param positionId the id whose position the version shows
 */
record TrackMembers(Map<String, Set<Link>> pathsById, String positionId) {
  static final TrackMembers UNMERGED = new TrackMembers(Map.of("", Set.of()), "");

  record Link(String aliasId, long startedAtMillis) {}

  static TrackMembers fromVersion(TrackState track) {
    if (track.attributes().getMerges().isEmpty()) return UNMERGED;
    Map<String, Set<Link>> pathsById = new HashMap<>(UNMERGED.pathsById);
    // Merges are sorted by their alias, which is greater than its primary.
    for (MergeState merge : track.attributes().getMerges()) {
      if (merge.isActive()
          && !merge.aliasId().isEmpty()
          && pathsById.containsKey(merge.primaryId())) {
        Set<Link> path = new HashSet<>(pathsById.get(merge.primaryId()));
        path.add(new Link(merge.aliasId(), merge.startedAtMillis()));
        pathsById.put(merge.aliasId(), path);
      }
    }
    String sourceId = Scope.getAliasId(track.attributes().source());
    return new TrackMembers(pathsById, pathsById.containsKey(sourceId) ? sourceId : "");
  }

  /** Returns whether {@code trackId} has belonged to the track until the {@code later} version. */
  boolean isKeptIn(String trackId, TrackMembers later) {
    return pathsById.containsKey(trackId)
        && pathsById.get(trackId).equals(later.pathsById.get(trackId));
  }

  /** Returns whether the {@code later} version can have an earlier position than this one. */
  boolean hasPositionLeft(TrackMembers later) {
    return !isKeptIn(positionId, later);
  }

  /** Returns since when {@code trackId} is merged into {@code rootId}, or the maximum. */
  long getMergedAtMillis(String trackId, String rootId) {
    Set<Link> path = pathsById.get(trackId);
    Set<Link> rootPath = pathsById.get(rootId);
    return path == null || rootPath == null || !path.containsAll(rootPath)
        ? Long.MAX_VALUE
        : path.stream()
            .filter(link -> !rootPath.contains(link))
            .mapToLong(Link::startedAtMillis)
            .reduce(0, Math::max);
  }
}
