package org.trackpicture.lab.run;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.trackpicture.lab.agent.Agent;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.scenario.FaultSchedule;
import org.trackpicture.lab.scenario.Scenario;

/** Injects a scenario's faults into a lab on schedule, and records each in the history. */
final class FaultDriver implements Callable<Boolean> {
  private static final long SUPERVISION_INTERVAL_MILLIS = 1000;

  private final Lab lab;
  private final Agent agent;
  private final Scenario scenario;
  private final Consumer<String> progress;

  FaultDriver(Lab lab, Agent agent, Scenario scenario, Consumer<String> progress) {
    this.lab = lab;
    this.agent = agent;
    this.scenario = scenario;
    this.progress = progress;
  }

  /** Returns when the load ends. */
  @Override
  public Boolean call() throws IOException, InterruptedException {
    FaultSchedule schedule = new FaultSchedule(scenario);
    while (schedule.hasNext()) {
      superviseUntil(schedule.getNextMillis());
      applyFault(schedule.removeNext(agent.getRoles()));
    }
    superviseUntil(scenario.getLoadMillis());
    return true;
  }

  /** Applies {@code cores_per_post}. It is not recorded as a fault, so it excuses nothing. */
  static void limitProcessors(Lab lab, Scenario scenario, List<String> postNames)
      throws IOException {
    if (Double.isFinite(scenario.coresPerPost())) {
      for (String postName : postNames) {
        lab.applyFault(
            Fault.parse("limit-cpu " + postName + " " + Math.round(100 * scenario.coresPerPost())));
      }
    }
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
    if (fault.action().startsProcess() || fault.action() == Fault.Action.RESET_CPU) {
      limitProcessors(lab, scenario, fault.getPosts());
    }
    Event.FaultApplied event =
        new Event.FaultApplied(beginMillis, agent.getClock().getMillis(), fault.toString());
    agent.getWriter().addEvent(event);
    progress.accept(event.formatLine());
  }
}
