package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NonBlockingOutputTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void blockedTargetBlocksNeitherWriteNorClose() {
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    NonBlockingOutput output =
        new NonBlockingOutput(new PrintStream(written, false, StandardCharsets.UTF_8));
    // The methods of a ByteArrayOutputStream are synchronized.
    synchronized (written) {
      for (int index = 0; index < 2 * NonBlockingOutput.MAX_QUEUED_WRITE_COUNT; index++) {
        output.write('x');
      }
      output.close();
    }
    await()
        .untilAsserted(
            () ->
                assertThat(written.toString(StandardCharsets.UTF_8))
                    .contains("xxx", "log writes because the output was blocked"));
  }
}
