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
