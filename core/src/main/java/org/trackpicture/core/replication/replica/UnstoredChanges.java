package org.trackpicture.core.replication.replica;

import org.jspecify.annotations.Nullable;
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

  private ByteWriter writer = new ByteWriter();
  private long indexBound;

  void addChange(ReplicaEntry entry, TrackState state, @Nullable TrackState previous) {
    indexBound = Math.max(indexBound, entry.indexBound);
    if (previous == null || !state.isMoveFrom(previous)) {
      state.writeTo(writer.writeUnsigned(entry.serialNumber << 1 | 1));
    } else {
      state
          .observation()
          .writeChange(previous.observation(), writer.writeUnsigned(entry.serialNumber << 1));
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
