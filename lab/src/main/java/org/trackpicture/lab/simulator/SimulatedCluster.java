package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** The machines of one simulation, the operations of its clients, and its invariants. */
final class SimulatedCluster {
  private static final int BOOTSTRAP_POLL_MILLIS = 100;

  final Scheduler scheduler;
  final SimulatedNetwork network = new SimulatedNetwork();
  final ClusterLayout layout;
  final ClusterSettings settings;
  final SavedHistory history;
  final List<Invariant> invariants;

  /**
   * Whether processes read their inputs only at common ticks, as the server's protocol thread does,
   * which lets them run concurrently. Set it before the first process starts.
   */
  boolean pollsConcurrently;

  /** Pictures and invariants get one of this many tracks, which shortens a large simulation. */
  int trackSampling = 1;

  /** Whether an administrator bootstraps the cluster. Clear it before the simulation runs. */
  boolean bootstrapsItself = true;

  /** Carries the datagrams to other clusters. */
  @Nullable SimulatedFederation federation;

  private final SplittableRandom random;
  private int maxBackgroundMillis;
  private final @Nullable Consumer<String> traceOutput;
  private final List<Machine> machines = new ArrayList<>();
  private final Map<Integer, Grant> newestGrantsByShard = new HashMap<>();
  private Roster newestRoster;
  private @Nullable SimulatedProcess bootstrappingProcess;

  SimulatedCluster(ClusterLayout layout, long seed, @Nullable Consumer<String> traceOutput) {
    this(layout, layout.createSettings(), seed, traceOutput);
  }

  SimulatedCluster(
      ClusterLayout layout,
      ClusterSettings settings,
      long seed,
      @Nullable Consumer<String> traceOutput) {
    this(layout, settings, layout.createRoster(), seed, traceOutput);
  }

  SimulatedCluster(
      ClusterLayout layout,
      ClusterSettings settings,
      Roster roster,
      long seed,
      @Nullable Consumer<String> traceOutput) {
    this(new Scheduler(), layout, settings, roster, seed, traceOutput);
  }

  SimulatedCluster(
      Scheduler scheduler,
      ClusterLayout layout,
      ClusterSettings settings,
      Roster roster,
      long seed,
      @Nullable Consumer<String> traceOutput) {
    this.scheduler = scheduler;
    this.layout = layout;
    this.traceOutput = traceOutput;
    random = new SplittableRandom(seed);
    this.settings = settings;
    newestRoster = roster;
    history = new SavedHistory(settings, scheduler);
    invariants =
        new ArrayList<>(
            List.of(
                new SingleDecision(),
                new SingleOwnerPerEpoch(settings.shardMap()),
                new MonotonicPicture(),
                new ShownOnlyWhenSaved(history),
                new SingleValuePerVersion(settings),
                new DecisionNeverReversed(history),
                new ViewFollowsFromFacts(settings),
                new LaterRequestNeverReversed(history, settings.precision()),
                new SavedNeverLost(history),
                new CaughtUpBeforeServing(history),
                new OnlyAcceptedRequestsApplied(history),
                new LagIsReported(scheduler, history),
                new ResultWithinDeadline(scheduler)));
    layout.linkClasses().forEach(linkClass -> addMachine(newestRoster, linkClass));
    scheduler.scheduleAfterMillis(0, this::bootstrapCluster);
  }

  /** Repeats the command at the first running post until the cluster has a history, once. */
  private void bootstrapCluster() {
    if (!bootstrapsItself || !newestRoster.history().isNone()) return;
    if (bootstrappingProcess == null || !bootstrappingProcess.hasRunSince(0)) {
      machines.stream()
          .filter(Machine::isRunning)
          .findFirst()
          .ifPresent(
              machine -> {
                SimulatedProcess process = machine.getProcess();
                bootstrappingProcess = process;
                process.handleInput(
                    () ->
                        process
                            .getPost()
                            .executeAdminCommand(
                                new AdminCommand.Bootstrap(),
                                result -> bootstrappingProcess = null));
              });
    }
    scheduler.scheduleAfterMillis(BOOTSTRAP_POLL_MILLIS, this::bootstrapCluster);
  }

