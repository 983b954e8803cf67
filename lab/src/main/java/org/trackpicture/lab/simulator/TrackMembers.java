package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.TrackState;

/**
 * The ids that one version of a track consists of. The track's own id is the empty one.
 *
 * @param pathsById the active merges that lead from each id to the track
 * @param links the merges of its present and former aliases
 * @param positionId the id whose position the version shows, which can be a former alias
 * @param steppedBackAtMillis of an import, which {@link ImportsStepBackWithOrigin} checks
 */
record TrackMembers(
    Map<String, Set<Link>> pathsById,
    Set<Link> links,
    String positionId,
    long steppedBackAtMillis) {
  static final TrackMembers UNMERGED = new TrackMembers(Map.of("", Set.of()), Set.of(), "", 0);

  record Link(String aliasId, long startedAtMillis, boolean isActive) {}

  static TrackMembers fromVersion(TrackState track) {
    long steppedBackAtMillis = track.attributes().getSteppedBackAtMillis();
    if (track.attributes().getMerges().isEmpty() && steppedBackAtMillis == 0) return UNMERGED;
    Map<String, Set<Link>> pathsById = new HashMap<>(UNMERGED.pathsById);
    Set<Link> links = new HashSet<>();
    // Merges are sorted by their alias, which is greater than its primary.
    for (MergeState merge : track.attributes().getMerges()) {
      if (merge.aliasId().isEmpty()) continue;
      Link link = new Link(merge.aliasId(), merge.startedAtMillis(), merge.isActive());
      links.add(link);
      if (merge.isActive() && pathsById.containsKey(merge.primaryId())) {
        // An outdated copy can give an alias a second primary.
        Set<Link> path = pathsById.computeIfAbsent(merge.aliasId(), id -> new HashSet<>());
        path.addAll(pathsById.get(merge.primaryId()));
        path.add(link);
      }
    }
    return new TrackMembers(
        pathsById, links, Scope.getAliasId(track.attributes().source()), steppedBackAtMillis);
  }

  /** Returns whether {@code trackId} has belonged to the track until the {@code later} version. */
  boolean isKeptIn(String trackId, TrackMembers later) {
    return pathsById.containsKey(trackId)
        && pathsById.get(trackId).equals(later.pathsById.get(trackId))
        && pathsById.get(trackId).stream()
            .allMatch(link -> listLinks(link.aliasId()).equals(later.listLinks(link.aliasId())));
  }

  private Set<Link> listLinks(String aliasId) {
    return links.stream()
        .filter(link -> link.aliasId().equals(aliasId))
        .collect(Collectors.toSet());
  }

  /** Returns whether the {@code later} version can have an earlier position than this one. */
  boolean hasPositionLeft(TrackMembers later) {
    if (later.steppedBackAtMillis > steppedBackAtMillis) return true;
    return !isKeptIn(positionId, later) && hasMergeEnded(later);
  }

  /** A merge that began and ended between the two versions leaves only an inactive link. */
  private boolean hasMergeEnded(TrackMembers later) {
    return links.stream().anyMatch(link -> link.isActive() && !later.links.contains(link))
        || later.links.stream().anyMatch(link -> !link.isActive() && !links.contains(link));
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
