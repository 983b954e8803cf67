package org.trackpicture.core.replication.stream;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.List;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Codes the frames of one stream. Numbers are differences from the stream's previous frame, so each
 * end keeps one instance.
 */
final class FrameFormat {
  private static final int FRAME_MARKER = 0x80;
  private static final int HAS_AS_OF = 1;
  private static final int HAS_WATCHED_AS_OF = 2;
  private static final int HAS_POSITIONS = 4;
  private static final int HAS_PREVIEW = 8;
  private static final int POSITION_IS_CURRENT = 1;
  private static final int POSITION_HAS_FLOOR = 2;
  private static final int POSITION_IS_REPLACING = 4;
  private static final int POSITION_FLAG_BITS = 3;

  /** Times are rounded down to this unit, which makes the usual difference one byte. */
  private static final int TIME_UNIT_MILLIS = 20;

  private final long[] lastWatermarks;
  private final long[] lastFloors;
  private long lastAsOfUnits;
  private long lastPreviewTime;
  private int lastShard;

  FrameFormat(int shardCount) {
    lastWatermarks = new long[shardCount];
    lastFloors = new long[shardCount];
  }

  static boolean isFrame(byte[] message) {
    return message.length > 0 && (message[0] & FRAME_MARKER) != 0;
  }

  byte[] writeFrame(Frame frame) {
    long asOfUnits = Math.floorDiv(frame.whole().asOfMillis(), TIME_UNIT_MILLIS);
    long watchedUnits = Math.floorDiv(frame.watched().asOfMillis(), TIME_UNIT_MILLIS);
    boolean hasPositions =
        !frame.whole().positions().isEmpty() || !frame.watched().positions().isEmpty();
    ByteWriter writer =
        new ByteWriter()
            .writeByte(
                FRAME_MARKER
                    | (asOfUnits == lastAsOfUnits ? 0 : HAS_AS_OF)
                    | (watchedUnits == asOfUnits ? 0 : HAS_WATCHED_AS_OF)
                    | (hasPositions ? HAS_POSITIONS : 0)
                    | (frame.previewTime() == Frame.NO_PREVIEW ? 0 : HAS_PREVIEW));
    if (frame.previewTime() != Frame.NO_PREVIEW) {
      writer.writeSigned(frame.previewTime() - lastPreviewTime);
      lastPreviewTime = frame.previewTime();
    }
    if (asOfUnits != lastAsOfUnits) {
      writer.writeSigned(asOfUnits - lastAsOfUnits);
      lastAsOfUnits = asOfUnits;
    }
    if (watchedUnits != asOfUnits) {
      writer.writeSigned(watchedUnits - asOfUnits);
    }
    if (hasPositions) {
      lastShard = 0;
      writer.writeList(frame.whole().positions(), this::writePosition);
      writer.writeList(frame.watched().positions(), this::writePosition);
    }
    return writer.writeRemainingBytes(frame.encodedStates()).toByteArray();
  }

  private void writePosition(Frame.Position position, ByteWriter writer) {
    int shard = position.shard();
    boolean hasFloor = position.versionFloor() != lastFloors[shard];
    boolean isReplacing = position.collectedIndexBound() != Frame.Position.NOT_REPLACING;
    writer.writeSigned(
        (long) (shard - lastShard) << POSITION_FLAG_BITS
            | (position.isCurrent() ? POSITION_IS_CURRENT : 0)
            | (isReplacing ? POSITION_IS_REPLACING : 0)
            | (hasFloor ? POSITION_HAS_FLOOR : 0));
    writer.writeSigned(position.watermark() - lastWatermarks[shard]);
    if (hasFloor) {
      writer.writeSigned(position.versionFloor() - lastFloors[shard]);
    }
    if (!position.isCurrent()) {
      writer.writeSigned(Math.floorDiv(position.asOfMillis(), TIME_UNIT_MILLIS) - lastAsOfUnits);
    }
    if (isReplacing) {
      writer.writeUnsigned(position.collectedIndexBound());
    }
    lastShard = shard;
    lastWatermarks[shard] = position.watermark();
    lastFloors[shard] = position.versionFloor();
  }

  /** An instance that has missed earlier frames still returns the right states. */
  Frame readFrame(byte[] message) {
    ByteReader reader = new ByteReader(message);
    int flags = reader.readByte();
    lastPreviewTime += (flags & HAS_PREVIEW) != 0 ? reader.readSigned() : 0;
    lastAsOfUnits += (flags & HAS_AS_OF) != 0 ? reader.readSigned() : 0;
    long watchedUnits =
        lastAsOfUnits + ((flags & HAS_WATCHED_AS_OF) != 0 ? reader.readSigned() : 0);
    lastShard = 0;
    return new Frame(
        readProgress(flags, lastAsOfUnits, reader),
        readProgress(flags, watchedUnits, reader),
        (flags & HAS_PREVIEW) != 0 ? lastPreviewTime : Frame.NO_PREVIEW,
        reader.readRemainingBytes());
  }

  private Frame.Progress readProgress(int flags, long asOfUnits, ByteReader reader) {
    return new Frame.Progress(
        (flags & HAS_POSITIONS) != 0 ? reader.readList(this::readPosition) : List.of(),
        asOfUnits * TIME_UNIT_MILLIS);
  }

  private Frame.Position readPosition(ByteReader reader) {
    long header = reader.readSigned();
    lastShard =
        checkLimit("shard", lastShard + (header >> POSITION_FLAG_BITS), lastWatermarks.length - 1);
    lastWatermarks[lastShard] += reader.readSigned();
    lastFloors[lastShard] += (header & POSITION_HAS_FLOOR) != 0 ? reader.readSigned() : 0;
    boolean isCurrent = (header & POSITION_IS_CURRENT) != 0;
    long asOfUnits = lastAsOfUnits + (isCurrent ? 0 : reader.readSigned());
    return new Frame.Position(
        lastShard,
        lastWatermarks[lastShard],
        lastFloors[lastShard],
        isCurrent,
        asOfUnits * TIME_UNIT_MILLIS,
        (header & POSITION_IS_REPLACING) != 0
            ? reader.readUnsigned()
            : Frame.Position.NOT_REPLACING);
  }
}
