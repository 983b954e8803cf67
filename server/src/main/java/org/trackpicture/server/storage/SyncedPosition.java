package org.trackpicture.server.storage;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The end of the synced frames of the log {@code logId}.
 *
 * @param maxGeneration the highest generation that the post has learned in any log, or -1 before
 *     its first grant
 */
record SyncedPosition(long logId, long fileNumber, long offset, int maxGeneration) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SyncedPosition.class);

  /** Returns the positions in {@code file}, or none if it is missing or damaged. */
  static List<SyncedPosition> readFile(Path file) {
    try {
      FrameFormat.Contents contents = FrameFormat.readFile(file, 0);
      if (contents.frames().isEmpty()) {
        throw new CorruptStateException("its checksum is wrong");
      }
      return contents.records().stream()
          .map(ByteReader::new)
          .map(
              reader ->
                  new SyncedPosition(
                      reader.readSigned(),
                      reader.readUnsigned(),
                      reader.readUnsigned(),
                      (int) reader.readSigned()))
          .toList();
    } catch (NoSuchFileException exception) {
      return List.of();
    } catch (IOException | CorruptStateException | MalformedDataException exception) {
      LOGGER.warn("ignoring the unreadable log position {}: {}", file, exception.getMessage());
      return List.of();
    }
  }

  byte[] encodeRecord() {
    return new ByteWriter()
        .writeSigned(logId)
        .writeUnsigned(fileNumber)
        .writeUnsigned(offset)
        .writeSigned(maxGeneration)
        .toByteArray();
  }

  boolean isAfterEndOf(FrameWriter logFile) {
    return fileNumber != logFile.getFileNumber()
        ? fileNumber > logFile.getFileNumber()
        : offset > logFile.getLength();
  }
}
