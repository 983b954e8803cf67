package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.replica.ReplicaEntry;

/**
 * The tracks whose newest state a stream has yet to send. Each track is in it at most once, so its
 * size does not depend on the length of an outage.
 *
 * <p>Normally one sweep serves all priorities, and {@link HoldTimes} fits their traffic to the
 * link. When a track is overdue nevertheless, as after an outage, each frame serves one priority:
 * watched tracks within their reserved share, otherwise the highest weighted excess waiting time.
 */
final class Backlog {
  /** Waiting time beyond the hold time at which priorities are served separately. */
  private static final long OVERLOAD_MILLIS = 1_150;

  /** Waiting time beyond the hold time below which a priority gains nothing over the others. */
  private static final long TOLERATED_MILLIS = 350;

  // Under overload, watched tracks are sent after a waiting time that grows with their share of the
  // link, so that compaction limits that share. See journal/scale.md.
  private static final long MIN_WATCHED_DUE_MILLIS = 200;
  private static final long MAX_WATCHED_DUE_MILLIS = 750;
  private static final double WATCHED_DUE_MILLIS_PER_SHARE = 1_000;

  /** Watched tracks precede the others until they have this share of the link. */
  private static final double RESERVED_WATCHED_SHARE = 0.75;

  /** The share is a moving average over this many full frames, or about 3 s of a radio. */
  private static final int SHARE_WINDOW_FRAME_COUNT = 64;

  /** The hold time is at most this many times what the whole backlog takes to send. */
  private static final int HOLD_LIMIT_FACTOR = 2;

  private static final long MIN_HOLD_LIMIT_MILLIS = 5_000;

  /** The initial entries of a subscription count as having waited this long. */
  private static final long CATCH_UP_WAIT_MILLIS = 600_000;

  private static final Priority[] PRIORITIES = Priority.values();

  /** Whether a frame holds a slot range, and the only priority that it serves, if any. */
  record Selection(boolean isSweep, @Nullable Priority priority) {}

  /** How many entries fit into a frame of queued entries, a frame of a sweep, and a second. */
  record Capacity(int queuedCount, int sweptCount, int sweptPerSecond) {}

  /** The longest waiting times of one priority, or -1. */
  private record Waits(Priority priority, long queuedMillis, long slotMillis, long holdMillis) {
    long getWaitMillis() {
      return Math.max(queuedMillis, slotMillis);
    }

    long getOverdueMillis() {
      return getWaitMillis() - holdMillis;
    }

    double getScore() {
      return priority.weight * (getOverdueMillis() - TOLERATED_MILLIS);
    }
  }

  private final DirtySlots dirtySlots = new DirtySlots();
  private final EntryQueues queues = new EntryQueues();
  private final HoldTimes holdTimes = new HoldTimes();
  private boolean isOverloaded;
  private double watchedShare;

  int getEntryCount() {
    return dirtySlots.getEntryCount() + queues.getEntryCount();
  }

  boolean isEmpty() {
    return getEntryCount() == 0;
  }

  boolean isQueued(ReplicaEntry entry) {
    return queues.contains(entry);
  }

  boolean isSlotDirty(int slot) {
    return dirtySlots.contains(slot);
  }

  /** Adds {@code entry}, whose dictionary slot is {@code slot} or -1. */
  void addChange(ReplicaEntry entry, int slot, Priority priority, long sinceMillis) {
    if (slot < 0 || isQueued(entry) || !dirtySlots.tryAdd(slot, entry, priority, sinceMillis)) {
      queues.addEntry(entry, priority, sinceMillis);
    }
  }

  void addInitialEntry(ReplicaEntry entry, Subscription subscription, Priority priority) {
    queues.addInitialEntry(entry, subscription, priority);
    isOverloaded = true;
  }

  void markSeeded(int shard) {
    queues.markSeeded(shard);
  }

  /** Gives the entries that {@code isWatched} accepts the highest priority. */
  void promoteEntries(Predicate<ReplicaEntry> isWatched, long nowMillis) {
    queues.promoteEntries(isWatched, nowMillis);
    dirtySlots.promoteEntries(isWatched);
  }

  /** Returns a lower bound of when the tracks of {@code priority} were added, or the maximum. */
  long getOldestMillis(Priority priority) {
    return Math.min(queues.getOldestMillis(priority), dirtySlots.getOldestMillis(priority));
  }

  /** Holds changes back and paces the passes, or stops doing so; see {@link HoldTimes}. */
  void setBusy(boolean isBusy) {
    holdTimes.setEnabled(isBusy);
  }

  boolean isBusy() {
    return holdTimes.isEnabled();
  }

