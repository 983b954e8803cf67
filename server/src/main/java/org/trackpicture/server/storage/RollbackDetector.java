package org.trackpicture.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.Hashes;

/**
 * Detects that a recovered log lacks synced frames, and then gives the log a new id.
 *
 * <p>The position in the state directory is durable before a frame counts as synced, so it tells a
 * damaged end of the log from a torn write. Its copy outside the data directory is about a second
 * behind, and reveals that the whole directory was restored.
 */
final class RollbackDetector implements Closeable {
  private static final String POSITION_FILE_NAME = "synced-position";
  private static final int COPY_INTERVAL_MILLIS = 1_000;

  /** The copy lists earlier log ids after the latest, because a backup can be of any of them. */
  private static final int MAX_LOG_ID_COUNT = 64;

  private final Path stateDirectory;
  private final Path positionFile;
  private final FileSyncer syncer;
  private final List<SyncedPosition> copiedPositions;
  private final boolean isRolledBack;

  private final long logId;
  private final PolledFile copy;
  private final AtomicInteger maxGeneration = new AtomicInteger(-1);
  private volatile @Nullable SyncedPosition storedPosition;

  /** Stays open, so that a lack of file descriptors fails no write. */
  private @Nullable FileChannel positionChannel;

  RollbackDetector(
      Path stateDirectory, Path copyFile, StateFiles.Recovery recovery, FileSyncer syncer) {
    this.stateDirectory = stateDirectory;
    this.syncer = syncer;
    positionFile = stateDirectory.resolve(POSITION_FILE_NAME);
    copiedPositions = SyncedPosition.readFile(copyFile);
    List<SyncedPosition> ownPositions = SyncedPosition.readFile(positionFile);
    long storedId = getStoredId(ownPositions, recovery);
    isRolledBack = isRolledBack(ownPositions, copiedPositions, recovery);
    Stream<SyncedPosition> positions =
        Stream.concat(ownPositions.stream(), copiedPositions.stream());
    positions.forEach(position -> recordGeneration(position.maxGeneration()));

    logId = isRolledBack ? new SecureRandom().nextLong(Long.MIN_VALUE, 0) : storedId;
    copy = new PolledFile(copyFile, COPY_INTERVAL_MILLIS, this::encodeCopy);
  }

  /** Returns whether this post has run on from the records in {@code stateDirectory} before. */
  static boolean isOldCopy(Path stateDirectory, Path copyFile) throws IOException {
    List<SyncedPosition> positions = SyncedPosition.readFile(copyFile);
    if (positions.isEmpty() || !Files.exists(stateDirectory)) {
      return false;
    }
    try {
      StateFiles.Recovery recovery =
          new StateFiles(stateDirectory, FileSyncer.FDATASYNC).recoverRecords();
      recovery.logFile().close();
      return isRolledBack(
          SyncedPosition.readFile(stateDirectory.resolve(POSITION_FILE_NAME)), positions, recovery);
    } catch (CorruptStateException exception) {
      return false;
    }
  }

  private static boolean isRolledBack(
      List<SyncedPosition> ownPositions,
      List<SyncedPosition> copiedPositions,
      StateFiles.Recovery recovery) {
    long storedId = getStoredId(ownPositions, recovery);
    return Stream.concat(ownPositions.stream(), copiedPositions.stream())
            .anyMatch(
                position ->
                    position.logId() == storedId && position.isAfterEndOf(recovery.logFile()))
        || copiedPositions.stream().skip(1).anyMatch(earlier -> earlier.logId() == storedId);
  }

  private static long getStoredId(List<SyncedPosition> ownPositions, StateFiles.Recovery recovery) {
    return ownPositions.isEmpty() ? deriveLogId(recovery) : ownPositions.get(0).logId();
  }

  /** Data formats 1 and 2 store no id. Equal copies of their logs get the same one. */
  private static long deriveLogId(StateFiles.Recovery recovery) {
    long hash =
        recovery.records().isEmpty()
            ? new SecureRandom().nextLong()
            : recovery.records().stream()
                .mapToLong(Arrays::hashCode)
                .reduce(0, Hashes::combineHashes);
    return hash & Long.MAX_VALUE;
  }

  void recordGeneration(int generation) {
    maxGeneration.accumulateAndGet(generation, Math::max);
  }

  int getMaxGeneration() {
    return Math.max(0, maxGeneration.get());
  }

  boolean isRolledBack() {
    return isRolledBack;
  }

  long getLogId() {
    return logId;
  }

  /** Records durably that all of {@code logFile} is synced. Only the log thread calls it. */
  void storePosition(FrameWriter logFile) throws IOException {
    SyncedPosition position =
        new SyncedPosition(
            logId, logFile.getFileNumber(), logFile.getLength(), maxGeneration.get());
    FileChannel channel = positionChannel;
    if (channel == null) {
      channel = FileChannel.open(positionFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      positionChannel = channel;
    }
    FrameWriter.overwriteFrame(channel, 0, 0, List.of(position.encodeRecord()), syncer);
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
                copiedPositions.stream().filter(copied -> copied.logId() != logId))
            .limit(MAX_LOG_ID_COUNT)
            .map(SyncedPosition::encodeRecord)
            .toList();
    return FrameFormat.encodeFrame(0, 0, records).array();
  }

  /** Only the log thread calls it, after its last write. */
  void closePositionFile() throws IOException {
    if (positionChannel != null) {
      positionChannel.close();
    }
  }

  @Override
  public void close() {
    copy.close();
  }
}
