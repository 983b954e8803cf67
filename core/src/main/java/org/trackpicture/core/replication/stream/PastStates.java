package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;

/**
 * The live states of one shard at a recent observation time. Two posts that have received every
 * version derive nearly the same states from their {@link StateHistory}, so a digest per hash
 * bucket of ids is enough to agree on them.
 *
 * @param time an observation time in the units of the cluster's precision
 * @param tracks in their natural order
 */
record PastStates(long time, List<Track> tracks, List<Long> bucketDigests) {
  private static final int TRACKS_PER_BUCKET = 64;

  /**
   * Ordered by {@code idHash} first, because comparing the ids would take most of an offer's time.
   */
  record Track(ReplicaEntry entry, TrackState state, int idHash, int bucket)
      implements Comparable<Track> {
    @Override
    public int compareTo(Track other) {
      return idHash == other.idHash
          ? entry.id.compareTo(other.entry.id)
          : Integer.compare(idHash, other.idHash);
    }
  }

  /** Returns a power of two, which posts with nearly the same tracks choose alike. */
  static int selectBucketCount(ShardReplica shard) {
    return Integer.highestOneBit(1 + shard.getEntries().size() / TRACKS_PER_BUCKET);
  }

  static PastStates fromHistory(Replica replica, int shard, long time, int bucketCount) {
    List<Track> tracks = new ArrayList<>();
    long[] digests = new long[bucketCount];
    // A method per entry is compiled long before a loop that runs only once.
    replica
        .getShard(shard)
        .getEntries()
        .forEach(
            entry -> {
              TrackState state = replica.getHistory().findStateAt(entry, time);
              if (state != null && !state.dropped()) {
                int idHash = entry.id.hashCode();
                int bucket = Math.floorMod(Hashes.mixBits(idHash), bucketCount);
                digests[bucket] += ShardDigests.hashState(state);
                tracks.add(new Track(entry, state, idHash, bucket));
              }
            });
    Collections.sort(tracks);
    return new PastStates(time, tracks, ShardDigests.shortenDigests(digests));
  }

  /** Returns the tracks of the ascending {@code buckets}. */
  List<Track> getTracks(int[] buckets) {
    return tracks.stream()
        .filter(track -> Arrays.binarySearch(buckets, track.bucket()) >= 0)
        .toList();
  }
}
