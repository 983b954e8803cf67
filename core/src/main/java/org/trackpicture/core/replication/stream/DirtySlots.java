package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.replica.ReplicaEntry;

/**
 * The changed tracks that are in a stream's codec dictionary, by slot and priority. A sweep takes
 * them in slot order, because the codec describes a dense range of slots most cheaply.
 */
final class DirtySlots {
  private static final Priority[] PRIORITIES = Priority.values();
  private static final int PRIORITY_COUNT = PRIORITIES.length;
  private static final int BLOCK_SLOT_COUNT = Long.SIZE;

  private @Nullable ReplicaEntry[] entriesBySlot = new ReplicaEntry[0];

  /** Per slot, when it became dirty. */
  private long[] slotSinceMillis = new long[0];

  /** Per slot, the time from then to its next expected change. */
  private int[] nextChangeDelayMillis = new int[0];

  /** One bit per slot of a block, at index {@code block * PRIORITY_COUNT + priority}. */
  private long[] masks = new long[0];

  /** Per mask, at most the time at which any of its slots became dirty. */
  private long[] maskSinceMillis = new long[0];

  private long[] blockSweptMillis = new long[0];
  private final int[] cursorBlocks = new int[PRIORITY_COUNT];
  private int blockCount;
  private int entryCount;

  int getEntryCount() {
    return entryCount;
  }

  boolean contains(int slot) {
    return slot < entriesBySlot.length && entriesBySlot[slot] != null;
  }

  /** Marks {@code slot}, unless it is dirty for the entry that had the slot before. */
  boolean tryAdd(int slot, ReplicaEntry entry, Priority priority, long changedMillis) {
    int block = slot / BLOCK_SLOT_COUNT;
    if (block >= blockCount) {
      setBlockCount(block + 1, changedMillis);
    }
    if (entriesBySlot[slot] == null) {
      entriesBySlot[slot] = entry;
      slotSinceMillis[slot] = changedMillis;
      entryCount++;
    } else if (entriesBySlot[slot] != entry) {
      return false;
    }
    nextChangeDelayMillis[slot] =
        (int)
            Math.min(
                Integer.MAX_VALUE, changedMillis + entry.intervalMillis - slotSinceMillis[slot]);
    markSlot(slot, priority, changedMillis);
    return true;
  }

  private void markSlot(int slot, Priority priority, long sinceMillis) {
    int maskIndex = slot / BLOCK_SLOT_COUNT * PRIORITY_COUNT + priority.ordinal();
    maskSinceMillis[maskIndex] =
        masks[maskIndex] == 0 ? sinceMillis : Math.min(maskSinceMillis[maskIndex], sinceMillis);
    masks[maskIndex] |= 1L << (slot % BLOCK_SLOT_COUNT);
  }

  /** Adds the entries that {@code isWatched} accepts to the highest priority. */
  void promoteEntries(Predicate<ReplicaEntry> isWatched) {
    for (int slot = 0; slot < entriesBySlot.length; slot++) {
      ReplicaEntry entry = entriesBySlot[slot];
      if (entry != null && isWatched.test(entry)) {
        markSlot(slot, Priority.WATCHED, slotSinceMillis[slot]);
      }
    }
  }

  private void setBlockCount(int newBlockCount, long nowMillis) {
    if (newBlockCount > blockSweptMillis.length) {
      int capacity = newBlockCount + newBlockCount / 4;
      entriesBySlot = Arrays.copyOf(entriesBySlot, capacity * BLOCK_SLOT_COUNT);
      slotSinceMillis = Arrays.copyOf(slotSinceMillis, capacity * BLOCK_SLOT_COUNT);
      nextChangeDelayMillis = Arrays.copyOf(nextChangeDelayMillis, capacity * BLOCK_SLOT_COUNT);
      masks = Arrays.copyOf(masks, capacity * PRIORITY_COUNT);
      maskSinceMillis = Arrays.copyOf(maskSinceMillis, capacity * PRIORITY_COUNT);
      blockSweptMillis = Arrays.copyOf(blockSweptMillis, capacity);
    }
    Arrays.fill(blockSweptMillis, blockCount, newBlockCount, nowMillis);
    blockCount = newBlockCount;
  }

