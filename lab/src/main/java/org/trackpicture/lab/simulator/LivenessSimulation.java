package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run in which a single post of a random cluster fails. The others are a quorum and
 * include a member of every pair, so {@link ShardsKeepSaving} must hold.
 */
public final class LivenessSimulation {
  private static final int REPORT_INTERVAL_MILLIS = 200;
  private static final int FAULT_MILLIS = 20_000;

  /** Few random layouts have a post that stays in contact with a quorum through its radios. */
  private static final ClusterLayout RELAYED_LAYOUT =
      ClusterLayout.of(
          IntStream.range(0, 7)
              .mapToObj(postId -> postId < 5 ? LinkClass.SATELLITE : LinkClass.RADIO)
              .toList(),
          ClusterLayout.DEFAULT_EXPIRY_MILLIS);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Workload workload;

  private LivenessSimulation(long seed, @Nullable Consumer<String> traceOutput) {
    random = new SplittableRandom(seed);
    cluster =
        new SimulatedCluster(
            random.nextBoolean() ? RELAYED_LAYOUT : ClusterLayout.generateLayout(random),
            random.nextLong(),
            traceOutput);
    workload = new Workload(cluster);
  }

  /** Runs {@code seed}. Consecutive seeds take the kinds of fault in turn. */
  public static Simulation.Outcome runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    SingleFault fault = SingleFault.values()[Math.floorMod(seed, SingleFault.values().length)];
    LivenessSimulation simulation = new LivenessSimulation(seed, traceOutput);
    return recordOutcome(seed, simulation.cluster, fault, () -> simulation.runFault(fault));
  }

  static Simulation.Outcome recordOutcome(
      long seed, SimulatedCluster cluster, Enum<?> fault, Runnable run) {
    Throwable failure = null;
    try {
      run.run();
    } catch (Violation violation) {
      failure = new Violation(violation.invariantName + "/" + fault, violation.detail);
    } catch (RuntimeException | AssertionError thrown) {
      failure = thrown;
    }
    Scheduler scheduler = cluster.scheduler;
    return new Simulation.Outcome(seed, scheduler.getMillis(), scheduler.getEventCount(), failure);
  }

  private void runFault(SingleFault fault) {
    cluster.writeTrace("%s", cluster.layout);
    new Convergence(cluster, workload, cluster.getMachines()).requireConvergence();
    Machine target = pickTarget();
    List<Machine> healthyMachines =
        cluster.getMachines().stream().filter(machine -> machine != target).toList();
    submitReports(healthyMachines, random.nextInt(5000, 10_000));
    cluster.writeTrace("fault %s: target %s", fault, target);
    cluster.invariants.add(new ShardsKeepSaving(cluster, FAULT_MILLIS));
    fault.injectFault(cluster, target, random);
    submitReports(healthyMachines, FAULT_MILLIS);
    cluster.writeTrace("all faults end");
    cluster.network.removeAllCuts();
    target.clearFaults();
    cluster.scheduler.runForMillis(ResultWithinDeadline.DEADLINE_MILLIS);
    new Convergence(cluster, workload, cluster.getMachines()).requireConvergence();
  }

  /** Prefers relays, which have the most kinds of role. */
  private Machine pickTarget() {
    Machine machine = cluster.getMachine(random.nextInt(cluster.getPostCount()));
    if (random.nextBoolean()) return machine;
    return cluster.getMachines().stream()
        .map(radio -> radio.getProcess().getPost().getStatus().picture().relayId())
        .filter(relayId -> relayId >= 0)
        .findFirst()
        .map(cluster::getMachine)
        .orElse(machine);
  }

  /** Submits reports for every shard, each at a random one of {@code machines}. */
  private void submitReports(List<Machine> machines, int durationMillis) {
    submitReports(
        cluster, workload, shard -> machines.get(random.nextInt(machines.size())), durationMillis);
  }

  static void submitReports(
      SimulatedCluster cluster,
      Workload workload,
      IntFunction<Machine> ingressSelector,
      int durationMillis) {
    for (int elapsedMillis = 0;
        elapsedMillis < durationMillis;
        elapsedMillis += REPORT_INTERVAL_MILLIS) {
      for (int shard = 0; shard < cluster.getShardCount(); shard++) {
        workload.submitReport(ingressSelector.apply(shard), workload.getProbeTrackId(shard));
      }
      cluster.scheduler.runForMillis(REPORT_INTERVAL_MILLIS);
    }
  }
}
