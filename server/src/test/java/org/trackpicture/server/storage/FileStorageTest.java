package org.trackpicture.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.host.Clock;
import org.trackpicture.server.TestClock;
import org.trackpicture.server.fanout.FakePost;

class FileStorageTest {
  private static final int QUEUE_CAPACITY_BYTES = 10_000;

  @TempDir Path path;
  @TempDir Path configDirectory;
  private final AtomicLong nowMillis = new AtomicLong(1);
  private final Clock clock = new TestClock(nowMillis::get);
  private volatile FileSyncer syncer = FileSyncer.FDATASYNC;
  private DataDirectory directory;
  private FileStorage storage;

  @BeforeEach
  void openEmptyStorage() throws IOException {
    directory = DataDirectory.openDirectory(path, Map.of());
    assertThat(openStorage()).isEmpty();
  }

  @AfterEach
  void closeStorage() throws IOException {
    storage.close();
    directory.close();
  }

  @Test
  void recordsSurviveRestartsInOrderAndSequencesRestartAtOne() throws IOException {
    appendSynced("a", "", "b");
    assertThat(reopenStorage()).containsExactly("a", "", "b");
    assertThat(storage.appendRecord(encodeText("c"))).isEqualTo(1);
    assertThat(reopenStorage()).containsExactly("a", "", "b", "c");
  }

  @Test
  void checkpointReplacesEarlierRecordsAndTheirFiles() throws IOException {
    appendSynced("a");
    writeCheckpoint("state");
    appendSynced("b");
    assertThat(reopenStorage()).containsExactly("state", "b");
    assertThat(path.resolve("state").toFile().list())
        .containsExactlyInAnyOrder(
            "checkpoint-0000000001", "log-0000000001", "synced-position", "voter-0", "voter-1");
  }

