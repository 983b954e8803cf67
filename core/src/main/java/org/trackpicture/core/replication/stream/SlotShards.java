package org.trackpicture.core.replication.stream;

import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

/** The shard of each occupied slot of one dictionary. */
final class SlotShards {
  private static final int FREE = -1;

  private final ShardMap shardMap;
  private final IntArrayList shards = new IntArrayList();

  SlotShards(ShardMap shardMap) {
    this.shardMap = shardMap;
  }

  /** Must get every state that the dictionary codes or is seeded with. */
  void recordState(int slot, TrackState state) {
    while (shards.size() <= slot) {
      shards.addInt(FREE);
    }
    if (state.dropped()) {
      shards.setInt(slot, FREE);
    } else if (shards.getInt(slot) == FREE) {
      shards.setInt(slot, shardMap.getShard(state.id()));
    }
  }

  void freeSlot(int slot) {
    shards.setInt(slot, FREE);
  }

  /** Returns the ascending slots of the shards that {@code isSelected} accepts. */
  int[] findSlots(IntPredicate isSelected) {
    IntArrayList slots = new IntArrayList();
    for (int slot = 0; slot < shards.size(); slot++) {
      if (shards.getInt(slot) != FREE && isSelected.test(shards.getInt(slot))) {
        slots.addInt(slot);
      }
    }
    return slots.toIntArray();
  }
}
