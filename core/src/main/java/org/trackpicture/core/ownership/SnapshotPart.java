package org.trackpicture.core.ownership;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** One message of the transfer of a shard. */
sealed interface SnapshotPart
    permits SnapshotChunk, SnapshotReference, PrecopyMessages.Continuation, ReplicaChanges {
  /** Ordinals are part of the wire format. */
  enum Kind {
    CHUNK,
    REFERENCE,
    PRECOPY,
    REPLICA_CHANGES
  }

  /** Returns whether this is the first part of its snapshot. */
  boolean isFirst();

  void writeBody(ByteWriter writer);

  default void writeTo(ByteWriter writer) {
    Kind kind =
        this instanceof SnapshotChunk
            ? Kind.CHUNK
            : this instanceof SnapshotReference
                ? Kind.REFERENCE
                : this instanceof ReplicaChanges ? Kind.REPLICA_CHANGES : Kind.PRECOPY;
    writeBody(writer.writeEnum(kind));
  }

  static SnapshotPart readFrom(ByteReader reader) {
    return switch (reader.readEnum(Kind.values())) {
      case CHUNK -> SnapshotChunk.readBody(reader);
      case REFERENCE -> SnapshotReference.readBody(reader);
      case REPLICA_CHANGES -> ReplicaChanges.readBody(reader);
      case PRECOPY -> PrecopyMessages.Continuation.readBody(reader);
    };
  }
}
