package org.trackpicture.lab.simulator;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.trackpicture.core.track.Precision;

/**
 * Measures how traffic, takeover time, processor time and memory grow with the roster and the load.
 * Two thirds of the posts are on satellite links, the others on radios.
 */
public final class ScaleBenchmark {
  private static final int START_TIMEOUT_MILLIS = 300_000;
  private static final int SETTLING_MILLIS = 10_000;
  private static final int MEASURING_MILLIS = 10_000;

  /** The mean rate, headers included, of the busiest link of each class in each direction. */
  public record LinkRates(double radioDownKbps, double radioUpKbps, double satelliteDownKbps) {}

  /** A cluster and its load. Without tracks, reports are submitted only during the takeover. */
  public record Size(int postCount, int trackCount, int reportsPerSecond) {}

  /**
   * The figures of one size. Times are simulated, except for processor time.
   *
   * @param startMillis time from the first start until every post shows every shard
   * @param processorMillisPerSecond the simulating thread's time per post and simulated second. It
   *     includes the simulator, and excludes garbage collection, I/O, encryption and consoles
   * @param takeoverRates rates over 10 s from the loss of post 0
   * @param retainedHeap at the end of the run, without the server's copy of the picture
   */
  public record Figures(
      Size size,
      int shardCount,
      long startMillis,
      LinkRates steadyRates,
      double processorMillisPerSecond,
      long takeoverMillis,
      LinkRates takeoverRates,
      HeapMeter.RetainedHeap retainedHeap) {}

  private final SimulatedCluster cluster;
  private final Workload workload;

  private ScaleBenchmark(SimulatedCluster cluster) {
    this.cluster = cluster;
    workload = new Workload(cluster);
  }

  /**
   * Simulates each of {@code sizes} on its own thread. Without load, only the first {@code
   * maxVoterCount} posts vote.
   */
  public static List<Figures> measureFigures(List<Size> sizes, int maxVoterCount, long seed) {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<CompletableFuture<Supplier<Figures>>> runs =
          sizes.stream()
              .map(
                  size ->
                      CompletableFuture.supplyAsync(
                          () -> simulateSize(size, maxVoterCount, seed), executor))
              .toList();
      runs.forEach(CompletableFuture::join);
      return runs.stream().map(run -> run.join().get()).toList();
    } finally {
      executor.shutdownNow();
    }
  }

  /** The returned supplier measures the heap, so no simulation may run during its call. */
  private static Supplier<Figures> simulateSize(Size size, int maxVoterCount, long seed) {
    int postCount = size.postCount();
    int satelliteCount = postCount - postCount / 3;
    List<LinkClass> linkClasses =
        IntStream.range(0, postCount)
            .mapToObj(postId -> postId < satelliteCount ? LinkClass.SATELLITE : LinkClass.RADIO)
            .toList();
    if (size.trackCount() > 0) {
      LoadedCluster loaded =
          new LoadedCluster(
              linkClasses, Precision.STANDARD, size.trackCount(), size.reportsPerSecond(), seed);
      // Most tracks have appeared after twice the mean time between a track's reports.
      long appearanceMillis = 2000L * size.trackCount() / size.reportsPerSecond();
      return new ScaleBenchmark(loaded.cluster)
          .runScenario(size, SETTLING_MILLIS + appearanceMillis);
    }
    ClusterLayout layout =
        ClusterLayout.createProduction(linkClasses, Math.min(postCount, maxVoterCount), 20, 10_000);
    ScaleBenchmark benchmark = new ScaleBenchmark(new SimulatedCluster(layout, seed, null));
    benchmark.startIdleCluster();
    return benchmark.runScenario(size, SETTLING_MILLIS);
  }

  private void startIdleCluster() {
    cluster.getMachines().forEach(Machine::startProcess);
    if (!new Convergence(cluster, workload, cluster.getMachines())
        .runUntilConverged(START_TIMEOUT_MILLIS)) {
      throw new Violation(
          "Convergence",
          cluster.getPostCount() + " posts did not start within " + START_TIMEOUT_MILLIS + " ms");
    }
  }

  private Supplier<Figures> runScenario(Size size, long settlingMillis) {
    long startMillis = cluster.scheduler.getMillis();
    cluster.scheduler.runForMillis(settlingMillis);
    Supplier<LinkRates> steadyMeter = startMeter();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    cluster.scheduler.runForMillis(MEASURING_MILLIS);
    double processorMicros = (threads.getCurrentThreadCpuTime() - startNanos) / 1000.0;
    LinkRates steadyRates = steadyMeter.get();
    Supplier<LinkRates> takeoverMeter = startMeter();
    long endMillis = cluster.scheduler.getMillis() + MEASURING_MILLIS;
    Machine lost = cluster.getMachine(0);
    long takeoverMillis =
        TakeoverTimer.measureMillis(
            cluster, workload, lost, cluster.getMachine(1), lost::crashProcess);
    cluster.scheduler.runForMillis(Math.max(0, endMillis - cluster.scheduler.getMillis()));
    LinkRates takeoverRates = takeoverMeter.get();
    return () ->
        new Figures(
            size,
            cluster.getShardCount(),
            startMillis,
            steadyRates,
            processorMicros / MEASURING_MILLIS / size.postCount(),
            takeoverMillis,
            takeoverRates,
            HeapMeter.measureRetainedHeap(cluster));
  }

  /** Returns a supplier of the rates since this call. */
  private Supplier<LinkRates> startMeter() {
    long startMillis = cluster.scheduler.getMillis();
    Map<AccessLink, Long> startBytes = new HashMap<>();
    for (Machine machine : cluster.getMachines()) {
      List.of(machine.uplink, machine.downlink)
          .forEach(link -> startBytes.put(link, link.getTransmittedBytes()));
    }
    ToLongFunction<AccessLink> getBits =
        link -> 8 * (link.getTransmittedBytes() - startBytes.getOrDefault(link, 0L));
    return () -> {
      double elapsedMillis = (double) (cluster.scheduler.getMillis() - startMillis);
      return new LinkRates(
          findMaximum(LinkClass.RADIO, machine -> getBits.applyAsLong(machine.downlink))
              / elapsedMillis,
          findMaximum(LinkClass.RADIO, machine -> getBits.applyAsLong(machine.uplink))
              / elapsedMillis,
          findMaximum(LinkClass.SATELLITE, machine -> getBits.applyAsLong(machine.downlink))
              / elapsedMillis);
    };
  }

  private long findMaximum(LinkClass linkClass, ToLongFunction<Machine> getValue) {
    return cluster.getMachines().stream()
        .filter(machine -> machine.configuredLinkClass == linkClass)
        .mapToLong(getValue)
        .max()
        .orElse(0);
  }
}
