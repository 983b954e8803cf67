package org.trackpicture.core.ownership;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;

/**
 * A whole shard, for a post that follows its log and so can compute the tracks itself.
 *
 * @param position the end of the log
 * @param retentionMillis a cluster time. Each post collects tombstones by itself, so those that are
 *     past retention by then come from {@code remainder} alone.
 * @param remainder the index, the version floor, the records and those tombstones
 * @param digest covers every byte of every track and tombstone
 */
record SnapshotReference(
    LogPosition position, long retentionMillis, LogBatch remainder, long digest)
    implements SnapshotPart {
  static SnapshotReference fromSnapshot(
      LogBatch snapshot, LogPosition position, ClusterSettings settings, long retentionMillis) {
    List<TrackState> tombstones =
        snapshot.states().stream()
            .filter(state -> isCollectable(state, settings, retentionMillis))
            .toList();
    return new SnapshotReference(
        position,
        retentionMillis,
        new LogBatch(
            snapshot.index(), snapshot.versionFloor(), tombstones, snapshot.records(), List.of()),
        computeDigest(snapshot.states()));
  }

  /**
   * Returns the sender's log, or null if it differs from {@code states}, this post's at the
   * position.
   */
  @Nullable ShardLog createLog(Collection<TrackState> states, ClusterSettings settings) {
    ShardLog log = new ShardLog();
    states.stream()
        .filter(state -> !isCollectable(state, settings, retentionMillis))
        .forEach(log::appendState);
    log.applyBatch(remainder);
    return computeDigest(log.getTracks()) == digest ? log : null;
  }

  private static boolean isCollectable(
      TrackState state, ClusterSettings settings, long retentionMillis) {
    return state.dropped() && settings.isPastRetention(state, retentionMillis);
  }

  static long computeDigest(Collection<TrackState> states) {
    long digest = 0;
    for (TrackState state : states) {
      ByteWriter writer = new ByteWriter();
      state.writeTo(writer);
      digest += Hashes.hashText(new String(writer.toByteArray(), StandardCharsets.ISO_8859_1));
    }
    return digest;
  }

  @Override
  public boolean isFirst() {
    return true;
  }

  @Override
  public void writeBody(ByteWriter writer) {
    remainder.writeTo(position.writeTo(writer).writeSigned(retentionMillis));
    writer.writeUnsigned(digest);
  }

  static SnapshotReference readBody(ByteReader reader) {
    return new SnapshotReference(
        LogPosition.readFrom(reader),
        reader.readSigned(),
        LogBatch.readFrom(reader),
        reader.readUnsigned());
  }
}
