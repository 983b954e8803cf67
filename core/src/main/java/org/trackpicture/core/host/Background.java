package org.trackpicture.core.host;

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
}
