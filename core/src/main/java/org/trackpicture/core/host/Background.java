package org.trackpicture.core.host;

import java.util.List;

/** Runs computations that visit a whole shard, which would delay heartbeats and votes. */
public interface Background {
  Background INLINE =
      (computation, onCompletion) -> {
        computation.run();
        onCompletion.run();
      };

  /**
   * Runs {@code computation} on any thread, and then {@code onCompletion} on the protocol thread.
   */
  void runTask(Runnable computation, Runnable onCompletion);

  /** Runs independent {@code tasks} on any threads, and returns once their effects are visible. */
  default void runInParallel(List<? extends Runnable> tasks) {
    tasks.forEach(Runnable::run);
  }
}
