package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Consensus;

/**
 * One seeded run: a random cluster under load goes through fault phases and must converge after
 * each.
 */
public final class Simulation {
  /** How long the administrator waits for automatic recovery before forcing one. */
  private static final long FORCED_RECOVERY_DELAY_MILLIS = 12_000;

  /** One seed in this many also runs a large cluster, which costs several times as much. */
  private static final int LARGE_CLUSTER_SEED_INTERVAL = 20;

  /** One seed in this many also runs a cluster with {@link Workload#enableVariedQuality}. */
  private static final int VARIED_QUALITY_SEED_INTERVAL = 7;

  /** One seed in this many also runs a cluster with a {@link MergeWorkload}. */
  private static final int MERGE_SEED_INTERVAL = 6;

  /** One seed in this many has a {@link DoubleLoss}, if its cluster can tolerate one. */
  private static final int DOUBLE_LOSS_SEED_INTERVAL = 3;

  /** One seed in this many ends with {@link FaultPhase#runPowerLossBeforeSync}. */
  private static final int POWER_LOSS_SEED_INTERVAL = 10;

  /**
   * One seed in this many ends with a {@link MajorityLoss}. It is prime, so large clusters do too.
   */
  private static final int MAJORITY_LOSS_SEED_INTERVAL = 11;

  /** One seed in this many ends with a {@link QuorumRollback}. */
  private static final int ROLLBACK_SEED_INTERVAL = 17;

  /** One seed in this many ends with {@link SuccessiveWrongClocks}. */
  private static final int WRONG_CLOCKS_SEED_INTERVAL = 13;

  /** One seed in this many has backup bearers, which every {@link FaultPhase} then uses. */
  private static final int BEARERS_SEED_INTERVAL = 5;

  /** The seeds take these limits for the duration of a background task in turn. */
  private static final int[] MAX_BACKGROUND_MILLIS = {0, 10, 100};

  /**
   * The result of one seed.
   *
   * @param failure the broken invariant or the exception that ended the run, or null if it passed
   */
  public record Outcome(
      long seed, long simulatedMillis, long eventCount, @Nullable Throwable failure) {
    /** Returns one line with the seed, the simulated time and the cause of the failure. */
    public String describeFailure() {
      return "seed "
          + seed
          + " failed at "
          + simulatedMillis
          + " ms: "
          + (failure instanceof Violation ? failure.getMessage() : failure);
    }

    /** Returns the name of the broken invariant or of the exception class. */
    public String getFailureName() {
      return failure instanceof Violation violation
          ? violation.invariantName
          : Objects.requireNonNull(failure).getClass().getSimpleName();
    }
  }

  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Administrator administrator;
  private final Map<Integer, List<byte[]>> oldDisksByPostId = new HashMap<>();

  /** The same in every phase, because peers notice a corrected clock only after a delay. */
  private final Machine wrongClockMachine;

  private @Nullable MergeWorkload merges;

  private Simulation(
      ClusterLayout layout, RandomGenerator random, @Nullable Consumer<String> traceOutput) {
    this.random = random;
    cluster = new SimulatedCluster(layout, random.nextLong(), traceOutput);
    workload = new Workload(cluster);
    administrator = new Administrator(cluster);
    wrongClockMachine = cluster.getMachine(random.nextInt(cluster.getPostCount()));
  }

