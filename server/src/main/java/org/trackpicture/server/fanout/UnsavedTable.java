package org.trackpicture.server.fanout;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.collection.EvictionOrder;

/**
 * The unsaved facts by the id for which they were stated. One thread changes it, and any thread may
 * read the facts and the change count.
 */
final class UnsavedTable {
  private final Map<String, UnsavedFacts> factsById = new ConcurrentHashMap<>();
  private final EvictionOrder evictionOrder = new EvictionOrder();
  private final AtomicLong changeCount = new AtomicLong();
  private final int maxCount;
  private final long capacityBytes;

  UnsavedTable(int maxCount, long capacityBytes) {
    this.maxCount = maxCount;
    this.capacityBytes = capacityBytes;
  }

  @Nullable UnsavedFacts findFacts(String trackId) {
    return factsById.isEmpty() ? null : factsById.get(trackId);
  }

  Collection<UnsavedFacts> getAllFacts() {
    return factsById.values();
  }

  long getChangeCount() {
    return changeCount.get();
  }

  void putFacts(UnsavedFacts unsaved) {
    factsById.put(unsaved.trackId(), unsaved);
    evictionOrder.putEntry(
        unsaved.trackId(),
        unsaved.getSource(),
        unsaved.isUrgent() ? 1 : 0,
        unsaved.estimateBytes());
    changeCount.incrementAndGet();
  }

  void removeFacts(String trackId) {
    factsById.remove(trackId);
    evictionOrder.removeEntry(trackId);
    changeCount.incrementAndGet();
  }

  /** Returns null unless the table exceeds its capacity. */
  @Nullable String selectEviction() {
    return factsById.size() > maxCount || evictionOrder.getByteCount() > capacityBytes
        ? evictionOrder.selectEviction()
        : null;
  }
}
