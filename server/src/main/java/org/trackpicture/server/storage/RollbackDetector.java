package org.trackpicture.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a recovered log lacks synced frames, and then starts a new history.
 *
 * <p>The position in the state directory is durable before a frame counts as synced, so it tells a
 * damaged end of the log from a torn write. Its copy outside the data directory is about a second
 * behind, and reveals that the whole directory was restored.
 */
final class RollbackDetector implements Closeable {
  private static final int COPY_INTERVAL_MILLIS = 1_000;

  /** The copy also lists earlier histories, because one backup can be restored repeatedly. */
  private static final int MAX_HISTORY_COUNT = 64;

  private final Path stateDirectory;
  private final Path positionFile;
  private final FileSyncer syncer;
  private final List<SyncedPosition> copiedPositions;
  private final boolean isRolledBack;
  private final long historyId;
  private final PolledFile copy;
  private volatile @Nullable SyncedPosition storedPosition;

  RollbackDetector(Path stateDirectory, Path copyFile, FrameWriter logFile, FileSyncer syncer) {
    this.stateDirectory = stateDirectory;
    this.syncer = syncer;
    positionFile = stateDirectory.resolve("synced-position");
    copiedPositions = SyncedPosition.readFile(copyFile);
    SyncedPosition own = SyncedPosition.readFile(positionFile).stream().findFirst().orElse(null);
    isRolledBack =
        own != null
            && Stream.concat(Stream.of(own), copiedPositions.stream())
                .anyMatch(
                    position ->
                        position.historyId() == own.historyId() && position.isAfterEndOf(logFile));
    historyId = own == null || isRolledBack ? new SecureRandom().nextLong() : own.historyId();
    copy = new PolledFile(copyFile, COPY_INTERVAL_MILLIS, this::encodeCopy);
  }

  boolean isRolledBack() {
    return isRolledBack;
  }

  long getHistoryId() {
    return historyId;
  }

  /** Records durably that all of {@code logFile} is synced. Only the log thread calls it. */
  void storePosition(FrameWriter logFile) throws IOException {
    SyncedPosition position =
        new SyncedPosition(historyId, logFile.getFileNumber(), logFile.getLength());
    FrameWriter.overwriteFrame(positionFile, 0, 0, List.of(position.encodeRecord()), syncer);
    if (storedPosition == null) {
      DataDirectory.syncDirectory(stateDirectory);
    }
    storedPosition = position;
  }

  private byte[] encodeCopy() {
    SyncedPosition position = storedPosition;
    if (position == null) {
      return new byte[0];
    }
    List<byte[]> records =
        Stream.concat(
                Stream.of(position),
                copiedPositions.stream().filter(copied -> copied.historyId() != historyId))
            .limit(MAX_HISTORY_COUNT)
            .map(SyncedPosition::encodeRecord)
            .toList();
    return FrameFormat.encodeFrame(0, 0, records).array();
  }

  @Override
  public void close() {
    copy.close();
  }
}
