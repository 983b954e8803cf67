package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.log.SortedEntries.StoredEntry;

/**
 * The recent entries of one shard, from any sender and in any order, and which of them are saved.
 *
 * <p>An epoch has one owner and so one sequence, of which a commit covers a prefix. It covers an
 * earlier epoch only through the entry that starts its own: a later owner may have lacked the end
 * of that earlier sequence. {@code model/log.pml} checks this rule.
 */
final class EntryStore {
  /** Covers a takeover, a change of source and a short outage, at any rate of updates. */
  static final long RETENTION_MILLIS = 10_000;

  /** Snapshots cost both ends more than entries, so they would prolong an overload. */
  private static final long EXTENDED_RETENTION_MILLIS = 60_000;

  /** Covers a source's send interval and the repair of a lost datagram. */
  private static final long TAIL_MILLIS = 500;

  /** The oldest entries beyond this are discarded, and their followers need a snapshot. */
  private static final long MAX_BYTE_COUNT = 8 << 20;

  /** The entries after {@code start}, up to {@code end}. */
  record Range(LogPosition start, LogPosition end) {}

  private final SortedEntries entries = new SortedEntries();
  private final NavigableMap<Integer, LogPosition> savedByEpoch = new TreeMap<>();
  private final LogPosition[] notices = {LogPosition.NONE, LogPosition.NONE};
  private LogPosition commit = LogPosition.NONE;
  private long byteCount;
  private long addedByteCount;
  private long addedUpdateCount;
  private long extensionEndMillis = Long.MIN_VALUE;

  /** Returns the last position that is known to be saved. */
  LogPosition getCommit() {
    return commit;
  }

  /** Includes duplicates, which take as much of the link. */
  long getAddedByteCount() {
    return addedByteCount;
  }

  long getAddedUpdateCount() {
    return addedUpdateCount;
  }

  /** Returns false if the store already has {@code entry}. */
  boolean addEntry(LogEntry entry, long nowMillis) {
    addedByteCount += entry.getByteCount();
    addedUpdateCount += entry.end().index() - entry.previous().index();
    if (!entries.addEntry(entry, nowMillis)) {
      return false;
    }
    byteCount += entry.getByteCount();
    if (entry.startsEpoch() && isSaved(entry.end())) {
      markSaved(entry.previous());
    }
    return true;
  }

  /** Records the notice of one of two standbys. Only notices of the same epoch make a commit. */
  void addNotice(int standbyIndex, LogPosition position) {
    notices[standbyIndex] = LogPosition.getLater(notices[standbyIndex], position);
    if (notices[0].epoch() == notices[1].epoch()) {
      markSaved(notices[0].isAfter(notices[1]) ? notices[1] : notices[0]);
    }
  }

  /** Records a commit: every standby of that epoch has given notice of {@code position}. */
  void markSaved(LogPosition position) {
    commit = LogPosition.getLater(commit, position);
    boolean isFirstOfEpoch = !savedByEpoch.containsKey(position.epoch());
    savedByEpoch.merge(position.epoch(), position, LogPosition::getLater);
    LogEntry first = isFirstOfEpoch ? findFirstEntry(position.epoch()) : null;
    if (first != null && first.startsEpoch()) {
      markSaved(first.previous());
    }
  }

  private boolean isSaved(LogPosition position) {
    return !position.isAfter(savedByEpoch.getOrDefault(position.epoch(), LogPosition.NONE));
  }

  private @Nullable LogEntry findFirstEntry(int epoch) {
    LogEntry first = findEntryAfter(new LogPosition(epoch, -1));
    return first != null && first.end().epoch() == epoch ? first : null;
  }

  @Nullable LogEntry findEntryAfter(LogPosition position) {
    StoredEntry next = entries.findEntryAfter(position);
    return next == null ? null : next.entry();
  }

  /** Returns when the first entry after {@code position} arrived, or the minimum if none has. */
  long getArrivalMillisAfter(LogPosition position) {
    StoredEntry next = entries.findEntryAfter(position);
    return next == null ? Long.MIN_VALUE : next.addedMillis();
  }

  /** Returns the saved entry that continues from {@code position}, if this store has it. */
  @Nullable LogEntry findSavedSuccessor(LogPosition position) {
    LogEntry next = findEntryAfter(position);
    while (next != null && !(next.previous().equals(position) && isSaved(next.end()))) {
      next = findEntryAfter(new LogPosition(next.end().epoch(), Long.MAX_VALUE));
    }
    return next;
  }

  /** Returns the parts of the saved {@code range} that this store lacks, in ascending order. */
  List<Range> findGaps(Range range) {
    ArrayDeque<Range> gaps = new ArrayDeque<>();
    LogPosition end = range.end();
    List<StoredEntry> held = entries.getRange(range.start(), range.end());
    for (int index = held.size() - 1; index >= 0; index--) {
      StoredEntry stored = held.get(index);
      if (isSaved(stored.entry().end())) {
        if (end.isAfter(stored.entry().end())) {
          gaps.addFirst(new Range(stored.entry().end(), end));
        }
        end = stored.entry().previous();
      }
    }
    if (end.isAfter(range.start())) {
      gaps.addFirst(new Range(range.start(), end));
    }
    return List.copyOf(gaps);
  }

  /**
   * Returns the chain up to {@code end} that followers can lack after the loss of a standby: the
   * unsaved entries, and those that were saved last.
   */
  List<LogEntry> getTail(LogPosition end) {
    ArrayDeque<LogEntry> tail = new ArrayDeque<>();
    long limitMillis = Long.MIN_VALUE;
    for (StoredEntry stored = entries.findEntry(end);
        stored != null && stored.addedMillis() >= limitMillis;
        stored = entries.findEntry(stored.entry().previous())) {
      tail.addFirst(stored.entry());
      if (limitMillis == Long.MIN_VALUE && isSaved(stored.entry().end())) {
        limitMillis = stored.addedMillis() - TAIL_MILLIS;
      }
    }
    return List.copyOf(tail);
  }

  /**
   * Reports a reader at {@code position}. If it is far behind, retention is extended until it has
   * caught up and has had time to fetch what it missed.
   */
  void retainAfter(LogPosition position, long nowMillis) {
    StoredEntry next = commit.isAfter(position) ? entries.findEntryAfter(position) : null;
    if (next != null && next.addedMillis() < nowMillis - RETENTION_MILLIS / 3) {
      extensionEndMillis = nowMillis + RETENTION_MILLIS;
    }
  }

  /**
   * Discards the entries past retention while the rest cost more than {@code snapshotByteCount}.
   */
  void discardOldEntries(long snapshotByteCount, long nowMillis) {
    long retentionMillis =
        nowMillis < extensionEndMillis ? EXTENDED_RETENTION_MILLIS : RETENTION_MILLIS;
    int discardedCount = 0;
    while (byteCount > MAX_BYTE_COUNT
        || (byteCount > snapshotByteCount
            && entries.getEntry(discardedCount).addedMillis() < nowMillis - retentionMillis)) {
      LogEntry discarded = entries.getEntry(discardedCount++).entry();
      byteCount -= discarded.getByteCount();
      savedByEpoch.headMap(discarded.end().epoch()).clear();
    }
    entries.removeFirstEntries(discardedCount);
  }
}
