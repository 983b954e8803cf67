package org.trackpicture.core.replication.replica;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The changes of one shard that the disk lacks. They are encoded as they happen, while the entry is
 * in the processor's cache. Each is a serial number with a flag, then a whole state or the
 * differences of a move.
 */
final class UnstoredChanges {
  /** A larger buffer, as after a snapshot, is not reused. */
  private static final int MAX_REUSED_BYTES = 64 << 10;

  /** A skipped version is a move without differences. So many have the size of a whole state. */
  private static final int MAX_MOVE_COUNT = 10;

  private ByteWriter writer = new ByteWriter();
  private long indexBound;

  void addChange(ReplicaEntry entry, TrackState state, @Nullable TrackState previous) {
    indexBound = Math.max(indexBound, entry.indexBound);
    int moveCount = previous == null ? 0 : Moves.countVersions(previous, state);
    if (previous == null || moveCount == 0 || moveCount > MAX_MOVE_COUNT) {
      state.writeTo(writer.writeUnsigned(entry.serialNumber << 1 | 1));
      return;
    }
    // A record is restored whole, so no post shows the skipped versions with these positions.
    Observation base = previous.observation();
    for (int count = 0; count < moveCount; count++) {
      state.observation().writeChange(base, writer.writeUnsigned(entry.serialNumber << 1));
      base = state.observation();
    }
  }

  int getByteCount() {
    return writer.getLength();
  }

  /** Returns the highest index bound of the changes. */
  long getIndexBound() {
    return indexBound;
  }

  /** Returns the encoded changes, and removes them. */
  byte[] takeBytes() {
    byte[] bytes = writer.toByteArray();
    if (bytes.length > MAX_REUSED_BYTES) {
      writer = new ByteWriter();
    }
    writer.clear();
    indexBound = 0;
    return bytes;
  }
}
