package org.trackpicture.core.replication.replica;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;

/** The replica's entry for each slot of one decoder, which saves a lookup by id per state. */
public final class SlotEntries {
  private final Replica replica;
  private @Nullable ReplicaEntry[] entries = new ReplicaEntry[0];

  /** Receives the prefetched values, so that the compiler keeps the loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  public SlotEntries(Replica replica) {
    this.replica = replica;
  }

  /** Loads the entries of {@code slots} in a short loop, in which the cache misses overlap. */
  public void prefetchEntries(IntArrayList slots) {
    long sum = 0;
    for (int index = 0; index < slots.size(); index++) {
      int slot = slots.getInt(index);
      ReplicaEntry entry = slot < entries.length ? entries[slot] : null;
      if (entry != null) {
        sum += entry.prefetchFields();
      }
    }
    prefetchSum += sum;
  }

  /**
   * Binds {@code slot} to the entry of {@code state} and returns that. The caller must pass every
   * state of the decoder.
   */
  public @Nullable ReplicaEntry bindSlot(int slot, TrackState state) {
    if (slot >= entries.length) {
      entries = Arrays.copyOf(entries, slot + slot / 2 + 1);
    }
    ReplicaEntry entry = entries[slot];
    if (entry == null || entry.isRemoved) {
      entry = replica.findEntry(state.id());
      entries[slot] = entry;
    }
    // A tombstone can free the slot for another track.
    if (state.dropped()) {
      entries[slot] = null;
    }
    return entry;
  }
}
