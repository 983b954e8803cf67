package org.trackpicture.server.report;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrictGzipInputStreamTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 30, 100, 512})
  void fileIsReadOnlyIfItEndsWithAMember(int chunkLength) throws IOException {
    String longText =
        new Random(1).ints(200).mapToObj(Integer::toString).collect(Collectors.joining(","));
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    StringBuilder text = new StringBuilder();
    Map<Integer, String> expectedByLength = new HashMap<>();
    for (String member : List.of("a\n", longText, "", "b\n", "c\n", "")) {
      appendMember(file, member);
      expectedByLength.put(file.size(), text.append(member).toString());
    }
    for (int length = 0; length <= file.size(); length++) {
      byte[] prefix = Arrays.copyOf(file.toByteArray(), length);
      if (expectedByLength.containsKey(length)) {
        assertThat(readText(prefix, chunkLength)).isEqualTo(expectedByLength.get(length));
      } else {
        assertThatIOException()
            .as("length %d", length)
            .isThrownBy(() -> readText(prefix, chunkLength));
      }
    }
  }

  @Test
  void paddingIsAcceptedOnlyAfterTheLastMember() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    appendMember(file, "a\n");
    int memberLength = file.size();
    file.write(new byte[2_000]);
    file.write("\r\n".getBytes(US_ASCII));
    assertThat(readText(file.toByteArray(), 512)).isEqualTo("a\n");

    appendMember(file, "b\n");
    assertThatIOException()
        .isThrownBy(() -> readText(file.toByteArray(), 512))
        .withMessageContaining("cut short or damaged after byte " + memberLength + ",");
  }

  private static void appendMember(ByteArrayOutputStream file, String text) throws IOException {
    try (OutputStream output = new GZIPOutputStream(file)) {
      output.write(text.getBytes(US_ASCII));
    }
  }

  /** Reads {@code file} as from a pipe that never has a byte available in advance. */
  private static String readText(byte[] file, int chunkLength) throws IOException {
    InputStream pipe =
        new ByteArrayInputStream(file) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            return super.read(bytes, offset, Math.min(length, chunkLength));
          }

          @Override
          public synchronized int available() {
            return 0;
          }
        };
    try (InputStream input = new StrictGzipInputStream(pipe)) {
      String text = new String(input.readAllBytes(), US_ASCII);
      assertThat(input.read()).isEqualTo(-1);
      return text;
    }
  }
}
