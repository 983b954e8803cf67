package org.trackpicture.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolledFileTest {
  @Test
  void pollingContinuesAfterAnUnexpectedException(@TempDir Path directory) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    Path file = directory.resolve("file");
    PolledFile.Encoder encoder =
        () -> {
          if (!hasFailed.getAndSet(true)) {
            throw new IllegalStateException();
          }
          return new byte[] {'a'};
        };

    try (PolledFile unused = new PolledFile(file, encoder)) {
      await().atMost(Duration.ofSeconds(30)).untilAsserted(() -> assertThat(file).hasContent("a"));
    }
  }
}
