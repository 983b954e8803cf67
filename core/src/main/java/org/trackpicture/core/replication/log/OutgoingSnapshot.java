package org.trackpicture.core.replication.log;

import java.util.List;
import org.trackpicture.core.codec.SnapshotParts;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** One shard at a saved position, as a difference from what a follower holds. */
final class OutgoingSnapshot {

  private final LogMessage.SnapshotHeader header;
  private final SnapshotParts decoderParts;
  private final SnapshotParts otherParts;
  private final long otherIndexBound;
  private final TrackEncoder encoder;

  /** {@code log} must be at the watermark of {@code replica}, and not before {@code heldIndex}. */
  OutgoingSnapshot(Precision precision, Replica replica, ReplicatedLog log, long heldIndex) {
    ShardReplica source = log.getShardReplica();
    long index = log.getPosition().index();
    boolean isBaseUsable =
        heldIndex != LogMessage.NO_BASE
            && Generations.getGeneration(heldIndex) == Generations.getGeneration(index);
    long baseIndex =
        isBaseUsable && !source.lacksTombstonesAfter(heldIndex) ? heldIndex : LogMessage.NO_BASE;
    List<TrackState> decoderStates = log.getDecoder().getStates();
    decoderParts =
        new SnapshotParts(
            decoderStates.stream().filter(state -> hasChanged(replica, state, baseIndex)).toList(),
            0);
    List<ReplicaEntry> otherEntries =
        source.getEntries().stream()
            .filter(entry -> entry.indexBound > (entry.isDropped() ? baseIndex : index))
            .toList();
    otherParts = new SnapshotParts(otherEntries.stream().map(ReplicaEntry::getState).toList(), 0);
    otherIndexBound = otherEntries.stream().mapToLong(entry -> entry.indexBound).max().orElse(0);
    encoder = new TrackEncoder(precision);
    header =
        new LogMessage.SnapshotHeader(
            log.getShard(),
            log.getPosition(),
            baseIndex,
            log.getVersionFloor(),
            Math.min(index, source.getCollectedIndexBound()),
            LogWriter.computeDigest(decoderStates),
            getRemainingPartCount(),
            log.getDecoder().saveState());
  }

  LogMessage.SnapshotHeader getHeader() {
    return header;
  }

  boolean isComplete() {
    return getRemainingPartCount() == 0;
  }

  private int getRemainingPartCount() {
    return decoderParts.getRemainingCount() + otherParts.getRemainingCount();
  }

  private static boolean hasChanged(Replica replica, TrackState state, long baseIndex) {
    ReplicaEntry entry = baseIndex <= 0 ? null : replica.findEntry(state.id());
    return entry == null || entry.indexBound > baseIndex;
  }

  LogMessage.SnapshotStates takePart() {
    boolean isOfDecoder = decoderParts.getRemainingCount() > 0;
    return new LogMessage.SnapshotStates(
        header.shard(),
        isOfDecoder,
        isOfDecoder ? header.position().index() : otherIndexBound,
        encoder.encodeFrame((isOfDecoder ? decoderParts : otherParts).takePart()));
  }
}