  /** Returns the earliest time for the next frame. */
  long getNextFrameMillis() {
    return isBusy() && !isOverloaded
        ? dirtySlots.getPreviousPassMillis() + HoldTimes.MIN_PASS_MILLIS
        : 0;
  }

  /** Moves the entries of one frame to {@code output}: queued entries, or those of a slot range. */
  Selection takeEntries(long nowMillis, Capacity capacity, List<ReplicaEntry> output) {
    long passMillis = nowMillis - dirtySlots.getPreviousPassMillis();
    // A burst of new tracks delays the pass, but says nothing about the load that follows it.
    if (queues.getEntryCount() <= 2 * capacity.queuedCount()) {
      long backlogMillis = 1000L * dirtySlots.getEntryCount() / capacity.sweptPerSecond();
      holdTimes.updateHoldTimes(
          passMillis,
          Math.max(MIN_HOLD_LIMIT_MILLIS, HOLD_LIMIT_FACTOR * backlogMillis),
          nowMillis);
    }
    List<Waits> waits =
        Arrays.stream(PRIORITIES).map(priority -> getWaits(priority, nowMillis)).toList();
    isOverloaded = waits.stream().anyMatch(wait -> wait.getOverdueMillis() >= OVERLOAD_MILLIS);
    if (isOverloaded) {
      return takeOnePriority(waits, nowMillis, capacity, output);
    }
    if (dirtySlots.getEntryCount() > 0
        && waits.stream().allMatch(wait -> wait.queuedMillis() <= passMillis)) {
      dirtySlots.takeEntries(null, holdTimes, nowMillis, capacity.sweptCount(), output);
      return new Selection(true, null);
    }
    return takeQueuedEntries(Priority.WATCHED, capacity, output);
  }

  private Waits getWaits(Priority priority, long nowMillis) {
    return new Waits(
        priority,
        getWaitMillis(nowMillis, queues.getOldestMillis(priority))
            + (queues.hasInitialEntries(priority) ? CATCH_UP_WAIT_MILLIS : 0),
        getWaitMillis(nowMillis, dirtySlots.getOldestMillis(priority)),
        holdTimes.getHoldMillis(priority));
  }

  private static long getWaitMillis(long nowMillis, long sinceMillis) {
    return sinceMillis == Long.MAX_VALUE ? -1 : nowMillis - sinceMillis;
  }

  private Selection takeOnePriority(
      List<Waits> waits, long nowMillis, Capacity capacity, List<ReplicaEntry> output) {
    Waits watched = waits.get(Priority.WATCHED.ordinal());
    Waits selected =
        watchedShare < RESERVED_WATCHED_SHARE && watched.getWaitMillis() >= getWatchedDueMillis()
            ? watched
            : Collections.max(waits, Comparator.comparingDouble(Waits::getScore));
    boolean isSweep = selected.slotMillis() > selected.queuedMillis();
    Selection selection = new Selection(true, selected.priority());
    if (isSweep) {
      dirtySlots.takeEntries(
          selected.priority(), holdTimes, nowMillis, capacity.sweptCount(), output);
    } else {
      selection = takeQueuedEntries(selected.priority(), capacity, output);
    }
    double frameCount =
        (double) output.size() / (isSweep ? capacity.sweptCount() : capacity.queuedCount());
    watchedShare +=
        ((selected.priority() == Priority.WATCHED ? 1 : 0) - watchedShare)
            * Math.min(1, frameCount / SHARE_WINDOW_FRAME_COUNT);
    return selection;
  }

  private double getWatchedDueMillis() {
    return Math.max(
        MIN_WATCHED_DUE_MILLIS,
        Math.min(MAX_WATCHED_DUE_MILLIS, WATCHED_DUE_MILLIS_PER_SHARE * watchedShare));
  }

  private Selection takeQueuedEntries(
      Priority first, Capacity capacity, List<ReplicaEntry> output) {
    // A seeded track takes about 20 bits instead of 150, so tracks that await their seeds go last.
    if (first != Priority.WATCHED) {
      for (Priority priority : List.of(first, Priority.URGENT, Priority.ROUTINE)) {
        queues.takeSeededEntries(priority, capacity.queuedCount(), output);
      }
      if (!output.isEmpty()) {
        return new Selection(false, null);
      }
    }
    queues.takeEntries(first, capacity.queuedCount(), output);
    // Filling a frame of watched tracks with others would use up their reserved share.
    if (first != Priority.WATCHED || !isOverloaded) {
      for (Priority priority : PRIORITIES) {
        queues.takeEntries(priority, capacity.queuedCount(), output);
      }
    }
    return new Selection(false, null);
  }
}