  @Test
  void nextProcessLearnsOfAFailedWrite() throws IOException {
    appendSynced("a");
    reopenStorage();
    assertThat(storage.hadWriteFailure()).isFalse();
    syncer =
        channel -> {
          throw new IOException("No space left on device");
        };
    storage.appendRecord(encodeText("b"));
    FakePost.waitUntil(() -> storage.getCounters().get("storage_write_failures") > 0);
    syncer = FileSyncer.FDATASYNC;
    reopenStorage();
    assertThat(storage.hadWriteFailure()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void nextProcessLearnsOfABlockedSync(boolean isDeletionLost, @TempDir Path crashImage)
      throws IOException {
    appendSynced("a");
    Semaphore release = new Semaphore(0);
    syncer = channel -> release.acquireUninterruptibly();
    storage.appendRecord(encodeText("b"));
    FakePost.waitUntil(release::hasQueuedThreads);

    nowMillis.addAndGet(2_000);

    try {
      FakePost.waitUntil(() -> !Files.exists(path.resolve("last-write-succeeded")));
      try (DataDirectory copy = DataDirectory.openDirectory(crashImage.resolve("data"), Map.of())) {
        if (isDeletionLost) {
          Files.createFile(crashImage.resolve("data/last-write-succeeded"));
          Files.copy(
              configDirectory.resolve("post.position.stalled"),
              crashImage.resolve("post.position.stalled"));
        }
        try (FileStorage next =
            FileStorage.openStorage(copy, crashImage.resolve("post.position"), clock).storage()) {
          assertThat(next.hadWriteFailure()).isTrue();
        }
      }
    } finally {
      syncer = FileSyncer.FDATASYNC;
      release.release();
    }
    assertThat(reopenStorage()).containsExactly("a", "b");
    assertThat(storage.hadWriteFailure()).isFalse();
  }

  @Test
  void checkpointIsDueAfterTheInterval() {
    assertThat(storage.isCheckpointDue()).isFalse();
    nowMillis.addAndGet(35_000);
    assertThat(storage.isCheckpointDue()).isTrue();
  }

  @Test
  void checkpointIsDueAfterALargeRecord() {
    storage.appendRecord(new byte[16 << 20]);
    assertThat(storage.isCheckpointDue()).isTrue();
  }

  @Test
  void logSyncsDuringABlockedCheckpointAndACrashThenKeepsEveryRecord(@TempDir Path crashImage)
      throws IOException {
    appendSynced("a");
    Semaphore release = new Semaphore(0);
    storage.writeCheckpoint(
        List.of(
            () -> {
              release.acquireUninterruptibly();
              return encodeText("state");
            }));
    appendSynced("b");
    nowMillis.addAndGet(100_000);
    assertThat(storage.isCheckpointDue()).isFalse();
    assertThat(recoverCopy(crashImage)).containsExactly("a", "b");
    release.release();
  }

  @ParameterizedTest
  @CsvSource({"flip", "zero", "truncate"})
  void corruptionOfTheLastSyncedFrameIsDetected(String damage) throws IOException {
    appendSynced("first");
    appendSynced("second");
    long logId = storage.getLogId();
    long storageId = storage.getStorageId();
    storage.close();
    Files.delete(configDirectory.resolve("post.position"));
    Path logFile = path.resolve("state/log-0000000000");
    byte[] bytes = Files.readAllBytes(logFile);
    int offset = FrameFormat.encodeFrame(0, 0, List.of(encodeText("first"))).limit();
    switch (damage) {
      case "flip" -> bytes[offset + 21] ^= 1;
      case "zero" -> Arrays.fill(bytes, offset, bytes.length, (byte) 0);
      default -> bytes = Arrays.copyOf(bytes, offset);
    }
    Files.write(logFile, bytes);

    assertThat(openStorage()).containsExactly("first");

    assertThat(storage.getCounters()).containsEntry("storage_rollbacks", 1L);
    assertThat(storage.getLogId()).isNotEqualTo(logId);
    assertThat(storage.getStorageId()).isNotEqualTo(storageId);
    assertThat(storage.hadWriteFailure()).isTrue();
  }

  @Test
  void tornFrameThatWasNeverSyncedIsNoRollback() throws IOException {
    appendSynced("a");
    long storageId = storage.getStorageId();
    syncer =
        channel -> {
          channel.truncate(30);
          throw new IOException("Input/output error");
        };
    storage.appendRecord(encodeText("torn"));
    storage.close();
    syncer = FileSyncer.FDATASYNC;

    assertThat(openStorage()).containsExactly("a");

    assertThat(storage.getCounters()).containsEntry("storage_rollbacks", 0L);
    assertThat(storage.getStorageId()).isEqualTo(storageId);
  }

  @Test
  void onlyABackupThatPrecedesLaterWritesStartsANewHistory(@TempDir Path backup)
      throws IOException {
    appendSynced("a");
    long originalId = storage.getLogId();
    storage.close();
    copyFiles(directory.getStateDirectory(), backup);
    copyFiles(backup, directory.getStateDirectory());
    openStorage();
    assertThat(storage.getLogId()).isEqualTo(originalId);

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      long logId = storage.getLogId();
      appendSynced("b");
      reopenStorage();
      assertThat(storage.getLogId()).isEqualTo(logId);
      storage.close();

      copyFiles(backup, directory.getStateDirectory());

      assertThat(openStorage()).containsExactly("a");
      assertThat(storage.getLogId()).isNotIn(originalId, logId);
    }
  }

  @Test
  void migrationThatCannotBeWrittenDelaysOnlyTheWrites() throws IOException {
    appendSynced("a");
    closeStorage();
    Path identityFile =
        Files.writeString(path.resolve("identity.properties"), "format_version=2\n");
    // No file can be written at the path of a directory.
    Path temporaryFile = Files.createDirectory(path.resolve("identity.properties.tmp"));

    directory = DataDirectory.openDirectory(path, Map.of());
    assertThat(openStorage()).containsExactly("a");
    storage.appendRecord(encodeText("b"));
    waitUntil(() -> storage.getCounters().get("storage_write_failures") == 1);
    writeCheckpoint("state");
    waitUntil(() -> storage.getCounters().get("storage_write_failures") == 2);
    assertThat(storage.getSyncedSequence()).isZero();

    Files.delete(temporaryFile);
    writeCheckpoint("state");
    waitUntil(() -> storage.getSyncedSequence() == 1);
    assertThat(identityFile).content().contains("format_version=4");
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void backupWithoutAPositionIsARollbackUnlessAnEarlierReleaseContinuedIt(
      boolean isContinued, long expectedCount, @TempDir Path backup) throws IOException {
    appendSynced("a");
    storage.close();
    Path positionFile = path.resolve("state/synced-position");
    Files.delete(positionFile);
    copyFiles(directory.getStateDirectory(), backup);
    openStorage();
    assertThat(storage.getCounters()).containsEntry("storage_rollbacks", 0L);
    appendSynced("b");
    storage.close();
    Files.delete(positionFile);
    if (!isContinued) {
      copyFiles(backup, directory.getStateDirectory());
    }

    openStorage();

    assertThat(storage.getCounters()).containsEntry("storage_rollbacks", expectedCount);
  }

  @Test
  void returnFromAnotherDirectoryIsARollbackThatKeepsItsGeneration() throws IOException {
    appendSynced("a");
    storage.close();
    Path original = Files.move(directory.getStateDirectory(), path.resolve("original"));
    assertThat(openStorage()).isEmpty();
    storage.recordGeneration(9);
    appendSynced("b");
    storage.close();
    Files.move(directory.getStateDirectory(), path.resolve("later"));
    Files.move(original, directory.getStateDirectory());

    assertThat(openStorage()).containsExactly("a");

    assertThat(storage.getLogId()).isNegative();
    assertThat(storage.getMaxGeneration()).isEqualTo(9);
  }

  @Test
  void appendOpensNoFile() throws IOException {
    appendSynced("a");
    Files.move(directory.getStateDirectory(), path.resolve("moved"));

    storage.appendRecord(encodeText("b"));
    storage.close();

    assertThat(storage.getSyncedSequence()).isEqualTo(2);
  }

  @Test
  void repeatedMigrationOfOneBackupKeepsTheRosterCopy(@TempDir Path backup) throws IOException {
    appendSynced("a");
    storage.close();
    Files.delete(path.resolve("state/synced-position"));
    copyFiles(directory.getStateDirectory(), backup);
    openStorage();
    appendSynced("b");
    closeStorage();
    Files.delete(path.resolve("state/synced-position"));
    copyFiles(backup, directory.getStateDirectory());
    Files.writeString(path.resolve("identity.properties"), "format_version=2\n");
    Path rosterCopy = Files.createFile(configDirectory.resolve("post.roster"));

    directory =
        DataDirectory.openDirectory(
            path, Map.of(), List.of(rosterCopy), configDirectory.resolve("post.position"));

    assertThat(rosterCopy).exists();
  }

  @Test
  void damagedPositionFilesLoseNoRecord() throws IOException {
    appendSynced("a");
    long logId = storage.getLogId();
    storage.close();

    Files.writeString(configDirectory.resolve("post.position"), "damaged");
    assertThat(openStorage()).containsExactly("a");
    assertThat(storage.getLogId()).isEqualTo(logId);

    storage.close();
    Files.writeString(path.resolve("state/synced-position"), "damaged");
    assertThat(openStorage()).containsExactly("a");
    assertThat(storage.getLogId()).isNotEqualTo(logId);
  }

  /** Only a write, which sets the modification time, makes a clean page dirty again. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void frameOfAFailedSyncIsWrittenAgainBeforeALaterFrame(boolean isEndMarker) throws IOException {
    appendSynced("a");
    syncer =
        channel -> {
          throw new IOException("Input/output error");
        };
    if (isEndMarker) {
      writeCheckpoint("state");
    } else {
      storage.appendRecord(encodeText("only in the page cache"));
    }
    storage.close();
    if (isEndMarker) {
      // An interrupted rewrite leaves this file.
      Files.createFile(path.resolve("state/log-0000000001"));
    }
    syncer = FileSyncer.FDATASYNC;
    List<String> expected = new ArrayList<>(openStorage());
    // The first start has truncated the preallocated space, which sets that time too.
    storage.close();
    Path logFile = path.resolve("state/log-0000000000");
    byte[] recoveredBytes = Files.readAllBytes(logFile);
    Files.setLastModifiedTime(logFile, FileTime.fromMillis(0));
    List<byte[]> writtenContents = new CopyOnWriteArrayList<>();
    syncer =
        channel -> {
          if (Files.getLastModifiedTime(logFile).toMillis() > 0) {
            writtenContents.add(Files.readAllBytes(logFile));
          }
        };

    openStorage();
    appendSynced("b");

    assertThat(writtenContents).first().isEqualTo(recoveredBytes);
    expected.add("b");
    assertThat(reopenStorage()).isEqualTo(expected);
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    for (File file : source.toFile().listFiles()) {
      Files.write(target.resolve(file.getName()), Files.readAllBytes(file.toPath()));
    }
  }

  @Test
  void lastFrameTornAtAnyByteIsTruncated() throws IOException {
    appendSynced("first");
    appendSynced("second");
    storage.close();
    Path logFile = path.resolve("state/log-0000000000");
    byte[] bytes = Files.readAllBytes(logFile);
    int lastFrameOffset = FrameFormat.encodeFrame(0, 0, List.of(encodeText("first"))).limit();
    int endOffset =
        lastFrameOffset + FrameFormat.encodeFrame(0, 0, List.of(encodeText("second"))).limit();
    for (int offset = lastFrameOffset; offset < endOffset; offset++) {
      byte[] damaged = Arrays.copyOf(bytes, endOffset + 100);
      damaged[offset] ^= 1;
      for (byte[] contents : List.of(damaged, Arrays.copyOf(bytes, offset))) {
        Files.write(logFile, contents);
        assertThat(openStorage()).containsExactly("first");
        appendSynced("third");
        assertThat(reopenStorage()).containsExactly("first", "third");
        storage.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "checkpoint, flip",
    "checkpoint, truncate",
    "checkpoint, delete",
    "log, flip",
    "log, delete"
  })
  void corruptStateIsMovedAsideAndTheStorageStartsEmpty(String kind, String damage)
      throws IOException {
    writeCheckpoint("state");
    appendSynced("first");
    appendSynced("second");
    storage.close();
    Path file = path.resolve("state/" + kind + "-0000000001");
    byte[] bytes = Files.readAllBytes(file);
    switch (damage) {
      case "flip" -> {
        bytes[21] ^= 1;
        Files.write(file, bytes);
      }
      case "truncate" -> Files.write(file, Arrays.copyOf(bytes, bytes.length - 16));
      default -> Files.delete(file);
    }
    assertThat(openStorage()).isEmpty();
    assertThat(storage.getCounters()).containsEntry("storage_quarantines", 1L);
    assertThat(path.toFile().list()).anyMatch(name -> name.startsWith("corrupt-"));
    appendSynced("fresh");
    assertThat(reopenStorage()).containsExactly("fresh");
  }

  @ParameterizedTest
  @CsvSource({"checkpoint-0000000001", "log-0000000001"})
  void unreadableFileIsNamedAndMovedAside(String fileName) throws IOException {
    writeCheckpoint("state");
    storage.close();
    Path file = path.resolve("state").resolve(fileName);
    // A directory can be opened, and its first read fails, as that of a bad sector does.
    Files.delete(file);
    Files.createDirectory(file);
    assertThatThrownBy(new StateFiles(path.resolve("state"), syncer)::recoverRecords)
        .hasMessageStartingWith(fileName + " cannot be read: ");
    assertThat(openStorage()).isEmpty();
    assertThat(storage.getCounters()).containsEntry("storage_quarantines", 1L);
  }

  @Test
  void logFileThatLostItsEndBeforeALaterLogFileIsCorrupt() throws IOException {
    appendSynced("a");
    failCheckpointSyncs();
    writeCheckpoint("state");
    appendSynced("b");
    assertThat(reopenStorage()).containsExactly("a", "b");
    storage.close();
    Files.write(path.resolve("state/log-0000000000"), new byte[0]);
    assertThat(openStorage()).isEmpty();
  }

  @Test
  void failedWriteIsNotSyncedUntilACheckpointRewritesTheLog(@TempDir Path crashImage)
      throws IOException {
    appendSynced("a");
    syncer =
        channel -> {
          channel.truncate(Math.min(channel.size(), 30));
          throw new IOException("No space left on device");
        };
    storage.appendRecord(encodeText("lost in the failed write"));
    waitUntil(() -> storage.getCounters().get("storage_write_failures") == 1);
    storage.appendRecord(encodeText("discarded"));

    nowMillis.addAndGet(1_000);
    assertThat(storage.isCheckpointDue()).isTrue();
    writeCheckpoint("failed rewrite");
    storage.appendRecord(encodeText("after the failed rewrite"));
    waitUntil(() -> storage.getCounters().get("storage_write_failures") == 2);
    assertThat(storage.getSyncedSequence()).isEqualTo(1);
    assertThat(recoverCopy(crashImage)).containsExactly("a");

    syncer = FileSyncer.FDATASYNC;
    nowMillis.addAndGet(1_000);
    assertThat(storage.isCheckpointDue()).isTrue();
    writeCheckpoint("state");
    waitUntil(() -> storage.getSyncedSequence() == 4);
    appendSynced("b");
    assertThat(reopenStorage()).containsExactly("state", "b");
  }

  @Test
  void blockedDiskBoundsTheQueueAndRecoversThroughACheckpoint() throws IOException {
    Semaphore release = new Semaphore(0);
    syncer = channel -> release.acquireUninterruptibly();
    storage.appendRecord(encodeText("blocked"));
    waitUntil(release::hasQueuedThreads);
    for (int index = 0; index < 100; index++) {
      storage.appendRecord(new byte[1000]);
    }
    assertThat(storage.getCounters()).containsEntry("storage_discarded_records", 90L);
    assertThat(storage.getSyncedSequence()).isZero();

    syncer = FileSyncer.FDATASYNC;
    release.release();
    waitUntil(() -> storage.isCheckpointDue() && storage.getSyncedSequence() == 11);
    writeCheckpoint("state");
    waitUntil(() -> storage.getSyncedSequence() == 101);
    assertThat(reopenStorage()).containsExactly("state");
  }

  private void failCheckpointSyncs() {
    syncer =
        channel -> {
          if (Thread.currentThread().getName().equals("storage-checkpoint")) {
            throw new IOException("No space left on device");
          }
        };
  }

  private List<String> openStorage() throws IOException {
    FileStorage.Opened opened =
        FileStorage.openStorage(
            directory,
            configDirectory.resolve("post.position"),
            new WriteQueue(clock, QUEUE_CAPACITY_BYTES),
            channel -> syncer.syncFile(channel));
    storage = opened.storage();
    return decodeRecords(opened);
  }

  private List<String> reopenStorage() throws IOException {
    storage.close();
    return openStorage();
  }

  /** Returns what a restart would recover if the process crashed now. */
  private List<String> recoverCopy(Path target) throws IOException {
    try (DataDirectory copy = DataDirectory.openDirectory(target, Map.of())) {
      copy.createStateDirectory();
      copyFiles(directory.getStateDirectory(), copy.getStateDirectory());
      FileStorage.Opened opened =
          FileStorage.openStorage(copy, target.resolve("post.position"), clock);
      opened.storage().close();
      return decodeRecords(opened);
    }
  }

  private void appendSynced(String... records) {
    long lastSequence =
        Stream.of(records)
            .mapToLong(record -> storage.appendRecord(encodeText(record)))
            .max()
            .orElseThrow();
    waitUntil(() -> storage.getSyncedSequence() >= lastSequence);
  }

  private void writeCheckpoint(String record) {
    storage.writeCheckpoint(List.of(() -> encodeText(record)));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(1)).atMost(Duration.ofSeconds(30)).until(condition);
  }

  private static List<String> decodeRecords(FileStorage.Opened opened) {
    return opened.storedRecords().stream()
        .map(record -> new String(record, StandardCharsets.UTF_8))
        .toList();
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  @Test
  void storageIdSurvivesARestartAndDiffersForACopy(@TempDir Path parent) throws IOException {
    Path original = parent.resolve("original");
    long storageId = readStorageId(original);
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path source : paths.toList()) {
        Files.copy(source, parent.resolve("copy").resolve(original.relativize(source)));
      }
    }

    assertThat(readStorageId(original)).isEqualTo(storageId);
    assertThat(readStorageId(parent.resolve("copy"))).isNotEqualTo(storageId);
  }

  private static long readStorageId(Path dataPath) throws IOException {
    try (DataDirectory opened = DataDirectory.openDirectory(dataPath, Map.of());
        FileStorage fileStorage =
            FileStorage.openStorage(
                    opened, dataPath.resolve("post.position"), new TestClock(() -> 1))
                .storage()) {
      return fileStorage.getStorageId();
    }
  }
}
