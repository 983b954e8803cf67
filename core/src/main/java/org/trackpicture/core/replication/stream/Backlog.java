package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.ReplicaEntry;

/**
 * The tracks whose newest state a stream has yet to send, and their scheduler. Its size does not
 * depend on the length of an outage. Each frame serves the priority whose deadline is earliest,
 * which is normally that of the oldest change. Watched and bulk tracks precede older changes within
 * their reserved shares of the link. See journal/radio-scheduling.md and radio-room.md.
 */
final class Backlog {
  private static final double RESERVED_WATCHED_SHARE = 0.75;
  private static final double RESERVED_BULK_SHARE = 0.03;

  /** Shares are moving averages over this many bytes, or about 3 s of a radio. */
  private static final double SHARE_WINDOW_BYTES = 80_000;

  // The deadline of watched tracks grows with the square of their share, so that compaction limits
  // that share.
  private static final long MIN_WATCHED_DEADLINE_MILLIS = 200;
  private static final long MAX_WATCHED_DEADLINE_MILLIS = 700;
  private static final double MAX_DEADLINE_SHARE = 0.3;

  // A long backlog is swept several times within its age. Each pass costs change flags, so shorter
  // or more passes would take more bits than the compaction saves.
  private static final long MIN_PASS_MILLIS = 1_400;
  private static final int MAX_PASSES_PER_AGE = 4;

  /** A stream that could not send for this long starts a catch-up. */
  private static final long MIN_OUTAGE_MILLIS = 5_000;

  /** A backup that continues a stream finds the changes of its outage within this time. */
  private static final long SCAN_MILLIS = 300;

  // A full link drains the changes that arrived during a catch-up slowly, so every later change
  // would be late too. If the oldest has the first age, those beyond the second are deferred: they
  // get the capacity that the others leave at that age, unless their track's next change replaces
  // them. The backlog of a shorter interruption is swept in order; see journal/drain-order.md.
  private static final long MAX_TIMELY_AGE_MILLIS = 4_000;
  private static final long MIN_DEFERRED_AGE_MILLIS = 1_400;

  /** After this time, the remaining deferred changes return to their sweeps. */
  private static final long MAX_DEFERRAL_MILLIS = 10_000;

  /** More waiting creations precede the sweep, whose states later changes would replace anyway. */
  static final int MIN_LOADING_TRACK_COUNT = 1_000;

  /** Bulk tracks count as at most this old, so they get what the others leave at this delay. */
  private static final long MAX_BULK_AGE_MILLIS = 600;

  /** A distant shard's reports have taken one more hop, so their age counts twice, up to this. */
  private static final long MAX_DISTANT_ADVANCE_MILLIS = 280;

  /** Creations that have waited this long go in the order of their ids, which takes fewer bits. */
  private static final long MIN_SORTED_AGE_MILLIS = 3_000;

  /** This many take about 30 ms. */
  private static final int MAX_SORTED_QUEUE_SIZE = 1 << 16;

  /**
   * The tracks of one priority, in either the distant shards or the others. A track that changes
   * its group also stays in the earlier one.
   */
  static final class Group {
    private final int index;
    private final Priority priority;
    private final boolean isDistant;
    private final SlotSweep sweep = new SlotSweep();

    /** The slots with a saved change. The sweep also has previews, and lacks deferred changes. */
    private final SlotSweep savedSlots = new SlotSweep();

    /** Creations and drops with their times, oldest first. */
    private Map<ReplicaEntry, Long> queue = new LinkedHashMap<>();

    private final SizeEstimate sweepEstimate = new SizeEstimate(2);
    private final SizeEstimate queueEstimate = new SizeEstimate(2);
    private long sortedMillis = Long.MIN_VALUE;

    private Group(int index) {
      this.index = index;
      priority = Priority.ALL.get(index / 2);
      isDistant = index % 2 == 1;
    }

    int getCodecGroup() {
      return 2 * priority.getCodecGroup() + index % 2;
    }

