package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TomlTableTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"name\u00A0= \"a\", U+00A0", "name = \u201Ca\u201D, U+201C"})
  void syntaxErrorNamesACharacterFromAWordProcessor(String line, String expected)
      throws IOException {
    Path file = Files.writeString(directory.resolve("roster.toml"), "tls = true\n" + line + "\n");
    assertThatThrownBy(() -> TomlTable.loadFile(file)).hasMessageContainingAll("line 2", expected);
  }

  @Test
  void everyControlCharacterIsWrittenReadably() throws IOException {
    for (char character = 0; character < 0xA0; character++) {
      Path file =
          Files.writeString(
              directory.resolve("a.toml"), "name = " + TomlTable.formatValue("a" + character));
      assertThat(TomlTable.loadFile(file).getString("name")).isEqualTo("a" + character);
    }
  }
}
