package org.trackpicture.lab.simulator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.load.ReportGenerator;
import org.trackpicture.lab.scenario.Scenario;

/**
 * Measures the last radio of a scenario in simulated time. The radio, its relay and their links are
 * real, and the other posts are a {@link ModelledCluster}, which loses a post with many roles.
 * Arguments: the scenario's file and a seed. System properties: {@code duration_s} after the
 * warm-up; {@code pause_ms}, for which the relay then sends nothing, as in a change of relay; and
 * {@code other_bytes}, what the radio receives each second besides the picture.
 */
public final class StreamLagBenchmark {
  private static final int POLL_INTERVAL_MILLIS = 5;
  private static final long DURATION_MILLIS = 1000 * Long.getLong("duration_s", 45);
  private static final int OTHER_BYTES_PER_SECOND = Integer.getInteger("other_bytes", 1_450);
  private static final int UPLINK_BYTES_PER_SECOND = 6_000;
  private static final int OTHER_INTERVAL_MILLIS = 50;

  /** The post is lost this long before the end. */
  private static final int FAULT_WINDOW_MILLIS = 21_000;

  private static final int SERIES_INTERVAL_MILLIS = 3_000;

  private record Update(long version, long submitMillis, long savedMillis) {}

  /** The delays of the updates that were submitted in one period. */
  private static final class Delays {
    final Histogram fromSubmit = new Histogram(3);
    final Histogram fromSaved = new Histogram(3);
    final Histogram watchedFromSaved = new Histogram(3);

    void addDelays(Delays other) {
      fromSubmit.add(other.fromSubmit);
      fromSaved.add(other.fromSaved);
      watchedFromSaved.add(other.watchedFromSaved);
    }
  }

  private final Scheduler scheduler = new Scheduler();
  private final Map<String, ArrayDeque<Update>> unshownUpdatesById = new HashMap<>();
  private final TreeMap<Long, Delays> delaysByStart = new TreeMap<>();
  private final Scenario scenario;
  private final ModelledCluster cluster;
  private final ReportGenerator generator;
  private final int radioId;
  private final Map<Integer, BenchmarkReplica> postsById = new HashMap<>();
  private final Map<Integer, AccessLink> downlinksById = new HashMap<>();
  private final List<TrackFilter> filters;
  private final Histogram statedLagMillis = new Histogram(3);
  private long pauseEndMillis;
  private long shownStepCount;
  private long shownUpdateCount;

  private StreamLagBenchmark(Scenario scenario) throws IOException {
    this.scenario = scenario;
    cluster = new ModelledCluster(scenario.lab(), scheduler, scenario.getSeed());
    generator = new ReportGenerator(scenario.load());
    radioId = scenario.lab().posts().size() - 1;
    SplittableRandom random = new SplittableRandom(scenario.getSeed());
    addPost(cluster.relayId, radioId, random);
    addPost(radioId, cluster.relayId, random);
    for (int shard = 0; shard < cluster.settings.getShardCount(); shard++) {
      postsById.get(cluster.relayId).dissemination.installShard(shard, 1, 0, 0, List.of());
    }
    filters =
        Workload.createSynthetic(scenario).planConsoles().stream()
            .filter(plan -> plan.info().postIndex() == radioId && plan.info().priority())
            .map(plan -> SimulatedConsoles.toTrackFilter(plan.filter(), scenario.lab().precision()))
            .distinct()
            .toList();
    postsById.get(radioId).dissemination.setWatchedFilters(filters);
  }

  private void addPost(int postId, int peerId, SplittableRandom random) {
    LinkClass linkClass = new LinkClass(cluster.getLink(postId));
    AccessLink uplink = new AccessLink(scheduler, random.split(), linkClass);
    downlinksById.put(postId, new AccessLink(scheduler, random.split(), linkClass));
    Network network =
        (receiverId, datagram) -> {
          if (receiverId == peerId) {
            uplink.transmitPacket(
                datagram.length,
                () ->
                    downlinksById
                        .get(peerId)
                        .transmitPacket(
                            datagram.length,
                            () -> postsById.get(peerId).links.onDatagram(postId, datagram)));
          }
        };
    postsById.put(
        postId,
        new BenchmarkReplica(
            postId, scheduler, cluster, network, postId == radioId ? this::onShown : track -> {}));
  }

