package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;

/**
 * The states of one shard that a subscriber has received and that may not be saved yet, and the
 * positions behind them. Each waits for the release of its frame. Only frames with previews count.
 */
final class HeldUpdates {
  private record Item(long frameCount, @Nullable TrackState state, Runnable action) {}

  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private long releasedCount;

  /**
   * Runs {@code action}, which applies {@code state}, once {@code frameCount} frames are released.
   */
  void addState(long frameCount, TrackState state, Runnable action) {
    items.add(new Item(frameCount, state, action));
    releaseFrames(releasedCount);
  }

  /** Runs {@code action} after all states so far. */
  void addAction(Runnable action) {
    if (items.isEmpty()) {
      action.run();
    } else {
      items.add(new Item(items.getLast().frameCount, null, action));
    }
  }

  void releaseFrames(long frameCount) {
    releasedCount = Math.max(releasedCount, frameCount);
    while (!items.isEmpty() && items.getFirst().frameCount <= releasedCount) {
      items.removeFirst().action.run();
    }
  }

  void discardItems() {
    items.clear();
  }

  Collection<TrackState> getNewestStates() {
    return indexNewestStates().values();
  }

  private Map<String, TrackState> indexNewestStates() {
    Map<String, TrackState> statesById = new HashMap<>();
    for (Item item : items) {
      if (item.state != null) {
        statesById.put(item.state.id(), item.state);
      }
    }
    return statesById;
  }

  /**
   * Prepares for a backup, which counts its frames from 0. It verifies only its dictionary, so the
   * older states of each track are dropped, and all states of a track outside {@code
   * dictionaryIds}.
   */
  void changeSource(Set<String> dictionaryIds) {
    Map<String, TrackState> newestById = indexNewestStates();
    newestById.keySet().retainAll(dictionaryIds);
    for (int count = items.size(); count > 0; count--) {
      Item item = items.removeFirst();
      if (item.state == null || item.state.equals(newestById.get(item.state.id()))) {
        items.add(new Item(0, item.state, item.action));
      }
    }
    releasedCount = -1;
  }
}
