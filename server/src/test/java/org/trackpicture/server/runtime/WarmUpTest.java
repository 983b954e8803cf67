package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @TempDir Path dataDirectory;

  @Test
  @Timeout(300)
  void clusterShowsItsReportsAndLeavesNoFile() throws Exception {
    Path directory = dataDirectory.resolve(WarmUp.DIRECTORY_NAME);
    AtomicBoolean isLogged = new AtomicBoolean();

    long stepCount =
        WarmUp.runCluster(
            directory,
            shownCount -> {
              isLogged.compareAndSet(false, !WarmUp.ownsCurrentThread());
              return shownCount >= 100;
            });

    assertThat(stepCount).isGreaterThanOrEqualTo(100);
    assertThat(isLogged).isFalse();
    assertThat(WarmUp.ownsCurrentThread()).isFalse();
    assertThat(directory).doesNotExist();
  }
}
