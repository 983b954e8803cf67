package org.trackpicture.core.ownership;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** One message of the transfer of a shard. */
sealed interface SnapshotPart permits SnapshotChunk, SnapshotReference {
  /** Returns whether this is the first part of its snapshot. */
  boolean isFirst();

  void writeBody(ByteWriter writer);

  default void writeTo(ByteWriter writer) {
    writeBody(writer.writeBoolean(this instanceof SnapshotReference));
  }

  static SnapshotPart readFrom(ByteReader reader) {
    return reader.readBoolean()
        ? SnapshotReference.readBody(reader)
        : SnapshotChunk.readBody(reader);
  }
}
