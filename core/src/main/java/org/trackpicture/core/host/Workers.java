package org.trackpicture.core.host;

import java.util.List;

/** Runs independent computations. Their results do not depend on the number of threads. */
public interface Workers {
  Workers SEQUENTIAL = tasks -> tasks.forEach(Runnable::run);

  /** Returns once every task has run and its effects are visible to the caller. */
  void runTasks(List<? extends Runnable> tasks);
}
