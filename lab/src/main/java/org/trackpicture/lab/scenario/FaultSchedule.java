package org.trackpicture.lab.scenario;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.trackpicture.lab.cluster.Fault;

/**
 * A scenario's changes in order of time, each fault's undo included. A fault with a duration ends
 * with the load at the latest. Times are since the start of the run.
 */
public final class FaultSchedule {
  /** Knows the roles of a running cluster. */
  public interface RoleResolver {
    /** Returns the posts that {@code target} selects now, or else {@code target} itself. */
    List<String> resolveTarget(String target, RandomGenerator random);
  }

  /** A pending change. {@code sequence} keeps changes at the same time in their listed order. */
  private record Step(long atMillis, int sequence, ScheduledFault change) {}

  private final Scenario scenario;
  private final RandomGenerator random;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(
          Comparator.comparingLong(Step::atMillis).thenComparingInt(Step::sequence));

  public FaultSchedule(Scenario scenario) {
    this.scenario = scenario;
    random = new SplittableRandom(scenario.getSeed()).split();
    for (ScheduledFault fault : scenario.createSchedule()) {
      steps.add(new Step(scenario.warmupMillis() + fault.atMillis(), steps.size(), fault));
    }
  }

  public boolean hasNext() {
    return !steps.isEmpty();
  }

  public long getNextMillis() {
    return steps.element().atMillis();
  }

  /** Removes the next change, and returns it with the names of its posts. */
  public Fault removeNext(RoleResolver roles) {
    Step step = steps.remove();
    ScheduledFault change = step.change();
    Fault fault =
        change
            .fault()
            .mapPosts(target -> roles.resolveTarget(target, random))
            .resolvePosts(scenario.lab());
    List<String> posts = fault.getPosts();
    if (change.staggerMillis() != null && posts.size() > 1) {
      String firstPost = posts.get(0);
      addStep(
          step,
          change.staggerMillis(),
          new ScheduledFault(
              0,
              fault.mapPosts(post -> post.equals(firstPost) ? List.of() : List.of(post)),
              change.durationMillis(),
              change.staggerMillis(),
              change.undoAction()));
      fault = fault.mapPosts(post -> post.equals(firstPost) ? List.of(post) : List.of());
    }
    Fault undo =
        change.undoAction() == null
            ? fault.createUndo()
            : Fault.create(change.undoAction(), fault.getPosts());
    if (undo != null && change.durationMillis() != null) {
      addStep(step, change.durationMillis(), new ScheduledFault(0, undo, null));
    }
    return fault;
  }

  private void addStep(Step cause, long delayMillis, ScheduledFault change) {
    steps.add(
        new Step(
            Math.min(cause.atMillis() + delayMillis, scenario.getLoadMillis()),
            cause.sequence(),
            change));
  }
}
