package org.trackpicture.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;

class AuditLogTest {
  private static final int ENTRY_COUNT = 20;
  private static final Credential FEED = new Credential("feed:mesh", Role.OPERATOR);
  private static final Credential OFFICER = new Credential("officer", Role.OPERATOR);

  @Test
  void forbiddenAttemptsPastTheBudgetAreCountedAndHideNoOtherEntry(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("audit.log");
    try (AuditLog log = new AuditLog(file, Long.MAX_VALUE, () -> 0)) {
      for (int index = 0; index < 50_000; index++) {
        log.appendAttempt(FEED, "127.0.0.1:1", "drop", "t" + index, "forbidden");
      }
      log.appendAttempt(OFFICER, "127.0.0.1:2", "drop", "a", "forbidden");
      log.appendResult(FEED, "127.0.0.1:1", "drop", "b", new Result.Saved(2, 1, 0, 0));
      assertThat(log.getOmittedCount()).isEqualTo(49_000);
    }
    List<String> lines = Files.readAllLines(file);
    assertThat(lines).hasSize(1002);
    assertThat(lines.get(1000)).contains("officer", "forbidden").doesNotContain("omitted");
    assertThat(lines.get(1001)).contains("saved as version 2", "\"omitted_before\":49000");
  }

  @Test
  void refusedActionsKeepTheLimitOfAttemptsWithoutEffect(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("audit.log");
    Result refusal = new Result.Refused(RefusalReason.INVALID, "no such track");
    try (AuditLog log = new AuditLog(file, Long.MAX_VALUE, () -> 0)) {
      for (int index = 0; index < 4_000; index++) {
        if (log.admitAction(FEED)) {
          log.appendResult(FEED, "127.0.0.1:1", "drop", "t" + index, refusal);
        }
      }
      assertThat(log.admitAction(OFFICER)).isTrue();
    }
    assertThat(Files.readAllLines(file).size()).as("entries of refused actions").isEqualTo(1_000);
  }

  @Test
  void refusalsOfAnOutageBlockNoAction(@TempDir Path directory) throws IOException {
    Result refusal = new Result.Refused(RefusalReason.OWNER_UNREACHABLE, "no owner");
    try (AuditLog log = new AuditLog(directory.resolve("audit.log"), Long.MAX_VALUE, () -> 0)) {
      for (int index = 0; index < 1_100; index++) {
        log.appendResult(FEED, "127.0.0.1:1", "drop", "t" + index, refusal);
      }
      assertThat(log.admitAction(FEED)).isTrue();
    }
  }

  @Test
  void tooManyFullFilesThrottleActionsUntilTheyAreArchived(@TempDir Path directory)
      throws IOException {
    for (int index = 0; index < 64; index++) {
      Files.createFile(directory.resolve("audit.log." + index));
    }
    try (AuditLog log = new AuditLog(directory.resolve("audit.log"), Long.MAX_VALUE, () -> 0)) {
      assertThat(countAdmittedActions(log, FEED)).isEqualTo(1_000);

      Files.delete(directory.resolve("audit.log.0"));
      log.appendEntry(OFFICER, "127.0.0.1:1", "drop", "a", "unknown");

      await().until(() -> Files.size(directory.resolve("audit.log")) > 0);
      assertThat(countAdmittedActions(log, OFFICER)).isEqualTo(2_000);
    }
  }

  private static long countAdmittedActions(AuditLog log, Credential caller) {
    return IntStream.range(0, 2_000).filter(index -> log.admitAction(caller)).count();
  }

  @Test
  void everyIntentGetsItsResult(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("audit.log");
    Result refusal = new Result.Refused(RefusalReason.INVALID, "no such track");
    try (AuditLog log = new AuditLog(file, Long.MAX_VALUE, () -> 0)) {
      for (int index = 0; index < 1_100; index++) {
        var unused = log.appendRequest(FEED, "127.0.0.1:1", "drop", "t" + index);
        log.appendResult(FEED, "127.0.0.1:1", "drop", "t" + index, refusal);
      }
    }
    assertThat(Files.readAllLines(file))
        .filteredOn(line -> line.contains("refused"))
        .hasSize(1_100);
  }

  @Test
  void actionsPastOneCredentialsBudgetAreRefused(@TempDir Path directory) throws IOException {
    try (AuditLog log = new AuditLog(directory.resolve("audit.log"), Long.MAX_VALUE, () -> 0)) {
      assertThat(IntStream.range(0, 150_000).filter(index -> log.admitAction(FEED)).count())
          .isEqualTo(100_000);
      assertThat(log.admitAction(OFFICER)).isTrue();
    }
  }

  @Test
  void rotationKeepsEveryEntryInOrder(@TempDir Path directory) throws IOException {
    Path currentFile = directory.resolve("audit.log");
    try (AuditLog log = new AuditLog(currentFile, 1000, () -> 0)) {
      for (int index = 0; index < ENTRY_COUNT; index++) {
        log.appendEntry(
            new Credential("a", Role.OPERATOR), "127.0.0.1:1", "drop", "t" + index, "saved");
      }
    }
    List<Path> files = new ArrayList<>();
    try (Stream<Path> listing = Files.list(directory)) {
      listing.filter(file -> !file.equals(currentFile)).sorted().forEach(files::add);
    }
    files.add(currentFile);
    List<String> lines = new ArrayList<>();
    for (Path file : files) {
      assertThat(Files.size(file)).isLessThan(1200);
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      lines.addAll(Files.readAllLines(file));
    }
    assertThat(lines).hasSize(ENTRY_COUNT);
    for (int index = 0; index < ENTRY_COUNT; index++) {
      assertThat(lines.get(index)).contains("\"target\":\"t" + index + "\"");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entryAfterRemovalOfTheOpenFileGoesToANewFile(boolean isReplaced, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("audit.log"), "{}\n");
    try (AuditLog log = new AuditLog(file)) {
      Files.delete(file);
      if (isReplaced) {
        Files.createFile(file);
      }
      log.appendEntry(OFFICER, "127.0.0.1:1", "drop", "after-removal", "unknown");
    }
    assertThat(file).content().contains("after-removal").hasLineCount(1);
  }

  @Test
  void partialLineIsRemovedBeforeNextEntry(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("audit.log"), "{}\n{\"fragment");
    try (AuditLog log = new AuditLog(file)) {
      log.appendEntry(OFFICER, "127.0.0.1:1", "drop", "a", "unknown");
    }
    assertThat(file).content().startsWith("{}\n{\"time\"").hasLineCount(2);
  }
}
