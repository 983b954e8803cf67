package org.trackpicture.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The format of log files and checkpoints: a sequence of frames, optionally followed by zeros.
 *
 * <pre>
 * frame   = magic:u32 payloadLength:u32 payloadCrc:u32 headerCrc:u32 payload
 * payload = (recordLength:u32 record)*
 * </pre>
 *
 * <p>The last byte of the magic number is the version of this layout, not of the records. The
 * header's CRC also covers the file's number and the frame's offset, so a frame is valid only where
 * it was written. A frame with an empty payload marks the file as complete.
 */
final class FrameFormat {
  private static final int MAGIC = 0x54_50_46_01;
  private static final int HEADER_BYTES = 16;

  /**
   * What a file holds.
   *
   * @param recordBytes the length of the valid frames that hold {@code records}
   * @param complete whether the end marker follows them
   * @param torn whether an invalid last frame follows them
   */
  record Contents(List<byte[]> records, int recordBytes, boolean complete, boolean torn) {}

  private FrameFormat() {}

  static ByteBuffer encodeFrame(long fileNumber, long offset, List<byte[]> records) {
    int payloadLength = 0;
    for (byte[] record : records) {
      payloadLength += Integer.BYTES + record.length;
    }
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + payloadLength).position(HEADER_BYTES);
    for (byte[] record : records) {
      frame.putInt(record.length).put(record);
    }
    int payloadCrc = computeCrc(frame.slice(HEADER_BYTES, payloadLength));
    frame.rewind().putInt(MAGIC).putInt(payloadLength).putInt(payloadCrc);
    return frame.putInt(computeHeaderCrc(fileNumber, offset, payloadLength, payloadCrc)).rewind();
  }

  /**
   * A log frame is written only after its predecessor was synced, so a crash can tear only the last
   * one. An invalid frame that precedes a valid one is therefore corruption.
   */
  static Contents readFile(Path file, long fileNumber) throws IOException, CorruptStateException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    List<byte[]> records = new ArrayList<>();
    int offset = 0;
    int payloadLength;
    while ((payloadLength = validateFrame(bytes, fileNumber, offset)) > 0) {
      ByteBuffer payload = bytes.slice(offset + HEADER_BYTES, payloadLength);
      while (payload.hasRemaining()) {
        byte[] record = new byte[payload.getInt()];
        payload.get(record);
        records.add(record);
      }
      offset += HEADER_BYTES + payloadLength;
    }
    if (payloadLength == 0) {
      return new Contents(records, offset, true, false);
    }
    boolean torn = false;
    for (int laterOffset = offset; laterOffset < bytes.limit(); laterOffset++) {
      torn |= bytes.get(laterOffset) != 0;
      if (validateFrame(bytes, fileNumber, laterOffset) >= 0) {
        throw new CorruptStateException(
            file.getFileName() + " has an invalid frame at offset " + offset);
      }
    }
    return new Contents(records, offset, false, torn);
  }

  /** Returns the payload length of the frame at {@code offset}, or -1 if it is invalid. */
  private static int validateFrame(ByteBuffer bytes, long fileNumber, int offset) {
    int maxPayloadLength = bytes.limit() - offset - HEADER_BYTES;
    if (maxPayloadLength < 0 || bytes.getInt(offset) != MAGIC) {
      return -1;
    }
    ByteBuffer header = bytes.slice(offset, HEADER_BYTES).position(Integer.BYTES);
    int payloadLength = header.getInt();
    int payloadCrc = header.getInt();
    boolean valid =
        header.getInt() == computeHeaderCrc(fileNumber, offset, payloadLength, payloadCrc)
            && payloadLength >= 0
            && payloadLength <= maxPayloadLength
            && payloadCrc == computeCrc(bytes.slice(offset + HEADER_BYTES, payloadLength));
    return valid ? payloadLength : -1;
  }

  private static int computeHeaderCrc(
      long fileNumber, long offset, int payloadLength, int payloadCrc) {
    ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES);
    fields.putLong(fileNumber).putLong(offset).putInt(payloadLength).putInt(payloadCrc);
    return computeCrc(fields.flip());
  }

  private static int computeCrc(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
