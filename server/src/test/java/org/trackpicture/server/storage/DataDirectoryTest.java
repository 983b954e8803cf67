package org.trackpicture.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final Map<String, String> IDENTITY =
      Map.of("name", "kestrel", "precision", "standard");

  @TempDir Path path;

  @Test
  void secondOpenFailsUntilTheFirstIsClosed() throws IOException {
    DataDirectory first = DataDirectory.openDirectory(path, IDENTITY);
    assertThatThrownBy(() -> DataDirectory.openDirectory(path, IDENTITY))
        .hasMessageContaining("is locked");
    first.close();
    DataDirectory.openDirectory(path, IDENTITY).close();
  }

  @Test
  void changedIdentityIsRefusedWithKeyAndBothValues() throws IOException {
    DataDirectory.openDirectory(path, IDENTITY).close();
    assertThatThrownBy(
            () -> DataDirectory.openDirectory(path, Map.of("name", "kestrel", "precision", "fine")))
        .hasMessageContainingAll(path.toString(), "precision = standard", "fine");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void format1IsMigrated(int version) throws IOException {
    Path file = path.resolve("identity.properties");
    Files.writeString(file, "format_version=" + version + "\nname=kestrel\nprecision=standard\n");
    Files.createDirectory(path.resolve("state"));
    DataDirectory.openDirectory(path, IDENTITY).close();
    assertThat(file).content().contains("format_version=4", "name=kestrel");
  }

  @Test
  void onlyAMigrationDeletesTheFilesThatADowngradeHasLeft() throws IOException {
    Path data = path.resolve("data");
    Path rosterCopy = Files.createFile(path.resolve("kestrel.roster"));
    for (int startCount = 0; startCount < 2; startCount++) {
      DataDirectory.openDirectory(
              data, IDENTITY, List.of(rosterCopy), path.resolve("kestrel.position"))
          .close();
      assertThat(rosterCopy).exists();
    }
    Files.writeString(
        data.resolve("identity.properties"),
        "format_version=2\nname=kestrel\nprecision=standard\n");

    DataDirectory.openDirectory(
            data, IDENTITY, List.of(rosterCopy), path.resolve("kestrel.position"))
        .close();

    assertThat(rosterCopy).doesNotExist();
  }

  @Test
  void newerFormatIsRefused() throws IOException {
    Files.writeString(path.resolve("identity.properties"), "format_version=5\n");
    assertThatThrownBy(() -> DataDirectory.openDirectory(path, IDENTITY))
        .hasMessageContaining("format_version 5");
  }

  @Test
  void stateWithoutIdentityIsRefused() throws IOException {
    Files.createDirectory(path.resolve("state"));
    assertThatThrownBy(() -> DataDirectory.openDirectory(path, IDENTITY))
        .hasMessageContaining("no identity.properties");
  }

  @Test
  void anyChangedBitOfIdentityIsRepaired() throws IOException {
    DataDirectory.openDirectory(path, IDENTITY).close();
    Path file = path.resolve("identity.properties");
    byte[] original = Files.readAllBytes(file);
    for (int offset = 0; offset < original.length; offset++) {
      byte[] damaged = original.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      DataDirectory.openDirectory(path, IDENTITY).close();
      assertThat(file).content().contains("\nname=kestrel\n");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "kestrel, kestrem, true",
    "checksum=, checksum=0, true",
    "=, '\\uz', false",
    "e, f, false"
  })
  void stateIsKeptOnlyIfDamagedIdentityStillProvesItsOwner(
      String text, String replacement, boolean keepsState) throws IOException {
    DataDirectory.openDirectory(path, IDENTITY).close();
    Files.createDirectory(path.resolve("state"));
    Path file = path.resolve("identity.properties");
    Files.writeString(file, Files.readString(file).replace(text, replacement));
    try (DataDirectory directory = DataDirectory.openDirectory(path, IDENTITY)) {
      assertThat(directory.hasQuarantinedState()).isEqualTo(!keepsState);
    }
    assertThat(Files.exists(path.resolve("state"))).isEqualTo(keepsState);
  }
}
