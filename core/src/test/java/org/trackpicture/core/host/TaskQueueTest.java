package org.trackpicture.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  private final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();
  private final TaskQueue queue =
      new TaskQueue(
          (computation, onCompletion) ->
              backgroundTasks.add(() -> Background.INLINE.runTask(computation, onCompletion)));
  private final List<Integer> results = new ArrayList<>();

  @Test
  void actionsWaitForEarlierTasksAndTheirContinuations() {
    queue.addAction(() -> results.add(1));
    queue.addTask(
        () -> 2,
        result -> {
          results.add(result);
          queue.addNextTask(() -> 3, results::add);
        });
    queue.addAction(() -> results.add(4));
    assertThat(results).containsExactly(1);
    backgroundTasks.remove().run();
    assertThat(queue.isIdle()).isFalse();
    backgroundTasks.remove().run();
    assertThat(results).containsExactly(1, 2, 3, 4);
    assertThat(queue.isIdle()).isTrue();
  }

  @Test
  void cancellationDiscardsTheRunningResultAndAllLaterSteps() {
    queue.addTask(() -> 1, results::add);
    queue.addAction(() -> results.add(2));
    queue.cancelSteps();
    queue.addAction(() -> results.add(3));
    backgroundTasks.remove().run();
    assertThat(results).isEmpty();
  }
}
