package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.host.Background.Computation;

class BackgroundThreadsTest {
  private final BackgroundThreads background = new BackgroundThreads();

  @AfterEach
  void closeThreads() {
    background.close();
  }

  @Test
  void joinRunsAComputationThatWaitsForAThread() {
    Semaphore blocker = new Semaphore(0);
    for (int count = 0; count < 16; count++) {
      background.startComputation(blocker::acquireUninterruptibly);
    }
    List<Thread> threads = new ArrayList<>();
    Computation computation =
        background.startComputation(() -> threads.add(Thread.currentThread()));
    assertThat(computation.isReady()).isFalse();

    computation.join();

    blocker.release(16);
    assertThat(threads).containsExactly(Thread.currentThread());
  }

  @Test
  void joinThrowsTheFailureOfTheComputation() {
    Computation computation =
        background.startComputation(
            () -> {
              throw new ArithmeticException();
            });

    assertThatThrownBy(computation::join).hasRootCauseInstanceOf(ArithmeticException.class);
  }
}
