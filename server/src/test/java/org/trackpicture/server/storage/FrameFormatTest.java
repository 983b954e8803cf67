package org.trackpicture.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameFormatTest {
  @Test
  void frameThatTheFirstReleaseWroteIsRead(@TempDir Path directory) throws Exception {
    Path file =
        Files.write(
            directory.resolve("log"),
            HexFormat.of().parseHex("5450460100000005821a8aa9727b7d940000000107"));
    assertThat(FrameFormat.readFile(file, 1).records()).containsExactly(new byte[] {7});
  }

  @Test
  void recordsAreReadOnDemand(@TempDir Path directory) throws Exception {
    Path file =
        Files.write(
            directory.resolve("log"),
            FrameFormat.encodeFrame(1, 0, List.of(new byte[] {1})).array());
    List<byte[]> records = FrameFormat.readFile(file, 1).records();
    Files.write(file, FrameFormat.encodeFrame(1, 0, List.of(new byte[] {2})).array());
    assertThat(records).containsExactly(new byte[] {2});
  }
}
