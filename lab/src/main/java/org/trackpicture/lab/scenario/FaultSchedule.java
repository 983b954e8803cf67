package org.trackpicture.lab.scenario;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.Fault;

/**
 * A scenario's changes in order of time, each fault's undo included. A fault with a duration ends
 * with the load at the latest. Times are since the start of the run.
 */
public final class FaultSchedule {
  /** A pending change. {@code sequence} keeps changes at the same time in their listed order. */
  private record Step(long atMillis, int sequence, Fault fault, @Nullable Long durationMillis) {}

  private final Scenario scenario;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(
          Comparator.comparingLong(Step::atMillis).thenComparingInt(Step::sequence));

  public FaultSchedule(Scenario scenario) {
    this.scenario = scenario;
    for (ScheduledFault fault : scenario.createSchedule()) {
      steps.add(
          new Step(
              scenario.warmupMillis() + fault.atMillis(),
              steps.size(),
              fault.fault(),
              fault.durationMillis()));
    }
  }

  public boolean hasNext() {
    return !steps.isEmpty();
  }

  public long getNextMillis() {
    return steps.element().atMillis();
  }

  /** Removes the next change. {@code roleResolver} maps each of its targets to a post's name. */
  public Fault removeNext(UnaryOperator<String> roleResolver) {
    Step step = steps.remove();
    Fault fault =
        step.fault()
            .mapPosts(target -> List.of(roleResolver.apply(target)))
            .resolvePosts(scenario.lab());
    Fault undo = fault.createUndo();
    if (undo != null && step.durationMillis() != null) {
      steps.add(
          new Step(
              Math.min(step.atMillis() + step.durationMillis(), scenario.getLoadMillis()),
              step.sequence(),
              undo,
              null));
    }
    return fault;
  }
}
