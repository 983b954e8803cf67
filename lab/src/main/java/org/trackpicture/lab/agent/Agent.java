package org.trackpicture.lab.agent;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trackpicture.lab.cluster.ClusterDescriptor;
import org.trackpicture.lab.cluster.ClusterProbe;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.Polling;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.HistoryWriter;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.load.LoadMix;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.load.SensorField;

/**
 * Plays the sensors and consoles of some or all posts through the public API, and records a
 * history.
 */
public final class Agent implements Closeable {
  private static final int START_DELAY_MILLIS = 2000;
  private static final int MAX_SENSOR_LOOP_COUNT = 4;
  private static final int MAX_CONSOLE_LOOP_COUNT = 8;
  private static final int SETTLE_POLL_MILLIS = 500;
  private static final int METRICS_INTERVAL_MILLIS = 30_000;

  /** Other agents' last reports can be saved this long after the load ends. */
  private static final int REMOTE_RESULT_MILLIS = 8000;

  private final AgentSettings settings;
  private final HistoryHeader header;
  private final RunClock clock;
  private final Recorder recorder;
  private final SensorRouter router;
  private final RoleTable roles;
  private final StatusMonitor monitor;
  private final Sensors sensors;
  private final UrgentRequests urgentRequests;
  private final List<ReportSubmitter> submitters;
  private final List<RecordingConsole> consoles;

  /** Opened after the load; see {@link ConsolePlanner#planReferenceConsoles}. */
  private final List<RecordingConsole> referenceConsoles;

  // Apart, so that hundreds of unmeasured consoles delay neither the load nor a measurement.
  private final EventLoopGroup sensorLoops = createEventLoops("lab-sensor", MAX_SENSOR_LOOP_COUNT);
  private final EventLoopGroup measuredLoops =
      createEventLoops("lab-measured", MAX_CONSOLE_LOOP_COUNT);
  private final EventLoopGroup consoleLoops =
      createEventLoops("lab-console", MAX_CONSOLE_LOOP_COUNT);

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  public Agent(AgentSettings settings) throws IOException {
    this.settings = settings;
    List<ConsolePlanner.Plan> plans = planConsoles(settings);
    List<String> sensorTokens =
        Objects.requireNonNullElse(settings.cluster().sensorTokens(), List.of());
    if (settings.workload().scenario().load().mix() == LoadMix.MULTI_SENSOR
        && sensorTokens.size() < SensorField.SENSOR_COUNT) {
      throw new LabException(
          "cluster.json has "
              + sensorTokens.size()
              + " sensor_tokens, but a multi-sensor load needs those of "
              + SensorField.SENSOR_COUNT
              + " different credentials");
    }
    ClusterProbe probe = new ClusterProbe(settings.cluster());
    List<String> shardHomes = fetchShardHomes(probe, settings.cluster());
    SslContext tlsContext = ClusterProbe.createTlsBuilder(settings.cluster()).build();
    List<PostConnector> connectors =
        settings.cluster().posts().stream()
            .map(
                post ->
                    new PostConnector(
                        URI.create(post.url()),
                        settings.cluster().token(),
                        sensorTokens,
                        tlsContext))
            .toList();
    submitters =
        connectors.stream()
            .map(connector -> new ReportSubmitter(connector, sensorLoops.next()))
            .toList();
    settings.sensorPosts().stream()
        .map(postIndex -> submitters.get(postIndex).fillPool())
        .toList()
        .forEach(CompletableFuture::join);
    HistoryHeader.Run run = describeRun(settings, shardHomes);
    clock = new RunClock(run.startMillis());
    header =
        new HistoryHeader(
            HistoryHeader.FORMAT_VERSION,
            run,
            Math.max(0, clock.getMillis()),
            Runtime.getRuntime().availableProcessors(),
            plans.stream().map(ConsolePlanner.Plan::info).toList());
    recorder = new Recorder(run, new HistoryWriter(settings.historyDirectory(), header));
    recorder.setHasBorders(!settings.workload().borderLoads().isEmpty());
    router = new SensorRouter(recorder, clock::getMillis);
    roles = new RoleTable(recorder, router);
    monitor = new StatusMonitor(probe, recorder, clock, router, roles);
    sensors =
        new Sensors(
            recorder,
            clock::getMillis,
            router,
            settings.workload().retriesReports(),
            new HttpTransport(submitters, sensorLoops, recorder, clock));
    urgentRequests =
        new UrgentRequests(recorder, clock::getMillis, router, new UrgentHttpTransport(probe));
    consoles = createConsoles(plans, connectors);
    referenceConsoles = createConsoles(ConsolePlanner.planReferenceConsoles(plans), connectors);
  }

