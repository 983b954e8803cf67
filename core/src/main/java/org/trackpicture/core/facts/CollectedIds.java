package org.trackpicture.core.facts;

import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.trackpicture.core.facts.ShardRecord.CollectedId;
import org.trackpicture.core.wire.Hashes;

/** The ids whose tombstones a shard has collected, each with the time of its last request. */
final class CollectedIds {
  static final int CAPACITY = 65_536;

  private static final long ABSENT = 0;

  private Long2LongHashMap timesByHash = new Long2LongHashMap(ABSENT);

  /** The latest time among the evicted entries. */
  private long evictedMillis;

  long getEvictedMillis() {
    return evictedMillis;
  }

  int getCount() {
    return timesByHash.size();
  }

  /** Returns 0 if the table lacks {@code trackId}. */
  long findTimeMillis(String trackId) {
    return timesByHash.isEmpty() ? ABSENT : timesByHash.get(Hashes.hashText(trackId));
  }

  /** Returns 0 if the table lacks {@code key}; see {@link CollectedEndings}. */
  long findTimeMillis(long key) {
    return timesByHash.get(key);
  }

  void addEntry(CollectedId entry) {
    if (entry.timeMillis() > timesByHash.get(entry.idHash())) {
      timesByHash.put(entry.idHash(), entry.timeMillis());
    }
    if (timesByHash.size() > CAPACITY) {
      evictOldestEntries();
    }
  }

  /** Evicts an eighth at once, so that the sort is rare. */
  private void evictOldestEntries() {
    long[] times = timesByHash.values().stream().mapToLong(Long::longValue).sorted().toArray();
    evictedMillis = Math.max(evictedMillis, times[times.length / 8]);
    Long2LongHashMap remaining = new Long2LongHashMap(ABSENT);
    timesByHash.forEachLong(
        (hash, timeMillis) -> {
          if (timeMillis > evictedMillis) {
            remaining.put(hash, timeMillis);
          }
        });
    timesByHash = remaining;
  }

  void addRecordsTo(List<ShardRecord> records) {
    timesByHash.forEachLong((hash, timeMillis) -> records.add(new CollectedId(hash, timeMillis)));
  }
}
