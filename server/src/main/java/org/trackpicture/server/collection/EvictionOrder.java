package org.trackpicture.server.collection;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Counts the bytes of a table's entries, and selects the one to evict: the least recently changed
 * of the source with the most bytes, so that one sensor cannot displace another. An entry is
 * selected only if none of a lower priority is left. No operation scans the entries.
 */
public final class EvictionOrder {
  private record ShareKey(int priority, String source) {}

  private record Entry(Share share, int byteCount) {}

  private static final class Share {
    private final ShareKey key;
    private final Set<String> ids = new LinkedHashSet<>();
    private long byteCount;

    private Share(ShareKey key) {
      this.key = key;
    }
  }

  private final Map<String, Entry> entriesById = new HashMap<>();
  private final Map<ShareKey, Share> sharesByKey = new HashMap<>();
  private final TreeSet<Share> shares =
      new TreeSet<>(
          Comparator.<Share>comparingInt(share -> share.key.priority())
              .thenComparingLong(share -> -share.byteCount)
              .thenComparing(share -> share.key.source()));
  private long totalByteCount;

  public void putEntry(String id, String source, int priority, int byteCount) {
    removeEntry(id);
    Share share = sharesByKey.computeIfAbsent(new ShareKey(priority, source), Share::new);
    share.ids.add(id);
    entriesById.put(id, new Entry(share, byteCount));
    addBytes(share, byteCount);
  }

  public void removeEntry(String id) {
    Entry entry = entriesById.remove(id);
    if (entry != null) {
      entry.share().ids.remove(id);
      addBytes(entry.share(), -entry.byteCount());
    }
  }

  public long getByteCount() {
    return totalByteCount;
  }

  /** There must be an entry. */
  public String selectEviction() {
    return shares.first().ids.iterator().next();
  }

  private void addBytes(Share share, int byteCount) {
    shares.remove(share);
    share.byteCount += byteCount;
    totalByteCount += byteCount;
    if (share.ids.isEmpty()) {
      sharesByKey.remove(share.key);
    } else {
      shares.add(share);
    }
  }
}
