package org.trackpicture.server.fanout;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The unsaved facts by id. One thread changes it, and any thread may call {@link #findFacts}. */
final class UnsavedTable {
  private final Map<String, UnsavedFacts> factsById = new ConcurrentHashMap<>();

  /** Each source's ids, least recently changed first. */
  private final Map<String, Set<String>> idsBySource = new HashMap<>();

  @Nullable UnsavedFacts findFacts(String trackId) {
    return factsById.isEmpty() ? null : factsById.get(trackId);
  }

  Collection<UnsavedFacts> getAllFacts() {
    return factsById.values();
  }

  void putFacts(UnsavedFacts unsaved) {
    removeFromSource(factsById.put(unsaved.trackId(), unsaved));
    idsBySource
        .computeIfAbsent(unsaved.getSource(), unused -> new LinkedHashSet<>())
        .add(unsaved.trackId());
  }

  void removeFacts(String trackId) {
    removeFromSource(factsById.remove(trackId));
  }

  /**
   * Returns an id of the source with the most, so that one sensor cannot displace another. It is
   * one with an alert only if that source has nothing else.
   */
  String selectEviction() {
    return selectEviction(
            Collections.max(
                idsBySource.values(),
                Comparator.<Set<String>>comparingInt(Set::size)
                    .thenComparing(tiedIds -> !selectEviction(tiedIds).hasAlert())))
        .trackId();
  }

  private UnsavedFacts selectEviction(Set<String> ids) {
    return ids.stream()
        .map(id -> Objects.requireNonNull(factsById.get(id)))
        .filter(unsaved -> !unsaved.hasAlert())
        .findFirst()
        .orElseGet(() -> Objects.requireNonNull(factsById.get(ids.iterator().next())));
  }

  private void removeFromSource(@Nullable UnsavedFacts unsaved) {
    if (unsaved != null) {
      Set<String> ids = Objects.requireNonNull(idsBySource.get(unsaved.getSource()));
      ids.remove(unsaved.trackId());
      if (ids.isEmpty()) {
        idsBySource.remove(unsaved.getSource());
      }
    }
  }
}
