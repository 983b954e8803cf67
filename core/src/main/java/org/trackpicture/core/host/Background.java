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

  /** Lets another thread run {@code work}. By default, {@link Computation#join} runs it. */
  default Computation startComputation(Runnable work) {
    return work::run;
  }

  /** Work whose result the protocol thread polls for, and can demand at any time. */
  interface Computation {
    /** Returns false while {@link #join} would do or await the work of another thread. */
    default boolean isReady() {
      return true;
    }

    /** Returns once the work's effects are visible. It must be called at most once. */
    void join();
  }
}
