package org.trackpicture.lab.simulator;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.trackpicture.core.track.Precision;

/**
 * Measures satellite posts of which one shard gets a fifth of all reports, in simulated time:
 * steadily, after the loss of a forwarder, and after the loss of that shard's standby. Arguments:
 * posts, tracks, reports per second, warm-up in seconds, and seed.
 */
public final class BusyShardBenchmark {
  private static final int WINDOW_MILLIS = 8_000;
  private static final int DRAIN_MILLIS = 4_000;
  private static final int MAX_BUSY_TRACK_COUNT = 90_000;

  private BusyShardBenchmark() {}

  public static void main(String[] arguments) {
    int trackCount = Integer.parseInt(arguments[1]);
    int busyTrackCount = Math.min(MAX_BUSY_TRACK_COUNT, trackCount / 5);
    int reportsPerSecond = Integer.parseInt(arguments[2]);
    long seed = Long.parseLong(arguments[4]);
    LoadedCluster loaded =
        new LoadedCluster(
            Collections.nCopies(Integer.parseInt(arguments[0]), LinkClass.SATELLITE),
            Precision.STANDARD,
            trackCount - busyTrackCount,
            reportsPerSecond * 4 / 5,
            seed);
    SimulatedCluster cluster = loaded.cluster;
    cluster.pollsConcurrently = true;
    cluster.trackSampling = 61;
    int shard = loaded.addBusyShard(busyTrackCount, reportsPerSecond / 5, seed);
    loaded.runForMillis(1000L * Integer.parseInt(arguments[3]));
    measureWindow("steady", loaded);
    cluster.getMachine(cluster.getGrant(shard).standby().postId() == 1 ? 2 : 1).crashProcess();
    measureWindow("forwarder lost", loaded);
    cluster.getMachine(cluster.getGrant(shard).standby().postId()).crashProcess();
    measureWindow("standby lost", loaded);
  }

  private static void measureWindow(String name, LoadedCluster loaded) {
    List<Machine> machines = loaded.cluster.getMachines().stream().filter(Machine::isUp).toList();
    Map<Machine, Long> startBytes =
        machines.stream()
            .collect(
                Collectors.toMap(
                    machine -> machine, machine -> machine.uplink.getTransmittedBytes()));
    loaded.startWindow(WINDOW_MILLIS);
    loaded.runForMillis(WINDOW_MILLIS);
    long maxSentBytes =
        machines.stream()
            .mapToLong(machine -> machine.uplink.getTransmittedBytes() - startBytes.get(machine))
            .max()
            .orElseThrow();
    loaded.runForMillis(DRAIN_MILLIS);
    List<Histogram> lags = machines.stream().map(loaded.lagMeter::getLagMillis).toList();
    List<LoadedCluster.ResultCounts> results =
        machines.stream().map(loaded::getResultCounts).toList();
    System.out.printf(
        Locale.ROOT,
        "%s: busiest uplink %.2f, saved-to-shown p99 %d ms, max %d ms, accepted %.4f%n",
        name,
        (double) maxSentBytes * Byte.SIZE / WINDOW_MILLIS / LinkClass.SATELLITE.kbps,
        lags.stream().mapToLong(lag -> lag.getValueAtPercentile(99)).max().orElseThrow(),
        lags.stream().mapToLong(Histogram::getMaxValue).max().orElseThrow(),
        results.stream().mapToDouble(counts -> counts.acceptedCount).sum()
            / results.stream().mapToLong(LoadedCluster.ResultCounts::getTotalCount).sum());
  }
}