  /** By default a background task takes no time, like all processing. */
  void setMaxBackgroundMillis(int maxBackgroundMillis) {
    this.maxBackgroundMillis = maxBackgroundMillis;
  }

  int drawBackgroundMillis() {
    return maxBackgroundMillis == 0 ? 0 : random.nextInt(maxBackgroundMillis + 1);
  }

  SplittableRandom splitRandom() {
    return random.split();
  }

  int getShardCount() {
    return settings.shardMap().getShardCount();
  }

  /** Returns the number of post ids that have a machine, retired and destroyed posts included. */
  int getPostCount() {
    return machines.size();
  }

  Machine getMachine(int postId) {
    return machines.get(postId);
  }

  List<Machine> getMachines() {
    return Collections.unmodifiableList(machines);
  }

  /** Returns the newest roster that any post has learned. */
  Roster getRoster() {
    return newestRoster;
  }

  /** Returns the newest grant of {@code shard} that any post has learned. */
  Grant getGrant(int shard) {
    return Objects.requireNonNull(
        newestGrantsByShard.get(shard), () -> "shard " + shard + " has no grant");
  }

  /** Adds the machine of the next post id, without starting it. */
  Machine addMachine(Roster configuredRoster, LinkClass linkClass) {
    Machine machine = new Machine(this, machines.size(), configuredRoster, linkClass);
    machines.add(machine);
    return machine;
  }

  List<Submission> submitRequests(Machine machine, List<Request> requests) {
    SimulatedProcess ingress = machine.getProcess();
    List<Submission> submissions =
        requests.stream()
            .map(request -> new Submission(ingress, request, scheduler.getMillis()))
            .toList();
    for (Submission submission : submissions) {
      writeTrace("%s receives %s", machine, submission.request);
      invariants.forEach(invariant -> invariant.onSubmitted(submission));
    }
    ingress.submitRequests(requests, results -> onResults(submissions, results));
    return submissions;
  }

  private void onResults(List<Submission> submissions, List<Result> results) {
    if (results.size() != submissions.size() || submissions.get(0).result != null) {
      throw new Violation(
          "OneResultPerRequest", "results " + results + " arrived for " + submissions);
    }
    for (int index = 0; index < results.size(); index++) {
      Submission submission = submissions.get(index);
      submission.result = results.get(index);
      writeTrace("%s answers %s", submission.ingress, submission);
      invariants.forEach(invariant -> invariant.onAnswered(submission));
    }
  }

  void executeAdminCommand(Machine machine, AdminCommand command) {
    writeTrace("%s receives %s", machine, command);
    SimulatedProcess process = machine.getProcess();
    process.handleInput(
        () ->
            process
                .getPost()
                .executeAdminCommand(
                    command,
                    result -> writeTrace("%s answers %s with %s", machine, command, result)));
  }

  void onGrant(Machine machine, Grant grant) {
    writeTrace("%s learns %s", machine, grant);
    newestGrantsByShard.merge(
        grant.shard(),
        grant,
        (known, learned) -> learned.epoch() > known.epoch() ? learned : known);
    invariants.forEach(invariant -> invariant.onGrant(grant));
  }

  void onRoster(Machine machine, Roster roster) {
    writeTrace("%s learns roster version %s", machine, roster.version());
    if (roster.version() > newestRoster.version()
        || (newestRoster.history().isNone() && !roster.history().isNone())) newestRoster = roster;
    invariants.forEach(invariant -> invariant.onRoster(roster));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void writeTrace(String format, Object... arguments) {
    if (traceOutput != null) {
      traceOutput.accept(
          String.format(Locale.ROOT, "%8.3f ", scheduler.getMillis() / 1000.0)
              + String.format(Locale.ROOT, format, arguments));
    }
  }
}
