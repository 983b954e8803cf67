package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Codes the frames of one stream. Numbers are differences from the stream's previous frame, so each
 * end keeps one instance.
 */
final class FrameFormat {
  private static final int FRAME_MARKER = 0x80;
  private static final int HAS_INDEX_BOUNDS = 1;
  private static final int HAS_POSITIONS = 2;
  private static final int HAS_AS_OF = 4;
  private static final int HAS_WATCHED_AS_OF = 8;

  private static final int POSITION_IS_CURRENT = 1;
  private static final int POSITION_HAS_FLOOR = 2;

  /** The watermark is also the shard's index bound, as it usually is in a standby's frame. */
  private static final int POSITION_IS_BOUND = 4;

  private static final int POSITION_FLAG_BITS = 3;

  /** Times are rounded down to this unit, which makes the usual difference one byte. */
  private static final int TIME_UNIT_MILLIS = 20;

  private final long[] lastIndexes;
  private final long[] lastFloors;
  private long lastAsOfUnits;

  FrameFormat(int shardCount) {
    lastIndexes = new long[shardCount];
    lastFloors = new long[shardCount];
  }

  static boolean isFrame(byte[] message) {
    return message.length > 0 && (message[0] & FRAME_MARKER) != 0;
  }

  byte[] writeFrame(Frame frame) {
    long asOfUnits = Math.floorDiv(frame.asOfMillis(), TIME_UNIT_MILLIS);
    long watchedAsOfUnits = Math.floorDiv(frame.watchedAsOfMillis(), TIME_UNIT_MILLIS);
    List<Frame.IndexBound> bounds = new ArrayList<>(frame.indexBounds());
    boolean[] isBound = new boolean[frame.positions().size()];
    for (int index = 0; index < isBound.length; index++) {
      isBound[index] = bounds.remove(toIndexBound(frame.positions().get(index)));
    }
    int flags =
        FRAME_MARKER
            | (bounds.isEmpty() ? 0 : HAS_INDEX_BOUNDS)
            | (frame.positions().isEmpty() ? 0 : HAS_POSITIONS)
            | (asOfUnits == lastAsOfUnits ? 0 : HAS_AS_OF)
            | (watchedAsOfUnits == asOfUnits ? 0 : HAS_WATCHED_AS_OF);
    ByteWriter writer = new ByteWriter().writeByte(flags);
    if ((flags & HAS_AS_OF) != 0) {
      writer.writeSigned(asOfUnits - lastAsOfUnits);
      lastAsOfUnits = asOfUnits;
    }
    if ((flags & HAS_WATCHED_AS_OF) != 0) {
      writer.writeSigned(watchedAsOfUnits - asOfUnits);
    }
    if ((flags & HAS_INDEX_BOUNDS) != 0) {
      writer.writeList(
          bounds,
          (bound, output) ->
              writeIndex(bound.shard(), bound.index(), output.writeUnsigned(bound.shard())));
    }
    if ((flags & HAS_POSITIONS) != 0) {
      writer.writeUnsigned(isBound.length);
      for (int index = 0; index < isBound.length; index++) {
        writePosition(frame.positions().get(index), isBound[index], writer);
      }
    }
    return writer.writeBytes(frame.encodedStates()).toByteArray();
  }

  private static Frame.IndexBound toIndexBound(Frame.Position position) {
    return new Frame.IndexBound(position.shard(), position.watermark());
  }

  private void writePosition(Frame.Position position, boolean isBound, ByteWriter writer) {
    int shard = position.shard();
    boolean hasFloor = position.versionFloor() != lastFloors[shard];
    writer.writeUnsigned(
        (long) shard << POSITION_FLAG_BITS
            | (position.isCurrent() ? POSITION_IS_CURRENT : 0)
            | (isBound ? POSITION_IS_BOUND : 0)
            | (hasFloor ? POSITION_HAS_FLOOR : 0));
    writeIndex(shard, position.watermark(), writer);
    if (hasFloor) {
      writer.writeSigned(position.versionFloor() - lastFloors[shard]);
      lastFloors[shard] = position.versionFloor();
    }
    if (!position.isCurrent()) {
      writer.writeSigned(Math.floorDiv(position.asOfMillis(), TIME_UNIT_MILLIS) - lastAsOfUnits);
    }
  }

  private void writeIndex(int shard, long index, ByteWriter writer) {
    writer.writeSigned(index - lastIndexes[shard]);
    lastIndexes[shard] = index;
  }

  Frame readFrame(byte[] message) {
    ByteReader reader = new ByteReader(message);
    int flags = reader.readByte();
    if ((flags & HAS_AS_OF) != 0) {
      lastAsOfUnits += reader.readSigned();
    }
    long watchedAsOfUnits =
        lastAsOfUnits + ((flags & HAS_WATCHED_AS_OF) != 0 ? reader.readSigned() : 0);
    List<Frame.IndexBound> indexBounds =
        new ArrayList<>(
            (flags & HAS_INDEX_BOUNDS) != 0 ? reader.readList(this::readIndexBound) : List.of());
    List<Frame.Position> positions =
        (flags & HAS_POSITIONS) != 0
            ? reader.readList(input -> readPosition(input, indexBounds))
            : List.of();
    return new Frame(
        indexBounds,
        positions,
        lastAsOfUnits * TIME_UNIT_MILLIS,
        watchedAsOfUnits * TIME_UNIT_MILLIS,
        reader.readBytes());
  }

  private Frame.IndexBound readIndexBound(ByteReader reader) {
    int shard = PictureMessage.readShard(reader, lastIndexes.length);
    lastIndexes[shard] += reader.readSigned();
    return new Frame.IndexBound(shard, lastIndexes[shard]);
  }

  private Frame.Position readPosition(ByteReader reader, List<Frame.IndexBound> indexBounds) {
    int shardAndFlags = reader.readUnsignedInt();
    int shard = shardAndFlags >>> POSITION_FLAG_BITS;
    if (shard >= lastIndexes.length) {
      throw new MalformedDataException(
          "position of shard " + shard + " exceeds shardCount " + lastIndexes.length);
    }
    lastIndexes[shard] += reader.readSigned();
    if ((shardAndFlags & POSITION_HAS_FLOOR) != 0) {
      lastFloors[shard] += reader.readSigned();
    }
    if ((shardAndFlags & POSITION_IS_BOUND) != 0) {
      indexBounds.add(new Frame.IndexBound(shard, lastIndexes[shard]));
    }
    boolean isCurrent = (shardAndFlags & POSITION_IS_CURRENT) != 0;
    long asOfUnits = lastAsOfUnits + (isCurrent ? 0 : reader.readSigned());
    return new Frame.Position(
        shard, lastIndexes[shard], lastFloors[shard], isCurrent, asOfUnits * TIME_UNIT_MILLIS);
  }
}
