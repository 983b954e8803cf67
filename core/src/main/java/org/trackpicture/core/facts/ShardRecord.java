package org.trackpicture.core.facts;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.Interned;
import org.trackpicture.core.wire.OneOf;

/**
 * A part of a shard's log that only its owner and standbys hold. A batch applies its records after
 * its states. Those of a snapshot do not depend on any state.
 */
@OneOf({
  ShardRecord.HiddenFacts.class,
  ShardRecord.Restatement.class,
  ShardRecord.Relocation.class,
  ShardRecord.StoredKey.class,
  ShardRecord.CollectedId.class,
  ShardRecord.Floors.class,
  ShardRecord.Effect.class,
  ShardRecord.AgreeingSource.class,
  ShardRecord.IdPosition.class
})
public sealed interface ShardRecord {
  /**
   * The facts of a track that differ from those that its version implies.
   *
   * @param facts null if they no longer differ
   */
  record HiddenFacts(String trackId, @Nullable StoredFacts facts) implements ShardRecord {}

  /**
   * A call of {@link SourceFacts#restateClaims} for the source at {@code sourceIndex}. It is never
   * part of a snapshot.
   *
   * @param trackId empty if {@code idHash} names the track among those that have hidden facts
   */
  record Restatement(
      String trackId, int idHash, int sourceIndex, int fieldMask, long timeMillis, boolean isReport)
      implements ShardRecord {
    Restatement withIdHash(int hash) {
      return new Restatement("", hash, sourceIndex, fieldMask, timeMillis, isReport);
    }
  }

  /**
   * A further source, whose first report states the shown values of {@code fieldMask}. It is never
   * part of a snapshot, and exists from cluster version 8.
   */
  record AgreeingSource(String trackId, @Interned String source, int fieldMask, long timeMillis)
      implements ShardRecord {}

  /**
   * A position of the source at {@code sourceIndex} that has not moved its merged track. It is
   * never part of a snapshot, and exists from cluster version 8.
   *
   * @param trackId as in {@link Restatement}
   * @param quality null if it equals that of the id's last stored position
   */
  record IdPosition(
      String trackId,
      int idHash,
      int sourceIndex,
      Observation observation,
      @Nullable Quality quality)
      implements ShardRecord {}

  /**
   * Consecutive reports that agree with each other, but not with the position at {@code heldTime}.
   */
  record Relocation(
      String trackId, long heldTime, Observation observation, Quality quality, int reportCount)
      implements ShardRecord {}

  /** The time and the result of a request that has an idempotency key and states no time. */
  record StoredKey(
      long id,
      long decidedAtMillis,
      long version,
      int epoch,
      int ownerId,
      boolean isSuperseded,
      boolean omitsPosition)
      implements ShardRecord {
    StoredKey withTime(long timeMillis) {
      return new StoredKey(id, timeMillis, version, epoch, ownerId, isSuperseded, omitsPosition);
    }

    /** Returns the result of a repetition, with a {@code savedAtMillis} of 0. */
    Result toResult() {
      return isSuperseded
          ? new Result.Superseded(version, epoch, ownerId, decidedAtMillis, "")
          : new Result.Saved(version, epoch, ownerId, 0, omitsPosition, decidedAtMillis, "");
    }
  }

  /** What a collected tombstone leaves: no report up to {@code timeMillis} can create its track. */
  record CollectedId(long idHash, long timeMillis) implements ShardRecord {}

  /** The times up to which the tables of keys and of collected ids can lack entries, or 0. */
  record Floors(long keyMillis, long collectedMillis) implements ShardRecord {
    Floors raiseTo(long minKeyMillis, long minCollectedMillis) {
      return new Floors(
          Math.max(keyMillis, minKeyMillis), Math.max(collectedMillis, minCollectedMillis));
    }
  }

  /**
   * Names the request that made a version without moving its track, so that a retry gets the same
   * result. It is not stored beyond its batch.
   */
  record Effect(long requestHash, long version) implements ShardRecord {}
}