    /**
     * Returns the age by which {@code slots} and the queue are scheduled, or -1 if both are empty.
     */
    private long getAgeMillis(SlotSweep slots, long nowMillis) {
      long ageMillis = nowMillis - Math.min(nowMillis + 1, getOldestMillis(slots));
      return isDistant && ageMillis > 0
          ? ageMillis + Math.min(ageMillis, MAX_DISTANT_ADVANCE_MILLIS)
          : ageMillis;
    }

    private boolean hasDeferredSlots() {
      return savedSlots.getOldestMillis() < sweep.getOldestMillis();
    }

    /** Deferred changes are always due, and count as {@code minAgeMillis} old. */
    private long getSweepAgeMillis(long minAgeMillis, long nowMillis) {
      return Math.max(hasDeferredSlots() ? minAgeMillis : -1, getAgeMillis(sweep, nowMillis));
    }

    /** Gives the older half of a long queue the time of its oldest entry, and sorts it by id. */
    private void sortQueueIfDue(long nowMillis) {
      long oldestMillis = getOldestQueuedMillis();
      if (oldestMillis == sortedMillis
          || nowMillis - oldestMillis < MIN_SORTED_AGE_MILLIS
          || queue.size() > MAX_SORTED_QUEUE_SIZE
          || priority.isBulk()
          || priority.getAdvanceMillis() > 0) {
        return;
      }
      sortedMillis = oldestMillis;
      Map<ReplicaEntry, Long> previous = queue;
      queue = new LinkedHashMap<>();
      previous.entrySet().stream()
          .takeWhile(queued -> queued.getValue() <= (oldestMillis + nowMillis) / 2)
          .map(Map.Entry::getKey)
          .sorted(Comparator.comparing(entry -> entry.id, TrackEncoder.ID_ORDER))
          .forEach(entry -> queue.put(entry, oldestMillis));
      previous.forEach(queue::putIfAbsent);
    }

    private long getOldestQueuedMillis() {
      return queue.isEmpty() ? Long.MAX_VALUE : queue.values().iterator().next();
    }

    private long getOldestMillis(SlotSweep slots) {
      return Math.min(slots.getOldestMillis(), getOldestQueuedMillis());
    }
  }

  /**
   * The entries of one frame: a range of slots if {@code isSweep}, or else creations and drops. It
   * leaves out the changes of the last {@code holdMillis}, or all earlier ones if that is negative.
   */
  record Selection(Group group, boolean isSweep, List<ReplicaEntry> entries, long holdMillis) {}

  private final Group[] groups =
      IntStream.range(0, 2 * Priority.ALL.size()).mapToObj(Group::new).toArray(Group[]::new);
  private final double[] sharesByPriority = new double[Priority.ALL.size()];

  /** The part of the narrow share that creations take, which no longer deadline would reduce. */
  private double narrowQueueShare;

  /** When the link last had room for a frame. */
  private long lastFrameMillis = AsOfTimes.NEVER_MILLIS;

  /** The changes up to this time belong to an unfinished catch-up, or it is the maximum. */
  private long catchUpMillis = Long.MAX_VALUE;

  private long deferralEndMillis = Long.MIN_VALUE;
  private BitSet distantShards = new BitSet();
  private @Nullable ReplicaEntry[] entriesBySlot = {};

  // By its index, an entry that waits as a creation, and its last group. In a large picture most
  // updates are of such entries, and a lookup in the queue takes several cache misses.
  private @Nullable ReplicaEntry[] creationsByIndex = {};
  private byte[] creationGroupsByIndex = {};

  /**
   * Every change then waits equally long, which takes the fewest bits, in one sweep per priority.
   */
  boolean isOverloaded;

  /** Sets the shards whose reports take an extra hop over a link with a long delay. */
  void setDistantShards(BitSet shards) {
    distantShards = shards;
  }

  private Group getGroup(ReplicaEntry entry, Priority priority) {
    return groups[
        2 * priority.ordinal() + (!isOverloaded && distantShards.get(entry.shard) ? 1 : 0)];
  }

