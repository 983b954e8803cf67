package org.trackpicture.lab.simulator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.agent.ConsolePlanner;
import org.trackpicture.lab.agent.LoadDriver;
import org.trackpicture.lab.agent.Recorder;
import org.trackpicture.lab.agent.RoleTable;
import org.trackpicture.lab.agent.SensorRouter;
import org.trackpicture.lab.agent.Sensors;
import org.trackpicture.lab.agent.UrgentRequests;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.analysis.Analysis;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.HistoryWriter;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.scenario.FaultSchedule;

/**
 * Runs a scenario in simulated time. It records the same history as {@code lab run}, so the same
 * checker gives the same figures.
 */
public final class ScenarioSimulation {
  private static final int STATUS_INTERVAL_MILLIS = 1000;

  /**
   * The history samples the tracks so that it gets at most this rate, which bounds the check's
   * time.
   */
  private static final double MAX_RECORDED_REPORTS_PER_SECOND = 5_000;

  private final SimulatedCluster cluster;
  final Recorder recorder;
  private final SensorRouter router;
  private final RoleTable roles;
  private final SimulatedTransport transport;
  private final Sensors sensors;
  private final SimulatedConsoles consoles;
  private final Consumer<String> progress;

  ScenarioSimulation(
      SimulatedCluster cluster, Workload workload, Path historyDirectory, Consumer<String> progress)
      throws IOException {
    this.cluster = cluster;
    this.progress = progress;
    List<ConsolePlanner.Plan> plans = workload.planConsoles();
    HistoryHeader.Run run =
        workload.describeRun(
            cluster.scheduler.getTrueWallMillis(),
            Math.max(
                workload.scenario().historySampling(),
                (int) Math.ceil(workload.reportsPerSecond() / MAX_RECORDED_REPORTS_PER_SECOND)),
            IntStream.range(0, cluster.getShardCount())
                .mapToObj(
                    shard ->
                        Objects.requireNonNullElse(
                            cluster.settings.shardMap().getHomeName(shard), ""))
                .toList());
    recorder =
        new Recorder(
            run,
            new HistoryWriter(
                historyDirectory,
                new HistoryHeader(
                    HistoryHeader.FORMAT_VERSION,
                    run,
                    0,
                    0,
                    plans.stream().map(ConsolePlanner.Plan::info).toList())));
    router = new SensorRouter(recorder, this::getMillis);
    roles = new RoleTable(recorder, router);
    transport = new SimulatedTransport(cluster, run.startMillis());
    sensors = new Sensors(recorder, this::getMillis, router, workload.retriesReports(), transport);
    consoles = new SimulatedConsoles(recorder, this::getMillis, plans);
  }

  /**
   * Writes {@code history/}, {@code result.json} and {@code report.html}. The posts run on the
   * threads of the caller's fork-join pool.
   *
   * @param coresPerPost infinite if processing takes no time
   */
  public static RunResult runScenario(
      Workload workload, double coresPerPost, Path outputDirectory, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path historyDirectory = outputDirectory.resolve("history");
    progress.accept("Starting " + workload.scenario().lab().posts().size() + " simulated posts");
    new ScenarioSimulation(
            ScenarioCluster.startCluster(workload.scenario()), workload, historyDirectory, progress)
        .recordHistory(workload, coresPerPost);
    progress.accept("Checking the history");
    RunResult result =
        new RunResult(
            Analysis.analyzeHistory(History.loadHistory(List.of(historyDirectory), List.of()), 0));
    result.writeFiles(outputDirectory);
    return result;
  }

  private void recordHistory(Workload workload, double coresPerPost)
      throws IOException, InterruptedException {
    try (HistoryWriter unused = recorder.writer;
        Stream<LoadReport> reports = workload.openReports(postIndex -> true)) {
      startObserversAndFaults(workload, coresPerPost);
      new LoadDriver(
              millis -> cluster.scheduler.runForMillis(Math.max(0, millis - getMillis())), sensors)
          .submitAll(reports.iterator(), 0, recorder.run.getLoadEndMillis());
      waitForFinalPictures();
      endHistory();
    }
  }

  /** Starts a run whose caller advances the time, because other clusters share the scheduler. */
  void scheduleRun(Workload workload, double coresPerPost) throws IOException {
    startObserversAndFaults(workload, coresPerPost);
    Iterator<LoadReport> reports = workload.openReports(postIndex -> true).iterator();
    scheduleBatch(reports, reports.next());
  }

  private void scheduleBatch(Iterator<LoadReport> reports, LoadReport first) {
    long endMillis =
        (first.submitMillis() / Sensors.BATCH_INTERVAL_MILLIS + 1) * Sensors.BATCH_INTERVAL_MILLIS;
    if (endMillis > recorder.run.getLoadEndMillis()) return;
    cluster.scheduler.scheduleAfterMillis(
        endMillis - getMillis(),
        () -> {
          List<LoadReport> batch = new ArrayList<>();
          LoadReport next = first;
          for (; next.submitMillis() < endMillis; next = reports.next()) batch.add(next);
          sensors.submitReports(batch);
          scheduleBatch(reports, next);
        });
  }