  public static void main(String[] arguments) throws IOException {
    Scenario scenario = Scenario.loadFile(Path.of(arguments[0]), Long.valueOf(arguments[1]));
    new StreamLagBenchmark(scenario).printFigures();
  }

  private void printFigures() {
    long startMillis = scenario.warmupMillis();
    long faultMillis = startMillis + DURATION_MILLIS - FAULT_WINDOW_MILLIS;
    runUntil(startMillis);
    shownStepCount = 0;
    shownUpdateCount = 0;
    statedLagMillis.reset();
    long startBytes = downlinksById.get(radioId).getTransmittedBytes();
    runUntil(faultMillis);
    double bitCount = 8.0 * (downlinksById.get(radioId).getTransmittedBytes() - startBytes);
    System.out.printf(
        Locale.ROOT,
        "%s %d: %.2f wire bits, %.0f kbit/s, compacted %.3f, stated lag p50 %d p99 %d%n",
        scenario.name(),
        scenario.getSeed(),
        bitCount / shownUpdateCount,
        bitCount / (faultMillis - startMillis),
        1 - (double) shownStepCount / shownUpdateCount,
        statedLagMillis.getValueAtPercentile(50),
        statedLagMillis.getValueAtPercentile(99));
    pauseEndMillis = faultMillis + Long.getLong("pause_ms", 0);
    cluster.killPost(cluster.getRoleHolderId());
    runUntil(pauseEndMillis);
    while (hasUpdateBefore(pauseEndMillis - 1_000)) {
      runUntil(scheduler.getMillis() + 250);
    }
    System.out.println("  converged after " + (scheduler.getMillis() - pauseEndMillis) + " ms");
    runUntil(faultMillis + FAULT_WINDOW_MILLIS);
    while (hasUpdateBefore(faultMillis + FAULT_WINDOW_MILLIS)) {
      runUntil(scheduler.getMillis() + 1_000);
    }
    printDelays("steady", startMillis, faultMillis);
    printDelays("fault", faultMillis, faultMillis + FAULT_WINDOW_MILLIS);
    Delays late = new Delays();
    delaysByStart
        .subMap(faultMillis - 3_000, faultMillis + FAULT_WINDOW_MILLIS)
        .values()
        .forEach(late::addDelays);
    double seconds = (FAULT_WINDOW_MILLIS + 3_000) / 1000.0;
    System.out.printf(
        Locale.ROOT,
        "  seconds' worth of updates that the fault delays: submit over 1.7 s %.2f, over 2.7 s %.2f; saved over 2 s %.2f, over 3.5 s %.2f%n",
        seconds * getFractionAbove(late.fromSubmit, 1_700),
        seconds * getFractionAbove(late.fromSubmit, 2_700),
        seconds * getFractionAbove(late.fromSaved, 2_000),
        seconds * getFractionAbove(late.fromSaved, 3_500));
    printDelays("both", startMillis, faultMillis + FAULT_WINDOW_MILLIS);
    System.out.println(
        delaysByStart.headMap(faultMillis + FAULT_WINDOW_MILLIS).values().stream()
            .map(delays -> "" + delays.fromSubmit.getValueAtPercentile(99) / 100)
            .collect(Collectors.joining(" ", "  p99 of each 3 s, in 0.1 s: ", "")));
  }

  private static double getFractionAbove(Histogram delays, long limitMillis) {
    return 1 - delays.getPercentileAtOrBelowValue(limitMillis) / 100;
  }

