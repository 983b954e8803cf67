package org.trackpicture.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Appends frames to one file. */
final class FrameWriter implements Closeable {
  // An fdatasync within blocks that are already written needs no file system journal commit.
  private static final int PREALLOCATION_BYTES = 256 * 1024;
  // The JDK copies a heap buffer to a cached native buffer of the same size.
  private static final int MAX_WRITE_BYTES = 256 * 1024;

  private static final ByteBuffer ZEROS =
      ByteBuffer.allocateDirect(PREALLOCATION_BYTES).asReadOnlyBuffer();

  private final FileChannel channel;
  private final long fileNumber;
  private final FileSyncer syncer;
  private long length;
  private long allocatedLength;

  /** Creates {@code file} if needed and truncates it to {@code length} bytes. */
  FrameWriter(Path file, long fileNumber, long length, FileSyncer syncer) throws IOException {
    this.channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    this.fileNumber = fileNumber;
    this.syncer = syncer;
    this.length = length;
    this.allocatedLength = length;
    try {
      channel.truncate(length);
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }

  /** Writes and syncs one frame at {@code offset}, and keeps the rest of {@code file}. */
  static void overwriteFrame(
      Path file, long fileNumber, long offset, List<byte[]> records, FileSyncer syncer)
      throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      overwriteFrame(channel, fileNumber, offset, records, syncer);
    }
  }

  static void overwriteFrame(
      FileChannel channel, long fileNumber, long offset, List<byte[]> records, FileSyncer syncer)
      throws IOException {
    writeFully(channel, FrameFormat.encodeFrame(fileNumber, offset, records), offset);
    syncer.syncFile(channel);
  }

  long getFileNumber() {
    return fileNumber;
  }

  long getLength() {
    return length;
  }

  /** Writes {@code records} as one frame. An empty list marks the file as complete. */
  void writeFrame(List<byte[]> records) throws IOException {
    length += writeFully(channel, FrameFormat.encodeFrame(fileNumber, length, records), length);
  }

  /** Extends the file with zeros if the frames have reached its end. */
  void preallocateSpace() throws IOException {
    if (length >= allocatedLength) {
      allocatedLength = length + writeFully(channel, ZEROS, length);
    }
  }

  void syncFrames() throws IOException {
    syncer.syncFile(channel);
  }

  private static int writeFully(FileChannel channel, ByteBuffer bytes, long position)
      throws IOException {
    int writtenBytes = 0;
    while (writtenBytes < bytes.limit()) {
      int chunkBytes = Math.min(MAX_WRITE_BYTES, bytes.limit() - writtenBytes);
      writtenBytes += channel.write(bytes.slice(writtenBytes, chunkBytes), position + writtenBytes);
    }
    return writtenBytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
