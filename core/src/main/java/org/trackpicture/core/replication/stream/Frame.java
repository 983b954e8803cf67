package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.replication.replica.ReplicaEntry;

/**
 * One message of a stream. The receiver applies the states first and the positions second. Times
 * are cluster times.
 *
 * @param indexBounds per shard, at least the index of each state here; unbounded if not listed
 * @param asOfMillis time up to which the stream has sent every update of its current shards
 * @param watchedAsOfMillis the same for the receiver's watched tracks
 * @param encodedStates a frame of the stream's {@link TrackEncoder}, or empty
 */
record Frame(
    List<IndexBound> indexBounds,
    List<Position> positions,
    long asOfMillis,
    long watchedAsOfMillis,
    byte[] encodedStates) {
  record IndexBound(int shard, long index) {}

  /** Returns the bounds of {@code entries}, whose shards are among the ascending {@code shards}. */
  static List<IndexBound> getIndexBounds(List<ReplicaEntry> entries, List<Integer> shards) {
    List<IndexBound> bounds = new ArrayList<>();
    if (entries.isEmpty()) {
      return bounds;
    }
    long[] boundsByShard = new long[shards.get(shards.size() - 1) + 1];
    for (ReplicaEntry entry : entries) {
      boundsByShard[entry.shard] =
          Math.max(boundsByShard[entry.shard], Math.max(1, entry.indexBound));
    }
    for (int shard : shards) {
      if (boundsByShard[shard] != 0 && boundsByShard[shard] != ReplicaEntry.UNBOUNDED) {
        bounds.add(new IndexBound(shard, boundsByShard[shard]));
      }
    }
    return bounds;
  }

  /**
   * A position that the receiver has reached with this frame.
   *
   * @param isCurrent whether the source receives the shard's updates without delay. The times of
   *     later frames then apply to the shard, and {@code asOfMillis} is not transmitted.
   */
  record Position(
      int shard, long watermark, long versionFloor, boolean isCurrent, long asOfMillis) {}
}
