package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaRecords;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StoredCoverage;
import org.trackpicture.core.track.TrackState;

/**
 * Keeps the picture on disk: a copy of each shard in every checkpoint, and between checkpoints the
 * changes of its tracks. Each step handles a part of the shards, so that none takes long.
 */
public final class StoredPicture {
  /** With a step and a sync, the disk is then well within 5 s of the shown picture. */
  private static final long ROUND_MILLIS = 2_000;

  static final int STEPS_PER_ROUND = 8;

  /** Copying this many entries takes about 5 ms. */
  private static final int COPIED_ENTRIES_PER_STEP = 100_000;

  private final Replica replica;
  private final ShownPicture shown;
  private final CoverageTracker coverageTracker;
  private final Interval stepInterval = new Interval();

  /** The copies of the shards below {@link #copiedShardCount}, and their later changes. */
  private final List<Supplier<byte[]>> checkpointRecords = new ArrayList<>();

  private int copiedShardCount;
  private int nextStep;
  private List<TrackState> storedRetainedStates;

  /** Restores {@code replica} and {@code shown} from {@code storedRecords}. */
  StoredPicture(Replica replica, ShownPicture shown, List<byte[]> storedRecords) {
    this.replica = replica;
    this.shown = shown;
    storedRetainedStates = ReplicaRecords.restoreReplica(storedRecords, replica);
    storedRetainedStates.forEach(shown::retainState);
    StoredCoverage coverage = ReplicaRecords.readCoverage(storedRecords);
    if (coverage.asOfMillis() == 0) {
      // Data formats 1 and 2 have no as-of time, so the newest observation stands for it.
      coverage =
          new StoredCoverage(
              shown.getLastObservationMillis(replica), coverage.coversShownPicture());
    }
    coverageTracker = new CoverageTracker(replica, shown, coverage);
  }

  /** Returns the coverage of the picture that was read from disk. */
  public StoredCoverage getRestoredCoverage() {
    return coverageTracker.getRestoredCoverage();
  }

  /** Reports that the previous process can have shown later states, because a write failed. */
  public void revokeRestoredCoverage() {
    coverageTracker.revokeRestoredCoverage();
  }

  /** Returns the records that the caller must append to its log now. */
  public List<byte[]> takeDueRecords(long nowMillis) {
    List<byte[]> records = new ArrayList<>();
    coverageTracker.recordShownChanges(records);
    if (stepInterval.isDue(nowMillis, ROUND_MILLIS / STEPS_PER_ROUND)) {
      nextStep = (nextStep + 1) % STEPS_PER_ROUND;
      records.addAll(takeRecords(nextStep, STEPS_PER_ROUND));
      coverageTracker.finishStep(nextStep == 0, records);
    }
    return records;
  }

  /** Returns the records after which the log holds exactly the present picture. */
  public List<byte[]> takeAllRecords() {
    List<byte[]> records = takeRecords(0, 1);
    coverageTracker.finishLog(records);
    return records;
  }

  private List<byte[]> takeRecords(int firstShard, int shardStride) {
    List<byte[]> records = new ArrayList<>();
    // First, so that no prefix of the log retains a state that its replica has superseded.
    List<TrackState> retainedStates = shown.getRetainedStates();
    if (!retainedStates.equals(storedRetainedStates)) {
      storedRetainedStates = retainedStates;
      records.add(ReplicaRecords.encodeRetainedStates(retainedStates));
    }
    for (int shard = firstShard; shard < replica.getShardCount(); shard += shardStride) {
      byte[] record = ReplicaRecords.takeChanges(shard, replica.getShard(shard));
      if (record != null) {
        records.add(record);
        if (shard < copiedShardCount) {
          checkpointRecords.add(() -> record);
        }
      }
    }
    return records;
  }

  /**
   * Copies further shards. Returns null until all are copied, and then the records of a checkpoint,
   * which another thread can produce. {@code log} gets the changes that precede each copy.
   */
  public @Nullable List<Supplier<byte[]>> continueCheckpoint(Consumer<byte[]> log) {
    for (int entryCount = 0; copiedShardCount < replica.getShardCount(); copiedShardCount++) {
      if (entryCount >= COPIED_ENTRIES_PER_STEP) {
        return null;
      }
      takeRecords(copiedShardCount, replica.getShardCount()).forEach(log);
      ShardReplica shard = replica.getShard(copiedShardCount);
      checkpointRecords.add(ReplicaRecords.copyShard(copiedShardCount, shard));
      entryCount += shard.getEntries().size();
    }
    List<TrackState> retainedStates = shown.getRetainedStates();
    storedRetainedStates = retainedStates;
    checkpointRecords.add(() -> ReplicaRecords.encodeRetainedStates(retainedStates));
    byte[] coverageRecord = coverageTracker.encodeCoverage();
    checkpointRecords.add(() -> coverageRecord);
    List<Supplier<byte[]>> records = List.copyOf(checkpointRecords);
    cancelCheckpoint();
    return records;
  }

  /** Discards the copies of an unfinished checkpoint. */
  public void cancelCheckpoint() {
    checkpointRecords.clear();
    copiedShardCount = 0;
  }
}
