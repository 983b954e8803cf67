package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The first part of a shard that is sent as changes to the receiver's replica.
 *
 * @param retentionMillis see {@link SnapshotReference}
 * @param hasAllTombstones whether the chunks replace all of the replica's tombstones
 * @param digest covers every byte of every track and tombstone of the whole shard
 */
record ReplicaChanges(
    long retentionMillis, boolean hasAllTombstones, long digest, SnapshotChunk firstChunk)
    implements SnapshotPart {
  /** Returns {@code snapshot} without the states that the receiver keeps from its replica. */
  static LogBatch selectChanges(
      LogBatch snapshot,
      ReplicaCoverage.Estimate estimate,
      ClusterSettings settings,
      long retentionMillis) {
    Map<String, TrackState> heldStatesById = new HashMap<>();
    estimate.heldStates().forEach(state -> heldStatesById.put(state.id(), state));
    List<TrackState> states =
        snapshot.states().stream()
            .filter(
                state ->
                    !state.equals(heldStatesById.get(state.id()))
                        || isSentTombstone(
                            state, estimate.lacksTombstones(), settings, retentionMillis))
            .toList();
    return new LogBatch(
        snapshot.index(), snapshot.versionFloor(), states, snapshot.records(), List.of());
  }

  /** Returns the log to which the chunks apply. */
  ShardLog createBase(List<TrackState> replicaStates, ClusterSettings settings) {
    ShardLog log = new ShardLog();
    replicaStates.stream()
        .filter(state -> !isSentTombstone(state, hasAllTombstones, settings, retentionMillis))
        .forEach(log::appendState);
    return log;
  }

  private static boolean isSentTombstone(
      TrackState state, boolean hasAllTombstones, ClusterSettings settings, long retentionMillis) {
    return state.dropped()
        && (hasAllTombstones || settings.isPastRetention(state, retentionMillis));
  }

  @Override
  public boolean isFirst() {
    return true;
  }

  @Override
  public void writeBody(ByteWriter writer) {
    firstChunk.writeBody(
        writer.writeSigned(retentionMillis).writeBoolean(hasAllTombstones).writeUnsigned(digest));
  }

  static ReplicaChanges readBody(ByteReader reader) {
    return new ReplicaChanges(
        reader.readSigned(),
        reader.readBoolean(),
        reader.readUnsigned(),
        SnapshotChunk.readBody(reader));
  }
}
