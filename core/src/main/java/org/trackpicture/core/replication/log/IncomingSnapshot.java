package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.trackpicture.core.codec.LogDecoder;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/** The follower's end of an {@link OutgoingSnapshot}. Its states are shown as they arrive. */
final class IncomingSnapshot {
  private final Precision precision;
  private final Replica replica;
  private final LogMessage.SnapshotHeader header;
  private final TrackDecoder decoder;
  private final List<TrackState> decoderStates = new ArrayList<>();
  private final Set<String> receivedIds = new HashSet<>();
  private final Set<String> liveIds = new HashSet<>();

  /** The held states that the snapshot includes without sending them. */
  private final BitSet baseIndexes = new BitSet();

  private int partCount;

  IncomingSnapshot(Precision precision, Replica replica, LogMessage.SnapshotHeader header) {
    this.precision = precision;
    this.replica = replica;
    this.header = header;
    decoder = new TrackDecoder(precision);
  }

  int getShard() {
    return header.shard();
  }

  boolean isComplete() {
    return partCount == header.partCount();
  }

  /** Applies {@code part} to the replica, and returns its number of states. */
  int addPart(LogMessage.SnapshotStates part) {
    List<TrackState> states = decoder.decodeFrame(part.frame());
    for (TrackState state : states) {
      receivedIds.add(state.id());
      if (!state.dropped()) {
        liveIds.add(state.id());
      }
      replica.applySnapshotState(getShard(), state, part.indexBound());
    }
    if (part.isOfDecoder()) {
      decoderStates.addAll(states);
    }
    partCount++;
    return states.size();
  }

  /**
   * Moves {@code log} to the complete snapshot, unless it is there already. Calls {@code
   * onMismatch} if the replica is not the base of the difference: it is behind it, or ahead of the
   * snapshot.
   */
  void installSnapshot(ReplicatedLog log, TaskQueue tasks, Runnable onMismatch) {
    if (!header.position().isAfter(log.getPosition())) {
      return;
    }
    if (header.baseIndex() > log.getShardReplica().getWatermark()) {
      onMismatch.run();
      return;
    }
    List<ReplicaEntry> heldEntries =
        isDifference() ? List.copyOf(log.getShardReplica().getEntries()) : List.of();
    List<TrackState> heldStates = isDifference() ? log.getShardReplica().getStates() : List.of();
    tasks.addTask(
        () -> restoreReader(heldStates),
        reader -> {
          if (!header.position().isAfter(log.getPosition())) {
            return;
          }
          if (reader.isEmpty()) {
            onMismatch.run();
            return;
          }
          boundIndexes(heldEntries, heldStates);
          moveLog(log, reader.get());
        });
  }

  private boolean isDifference() {
    return header.baseIndex() != LogMessage.NO_BASE;
  }

  /** Runs in the background. Returns nothing if the shard differs from the header's digest. */
  private Optional<LogReader> restoreReader(List<TrackState> heldStates) {
    for (int index = 0; index < heldStates.size(); index++) {
      TrackState state = heldStates.get(index);
      if (!state.dropped() && !receivedIds.contains(state.id())) {
        baseIndexes.set(index);
        decoderStates.add(state);
      }
    }
    if (LogWriter.toDigest(decoderStates.stream().mapToLong(ShardDigests::hashState).sum())
        != header.digest()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new LogReader(
              LogDecoder.restoreDecoder(precision, decoderStates, header.decoderState())));
    } catch (MalformedDataException exception) {
      return Optional.empty();
    }
  }

  /** Gives an index bound to the verified states that came from a relay. */
  private void boundIndexes(List<ReplicaEntry> heldEntries, List<TrackState> heldStates) {
    for (int index : baseIndexes.stream().toArray()) {
      ReplicaEntry entry = heldEntries.get(index);
      if (entry.getVersion() == heldStates.get(index).version()) {
        entry.indexBound = Math.min(entry.indexBound, header.position().index());
      }
    }
  }

  private void moveLog(ReplicatedLog log, LogReader reader) {
    long index = header.position().index();
    log.resetLog(header.position(), header.versionFloor(), reader);
    if (isDifference()) {
      replica.advancePosition(getShard(), index, header.versionFloor());
    } else {
      replica.markTombstonesComplete(getShard(), index);
      replica.completeReplacement(
          getShard(), liveIds, index, header.versionFloor(), header.collectedIndexBound());
    }
  }
}
