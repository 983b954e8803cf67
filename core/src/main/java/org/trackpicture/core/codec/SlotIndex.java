package org.trackpicture.core.codec;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slot of a track id, by open addressing. An entry holds the id's hash in its high half
 * and the slot plus 1 in its low half, so a lookup reads one cache line and compares only one id.
 */
public final class SlotIndex {
  private final IntFunction<@Nullable String> idsBySlot;
  private long[] entries = new long[16];
  private int entryCount;

  public SlotIndex(IntFunction<@Nullable String> idsBySlot) {
    this.idsBySlot = idsBySlot;
  }

  /** Returns the slot of {@code trackId}, or -1. */
  public int findSlot(String trackId) {
    int hash = trackId.hashCode();
    for (int index = getFirstIndex(hash); entries[index] != 0; index = getNextIndex(index)) {
      if (getHash(entries[index]) == hash
          && trackId.equals(idsBySlot.apply(getSlot(entries[index])))) {
        return getSlot(entries[index]);
      }
    }
    return -1;
  }

  /** Returns the slot that an id with {@code hash} most probably has, or -1. */
  public int guessSlot(int hash) {
    return getSlot(entries[getFirstIndex(hash)]);
  }

  public void addSlot(String trackId, int slot) {
    if (2 * ++entryCount > entries.length) {
      long[] oldEntries = entries;
      entries = new long[2 * oldEntries.length];
      for (long entry : oldEntries) {
        if (entry != 0) {
          insertEntry(entry);
        }
      }
    }
    insertEntry((long) trackId.hashCode() << 32 | (slot + 1));
  }

  public void removeSlot(String trackId, int slot) {
    int index = getFirstIndex(trackId.hashCode());
    while (getSlot(entries[index]) != slot) {
      index = getNextIndex(index);
    }
    entries[index] = 0;
    entryCount--;
    // The later entries of the run are inserted again, so that none lies behind an empty index.
    for (index = getNextIndex(index); entries[index] != 0; index = getNextIndex(index)) {
      long entry = entries[index];
      entries[index] = 0;
      insertEntry(entry);
    }
  }

  private void insertEntry(long entry) {
    int index = getFirstIndex(getHash(entry));
    while (entries[index] != 0) {
      index = getNextIndex(index);
    }
    entries[index] = entry;
  }

  private int getFirstIndex(int hash) {
    return (int) ((hash * 0x9E3779B97F4A7C15L) >>> 36) & (entries.length - 1);
  }

  private int getNextIndex(int index) {
    return (index + 1) & (entries.length - 1);
  }

  private static int getHash(long entry) {
    return (int) (entry >> 32);
  }

  private static int getSlot(long entry) {
    return (int) entry - 1;
  }
}