  private List<RecordingConsole> createConsoles(
      List<ConsolePlanner.Plan> plans, List<PostConnector> connectors) {
    return plans.stream()
        .map(
            plan ->
                new RecordingConsole(
                    plan,
                    settings.workload().reportsPerSecond(),
                    recorder,
                    connectors.get(plan.info().postIndex()),
                    (plan.info().measured() ? measuredLoops : consoleLoops).next(),
                    clock))
        .toList();
  }

  public HistoryHeader.Run getRun() {
    return header.run();
  }

  /** Moves sensors at the times of {@code faults}, which something else injects. */
  @SuppressWarnings("FutureReturnValueIgnored") // The tasks end with the timer.
  public void expectFaults(List<Event.FaultApplied> faults) {
    for (Event.FaultApplied applied : faults) {
      Fault fault = Fault.parse(applied.fault());
      timer.schedule(
          () -> router.onFault(fault),
          applied.atMillis() - clock.getMillis(),
          TimeUnit.MILLISECONDS);
    }
  }

  public RunClock getClock() {
    return clock;
  }

  public SensorRouter getRouter() {
    return router;
  }

  public RoleTable getRoles() {
    return roles;
  }

  public Recorder getRecorder() {
    return recorder;
  }

  public HistoryWriter getWriter() {
    return recorder.writer;
  }

  /** Opens the consoles, and returns when the load has ended and its results have arrived. */
  public void runLoad() throws IOException, InterruptedException {
    startTimers();
    consoles.forEach(RecordingConsole::startConsole);
    try (Stream<LoadReport> reports =
        settings.workload().openReports(settings.sensorPosts()::contains)) {
      new LoadDriver(clock::sleepUntil, sensors)
          .submitAll(
              reports.iterator(), header.recordingStartMillis(), getRun().getLoadEndMillis());
    }
    Polling.waitUntil(
        () -> !sensors.hasPendingReport(), Duration.ofMillis(20), Duration.ofMinutes(1));
  }

  /**
   * Waits until every console has the final picture, for at most the promised time, and ends the
   * history.
   */
  public void finishRecording() throws InterruptedException {
    consoles.stream()
        .mapToInt(RecordingConsole::getMaxDelayMillis)
        .max()
        .ifPresent(
            delayMillis ->
                recorder.writer.addEvent(new Event.ConsoleDelay(clock.getMillis(), delayMillis)));
    consoles.forEach(RecordingConsole::removeThrottle);
    int sinceMillis =
        settings.hasAllSensors()
            ? clock.getMillis()
            : header.run().getLoadEndMillis() + REMOTE_RESULT_MILLIS;
    int deadlineMillis = sinceMillis + Limits.CONVERGENCE_MILLIS;
    // Without the first wait, a filtered console could agree with a picture that is still
    // incomplete.
    clock.sleepUntil(sinceMillis + Limits.SHOWN_MILLIS);
    loadReferencePictures(deadlineMillis);
    List<RecordingConsole> pendingConsoles = new ArrayList<>(consoles);
    while (!pendingConsoles.isEmpty()) {
      boolean expired = clock.getMillis() > deadlineMillis;
      getAllConsoles()
          .map(RecordingConsole::publishVersions)
          .toList()
          .forEach(CompletableFuture::join);
      Map<RecordingConsole, CompletableFuture<Optional<Event.ConsoleSummary>>> attempts =
          new HashMap<>();
      for (RecordingConsole console : pendingConsoles) {
        attempts.put(
            console,
            console.tryFinish(
                sinceMillis, expired || router.hasLastingFault(console.getPostIndex())));
      }
      pendingConsoles.removeIf(
          console -> {
            Optional<Event.ConsoleSummary> summary =
                Objects.requireNonNull(attempts.get(console)).join();
            summary.ifPresent(recorder.writer::addEvent);
            return summary.isPresent();
          });
      Thread.sleep(pendingConsoles.isEmpty() ? 0 : SETTLE_POLL_MILLIS);
    }
    recorder.endHistory(clock.getMillis());
  }

