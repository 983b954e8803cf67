package org.trackpicture.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.ErrorMessages;

/**
 * An empty file that exists while the log's writes succeed. Its absence records a failure, because
 * a full disk still allows a deletion. A disk that blocks allows neither, so a second file outside
 * the data directory exists meanwhile.
 */
final class WriteMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteMarker.class);

  private final Path file;
  private final Path stallFile;
  private final boolean wasMissing;
  private boolean lastWriteSucceeded;

  WriteMarker(DataDirectory directory, Path positionCopyFile) {
    file = directory.getStateDirectory().resolveSibling("last-write-succeeded");
    stallFile = positionCopyFile.resolveSibling(positionCopyFile.getFileName() + ".stalled");
    lastWriteSucceeded = Files.exists(file) && !Files.exists(stallFile);
    wasMissing = !lastWriteSucceeded;
  }

  /** Returns whether the files recorded a failure when the storage was opened. */
  boolean wasMissing() {
    return wasMissing;
  }

  /** The lock orders this check before the record of the write that ends the stall. */
  synchronized void recordStall(WriteQueue queue) {
    if (queue.isStalled()) {
      recordWrite(false);
    }
  }

  synchronized void recordWrite(boolean succeeded) {
    if (succeeded != lastWriteSucceeded) {
      lastWriteSucceeded = succeeded;
      updateFile(stallFile, !succeeded);
      updateFile(file, succeeded);
    }
  }

  private static void updateFile(Path markerFile, boolean exists) {
    try {
      if (exists) {
        Files.write(markerFile, new byte[0]);
      } else {
        Files.deleteIfExists(markerFile);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot update {}: {}", markerFile, ErrorMessages.describeError(exception));
    }
  }
}
