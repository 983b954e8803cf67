package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;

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
  /**
   * An operator's request that was sequenced as {@code version}, or that this version superseded.
   *
   * @param sequencedAtMillis cluster time, or 0 for an operation of data format 1 or 2
   */
  record Operation(
      long id,
      String trackId,
      long version,
      int epoch,
      int ownerId,
      boolean isSuperseded,
      long sequencedAtMillis) {
    /**
     * No track has this version. In data format 2 it precedes the version of a superseded
     * operation. In format 3 it occurs twice in every operation.
     */
    private static final long SUPERSEDED_MARKER = 0;

    /** Returns the id under which a log keeps the latest drop of {@code source}. */
    static long getSourceDropId(String source) {
      return Hashes.mixBits(Hashes.hashText(source));
    }

    /** Returns the record of a source's drop, which has no track and outlasts {@code tombstone}. */
    static Operation fromSourceDrop(TrackState tombstone) {
      return new Operation(
          getSourceDropId(tombstone.attributes().sources().getPrimarySource()),
          "",
          tombstone.version(),
          tombstone.epoch(),
          tombstone.ownerId(),
          false,
          tombstone.attributes().decisions().dropOrigin().decidedAtMillis());
    }

    boolean isSourceDrop() {
      return trackId.isEmpty();
    }

    /** Returns the result of every copy of the request, with a {@code savedAtMillis} of 0. */
    Result toResult() {
      return isSuperseded
          ? new Result.Superseded(version, epoch, ownerId)
          : new Result.Saved(version, epoch, ownerId, 0);
    }

    void writeTo(ByteWriter writer) {
      writer.writeUnsigned(id).writeString(trackId);
      writer.writeUnsigned(SUPERSEDED_MARKER).writeUnsigned(SUPERSEDED_MARKER);
      writer.writeUnsigned(version).writeUnsigned(epoch).writeUnsigned(ownerId);
      writer.writeBoolean(isSuperseded).writeSigned(sequencedAtMillis);
    }

    static Operation readFrom(ByteReader reader) {
      long id = reader.readUnsigned();
      String trackId = reader.readString();
      long versionOrMarker = reader.readUnsigned();
      boolean isSuperseded = versionOrMarker == SUPERSEDED_MARKER;
      long version = isSuperseded ? reader.readUnsigned() : versionOrMarker;
      boolean isFormat3 = version == SUPERSEDED_MARKER;
      return new Operation(
          id,
          trackId,
          isFormat3 ? reader.readUnsigned() : version,
          reader.readUnsignedInt(),
          reader.readUnsignedInt(),
          isFormat3 ? reader.readBoolean() : isSuperseded,
          isFormat3 ? reader.readSigned() : 0);
    }
  }

  /**
   * Returns the changes that turn {@code base}, an earlier snapshot of the same log, into this one.
   */
  LogBatch subtractSnapshot(LogBatch base) {
    if (base.index == index) {
      return new LogBatch(index, versionFloor, List.of(), List.of(), List.of());
    }
    Map<String, TrackState> baseStatesById = new LinkedHashMap<>();
    base.states.forEach(state -> baseStatesById.put(state.id(), state));
    List<TrackState> changedStates = new ArrayList<>();
    for (TrackState state : states) {
      if (!state.equals(baseStatesById.remove(state.id()))) {
        changedStates.add(state);
      }
    }
    List<Operation> newOperations = new ArrayList<>(operations);
    newOperations.removeAll(new HashSet<>(base.operations));
    return new LogBatch(
        index, versionFloor, changedStates, newOperations, List.copyOf(baseStatesById.keySet()));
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
