package org.trackpicture.core.ownership;

import java.util.List;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.facts.ShardRecords;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A whole shard, or the changes that bring a shard to {@code index}. A batch is applied atomically,
 * so only the order within one track matters.
 */
public record LogBatch(
    long index,
    long versionFloor,
    List<TrackState> states,
    List<ShardRecord> records,
    List<String> collectedIds) {

  /** Returns this snapshot without its two large tables, for a copy for which saving waits. */
  LogBatch withoutTables() {
    return new LogBatch(
        index, versionFloor, states, ShardRecords.removeTables(records), collectedIds);
  }

  /** Writes the disk form of a snapshot, which does not depend on the codec. */
  void writeTo(ByteWriter writer) {
    writeMetadata(writer.writeList(states, TrackState::writeTo));
  }

  static LogBatch readFrom(ByteReader reader) {
    return readMetadata(reader.readList(TrackState::readFrom), reader);
  }

  /** Writes the disk form of changes; see {@link StateChanges#writeStates}. */
  void writeChanges(List<TrackState> replacedStates, ByteWriter writer) {
    StateChanges.writeStates(states, replacedStates, writer);
    writeMetadata(writer);
  }

  static LogBatch readChanges(ByteReader reader, ShardLog log) {
    return readMetadata(
        StateChanges.readStates(reader, (trackId, version, epoch) -> log.getTrack(trackId)),
        reader);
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
    return ShardRecords.writeRecords(
            records, writer.writeUnsigned(index).writeUnsigned(versionFloor))
        .writeList(collectedIds, (id, output) -> output.writeString(id));
  }

  private static LogBatch readMetadata(List<TrackState> states, ByteReader reader) {
    return new LogBatch(
        reader.readUnsigned(),
        reader.readUnsigned(),
        states,
        ShardRecords.readRecords(reader),
        reader.readList(ByteReader::readString));
  }
}