  /** Adds {@code entry}, whose dictionary slot is {@code slot} or -1. */
  void addEntry(ReplicaEntry entry, int slot, Priority priority, long sinceMillis) {
    Group group = getGroup(entry, priority);
    if (slot < 0 || entry.isDropped()) {
      group.queue.putIfAbsent(entry, sinceMillis);
      if (entry.index >= creationsByIndex.length) {
        creationsByIndex = Arrays.copyOf(creationsByIndex, entry.index + entry.index / 4 + 1);
        creationGroupsByIndex = Arrays.copyOf(creationGroupsByIndex, creationsByIndex.length);
      }
      creationsByIndex[entry.index] = entry.isDropped() ? null : entry;
      creationGroupsByIndex[entry.index] = (byte) group.index;
    } else {
      addPreview(entry, slot, priority, sinceMillis);
      group.savedSlots.addSlot(slot, sinceMillis);
    }
  }

  /**
   * Returns true only if the live {@code entry} already waits as a creation of {@code priority}.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean containsCreation(ReplicaEntry entry, Priority priority) {
    return entry.index < creationsByIndex.length
        && creationGroupsByIndex[entry.index] == getGroup(entry, priority).index
        && creationsByIndex[entry.index] == entry
        && !entry.isDropped();
  }

  /** Adds {@code entry} to a sweep, without counting its change as saved. */
  void addPreview(ReplicaEntry entry, int slot, Priority priority, long sinceMillis) {
    if (slot >= entriesBySlot.length) {
      entriesBySlot = Arrays.copyOf(entriesBySlot, slot + slot / 4 + 1);
    }
    entriesBySlot[slot] = entry;
    getGroup(entry, priority).sweep.addSlot(slot, sinceMillis);
  }

  boolean containsEntry(ReplicaEntry entry, int slot) {
    return Arrays.stream(groups)
        .anyMatch(
            group ->
                (slot >= 0
                        && (group.sweep.containsSlot(slot) || group.savedSlots.containsSlot(slot)))
                    || group.queue.containsKey(entry));
  }

  /** Returns the number of waiting creations and drops that are in no burst. */
  int countQueuedEntries() {
    return Arrays.stream(groups)
        .mapToInt(group -> group.priority.isBulk() ? 0 : group.queue.size())
        .sum();
  }

  /** Returns the waiting creations and drops. */
  Stream<ReplicaEntry> getQueuedEntries() {
    return Arrays.stream(groups).flatMap(group -> group.queue.keySet().stream());
  }

  void removeQueuedEntry(ReplicaEntry entry) {
    if (entry.index < creationsByIndex.length) {
      creationsByIndex[entry.index] = null;
    }
    for (Group group : groups) {
      if (!group.queue.isEmpty()) {
        group.queue.remove(entry);
      }
    }
  }

  void removeSlot(int slot) {
    if (slot >= 0 && slot < entriesBySlot.length) {
      entriesBySlot[slot] = null;
      for (Group group : groups) {
        group.sweep.removeSlot(slot);
        group.savedSlots.removeSlot(slot);
      }
    }
  }

  /**
   * Removes {@code slot}, whose track is sent as the queued {@code entry}. If the replica has
   * collected that entry and created the track again, the new entry goes to {@code output}, because
   * a tombstone would free its slot.
   */
  void releaseSlot(int slot, ReplicaEntry entry, Consumer<ReplicaEntry> output) {
    ReplicaEntry waiting = slot >= 0 && slot < entriesBySlot.length ? entriesBySlot[slot] : null;
    if (waiting != null && waiting.getVersion() > entry.getVersion()) {
      output.accept(waiting);
    }
    removeSlot(slot);
  }

  /** {@code clusterOffsetMillis} is the cluster time minus the monotonic time. */
  Frame.Cursor getCursor(Group group, long clusterOffsetMillis) {
    return new Frame.Cursor(
        group.index,
        group.sweep.getCursorSlot(),
        0,
        Math.max(0, lastFrameMillis + clusterOffsetMillis));
  }

  void setCursor(Frame.Cursor cursor, long clusterOffsetMillis) {
    long sentMillis = Math.max(cursor.idleMillis(), cursor.sentMillis());
    lastFrameMillis = Math.max(lastFrameMillis, sentMillis - clusterOffsetMillis);
    groups[cursor.groupIndex()].sweep.setCursorSlot(cursor.slot());
  }

