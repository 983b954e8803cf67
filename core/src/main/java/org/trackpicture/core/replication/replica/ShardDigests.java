package org.trackpicture.core.replication.replica;

import java.util.Objects;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;

/** Order-independent digests of the live tracks of a shard. */
public final class ShardDigests {
  private static final long MIN_INTERVAL_MILLIS = 30_000;
  private static final int DIGESTED_TRACKS_PER_MILLISECOND = 3;

  private ShardDigests() {}

  /** Returns the time in which a post verifies its whole replica of {@code entryCount} tracks. */
  public static long getIntervalMillis(int entryCount) {
    return Math.max(MIN_INTERVAL_MILLIS, entryCount / DIGESTED_TRACKS_PER_MILLISECOND);
  }

  /** Returns the term of {@code state} in a digest, which is the sum of its terms. */
  public static long hashState(TrackState state) {
    if (state.dropped()) {
      return 0;
    }
    Observation observation = state.observation();
    Attributes attributes = state.attributes();
    int operatorOrdinal =
        attributes.operatorAffiliation() == null ? -1 : attributes.operatorAffiliation().ordinal();
    int ordinals =
        operatorOrdinal << 16
            | attributes.domain().ordinal() << 8
            | attributes.affiliation().ordinal();
    // String.hashCode is cached in the string and is the same in every JVM.
    long hash = Hashes.combineHashes(state.version(), observation.time());
    hash = addPair(hash, state.id().hashCode(), ordinals);
    hash =
        addPair(hash, attributes.label().hashCode(), Objects.hashCode(attributes.operatorLabel()));
    hash = addPair(hash, state.epoch(), state.ownerId());
    hash = addPair(hash, observation.latitude(), observation.longitude());
    hash = addPair(hash, observation.speed(), observation.course());
    return addPair(hash, observation.altitude(), attributes.operatorLabel() == null ? 0 : 1);
  }

  private static long addPair(long hash, int high, int low) {
    return Hashes.mixBits(hash + ((long) high << Integer.SIZE | Integer.toUnsignedLong(low)));
  }

  public static long computeDigest(ShardReplica shard) {
    long digest = 0;
    for (ReplicaEntry entry : shard.entries) {
      digest += hashState(entry.getState());
    }
    return digest;
  }
}
