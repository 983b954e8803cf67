package org.trackpicture.server.storage;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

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
  private static final int MAX_READ_BYTES = 256 * 1024;

  /**
   * What a file holds.
   *
   * @param recordBytes the length of the valid frames that hold the records
   * @param complete whether the end marker follows them
   * @param torn whether an invalid last frame follows them
   */
  record Contents(List<FrameLocation> frames, long recordBytes, boolean complete, boolean torn) {
    List<byte[]> records() {
      return new StoredRecords(frames);
    }
  }

  record FrameLocation(Path file, long fileNumber, long offset, int recordCount) {}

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
    try (FileChannel channel = FileChannel.open(file)) {
      List<FrameLocation> frames = new ArrayList<>();
      long offset = 0;
      ByteBuffer payload;
      while ((payload = readPayload(channel, fileNumber, offset)) != null) {
        if (!payload.hasRemaining()) {
          return new Contents(frames, offset, true, false);
        }
        frames.add(new FrameLocation(file, fileNumber, offset, splitRecords(payload).size()));
        offset += HEADER_BYTES + payload.limit();
      }
      boolean torn = false;
      InputStream tail = new BufferedInputStream(Channels.newInputStream(channel.position(offset)));
      int lastFourBytes = 0;
      long position = offset;
      for (int value = tail.read(); value >= 0; value = tail.read()) {
        torn |= value != 0;
        lastFourBytes = lastFourBytes << 8 | value;
        position++;
        if (lastFourBytes == MAGIC
            && readPayload(channel, fileNumber, position - Integer.BYTES) != null) {
          throw new CorruptStateException(
              file.getFileName() + " has an invalid frame at offset " + offset);
        }
      }
      return new Contents(frames, offset, false, torn);
    }
  }

  /** Reads a frame again that {@link #readFile} has found. */
  static List<ByteBuffer> readRecords(FrameLocation frame) throws IOException {
    try (FileChannel channel = FileChannel.open(frame.file())) {
      ByteBuffer payload = readPayload(channel, frame.fileNumber(), frame.offset());
      if (payload == null) {
        throw new IOException(frame.file() + " has changed at offset " + frame.offset());
      }
      return splitRecords(payload);
    }
  }

  private static List<ByteBuffer> splitRecords(ByteBuffer payload) {
    List<ByteBuffer> records = new ArrayList<>();
    while (payload.hasRemaining()) {
      int length = payload.getInt();
      records.add(payload.slice(payload.position(), length));
      payload.position(payload.position() + length);
    }
    return records;
  }

  /** Returns the payload of the frame at {@code offset}, or null if it is invalid. */
  private static @Nullable ByteBuffer readPayload(FileChannel channel, long fileNumber, long offset)
      throws IOException {
    long maxPayloadLength = channel.size() - offset - HEADER_BYTES;
    if (maxPayloadLength < 0) {
      return null;
    }
    ByteBuffer header = readBytes(channel.position(offset), HEADER_BYTES);
    int magic = header.getInt();
    int payloadLength = header.getInt();
    int payloadCrc = header.getInt();
    if (magic != MAGIC
        || header.getInt() != computeHeaderCrc(fileNumber, offset, payloadLength, payloadCrc)
        || payloadLength < 0
        || payloadLength > maxPayloadLength) {
      return null;
    }
    ByteBuffer payload = readBytes(channel, payloadLength);
    return payloadCrc == computeCrc(payload.duplicate()) ? payload : null;
  }

  /**
   * The JDK copies each read through a cached native buffer of the same size, so reads are bounded.
   */
  private static ByteBuffer readBytes(FileChannel channel, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.position() < length) {
      if (channel.read(
              bytes.limit(bytes.position() + Math.min(MAX_READ_BYTES, length - bytes.position())))
          < 0) {
        throw new EOFException("the file ends within a frame");
      }
    }
    return bytes.flip();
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
