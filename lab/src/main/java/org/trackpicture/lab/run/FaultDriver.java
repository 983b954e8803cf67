package org.trackpicture.lab.run;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.agent.Agent;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.scenario.RoleSelector;
import org.trackpicture.lab.scenario.Scenario;
import org.trackpicture.lab.scenario.ScheduledFault;

/** Injects a scenario's faults into a lab on schedule, and records each in the history. */
final class FaultDriver implements Callable<Boolean> {
  private static final long SUPERVISION_INTERVAL_MILLIS = 1000;

  /** A pending change. {@code sequence} keeps changes at the same time in their listed order. */
  private record Step(long atMillis, int sequence, Fault fault, @Nullable Long durationMillis) {}

  private final Lab lab;
  private final Agent agent;
  private final Scenario scenario;
  private final Consumer<String> progress;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(
          Comparator.comparingLong(Step::atMillis).thenComparingInt(Step::sequence));

  FaultDriver(Lab lab, Agent agent, Scenario scenario, Consumer<String> progress) {
    this.lab = lab;
    this.agent = agent;
    this.scenario = scenario;
    this.progress = progress;
    for (ScheduledFault fault : scenario.createSchedule()) {
      steps.add(
          new Step(
              scenario.warmupMillis() + fault.atMillis(),
              steps.size(),
              fault.fault(),
              fault.durationMillis()));
    }
  }

  /** Returns when the load ends. A fault with a duration ends with the load at the latest. */
  @Override
  public Boolean call() throws IOException, InterruptedException {
    for (Step step = steps.poll(); step != null; step = steps.poll()) {
      superviseUntil(step.atMillis());
      Fault fault = step.fault().mapPosts(this::resolveRole).resolvePosts(scenario.lab());
      applyFault(fault);
      Fault undo = fault.createUndo();
      if (undo != null && step.durationMillis() != null) {
        steps.add(
            new Step(
                Math.min(step.atMillis() + step.durationMillis(), scenario.getLoadMillis()),
                step.sequence(),
                undo,
                null));
      }
    }
    superviseUntil(scenario.getLoadMillis());
    return true;
  }

  private void superviseUntil(long endMillis) throws IOException, InterruptedException {
    while (agent.getClock().getMillis() < endMillis) {
      restartCrashedPosts();
      agent
          .getClock()
          .sleepUntil(
              Math.min(endMillis, agent.getClock().getMillis() + SUPERVISION_INTERVAL_MILLIS));
    }
  }

  /**
   * Records a violation for each post that has exited by itself, and starts it again as a
   * supervisor would.
   */
  private void restartCrashedPosts() throws IOException {
    for (String postName : scenario.lab().getPostNames()) {
      if (lab.hasCrashed(postName)) {
        agent
            .getWriter()
            .addViolation(
                agent.getClock().getMillis(),
                ViolationKind.POST_CRASHED,
                () -> postName + " exited by itself; see " + lab.getLogFile(postName));
        applyFault(Fault.create(Fault.Action.RESTART, List.of(postName)));
      }
    }
  }

  private void applyFault(Fault fault) throws IOException {
    int beginMillis = agent.getClock().getMillis();
    agent.getRouter().onFault(fault);
    lab.applyFault(fault);
    agent
        .getWriter()
        .addEvent(
            new Event.FaultApplied(beginMillis, agent.getClock().getMillis(), fault.toString()));
    progress.accept(String.format(Locale.ROOT, "%7.1f s  %s", beginMillis / 1000.0, fault));
  }

  private List<String> resolveRole(String target) {
    return List.of(
        RoleSelector.findSelector(target)
            .map(
                selector ->
                    agent
                        .getMonitor()
                        .findPost(selector, selector.getPostName(target))
                        .orElseThrow(() -> new LabException("no post has the role " + target)))
            .orElse(target));
  }
}
