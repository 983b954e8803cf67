package org.trackpicture.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotFileTest {
  private final AtomicInteger recordCount = new AtomicInteger(1);

  @TempDir Path directory;

  @Test
  void storedChangesDoNotWaitForTheNextInterval() {
    try (SnapshotFile file = openFile()) {
      file.writeNow().join();
      recordCount.set(2);

      assertThat(file.storeChanges().join()).isTrue();
      assertThat(SnapshotFile.readRecords(directory.resolve("table"), reader -> 1)).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "300, false"})
  void copyStoresOnlyASmallTable(int count, boolean isStored) throws IOException {
    Files.createDirectories(directory.resolve("table.tmp/obstacle"));
    recordCount.set(count);
    try (SnapshotFile file = openFile().addPreallocatedCopy()) {
      assertThat(file.storeChanges().join()).isEqualTo(isStored);
    }
  }

  /**
   * The offsets are those of the format, and of the first record's length, contents and checksum.
   */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 2", "2, 2", "500, 2", "1028, 2"})
  void damageCostsOnlyItsRecord(int offset, int expectedCount) throws IOException {
    recordCount.set(3);
    openFile().close();
    Path path = directory.resolve("table");
    byte[] contents = Files.readAllBytes(path);
    contents[offset] ^= 0x55;
    Files.write(path, contents);

    assertThat(SnapshotFile.readRecords(path, reader -> 1)).hasSize(expectedCount);
    assertThat(directory.resolve("table.corrupt")).hasBinaryContent(contents);
  }

  @Test
  void copyThatHasShrunkHasNoEarlierRecords() {
    recordCount.set(100);
    try (SnapshotFile file = openFile().addPreallocatedCopy()) {
      file.storeChanges().join();
    }
    recordCount.set(1);
    openFile().addPreallocatedCopy().close();

    assertThat(SnapshotFile.readRecords(directory.resolve("table.copy"), reader -> 1)).hasSize(1);
    assertThat(directory.resolve("table.copy.corrupt")).doesNotExist();
  }

  private SnapshotFile openFile() {
    return new SnapshotFile(
        directory.resolve("table"),
        3_600_000,
        recordCount::get,
        consumer ->
            IntStream.range(0, recordCount.get())
                .forEach(index -> consumer.accept(new byte[1_024])));
  }
}