  private void loadReferencePictures(int deadlineMillis) throws InterruptedException {
    referenceConsoles.forEach(RecordingConsole::startConsole);
    for (RecordingConsole reference : referenceConsoles) {
      int postIndex = reference.getPostIndex();
      while (!router.hasLastingFault(postIndex) && !reference.isSynced().join()) {
        if (clock.getMillis() > deadlineMillis) {
          recorder.writer.addViolation(
              clock.getMillis(),
              ViolationKind.FINAL_PICTURE_DIFFERS,
              () ->
                  "the unfiltered stream of " + getRun().getPostName(postIndex) + " never synced");
          break;
        }
        Thread.sleep(SETTLE_POLL_MILLIS);
      }
    }
  }

  private Stream<RecordingConsole> getAllConsoles() {
    return Stream.concat(consoles.stream(), referenceConsoles.stream());
  }

  @Override
  public void close() throws IOException {
    timer.shutdown();
    getAllConsoles().map(RecordingConsole::close).toList().forEach(CompletableFuture::join);
    for (EventLoopGroup eventLoops : List.of(sensorLoops, measuredLoops, consoleLoops)) {
      eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
    Polling.waitUntil(timer::isTerminated, Duration.ofMillis(5), Duration.ofSeconds(10));
    recorder.writer.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tasks end with the timer.
  private void startTimers() {
    if (urgentRequests.isEnabled() && settings.hasAllSensors()) {
      timer.scheduleAtFixedRate(
          urgentRequests::submitNextRequest,
          0,
          UrgentRequests.INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
    // Posts are polled in turn, so a new grant is seen soon after the first post learns it.
    List<Integer> postIndexes =
        IntStream.range(0, settings.cluster().posts().size())
            .filter(
                index ->
                    settings.sensorPosts().contains(index)
                        || settings.consolePosts().contains(index))
            .boxed()
            .toList();
    for (int index = 0; index < postIndexes.size(); index++) {
      int postIndex = postIndexes.get(index);
      timer.scheduleAtFixedRate(
          () -> {
            monitor.pollPost(postIndex);
            if (settings.sensorPosts().contains(postIndex)) {
              submitters.get(postIndex).fillPool();
            }
          },
          1000L * index / postIndexes.size(),
          1000,
          TimeUnit.MILLISECONDS);
      timer.scheduleAtFixedRate(
          () -> monitor.pollSyncTime(postIndex),
          (long) METRICS_INTERVAL_MILLIS * index / postIndexes.size(),
          METRICS_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
    timer.scheduleAtFixedRate(
        () -> {
          settings
              .samplers()
              .forEach(
                  sampler ->
                      sampler.readSample(clock.getMillis()).ifPresent(recorder.writer::addEvent));
          recorder.flushRecords(clock.getMillis());
          submitters.forEach(ReportSubmitter::checkConnections);
        },
        Math.floorMod(-clock.getMillis(), 1000),
        1000,
        TimeUnit.MILLISECONDS);
  }

  private static List<ConsolePlanner.Plan> planConsoles(AgentSettings settings) throws IOException {
    // Planning generates up to a minute of the whole load, which an agent beside a post must not
    // do.
    if (settings.consolePosts().isEmpty()) {
      return List.of();
    }
    return settings.workload().planConsoles().stream()
        .filter(plan -> settings.consolePosts().contains(plan.info().postIndex()))
        .toList();
  }

  private static EventLoopGroup createEventLoops(String threadName, int maxCount) {
    return new MultiThreadIoEventLoopGroup(
        Math.min(maxCount, Runtime.getRuntime().availableProcessors()),
        new DefaultThreadFactory(threadName, true),
        NioIoHandler.newFactory());
  }

  private static List<String> fetchShardHomes(ClusterProbe probe, ClusterDescriptor cluster) {
    for (int postIndex = 0; postIndex < cluster.posts().size(); postIndex++) {
      JsonNode shards = probe.fetchStatus(postIndex).join().path("shards");
      if (!shards.isEmpty()) {
        return shards.valueStream().map(shard -> shard.path("home").asText("")).toList();
      }
    }
    throw new LabException(
        "no post answers GET /v1/status; check the URLs, the token and ca_file, starting with "
            + cluster.posts().get(0).url());
  }

  private static HistoryHeader.Run describeRun(AgentSettings settings, List<String> shardHomes) {

    long startMillis =
        settings.startMillis() != 0
            ? settings.startMillis()
            : (System.currentTimeMillis() + START_DELAY_MILLIS) / 1000 * 1000 + 1000;
    return settings
        .workload()
        .describeRun(startMillis, settings.workload().scenario().historySampling(), shardHomes);
  }
}