  private boolean hasUpdateBefore(long endMillis) {
    return unshownUpdatesById.values().stream()
        .anyMatch(updates -> !updates.isEmpty() && updates.getFirst().submitMillis < endMillis);
  }

  private void printDelays(String name, long startMillis, long endMillis) {
    Delays sum = new Delays();
    delaysByStart.subMap(startMillis, endMillis).values().forEach(sum::addDelays);
    System.out.printf(
        Locale.ROOT,
        "  %-6s submit p50 %d p99 %d p99.5 %d p99.8 %d max %d, over 1.7 s %.2f%%; saved p99 %d max %d; watched p99 %d%n",
        name,
        sum.fromSubmit.getValueAtPercentile(50),
        sum.fromSubmit.getValueAtPercentile(99),
        sum.fromSubmit.getValueAtPercentile(99.5),
        sum.fromSubmit.getValueAtPercentile(99.8),
        sum.fromSubmit.getMaxValue(),
        100 - sum.fromSubmit.getPercentileAtOrBelowValue(1_700),
        sum.fromSaved.getValueAtPercentile(99),
        sum.fromSaved.getMaxValue(),
        sum.watchedFromSaved.getValueAtPercentile(99));
  }

  private void runUntil(long endMillis) {
    BenchmarkReplica relay = postsById.get(cluster.relayId);
    BenchmarkReplica radio = postsById.get(radioId);
    while (scheduler.getMillis() < endMillis) {
      while (generator.peekSubmitMillis() <= scheduler.getMillis()) {
        cluster.submitReport(generator.next());
      }
      cluster.sequenceBatches(POLL_INTERVAL_MILLIS, relay.dissemination.getLogs(), this::onUpdate);
      if (scheduler.getMillis() % OTHER_INTERVAL_MILLIS == 0) {
        sendOtherTraffic(relay, radioId, OTHER_BYTES_PER_SECOND);
        sendOtherTraffic(radio, cluster.relayId, UPLINK_BYTES_PER_SECOND);
        statedLagMillis.recordValue(radio.dissemination.getStatus().lagMillis());
      }
      if (scheduler.getMillis() >= pauseEndMillis) {
        relay.dissemination.runDueTasks();
      }
      relay.links.runDueTasks();
      radio.runDueTasks();
      scheduler.runForMillis(POLL_INTERVAL_MILLIS);
    }
  }

  private static void sendOtherTraffic(BenchmarkReplica sender, int peerId, int bytesPerSecond) {
    sender.links.sendMessage(
        peerId, Channel.REQUEST, new byte[bytesPerSecond * OTHER_INTERVAL_MILLIS / 1000]);
  }

  private void onUpdate(TrackState state, long submitMillis, long savedMillis) {
    unshownUpdatesById
        .computeIfAbsent(state.id(), unused -> new ArrayDeque<>(2))
        .add(new Update(state.version(), submitMillis, savedMillis));
  }

  private void onShown(TrackState shown) {
    ArrayDeque<Update> updates = unshownUpdatesById.get(shown.id());
    boolean isWatched = TrackFilter.matchesAny(filters, shown);
    long nowMillis = scheduler.getMillis();
    shownStepCount++;
    while (!updates.isEmpty() && updates.getFirst().version <= shown.version()) {
      Update update = updates.removeFirst();
      if (nowMillis < update.savedMillis) {
        throw new IllegalStateException(shown + " is shown before " + update + " is saved");
      }
      shownUpdateCount++;
      Delays delays =
          delaysByStart.computeIfAbsent(
              update.submitMillis - update.submitMillis % SERIES_INTERVAL_MILLIS,
              unused -> new Delays());
      delays.fromSubmit.recordValue(nowMillis - update.submitMillis);
      delays.fromSaved.recordValue(nowMillis - update.savedMillis);
      if (isWatched) {
        delays.watchedFromSaved.recordValue(nowMillis - update.savedMillis);
      }
    }
  }
}
