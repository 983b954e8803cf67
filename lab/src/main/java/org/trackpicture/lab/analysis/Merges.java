package org.trackpicture.lab.analysis;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.TrackHistory;
import org.trackpicture.lab.load.SensorField;

/**
 * What a history shows of merged ids. A result for an alias names its primary. An alias that was
 * merged after its last report is only seen to be dropped. With {@code auto_merge}, any track can
 * be its primary, and otherwise only another id of its object.
 */
final class Merges {
  private final Map<String, TrackHistory> tracksById = new HashMap<>();
  private final Map<String, List<String>> relatedIdsById = new HashMap<>();
  private final Map<String, List<Event.MergeSeen>> mergesByAlias = new HashMap<>();
  private final List<TrackHistory> unassignedAliases = new ArrayList<>();
  private final boolean mergesByMotion;
  private final boolean isSampled;

  Merges(History history) {
    mergesByMotion = history.run().lab().autoMerge();
    isSampled = history.run().sampling() > 1;
    if (history.run().objectCount() == 0) {
      return;
    }
    for (Event.MergeSeen merge : history.getEvents(Event.MergeSeen.class)) {
      relateIds(List.of(merge.aliasId(), merge.primaryId()));
      mergesByAlias.computeIfAbsent(merge.aliasId(), id -> new ArrayList<>()).add(merge);
    }
    // No result need name the middle id of two successive merges.
    SensorField.planObjects(history.run().seed(), history.run().objectCount())
        .forEach(object -> relateIds(object.listTrackIds()));
    for (TrackHistory track : history.tracks()) {
      tracksById.put(track.id(), track);
      if (mergesByMotion
          && !mergesByAlias.containsKey(track.id())
          && track.updates().stream().anyMatch(ShownUpdate::dropped)) {
        unassignedAliases.add(track);
      }
    }
  }

  private void relateIds(List<String> ids) {
    ids.forEach(id -> relatedIdsById.computeIfAbsent(id, unused -> new ArrayList<>()).addAll(ids));
  }

  /** Returns the other ids of the object of {@code trackId}, and those that results have named. */
  Stream<TrackHistory> listRelatedTracks(String trackId) {
    return relatedIdsById.getOrDefault(trackId, List.of()).stream()
        .flatMap(id -> Stream.ofNullable(tracksById.get(id)));
  }

  /** Returns whether a track that the history omits can be the primary of {@code trackId}. */
  boolean canHaveUnsampledPrimary(String trackId) {
    return isSampled
        && (mergesByMotion
            || relatedIdsById.getOrDefault(trackId, List.of()).stream()
                .anyMatch(other -> other.compareTo(trackId) < 0 && !tracksById.containsKey(other)));
  }

  /** Returns whether a result between the two times named a new primary of {@code aliasId}. */
  boolean namesPrimary(String aliasId, int fromMillis, int toMillis) {
    return mergesByAlias.getOrDefault(aliasId, List.of()).stream()
        .anyMatch(merge -> fromMillis <= merge.atMillis() && merge.atMillis() <= toMillis);
  }

  /** Returns the other tracks whose positions {@code trackId} can show. */
  Stream<TrackHistory> listPossibleAliases(String trackId) {
    Set<String> ids = new LinkedHashSet<>();
    Queue<String> pendingIds = new ArrayDeque<>(List.of(trackId));
    unassignedAliases.forEach(alias -> pendingIds.add(alias.id()));
    while (!pendingIds.isEmpty()) {
      String id = pendingIds.remove();
      if (ids.add(id)) {
        pendingIds.addAll(relatedIdsById.getOrDefault(id, List.of()));
      }
    }
    return ids.stream().skip(1).flatMap(id -> Stream.ofNullable(tracksById.get(id)));
  }

  /** Returns each primary that a result has named for {@code aliasId} until {@code millis}. */
  Stream<String> listPrimaryIds(String aliasId, int millis) {
    return mergesByAlias.getOrDefault(aliasId, List.of()).stream()
        .filter(merge -> merge.atMillis() <= millis)
        .map(Event.MergeSeen::primaryId);
  }

  /**
   * Returns the last primary that a result named until {@code millis}, the first later one, or
   * {@code aliasId}.
   */
  String findPrimaryId(String aliasId, int millis) {
    String primaryId = aliasId;
    for (Event.MergeSeen merge : mergesByAlias.getOrDefault(aliasId, List.of())) {
      if (primaryId.equals(aliasId) || merge.atMillis() <= millis) {
        primaryId = merge.primaryId();
      }
    }
    return primaryId;
  }
}
