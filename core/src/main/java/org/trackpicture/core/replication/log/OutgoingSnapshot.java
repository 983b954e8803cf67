package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.trackpicture.core.codec.LogDecoder;
import org.trackpicture.core.codec.SnapshotParts;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** One shard at a saved position, as a difference from what a follower holds. */
final class OutgoingSnapshot {

  /**
   * What a snapshot needs of a log and its replica. It is cheap to take, and any thread can use it.
   */
  record Source(
      int shard,
      LogPosition position,
      long baseIndex,
      long versionFloor,
      long collectedIndexBound,
      LogReader reader,
      List<String> unchangedIds,
      List<TrackState> otherStates,
      long otherIndexBound) {
    /** {@code log} must be at the watermark of its replica, and not before {@code heldIndex}. */
    static Source copyLog(ReplicatedLog log, long heldIndex) {
      ShardReplica replica = log.getShardReplica();
      long index = log.getPosition().index();
      boolean isBaseUsable =
          heldIndex != LogMessage.NO_BASE
              && Generations.getGeneration(heldIndex) == Generations.getGeneration(index);
      long baseIndex =
          isBaseUsable && !replica.lacksTombstonesAfter(heldIndex) ? heldIndex : LogMessage.NO_BASE;
      List<String> unchangedIds = new ArrayList<>();
      List<TrackState> otherStates = new ArrayList<>();
      long otherIndexBound = 0;
      for (ReplicaEntry entry : replica.getEntries()) {
        if (baseIndex > 0 && entry.indexBound <= baseIndex) {
          unchangedIds.add(entry.id);
        } else if (entry.indexBound > (entry.isDropped() ? baseIndex : index)) {
          otherStates.add(entry.getState());
          otherIndexBound = Math.max(otherIndexBound, entry.indexBound);
        }
      }
      return new Source(
          log.getShard(),
          log.getPosition(),
          baseIndex,
          log.getVersionFloor(),
          Math.min(index, replica.getCollectedIndexBound()),
          log.getReader().createCopy(),
          unchangedIds,
          otherStates,
          otherIndexBound);
    }
  }

  private final LogMessage.SnapshotHeader header;
  private final SnapshotParts decoderParts;
  private final SnapshotParts otherParts;
  private final long otherIndexBound;
  private final TrackEncoder encoder;
  private boolean isHeaderTaken;

  /** Visits every track, so it runs in the background. */
  OutgoingSnapshot(Precision precision, Source source) {
    LogDecoder decoder = source.reader().getDecoder();
    Set<String> unchangedIds = new HashSet<>(source.unchangedIds());
    List<TrackState> changedStates = new ArrayList<>(decoder.getStates());
    changedStates.removeIf(state -> unchangedIds.contains(state.id()));
    decoderParts = new SnapshotParts(changedStates, 0);
    otherParts = new SnapshotParts(source.otherStates(), 0);
    otherIndexBound = source.otherIndexBound();
    encoder = new TrackEncoder(precision);
    header =
        new LogMessage.SnapshotHeader(
            source.shard(),
            source.position(),
            source.baseIndex(),
            source.versionFloor(),
            source.collectedIndexBound(),
            source.reader().computeDigest(),
            getRemainingPartCount(),
            decoder.saveState());
  }

  LogMessage.SnapshotHeader getHeader() {
    return header;
  }

  boolean isComplete() {
    return isHeaderTaken && getRemainingPartCount() == 0;
  }

  private int getRemainingPartCount() {
    return decoderParts.getRemainingCount() + otherParts.getRemainingCount();
  }

  /** Returns the header, and then the states. */
  LogMessage takePart() {
    if (!isHeaderTaken) {
      isHeaderTaken = true;
      return header;
    }
    boolean isOfDecoder = decoderParts.getRemainingCount() > 0;
    return new LogMessage.SnapshotStates(
        header.shard(),
        isOfDecoder,
        isOfDecoder ? header.position().index() : otherIndexBound,
        encoder.encodeFrame((isOfDecoder ? decoderParts : otherParts).takePart()));
  }
}