  /**
   * Returns the time of the oldest saved change whose priority {@code isIncluded} accepts, or the
   * maximum.
   */
  long getOldestMillis(Predicate<Priority> isIncluded) {
    long oldestMillis = Long.MAX_VALUE;
    for (Group group : groups) {
      if (isIncluded.test(group.priority)) {
        oldestMillis = Math.min(oldestMillis, group.getOldestMillis(group.savedSlots));
      }
    }
    return oldestMillis;
  }

  /**
   * Removes about {@code budgetBytes} of the entries that are due first. Returns null if no
   * deadline has passed and no change has waited {@code minAgeMillis}.
   */
  @Nullable Selection takeEntries(
      int budgetBytes, TextBudget textBudget, long minAgeMillis, long nowMillis) {
    followCatchUp(nowMillis);
    Group group = selectGroup(minAgeMillis, nowMillis);
    if (group == null) {
      return null;
    }
    if (group.getOldestQueuedMillis() < group.sweep.getOldestMillis()
        || (group.queue.size() > MIN_LOADING_TRACK_COUNT && group.priority != Priority.NARROW)) {
      group.sortQueueIfDue(nowMillis);
      List<ReplicaEntry> entries =
          group.queue.keySet().stream()
              .limit(group.queueEstimate.getStateCount(budgetBytes))
              .takeWhile(entry -> textBudget.tryAddState(entry.getState(), -1))
              .toList();
      entries.forEach(this::removeQueuedEntry);
      return new Selection(group, false, entries, 0);
    }
    long holdMillis =
        omitsDeferredSlots(group, nowMillis)
            ? group.sweep.getOldestMillis() - nowMillis
            : getHoldMillis(group, nowMillis);
    IntArrayList slots =
        group.sweep.selectSlots(
            holdMillis < 0 ? group.sweep : group.savedSlots,
            group.sweepEstimate.getStateCount(budgetBytes),
            slot -> nowMillis - group.sweep.getSinceMillis(slot) >= holdMillis,
            slot ->
                textBudget.tryAddState(
                    Objects.requireNonNull(entriesBySlot[slot]).getState(), slot));
    List<ReplicaEntry> entries = new ArrayList<>(slots.size());
    for (int index = 0; index < slots.size(); index++) {
      entries.add(Objects.requireNonNull(entriesBySlot[slots.getInt(index)]));
      removeSlot(slots.getInt(index));
    }
    return new Selection(group, true, entries, holdMillis);
  }

  /** Makes the changes up to {@code endMillis} part of a catch-up. */
  void extendCatchUp(long endMillis) {
    catchUpMillis = isCatchingUp() ? Math.max(catchUpMillis, endMillis) : endMillis;
  }

  boolean isCatchingUp() {
    return catchUpMillis != Long.MAX_VALUE;
  }

  /** Starts a catch-up after an outage, and defers the backlog that a long one leaves. */
  private void followCatchUp(long nowMillis) {
    if (lastFrameMillis < nowMillis - MIN_OUTAGE_MILLIS) {
      extendCatchUp(nowMillis + SCAN_MILLIS);
      deferralEndMillis = Math.min(deferralEndMillis, nowMillis);
    }
    if (lastFrameMillis < deferralEndMillis && deferralEndMillis <= nowMillis) {
      Arrays.stream(groups).forEach(group -> group.sweep.addSlots(group.savedSlots));
    }
    lastFrameMillis = nowMillis;
    if (!isCatchingUp()
        || Math.min(nowMillis, getOldestMillis(priority -> !priority.isBulk())) <= catchUpMillis) {
      return;
    }
    catchUpMillis = Long.MAX_VALUE;
    for (Group group : groups) {
      if ((group.priority == Priority.WIDE || group.priority == Priority.ROUTINE)
          && group.sweep.getOldestMillis() < nowMillis - MAX_TIMELY_AGE_MILLIS) {
        group.sweep.removeSlotsBefore(nowMillis - MIN_DEFERRED_AGE_MILLIS);
        deferralEndMillis = nowMillis + MAX_DEFERRAL_MILLIS;
      }
    }
  }

