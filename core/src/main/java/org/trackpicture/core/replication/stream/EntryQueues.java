package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.replica.ReplicaEntry;

/**
 * The entries that a stream must send in full: those that are not in its dictionary, and the
 * initial entries of its subscriptions. They wait in one queue per priority.
 */
final class EntryQueues {
  private static final Priority[] PRIORITIES = Priority.values();

  private static final class QueuedEntry {
    final ReplicaEntry entry;
    Priority priority;
    @Nullable Subscription initialOf;
    boolean isTaken;

    QueuedEntry(ReplicaEntry entry, Priority priority) {
      this.entry = entry;
      this.priority = priority;
    }
  }

  /** An entry whose priority rises also keeps its earlier ticket, which has the earlier time. */
  private record Ticket(QueuedEntry queued, long sinceMillis) {}

  private final Map<ReplicaEntry, QueuedEntry> queuedByEntry = new HashMap<>();
  private final List<ArrayDeque<Ticket>> queues =
      Arrays.stream(PRIORITIES).map(priority -> new ArrayDeque<Ticket>()).toList();
  private final int[] initialEntryCounts = new int[PRIORITIES.length];
  private final BitSet seededShards = new BitSet();

  int getEntryCount() {
    return queuedByEntry.size();
  }

  boolean contains(ReplicaEntry entry) {
    return !queuedByEntry.isEmpty() && queuedByEntry.containsKey(entry);
  }

  boolean hasInitialEntries(Priority priority) {
    return initialEntryCounts[priority.ordinal()] > 0;
  }

  /** Queues {@code entry}, or raises its priority if it is queued. */
  void addEntry(ReplicaEntry entry, Priority priority, long sinceMillis) {
    QueuedEntry queued = queuedByEntry.get(entry);
    if (queued == null) {
      queued = new QueuedEntry(entry, priority);
      queuedByEntry.put(entry, queued);
    } else if (priority.compareTo(queued.priority) < 0) {
      countInitialEntry(queued, -1);
      queued.priority = priority;
      countInitialEntry(queued, 1);
    } else {
      return;
    }
    queues.get(priority.ordinal()).add(new Ticket(queued, sinceMillis));
  }

  void addInitialEntry(ReplicaEntry entry, Subscription subscription, Priority priority) {
    addEntry(entry, priority, subscription.startMillis);
    QueuedEntry queued = Objects.requireNonNull(queuedByEntry.get(entry));
    countInitialEntry(queued, -1);
    queued.initialOf = subscription;
    countInitialEntry(queued, 1);
  }

  private void countInitialEntry(QueuedEntry queued, int change) {
    if (queued.initialOf != null) {
      queued.initialOf.unsentInitialEntryCount += change;
      initialEntryCounts[queued.priority.ordinal()] += change;
    }
  }

  /** Raises the priority of the entries that {@code isWatched} accepts. */
  void promoteEntries(Predicate<ReplicaEntry> isWatched, long nowMillis) {
    for (Priority priority : EnumSet.complementOf(EnumSet.of(Priority.WATCHED))) {
      for (Ticket ticket : queues.get(priority.ordinal())) {
        if (!ticket.queued().isTaken && isWatched.test(ticket.queued().entry)) {
          addEntry(ticket.queued().entry, Priority.WATCHED, nowMillis);
        }
      }
    }
  }

  /** Returns when the first entry of {@code priority} was queued, or the maximum. */
  long getOldestMillis(Priority priority) {
    Ticket head = findHead(priority);
    return head == null ? Long.MAX_VALUE : head.sinceMillis();
  }

  private @Nullable Ticket findHead(Priority priority) {
    ArrayDeque<Ticket> queue = queues.get(priority.ordinal());
    while (!queue.isEmpty() && queue.getFirst().queued().isTaken) {
      queue.removeFirst();
    }
    return queue.peekFirst();
  }

  /** Moves entries of {@code priority} to {@code output} until it has {@code maxEntryCount}. */
  void takeEntries(Priority priority, int maxEntryCount, List<ReplicaEntry> output) {
    takeEntries(priority, maxEntryCount, shard -> true, output);
  }

  /** Records that the dictionary has been seeded with the tracks of {@code shard}. */
  void markSeeded(int shard) {
    seededShards.set(shard);
  }

  /** Like {@link #takeEntries}, but stops at the first entry of a shard that is not yet seeded. */
  void takeSeededEntries(Priority priority, int maxEntryCount, List<ReplicaEntry> output) {
    if (hasInitialEntries(priority)) {
      takeEntries(priority, maxEntryCount, seededShards::get, output);
    }
  }

  private void takeEntries(
      Priority priority, int maxEntryCount, IntPredicate isShardTaken, List<ReplicaEntry> output) {
    for (Ticket head = findHead(priority);
        head != null
            && output.size() < maxEntryCount
            && isShardTaken.test(head.queued().entry.shard);
        head = findHead(priority)) {
      QueuedEntry queued = head.queued();
      queued.isTaken = true;
      queuedByEntry.remove(queued.entry);
      countInitialEntry(queued, -1);
      output.add(queued.entry);
    }
  }
}
