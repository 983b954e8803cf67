package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.Sorted;

/** Short hashes of some track ids of a shard. It also matches a few other ids. */
@SuppressWarnings("ArrayRecordComponent")
record IdSet(int range, int @Sorted [] hashes) {
  static final IdSet EMPTY = new IdSet(1, new int[0]);

  /** Another id matches with at most the inverse of this probability. */
  private static final int HASHES_PER_TRACK = 64;

  private static final int MIN_RANGE = 1 << 14;

  static IdSet fromStates(Stream<TrackState> states, int shardTrackCount) {
    int range = Math.max(MIN_RANGE, shardTrackCount * HASHES_PER_TRACK);
    return new IdSet(range, states.mapToInt(state -> hashId(state.id(), range)).sorted().toArray());
  }

  private static int hashId(String trackId, int range) {
    return (int)
        (((Hashes.combineHashes(trackId.hashCode(), 0) >>> Integer.SIZE) * range) >>> Integer.SIZE);
  }

  boolean isEmpty() {
    return hashes.length == 0;
  }

  boolean containsId(String trackId) {
    return !isEmpty() && Arrays.binarySearch(hashes, hashId(trackId, range)) >= 0;
  }

  /** Returns whether each hash is that of one of {@code entries}. */
  boolean isCoveredBy(List<ReplicaEntry> entries) {
    return isEmpty()
        || entries.stream()
                .filter(entry -> containsId(entry.id))
                .mapToInt(entry -> hashId(entry.id, range))
                .distinct()
                .count()
            == Arrays.stream(hashes).distinct().count();
  }
}