  /** Returns whether the next frame of {@code group} omits its deferred changes. */
  private boolean omitsDeferredSlots(Group group, long nowMillis) {
    return nowMillis < deferralEndMillis
        && group.hasDeferredSlots()
        && group.sweep.getOldestMillis() <= nowMillis - MIN_DEFERRED_AGE_MILLIS;
  }

  /** Returns the age up to which a change can wait one more pass without becoming the oldest. */
  private long getHoldMillis(Group group, long nowMillis) {
    long ageMillis = nowMillis - Math.min(nowMillis, group.sweep.getOldestMillis());
    return isOverloaded && group.priority.getAdvanceMillis() == 0
        ? Math.max(0, ageMillis - Math.max(MIN_PASS_MILLIS, ageMillis / MAX_PASSES_PER_AGE))
        : 0;
  }

  private @Nullable Group selectGroup(long minAgeMillis, long nowMillis) {
    Group oldest = null;
    long oldestAgeMillis = -1;
    double watchedShare = 0;
    double bulkShare = 0;
    for (int ordinal = 0; ordinal < sharesByPriority.length; ordinal++) {
      Group near = groups[2 * ordinal];
      Group distant = groups[2 * ordinal + 1];
      Group group =
          distant.getSweepAgeMillis(minAgeMillis, nowMillis)
                  > near.getSweepAgeMillis(minAgeMillis, nowMillis)
              ? distant
              : near;
      long ageMillis = group.getSweepAgeMillis(minAgeMillis, nowMillis);
      double share = sharesByPriority[ordinal];
      long countedAgeMillis = ageMillis + group.priority.getAdvanceMillis();
      if (group.priority.isBulk()) {
        bulkShare += share;
        if (bulkShare < RESERVED_BULK_SHARE && ageMillis >= MAX_BULK_AGE_MILLIS) {
          return group;
        }
        countedAgeMillis = Math.min(ageMillis, MAX_BULK_AGE_MILLIS);
      } else if (group.priority.isWatched()) {
        watchedShare += share;
        if (watchedShare < RESERVED_WATCHED_SHARE
            && group.getAgeMillis(
                    group.hasDeferredSlots() ? group.sweep : group.savedSlots, nowMillis)
                >= getWatchedDeadlineMillis(watchedShare - narrowQueueShare)) {
          return group;
        }
      }
      if (ageMillis >= minAgeMillis && countedAgeMillis > oldestAgeMillis) {
        oldest = group;
        oldestAgeMillis = countedAgeMillis;
      }
    }
    return oldest;
  }

  /**
   * Wide filters pay for short deadlines of narrow ones, so a sixth of their share counts for
   * those.
   */
  private double getWatchedDeadlineMillis(double ownShare) {
    double share = Math.max(ownShare, sharesByPriority[Priority.WIDE.ordinal()] / 6);
    double fraction = Math.min(1, share / MAX_DEADLINE_SHARE);
    return MIN_WATCHED_DEADLINE_MILLIS
        + (MAX_WATCHED_DEADLINE_MILLIS - MIN_WATCHED_DEADLINE_MILLIS) * fraction * fraction;
  }

  /**
   * Records that {@code selection} became a frame of {@code stateCount} states in {@code byteCount}
   * bytes.
   */
  void recordFrame(Selection selection, int byteCount, int stateCount) {
    Group served = selection.group();
    (selection.isSweep() ? served.sweepEstimate : served.queueEstimate)
        .addFrame(byteCount, stateCount);
    double weight = Math.min(1, byteCount / SHARE_WINDOW_BYTES);
    for (int ordinal = 0; ordinal < sharesByPriority.length; ordinal++) {
      sharesByPriority[ordinal] +=
          ((ordinal == served.priority.ordinal() ? 1 : 0) - sharesByPriority[ordinal]) * weight;
    }
    boolean isNarrowQueue = served.priority == Priority.NARROW && !selection.isSweep();
    narrowQueueShare += ((isNarrowQueue ? 1 : 0) - narrowQueueShare) * weight;
  }
}
