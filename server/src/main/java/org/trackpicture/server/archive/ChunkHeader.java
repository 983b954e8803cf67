package org.trackpicture.server.archive;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Describes one append to a segment file. A chunk is this header, an index of bucket numbers and
 * frame lengths, the frames, and the header again, so that the end of a file gives its last time. A
 * frame holds one bucket's times, in the order of their decoding, and its codec frame. Each part
 * ends with its checksum.
 *
 * @param bucketCount the same in all chunks of a segment; a read of one track decodes one bucket
 * @param stepMillis the resolution of the states' times, which count back from the period's end
 */
record ChunkHeader(Period period, int bucketCount, int stepMillis, int indexBytes, int frameBytes) {
  static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int BYTES = 2 * Long.BYTES + 4 * Integer.BYTES + CHECKSUM_BYTES;

  static int getBucket(int idHash, int bucketCount) {
    return Math.floorMod(Hashes.mixBits(idHash), bucketCount);
  }

  static int getTimeBitCount(Period period, int stepMillis) {
    return Long.SIZE
        - Long.numberOfLeadingZeros((period.untilMillis() - period.sinceMillis()) / stepMillis);
  }

  static byte[] appendChecksum(byte[] content) {
    return ByteBuffer.allocate(content.length + CHECKSUM_BYTES)
        .put(content)
        .putInt(computeChecksum(content))
        .array();
  }

  /** Returns the content of the next {@code byteCount} bytes, or throws MalformedDataException. */
  static byte[] readChecked(ByteBuffer buffer, int byteCount) {
    if (byteCount < CHECKSUM_BYTES || byteCount > buffer.remaining()) {
      throw new MalformedDataException("a part of " + byteCount + " bytes is incomplete");
    }
    byte[] content = new byte[byteCount - CHECKSUM_BYTES];
    if (buffer.get(content).getInt() != computeChecksum(content)) {
      throw new MalformedDataException("a part of " + byteCount + " bytes has a wrong checksum");
    }
    return content;
  }

  static ChunkHeader readFrom(ByteBuffer buffer) {
    ByteBuffer fields = ByteBuffer.wrap(readChecked(buffer, BYTES));
    return new ChunkHeader(
        new Period(fields.getLong(), fields.getLong()),
        fields.getInt(),
        fields.getInt(),
        fields.getInt(),
        fields.getInt());
  }

  byte[] encodeHeader() {
    return appendChecksum(
        ByteBuffer.allocate(BYTES - CHECKSUM_BYTES)
            .putLong(period.sinceMillis())
            .putLong(period.untilMillis())
            .putInt(bucketCount)
            .putInt(stepMillis)
            .putInt(indexBytes)
            .putInt(frameBytes)
            .array());
  }

  long getChunkBytes() {
    return 2L * BYTES + indexBytes + frameBytes;
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
