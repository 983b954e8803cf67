package org.trackpicture.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterFilesTest {
  private static final long LOG_ID = -7;
  @TempDir Path directory;

  @Test
  void newestSnapshotIsRecoveredAndNoWriteGrowsAFile() throws IOException {
    writeSnapshot(new byte[1_000]);
    long size = Files.size(directory.resolve("voter-1"));
    writeSnapshot(new byte[] {2});
    writeSnapshot(new byte[] {3});

    assertThat(readSnapshot(LOG_ID)).containsExactly(new byte[] {3});
    assertThat(directory.resolve("voter-0")).hasSize(size);
    assertThat(directory.resolve("voter-1")).hasSize(size);
  }

  @Test
  void tornWriteLeavesThePreviousSnapshot() throws IOException {
    writeSnapshot(new byte[] {1});
    writeSnapshot(new byte[] {2});
    Files.write(directory.resolve("voter-0"), new byte[] {9}, StandardOpenOption.WRITE);

    assertThat(readSnapshot(LOG_ID)).containsExactly(new byte[] {1});
  }

  @Test
  void snapshotOfAnotherLogIsIgnored() throws IOException {
    writeSnapshot(new byte[] {1});

    assertThat(readSnapshot(LOG_ID + 1)).isEmpty();
  }

  private void writeSnapshot(byte[] record) throws IOException {
    try (VoterFiles files = new VoterFiles(directory, LOG_ID, FileSyncer.FDATASYNC)) {
      files.writeSnapshot(List.of(record));
      await().until(files::isSynced);
    }
  }

  private List<byte[]> readSnapshot(long logId) throws IOException {
    try (VoterFiles files = new VoterFiles(directory, logId, FileSyncer.FDATASYNC)) {
      return files.getStoredRecords();
    }
  }
}
