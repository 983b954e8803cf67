package org.trackpicture.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.ErrorMessages;

/**
 * Two preallocated files for the voter's snapshot, which a full disk can still overwrite. Writes
 * alternate between them, so a crash can tear only a snapshot that no answer has relied on.
 */
final class VoterFiles implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterFiles.class);
  private static final int FILE_COUNT = 2;

  /** A snapshot takes about 300 bytes per post. */
  private static final int FILE_BYTES = 256 * 1024;

  private static final long RETRY_MILLIS = 1_000;
  private static final long CLOSE_TIMEOUT_MILLIS = 2_000;

  private final Path directory;
  private final long logId;
  private final FileSyncer syncer;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("storage-voter", true));
  private List<byte[]> storedRecords = List.of();
  private long writeCount;
  private volatile boolean isSynced;

  /** A snapshot is valid only beside the log {@code logId}, and so not after a rollback. */
  VoterFiles(Path directory, long logId, FileSyncer syncer) throws IOException {
    this.directory = directory;
    this.logId = logId;
    this.syncer = syncer;
    for (int index = 0; index < FILE_COUNT; index++) {
      List<byte[]> records = readRecords(getFile(index));
      long count = records.isEmpty() ? 0 : ByteBuffer.wrap(records.get(0)).getLong();
      if (count > writeCount) {
        writeCount = count;
        storedRecords = records.subList(1, records.size());
      }
      preallocateFile(getFile(index));
    }
  }

  List<byte[]> getStoredRecords() {
    return storedRecords;
  }

  boolean isSynced() {
    return isSynced;
  }

  /** Starts a write, which is repeated until it succeeds. The previous one must be synced. */
  void writeSnapshot(List<byte[]> snapshot) {
    isSynced = false;
    List<byte[]> records = new ArrayList<>(snapshot);
    records.add(0, ByteBuffer.allocate(Long.BYTES).putLong(++writeCount).array());
    Path file = getFile(writeCount);
    executor.execute(() -> overwriteFile(file, records));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void overwriteFile(Path file, List<byte[]> records) {
    try {
      FrameWriter.overwriteFrame(file, logId, 0, records, syncer);
      DataDirectory.syncDirectory(directory);
      isSynced = true;
    } catch (IOException exception) {
      LOGGER.debug("cannot write {}", file, exception);
      if (!executor.isShutdown()) {
        executor.schedule(() -> overwriteFile(file, records), RETRY_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }

  private Path getFile(long count) {
    return directory.resolve("voter-" + count % FILE_COUNT);
  }

  private List<byte[]> readRecords(Path file) throws IOException {
    try {
      return Files.exists(file)
          ? List.copyOf(FrameFormat.readFile(file, logId).records())
          : List.of();
    } catch (CorruptStateException exception) {
      return List.of();
    }
  }

  private static void preallocateFile(Path file) {
    try {
      long missingBytes = FILE_BYTES - (Files.exists(file) ? Files.size(file) : 0);
      if (missingBytes > 0) {
        Files.write(
            file,
            new byte[(int) missingBytes],
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND,
            StandardOpenOption.SYNC);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot preallocate {}: {}", file, ErrorMessages.describeError(exception));
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    try {
      executor.awaitTermination(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
