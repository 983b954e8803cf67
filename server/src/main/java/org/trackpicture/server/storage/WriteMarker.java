package org.trackpicture.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.ErrorMessages;

/**
 * An empty file that exists while the log's writes succeed. Its absence records a failure, because
 * a full disk still allows a deletion. Only the log thread changes it.
 */
final class WriteMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteMarker.class);

  private final Path file;
  private final boolean wasMissing;
  private boolean lastWriteSucceeded;

  WriteMarker(DataDirectory directory) {
    file = directory.getStateDirectory().resolveSibling("last-write-succeeded");
    lastWriteSucceeded = Files.exists(file);
    wasMissing = !lastWriteSucceeded;
  }

  /** Returns whether the file was missing when the storage was opened. */
  boolean wasMissing() {
    return wasMissing;
  }

  void recordWrite(boolean succeeded) {
    if (succeeded == lastWriteSucceeded) {
      return;
    }
    lastWriteSucceeded = succeeded;
    try {
      if (succeeded) {
        Files.write(file, new byte[0]);
      } else {
        Files.deleteIfExists(file);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot update {}: {}", file, ErrorMessages.describeError(exception));
    }
  }
}
