package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.trackpicture.core.codec.LogDecoder;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** The follower's end of an {@link OutgoingSnapshot}. Its states are shown as they arrive. */
final class IncomingSnapshot {
  private final Precision precision;
  private final Replica replica;
  private final LogMessage.SnapshotHeader header;
  private final TrackDecoder decoder;
  private final List<TrackState> decoderStates = new ArrayList<>();
  private final Set<String> receivedIds = new HashSet<>();
  private final Set<String> liveIds = new HashSet<>();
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
      replica.applyState(getShard(), replica.findEntry(state.id()), state, part.indexBound());
    }
    if (part.isOfDecoder()) {
      decoderStates.addAll(states);
    }
    partCount++;
    return states.size();
  }

  /**
   * Moves {@code log} to the complete snapshot, unless it is there already. Returns false if the
   * replica is not the base of the difference: it is behind it, or ahead of the snapshot.
   */
  boolean tryInstall(ReplicatedLog log) {
    if (!header.position().isAfter(log.getPosition())) {
      return true;
    }
    boolean isDifference = header.baseIndex() != LogMessage.NO_BASE;
    List<ReplicaEntry> baseEntries =
        log.getShardReplica().getEntries().stream()
            .filter(entry -> isDifference && !entry.isDropped() && !receivedIds.contains(entry.id))
            .toList();
    baseEntries.forEach(entry -> decoderStates.add(entry.getState()));
    if (header.baseIndex() > log.getShardReplica().getWatermark()
        || LogWriter.computeDigest(decoderStates) != header.digest()) {
      return false;
    }
    long index = header.position().index();
    log.resetLog(
        header.position(),
        header.versionFloor(),
        new LogReader(
            precision, LogDecoder.restoreDecoder(precision, decoderStates, header.decoderState())));
    if (isDifference) {
      // This gives an index bound to the states that came from a relay.
      baseEntries.forEach(entry -> entry.indexBound = Math.min(entry.indexBound, index));
      replica.advancePosition(getShard(), index, header.versionFloor());
    } else {
      replica.markTombstonesComplete(getShard(), index);
      replica.completeReplacement(
          getShard(), liveIds, index, header.versionFloor(), header.collectedIndexBound());
    }
    return true;
  }
}
