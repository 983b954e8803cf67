package org.trackpicture.core.ownership;

import java.util.List;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A whole shard, or the changes that bring a shard to {@code index}. A batch is applied atomically,
 * so only the order within one track matters.
 */
record LogBatch(
    long index,
    long versionFloor,
    List<TrackState> states,
    List<Operation> operations,
    List<String> collectedIds) {
  /** An operator's request that was sequenced as {@code version}. */
  record Operation(long id, String trackId, long version, int epoch, int ownerId) {
    void writeTo(ByteWriter writer) {
      writer
          .writeUnsigned(id)
          .writeString(trackId)
          .writeUnsigned(version)
          .writeUnsigned(epoch)
          .writeUnsigned(ownerId);
    }

    static Operation readFrom(ByteReader reader) {
      return new Operation(
          reader.readUnsigned(),
          reader.readString(),
          reader.readUnsigned(),
          reader.readUnsignedInt(),
          reader.readUnsignedInt());
    }
  }

  /** Writes the disk form, which does not depend on the codec. */
  void writeTo(ByteWriter writer) {
    writeMetadata(writer.writeList(states, TrackState::writeTo));
  }

  static LogBatch readFrom(ByteReader reader) {
    return readMetadata(reader.readList(TrackState::readFrom), reader);
  }

  /** Returns the wire form. */
  byte[] compressBatch(TrackEncoder encoder) {
    return writeMetadata(new ByteWriter().writeBytes(encoder.encodeFrame(states))).toByteArray();
  }

  static LogBatch decompressBatch(byte[] bytes, TrackDecoder decoder) {
    ByteReader reader = new ByteReader(bytes);
    return readMetadata(decoder.decodeFrame(reader.readBytes()), reader);
  }

  private ByteWriter writeMetadata(ByteWriter writer) {
    return writer
        .writeUnsigned(index)
        .writeUnsigned(versionFloor)
        .writeList(operations, Operation::writeTo)
        .writeList(collectedIds, (id, output) -> output.writeString(id));
  }

  private static LogBatch readMetadata(List<TrackState> states, ByteReader reader) {
    return new LogBatch(
        reader.readUnsigned(),
        reader.readUnsigned(),
        states,
        reader.readList(Operation::readFrom),
        reader.readList(ByteReader::readString));
  }
}