  private void startObserversAndFaults(Workload workload, double coresPerPost) {
    startObservers();
    UrgentRequests urgentRequests =
        new UrgentRequests(recorder, this::getMillis, router, transport);
    if (urgentRequests.isEnabled()) submitUrgentRequests(urgentRequests);
    if (recorder.run.lab().autoMerge()) new SimulatedAutoMerge(cluster).scanPictures();
    scheduleNextFault(
        new FaultSchedule(workload.scenario()),
        new ScenarioFaults(
            cluster,
            recorder.run.lab(),
            Math.min(coresPerPost, workload.scenario().coresPerPost())));
  }

  private void submitUrgentRequests(UrgentRequests urgentRequests) {
    urgentRequests.submitNextRequest();
    cluster.scheduler.scheduleAfterMillis(
        UrgentRequests.INTERVAL_MILLIS, () -> submitUrgentRequests(urgentRequests));
  }

  void waitForFinalPictures() {
    cluster.scheduler.runUntil(
        () -> !sensors.hasPendingReport(), STATUS_INTERVAL_MILLIS, Limits.CONVERGENCE_MILLIS);
    cluster.scheduler.runForMillis(Limits.TAKEOVER_MILLIS);
    cluster.scheduler.runUntil(
        this::arePicturesEqual, STATUS_INTERVAL_MILLIS, Limits.CONVERGENCE_MILLIS);
  }

  void endHistory() {
    consoles.flushLogs();
    recorder.endHistory(getMillis());
  }

  private int getMillis() {
    return (int) (cluster.scheduler.getTrueWallMillis() - recorder.run.startMillis());
  }

  private void startObservers() {
    IntStream.range(0, cluster.getShardCount())
        .forEach(shard -> recordGrant(cluster.getGrant(shard), -1));
    cluster.invariants.add(
        new Invariant() {
          @Override
          public void onGrant(Grant grant) {
            recordGrant(grant, getMillis());
          }
        });
    cluster.invariants.add(consoles);
    cluster.getMachines().forEach(machine -> consoles.onStarted(machine.getProcess()));
    pollPosts();
  }

  private void recordGrant(Grant grant, int atMillis) {
    roles.addGrant(
        new Event.GrantSeen(
            atMillis,
            grant.shard(),
            grant.epoch(),
            grant.owner().postId(),
            grant.standbys().stream().map(Incarnation::postId).toList(),
            grant.reason().name().toLowerCase(Locale.ROOT)));
  }

  private void pollPosts() {
    for (Machine machine : cluster.getMachines()) {
      if (machine.isRunning()) {
        PostStatus status = machine.getProcess().getPost().getStatus();
        router.onPostState(machine.postId, status.state().name().toLowerCase(Locale.ROOT));
        roles.setRelay(machine.postId, status.picture().relayId(), getMillis());
        roles.setBearer(
            machine.postId,
            status.peers().stream()
                .anyMatch(peer -> peer.postId() == machine.postId && peer.bearers().current() > 0),
            getMillis());
        consoles.showStatus(status);
      }
      recorder.writer.addEvent(
          new Event.PostSample(
              getMillis(),
              machine.postId,
              0,
              0,
              0,
              machine.downlink.getTransmittedBytes(),
              machine.uplink.getTransmittedBytes(),
              null));
    }
    recorder.flushRecords(getMillis());
    cluster.scheduler.scheduleAfterMillis(STATUS_INTERVAL_MILLIS, this::pollPosts);
  }

  private void scheduleNextFault(FaultSchedule schedule, ScenarioFaults faults) {
    if (!schedule.hasNext()) return;
    cluster.scheduler.scheduleAfterMillis(
        schedule.getNextMillis() - getMillis(),
        () -> {
          Fault fault = schedule.removeNext(roles);
          router.onFault(fault);
          faults.applyFault(fault);
          transport.abortBrokenCalls();
          Event.FaultApplied event =
              new Event.FaultApplied(getMillis(), getMillis(), fault.toString());
          recorder.writer.addEvent(event);
          progress.accept(event.formatLine());
          scheduleNextFault(schedule, faults);
        });
  }

  /** Compares the sums of the versions; the checker compares each sampled track. */
  private boolean arePicturesEqual() {
    return cluster.getMachines().stream()
            .filter(machine -> !router.hasLastingFault(machine.postId))
            .map(
                machine ->
                    machine.isUp()
                        ? machine.getProcess().getPicture().values().stream()
                            .filter(track -> !track.dropped())
                            .mapToLong(TrackState::version)
                            .sum()
                        : -1)
            .distinct()
            .count()
        <= 1;
  }
}