  /** Runs {@code seed}. The same seed and code always give the same trace and outcome. */
  public static Outcome runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    RandomGenerator random = new SplittableRandom(seed);
    Outcome outcome =
        new Simulation(ClusterLayout.generateLayout(random), random, traceOutput)
            .runToOutcome(seed);
    if (outcome.failure() == null && seed % LARGE_CLUSTER_SEED_INTERVAL == 0)
      outcome =
          new Simulation(ClusterLayout.generateLargeLayout(random), random, traceOutput)
              .runAfter(outcome);
    if (outcome.failure() == null && seed % VARIED_QUALITY_SEED_INTERVAL == 0)
      outcome = createWithVariedQuality(seed, traceOutput).runAfter(outcome);
    if (outcome.failure() == null && seed % MERGE_SEED_INTERVAL == 0)
      outcome =
          createWithMerges(seed / MERGE_SEED_INTERVAL, traceOutput)
              .runAfter(outcome, seed / MERGE_SEED_INTERVAL);
    return outcome;
  }

  static Simulation createWithMerges(long seed, @Nullable Consumer<String> traceOutput) {
    RandomGenerator random = new SplittableRandom(-seed).split();
    Simulation simulation =
        new Simulation(ClusterLayout.generateLayout(random), random, traceOutput);
    simulation.merges = new MergeWorkload(simulation.cluster, simulation.workload);
    return simulation;
  }

  static Simulation createWithVariedQuality(long seed, @Nullable Consumer<String> traceOutput) {
    RandomGenerator random = new SplittableRandom(~seed);
    Simulation simulation =
        new Simulation(ClusterLayout.generateLayout(random), random, traceOutput);
    simulation.workload.enableVariedQuality();
    return simulation;
  }

  private Outcome runAfter(Outcome first) {
    return runAfter(first, first.seed());
  }

  /** {@code phaseSeed} selects the optional phases. */
  private Outcome runAfter(Outcome first, long phaseSeed) {
    Outcome second = runToOutcome(phaseSeed);
    return new Outcome(
        first.seed(),
        (second.failure() == null ? first.simulatedMillis() : 0) + second.simulatedMillis(),
        first.eventCount() + second.eventCount(),
        second.failure());
  }

  Outcome runToOutcome(long seed) {
    cluster.setMaxBackgroundMillis(
        MAX_BACKGROUND_MILLIS[Math.floorMod(seed, MAX_BACKGROUND_MILLIS.length)]);
    Throwable failure = null;
    try {
      cluster.writeTrace("seed %s: %s", seed, cluster.layout);
      run(seed % BEARERS_SEED_INTERVAL == 3);
      if (seed % DOUBLE_LOSS_SEED_INTERVAL == 2) runDoubleLoss();
      if (seed % POWER_LOSS_SEED_INTERVAL == 1) {
        workload.startLoad(50);
        runFaultPhase(FaultPhase::runPowerLossBeforeSync);
      }
      if (seed % MAJORITY_LOSS_SEED_INTERVAL == 0) runMajorityLoss();
      else if (seed % ROLLBACK_SEED_INTERVAL == 4) runQuorumRollback();
      else if (seed % WRONG_CLOCKS_SEED_INTERVAL == 0) runLastPhase(this::injectWrongClocks);
      else if (cluster.settings.expiryMillis() < ClusterLayout.DEFAULT_EXPIRY_MILLIS)
        runLastPhase(machines -> new LongOutage(cluster, workload, machines).injectFaults());
    } catch (RuntimeException | AssertionError | StackOverflowError thrown) {
      failure = thrown;
    }
    return new Outcome(
        seed, cluster.scheduler.getMillis(), cluster.scheduler.getEventCount(), failure);
  }

  private void run(boolean hasBearers) {
    cluster
        .getMachines()
        .forEach(
            machine ->
                cluster.scheduler.scheduleAfterMillis(random.nextInt(500), machine::startProcess));
    cluster.scheduler.runForMillis(500);
    administrator.watchForAddedPosts();
    workload.setBulkTrackCount(random.nextInt(12) == 0 ? random.nextInt(50, 400) : 0);
    requireConvergence(false);
    if (hasBearers) {
      administrator.addBearers();
      cluster.scheduler.runForMillis(random.nextInt(8000));
    }
    for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
      workload.startLoad(random.nextInt(50, 300));
      if (random.nextInt(10) == 0) runGroupLoss();
      else runFaultPhase(FaultPhase::run);
    }
  }

  private void runFaultPhase(Consumer<FaultPhase> faultInjector) {
    FaultPhase phase = new FaultPhase(cluster, administrator, oldDisksByPostId, wrongClockMachine);
    faultInjector.accept(phase);
    cluster.scheduler.runForMillis(random.nextInt(2000));
    workload.stopLoad();

    requireConvergence(phase.canNeedForcedRecovery());
  }

  /**
   * Exceeds the tolerated losses: a whole group is destroyed, wiped, or cut off and wrongly
   * declared lost.
   */
  private void runGroupLoss() {
    cluster.scheduler.runForMillis(random.nextInt(500, 3000));
    Grant grant = cluster.getGrant(random.nextInt(cluster.getShardCount()));
    List<Integer> memberIds = grant.getMemberIds();
    Roster roster = cluster.getRoster();
    long otherVoterCount =
        administrator.getPermanentMachines().stream()
            .filter(
                machine -> roster.isVoter(machine.postId) && !memberIds.contains(machine.postId))
            .count();
    if (otherVoterCount < roster.getQuorumSize()) {
      runFaultPhase(FaultPhase::run);
      return;
    }
    cluster.writeTrace("the group %s is cut off", memberIds);
    cluster.history.setLossPermitted(true);
    cluster.network.addCut(SimulatedNetwork.Cut.createPartition(memberIds));
    cluster.scheduler.runForMillis(random.nextInt(100, 5000));
    for (int memberId : memberIds) {
      Machine member = cluster.getMachine(memberId);
      int fate = random.nextInt(4);
      if (fate == 0) administrator.destroyMachine(member);
      if (fate == 1) {
        member.crashProcess();
        member.disk.restoreRecords(List.of());
        cluster.writeTrace("%s is wiped", member);
      }
    }
    administrator.forceRecovery();
    cluster.scheduler.runForMillis(random.nextInt(500, 8000));
    cluster.writeTrace("all faults end");
    cluster.network.removeAllCuts();
    administrator.getLiveMachines().forEach(Machine::clearFaults);
    workload.stopLoad();
    // A forced recovery that was already proposed can still be decided.
    cluster.scheduler.runForMillis(5000);
    requireConvergence(true);
    cluster.history.setLossPermitted(false);
  }

  private void runDoubleLoss() {
    // A roster change of the previous phase can still be decided, and groups regain their size.
    cluster.scheduler.runForMillis(10_000);
    requireConvergence(true);
    if (!administrator.hasPendingRetirement()) {
      new DoubleLoss(cluster, workload, administrator.getPermanentMachines()).injectFaults();
      requireConvergence(false);
    }
  }

  private void runLastPhase(Consumer<List<Machine>> faultInjector) {
    // A roster change of the previous phase can still be decided.
    cluster.scheduler.runForMillis(6000);
    requireConvergence(true);
    faultInjector.accept(administrator.getPermanentMachines());
    requireConvergence(administrator.hasPendingRetirement());
  }

  private void injectWrongClocks(List<Machine> machines) {
    SuccessiveWrongClocks faults = new SuccessiveWrongClocks(cluster, machines);
    if (merges == null) faults.injectFaults();
    else merges.runDuring(faults::injectFaults);
  }

  private void runQuorumRollback() {
    // A roster change of the previous phase can still be decided, and change the quorum.
    cluster.scheduler.runForMillis(6000);
    requireConvergence(true);
    List<Machine> machines = administrator.getPermanentMachines();
    Roster roster = cluster.getRoster();
    // With more destroyed voters, the remedy is a forced roster.
    if (machines.stream().filter(machine -> roster.isVoter(machine.postId)).count()
        < Consensus.getColdStartCount(roster.getVoterCount())) return;
    workload.startLoad(random.nextInt(100, 300));
    cluster.history.setLossPermitted(true);
    new QuorumRollback(cluster, machines).run();
    workload.stopLoad();
    requireConvergence(true);
    cluster.history.setLossPermitted(false);
  }

  private void runMajorityLoss() {
    // A roster change of the previous phase can still be decided, and change the quorum.
    cluster.scheduler.runForMillis(6000);
    requireConvergence(true);
    workload.startLoad(random.nextInt(100, 300));
    cluster.history.setLossPermitted(true);
    MajorityLoss loss = new MajorityLoss(cluster, administrator.getPermanentMachines());
    loss.run();
    for (int attempt = 0; attempt < 3 && administrator.getLiveMachines().size() == 1; attempt++) {
      administrator.addPost();
      cluster.scheduler.runForMillis(2000);
    }
    workload.stopLoad();
    requireConvergence(loss.canNeedForcedRecovery());
    cluster.history.setLossPermitted(false);
    // A survivor with an old disk knows only the first roster: it needs a peer from that, and no
    // fenced one may run.
    List<Machine> members = administrator.getLiveMachines();
    cluster.getMachines().stream()
        .filter(machine -> !members.contains(machine))
        .forEach(Machine::crashProcess);
    if (cluster.getRoster().countVoters(postId -> postId < cluster.layout.linkClasses().size())
        > 1) {
      workload.startLoad(random.nextInt(50, 300));
      runFaultPhase(FaultPhase::run);
    }
  }

  private void requireConvergence(boolean canNeedForcedRecovery) {
    List<Machine> machines = administrator.getPermanentMachines();
    Convergence convergence = new Convergence(cluster, workload, machines);
    for (int attempt = 0;
        canNeedForcedRecovery
            && attempt < 3
            && !convergence.runUntilConverged(FORCED_RECOVERY_DELAY_MILLIS);
        attempt++) {
      administrator.forceRecovery();
    }
    convergence.requireConvergence();
    administrator.recordConvergence(machines);
    if (merges != null) merges.requireConvergence(machines);
  }
}
