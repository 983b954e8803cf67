package org.trackpicture.core.ownership;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** Part {@code index} of {@code count} of a whole shard, in the wire form of a batch. */
record SnapshotChunk(int index, int count, byte[] batch) implements SnapshotPart {
  @Override
  public boolean isFirst() {
    return index == 0;
  }

  @Override
  public void writeBody(ByteWriter writer) {
    writer.writeUnsigned(index).writeUnsigned(count).writeBytes(batch);
  }

  static SnapshotChunk readBody(ByteReader reader) {
    return new SnapshotChunk(
        reader.readUnsignedInt(), reader.readUnsignedInt(), reader.readBytes());
  }
}
