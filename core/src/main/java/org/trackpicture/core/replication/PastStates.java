package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;

/**
 * The live states of one shard at a recent observation time. Two posts that have received every
 * version derive nearly the same states from their {@link StateHistory}, so a digest per hash
 * bucket of ids is enough to agree on them.
 *
 * @param time an observation time in the units of the cluster's precision
 * @param tracks in the order of {@link TrackEncoder#ID_ORDER}
 */
record PastStates(long time, List<Track> tracks, List<Long> bucketDigests) {
  private static final int TRACKS_PER_BUCKET = 64;

  record Track(ReplicaEntry entry, TrackState state, int bucket) {}

  /** Returns a power of two, which posts with nearly the same tracks choose alike. */
  static int selectBucketCount(ShardReplica shard) {
    return Integer.highestOneBit(1 + shard.entries.size() / TRACKS_PER_BUCKET);
  }

  static PastStates fromHistory(Replica replica, int shard, long time, int bucketCount) {
    List<Track> tracks = new ArrayList<>();
    long[] digests = new long[bucketCount];
    for (ReplicaEntry entry : replica.getShard(shard).entries) {
      TrackState state = replica.getHistory().findStateAt(entry, time);
      if (state != null && !state.dropped()) {
        int bucket = Math.floorMod(Hashes.mixBits(entry.id.hashCode()), bucketCount);
        digests[bucket] += ShardDigests.hashState(state);
        tracks.add(new Track(entry, state, bucket));
      }
    }
    tracks.sort(Comparator.comparing(track -> track.entry().id, TrackEncoder.ID_ORDER));
    return new PastStates(time, tracks, ShardDigests.shortenDigests(digests));
  }

  /** Returns the tracks of the ascending {@code buckets}. */
  List<Track> getTracks(int[] buckets) {
    return tracks.stream()
        .filter(track -> Arrays.binarySearch(buckets, track.bucket()) >= 0)
        .toList();
  }
}
