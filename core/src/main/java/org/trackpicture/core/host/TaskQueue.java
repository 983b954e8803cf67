package org.trackpicture.core.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs {@link Background} computations and protocol actions one at a time, in the order of their
 * addition. A computation may use only immutable data and objects that belong to this queue. The
 * queue has no capacity of its own: each user bounds what it adds.
 */
public final class TaskQueue {
  private final Background background;
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
  private boolean isComputing;
  private boolean isRunningSteps;
  private boolean isCancelled;

  public TaskQueue(Background background) {
    this.background = background;
  }

  /** Calls {@code onResult} on the protocol thread, before any later step. */
  public <T> void addTask(Supplier<T> computation, Consumer<T> onResult) {
    addAction(() -> startTask(computation, onResult));
  }

  public void addComputation(Runnable computation) {
    addTask(
        () -> {
          computation.run();
          return true;
        },
        unused -> {});
  }

  /** Like {@link #addTask}, but continues the running step, ahead of all that are queued. */
  public <T> void addNextTask(Supplier<T> computation, Consumer<T> onResult) {
    steps.addFirst(() -> startTask(computation, onResult));
  }

  /** Runs {@code action} on the protocol thread, at once if the queue is idle. */
  public void addAction(Runnable action) {
    if (!isCancelled) {
      steps.add(action);
      runSteps();
    }
  }

  public boolean isIdle() {
    return !isComputing && steps.isEmpty();
  }

  /** Discards all present and later steps, and the result of a running computation. */
  public void cancelSteps() {
    isCancelled = true;
    steps.clear();
  }

  private <T> void startTask(Supplier<T> computation, Consumer<T> onResult) {
    isComputing = true;
    List<T> result = new ArrayList<>(1);
    background.runTask(
        () -> result.add(computation.get()),
        () -> {
          isComputing = false;
          if (!isCancelled) {
            steps.addFirst(() -> onResult.accept(result.get(0)));
            runSteps();
          }
        });
  }

  private void runSteps() {
    if (isRunningSteps) {
      return;
    }
    isRunningSteps = true;
    try {
      while (!isComputing && !steps.isEmpty()) {
        steps.removeFirst().run();
      }
    } finally {
      isRunningSteps = false;
    }
  }
}
