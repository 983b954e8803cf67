package org.trackpicture.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  private static final int ENTRY_COUNT = 20;

  @Test
  void rotationKeepsEveryEntryInOrder(@TempDir Path directory) throws IOException {
    Path currentFile = directory.resolve("audit.log");
    try (AuditLog log = new AuditLog(currentFile, 1000)) {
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
}
