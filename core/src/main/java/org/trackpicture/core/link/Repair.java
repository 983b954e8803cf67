package org.trackpicture.core.link;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;

/**
 * A random linear combination over GF(256) of consecutive segments. Each segment enters as its
 * two-byte length, its payload and zero padding. Any n independent repairs restore n segments.
 */
record Repair(long firstSequence, int segmentCount, int seed, byte[] symbol) {
  static final int MAX_SEGMENT_COUNT = 48;
  static final int LENGTH_BYTES = 2;

  /** Returns the non-zero coefficient of the segment {@code sequence}. */
  int getCoefficient(long sequence) {
    return 1 + Math.floorMod(Hashes.combineHashes(seed, sequence), 255);
  }

  /** Adds {@code segment}, times {@code coefficient}, to {@code symbol}, which is long enough. */
  static void addSegment(byte[] symbol, Segment segment, int coefficient) {
    int length = segment.payload().length;
    GaloisField.addMultiple(
        symbol, 0, new byte[] {(byte) (length >>> Byte.SIZE), (byte) length}, coefficient);
    GaloisField.addMultiple(symbol, LENGTH_BYTES, segment.payload(), coefficient);
  }

  /**
   * Returns the segment that {@code symbol} holds with coefficient 1, or null if its length is
   * invalid.
   */
  static @Nullable Segment extractSegment(long sequence, byte[] symbol) {
    int end = LENGTH_BYTES + ((symbol[0] & 0xFF) << Byte.SIZE | (symbol[1] & 0xFF));
    return end > symbol.length
        ? null
        : new Segment(sequence, Arrays.copyOfRange(symbol, LENGTH_BYTES, end));
  }

  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(firstSequence).writeByte(segmentCount).writeByte(seed).writeBytes(symbol);
  }

  static Repair readFrom(ByteReader reader) {
    long firstSequence = Segment.readSequence(reader);
    int segmentCount = checkLimit("segmentCount", reader.readByte(), MAX_SEGMENT_COUNT);
    return new Repair(firstSequence, segmentCount, reader.readByte(), reader.readBytes());
  }
}
