package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;

/**
 * The changed dictionary slots of one priority. They are taken in cyclic order, because the codec
 * describes all changes of a range of slots most cheaply. A slower link lengthens the cycle, and so
 * compacts more.
 */
final class SlotSweep {
  private static final int BLOCK_SLOT_COUNT = Long.SIZE;
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** One bit per slot of a block. */
  private long[] masks = {};

  private long[] slotSinceMillis = {};

  /** The minimum of {@link #slotSinceMillis} per block and over all blocks, or {@link #UNKNOWN}. */
  private long[] blockSinceMillis = {};

  private long oldestMillis = Long.MAX_VALUE;
  private int cursorSlot;

  boolean containsSlot(int slot) {
    return slot / BLOCK_SLOT_COUNT < masks.length
        && (masks[slot / BLOCK_SLOT_COUNT] & 1L << slot) != 0;
  }

  void addSlot(int slot, long sinceMillis) {
    if (containsSlot(slot)) {
      return;
    }
    int block = slot / BLOCK_SLOT_COUNT;
    if (block >= masks.length) {
      masks = Arrays.copyOf(masks, block + block / 4 + 1);
      blockSinceMillis = Arrays.copyOf(blockSinceMillis, masks.length);
      slotSinceMillis = Arrays.copyOf(slotSinceMillis, masks.length * BLOCK_SLOT_COUNT);
    }
    slotSinceMillis[slot] = sinceMillis;
    blockSinceMillis[block] =
        masks[block] == 0 ? sinceMillis : Math.min(blockSinceMillis[block], sinceMillis);
    oldestMillis = Math.min(oldestMillis, sinceMillis);
    masks[block] |= 1L << slot;
  }

  /** Adds the slots of {@code others} that this sweep lacks, with their times. */
  void addSlots(SlotSweep others) {
    for (int slot = 0; slot < others.slotSinceMillis.length; slot++) {
      if (others.containsSlot(slot)) {
        addSlot(slot, others.slotSinceMillis[slot]);
      }
    }
  }

  void removeSlot(int slot) {
    if (containsSlot(slot)) {
      masks[slot / BLOCK_SLOT_COUNT] &= ~(1L << slot);
      blockSinceMillis[slot / BLOCK_SLOT_COUNT] = UNKNOWN;
      oldestMillis = UNKNOWN;
    }
  }

  void removeSlotsBefore(long endMillis) {
    for (int slot = 0; slot < slotSinceMillis.length; slot++) {
      if (slotSinceMillis[slot] < endMillis) {
        removeSlot(slot);
      }
    }
  }

  /** Returns the time of the oldest change, or the maximum. */
  long getOldestMillis() {
    if (oldestMillis == UNKNOWN) {
      oldestMillis = Long.MAX_VALUE;
      for (int block = 0; block < masks.length; block++) {
        if (masks[block] != 0) {
          oldestMillis = Math.min(oldestMillis, getBlockSinceMillis(block));
        }
      }
    }
    return oldestMillis;
  }

  private long getBlockSinceMillis(int block) {
    if (blockSinceMillis[block] == UNKNOWN) {
      blockSinceMillis[block] = Long.MAX_VALUE;
      for (long mask = masks[block]; mask != 0; mask &= mask - 1) {
        blockSinceMillis[block] =
            Math.min(blockSinceMillis[block], slotSinceMillis[getLowestSlot(block, mask)]);
      }
    }
    return blockSinceMillis[block];
  }

  private static int getLowestSlot(int block, long mask) {
    return block * BLOCK_SLOT_COUNT + Long.numberOfTrailingZeros(mask);
  }

  /** Returns the time of the first unsent change of {@code slot}. */
  long getSinceMillis(int slot) {
    return slotSinceMillis[slot];
  }

  int getCursorSlot() {
    return cursorSlot;
  }

  void setCursorSlot(int slot) {
    cursorSlot = slot;
  }

  /**
   * Returns up to {@code maxCount} due slots of this sweep and of {@code others} from the cursor
   * on, and moves the cursor past them. It ends before the first one that {@code tryAdd} refuses.
   */
  IntArrayList selectSlots(
      SlotSweep others, int maxCount, IntPredicate isDue, IntPredicate tryAdd) {
    IntArrayList slots = new IntArrayList();
    int firstBlock = cursorSlot / BLOCK_SLOT_COUNT;
    long firstMask = -1L << cursorSlot;
    for (int offset = 0; offset <= masks.length && slots.size() < maxCount; offset++) {
      int block = (firstBlock + offset) % masks.length;
      long mask =
          (masks[block] | (block < others.masks.length ? others.masks[block] : 0))
              & (offset == 0 ? firstMask : offset == masks.length ? ~firstMask : -1L);
      for (; mask != 0 && slots.size() < maxCount; mask &= mask - 1) {
        int slot = getLowestSlot(block, mask);
        if (isDue.test(slot)) {
          if (!tryAdd.test(slot)) {
            return slots;
          }
          slots.addInt(slot);
          cursorSlot = slot + 1;
        }
      }
    }
    return slots;
  }
}