  /** Returns a lower bound of when the dirty tracks of {@code priority} changed, or the maximum. */
  long getOldestMillis(Priority priority) {
    long oldestMillis = Long.MAX_VALUE;
    for (int index = priority.ordinal(); index < masks.length; index += PRIORITY_COUNT) {
      if (masks[index] != 0) {
        oldestMillis = Math.min(oldestMillis, maskSinceMillis[index]);
      }
    }
    return oldestMillis;
  }

  /** Returns when a sweep of all priorities last passed the slots at which it continues. */
  long getPreviousPassMillis() {
    return blockCount == 0
        ? 0
        : blockSweptMillis[cursorBlocks[Priority.ROUTINE.ordinal()] % blockCount];
  }

  /**
   * Moves about {@code maxEntryCount} entries of {@code priority}, or of every priority if it is
   * null, to {@code output}. The sweep resumes where the last one of that priority ended, and skips
   * the entries that {@code holdTimes} keeps waiting. A sweep of watched entries skips none.
   */
  void takeEntries(
      @Nullable Priority priority,
      HoldTimes holdTimes,
      long nowMillis,
      int maxEntryCount,
      List<ReplicaEntry> output) {
    boolean visitsAll = entryCount <= maxEntryCount;
    int block =
        visitsAll ? 0 : cursorBlocks[(priority == null ? Priority.ROUTINE : priority).ordinal()];
    for (int visitedCount = 0;
        visitedCount < blockCount && output.size() < maxEntryCount;
        visitedCount++) {
      if (block >= blockCount) {
        if (!output.isEmpty()) {
          break;
        }
        block = 0;
      }
      long dueMask = 0;
      for (Priority candidate : PRIORITIES) {
        if (priority == null || priority == candidate || visitsAll) {
          dueMask |=
              priority == Priority.WATCHED && candidate == priority
                  ? masks[block * PRIORITY_COUNT + candidate.ordinal()]
                  : findDueSlots(block, candidate, holdTimes, nowMillis);
        }
      }
      blockSweptMillis[block] = priority == null ? nowMillis : blockSweptMillis[block];
      takeSlots(block++, dueMask, output);
    }
    if (priority == null) {
      Arrays.fill(cursorBlocks, block);
    } else {
      cursorBlocks[priority.ordinal()] = block;
    }
  }

  /**
   * A slot is due in the last pass within its hold time, and earlier if its next change is not
   * expected before that pass: waiting would then save nothing.
   */
  private long findDueSlots(int block, Priority priority, HoldTimes holdTimes, long nowMillis) {
    long maxAgeMillis = holdTimes.getHoldMillis(priority) - holdTimes.getPassMillis();
    long maxNextChangeDelayMillis = maxAgeMillis + holdTimes.getPassMillis() * 3 / 4;
    int maskIndex = block * PRIORITY_COUNT + priority.ordinal();
    long dueMask = 0;
    long oldestHeldMillis = Long.MAX_VALUE;
    for (long remaining = masks[maskIndex]; remaining != 0; remaining &= remaining - 1) {
      int slot = block * BLOCK_SLOT_COUNT + Long.numberOfTrailingZeros(remaining);
      if (nowMillis - slotSinceMillis[slot] >= maxAgeMillis
          || nextChangeDelayMillis[slot] >= maxNextChangeDelayMillis) {
        dueMask |= Long.lowestOneBit(remaining);
      } else {
        oldestHeldMillis = Math.min(oldestHeldMillis, slotSinceMillis[slot]);
      }
    }
    maskSinceMillis[maskIndex] = oldestHeldMillis;
    return dueMask;
  }

  private void takeSlots(int block, long takenMask, List<ReplicaEntry> output) {
    for (int ordinal = 0; ordinal < PRIORITY_COUNT; ordinal++) {
      masks[block * PRIORITY_COUNT + ordinal] &= ~takenMask;
    }
    for (long remaining = takenMask; remaining != 0; remaining &= remaining - 1) {
      int slot = block * BLOCK_SLOT_COUNT + Long.numberOfTrailingZeros(remaining);
      output.add(Objects.requireNonNull(entriesBySlot[slot]));
      entriesBySlot[slot] = null;
    }
    entryCount -= Long.bitCount(takenMask);
  }
}
