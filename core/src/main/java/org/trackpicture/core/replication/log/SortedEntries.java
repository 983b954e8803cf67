package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Entries in the order of their ends. Nearly every access is close to the last one, so searches
 * start there; a tree would miss the cache at each level.
 */
final class SortedEntries {
  /** It repeats the entry's end, which saves two cache misses in each step of a search. */
  record StoredEntry(LogEntry entry, long addedMillis, int endEpoch, long endIndex) {}

  private final List<StoredEntry> entries = new ArrayList<>();

  /** Returns false if an entry with the same end is present. */
  boolean addEntry(LogEntry entry, long nowMillis) {
    LogPosition end = entry.end();
    if (findEntry(end) != null) {
      return false;
    }
    entries.add(countEntriesUpTo(end), new StoredEntry(entry, nowMillis, end.epoch(), end.index()));
    return true;
  }

  @Nullable StoredEntry findEntry(LogPosition end) {
    int index = countEntriesUpTo(end) - 1;
    return index >= 0 && entries.get(index).entry().end().equals(end) ? entries.get(index) : null;
  }

  /** Returns the first entry that ends after {@code position}. */
  @Nullable StoredEntry findEntryAfter(LogPosition position) {
    int index = countEntriesUpTo(position);
    return index < entries.size() ? entries.get(index) : null;
  }

  /** Returns a view of the entries that end after {@code start} and not after {@code end}. */
  List<StoredEntry> getRange(LogPosition start, LogPosition end) {
    return entries.subList(countEntriesUpTo(start), countEntriesUpTo(end));
  }

  StoredEntry getEntry(int index) {
    return entries.get(index);
  }

  void removeFirstEntries(int count) {
    entries.subList(0, count).clear();
  }

  private int countEntriesUpTo(LogPosition position) {
    int low = 0;
    int high = entries.size();
    // The steps back double until one has passed the position, and the search is then binary.
    for (long step = 1; low < high; step *= 2) {
      int index = (int) Math.max(high - step, (low + high) >>> 1);
      StoredEntry stored = entries.get(index);
      if (new LogPosition(stored.endEpoch(), stored.endIndex()).isAfter(position)) {
        high = index;
      } else {
        low = index + 1;
      }
    }
    return low;
  }
}
