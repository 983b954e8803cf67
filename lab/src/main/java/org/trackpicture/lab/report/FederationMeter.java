package org.trackpicture.lab.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.analysis.Analysis;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LabJson;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.load.Border;
import org.trackpicture.lab.scenario.FederationSettings;
import org.trackpicture.lab.scenario.Figure;
import org.trackpicture.lab.scenario.Scenario;

/**
 * Measures how long a report in a {@link Border} takes to the fast posts of the neighbouring
 * cluster, for every tenth aircraft. Its clock stops when a measured console shows that observation
 * or a later one. A report counts unless the neighbour's own sensor covers the aircraft too.
 */
public final class FederationMeter {
  private static final int SAMPLING = 10;

  /** The reports of the load's last seconds can lack a later one. */
  private static final int TAIL_MILLIS = 10_000;

  /** A failover is measured with the reports of this time after the kill. */
  private static final int FAILOVER_WINDOW_MILLIS = 1_000;

  private record Key(int cluster, int postIndex, String trackId) {}

  /** The times are since the start of the run. */
  private record Sample(long submitMillis, long shownMillis) {}

  private final FederatedWorkloads workloads;

  /** Each has the observation time and the time at which it was shown, in turns. */
  private final Map<Key, long[]> timesByKey = new HashMap<>();

  private final Map<String, Double> figures = new LinkedHashMap<>();

  public FederationMeter(FederatedWorkloads workloads) {
    this.workloads = workloads;
  }

  /** Analyzes the history of the cluster with {@code clusterIndex}. */
  public interface ClusterAnalyzer {
    Analysis analyzeCluster(int clusterIndex) throws IOException;
  }

  /** Checks the {@code history} in each cluster's subdirectory of {@code outputDirectory}. */
  public boolean writeResults(Path outputDirectory, Consumer<String> output) throws IOException {
    return writeResults(
        cluster ->
            Analysis.analyzeHistory(
                History.loadHistory(
                    List.of(
                        outputDirectory
                            .resolve(FederationSettings.getClusterName(cluster))
                            .resolve("history")),
                    List.of()),
                0),
        outputDirectory,
        output);
  }

  /**
   * Writes each cluster's files to its subdirectory. The {@code result.json} of {@code
   * outputDirectory} has the federation's figures, and the greatest of the clusters' figures.
   * Returns whether a promise was violated.
   */
  public boolean writeResults(
      ClusterAnalyzer analyzer, Path outputDirectory, Consumer<String> output) throws IOException {
    boolean hasViolations = false;
    Map<String, @Nullable Object> contents = new LinkedHashMap<>();
    contents.put("scenario", workloads.getScenario(0).name());
    contents.put("seed", workloads.getScenario(0).getSeed());
    contents.put("cluster_count", workloads.clusters().size());
    Map<String, Double> maximums = new LinkedHashMap<>();
    for (int cluster = 0; cluster < workloads.clusters().size(); cluster++) {
      Path directory = outputDirectory.resolve(FederationSettings.getClusterName(cluster));
      Analysis analysis = analyzer.analyzeCluster(cluster);
      for (Event.BorderTrackShown shown :
          analysis.history().getEvents(Event.BorderTrackShown.class)) {
        timesByKey.put(new Key(cluster, shown.postIndex(), shown.trackId()), shown.timesMillis());
      }
      RunResult result = new RunResult(analysis);
      result.writeFiles(Files.createDirectories(directory));
      output.accept("Cluster " + directory.getFileName() + "\n" + result.formatSummary() + "\n");
      hasViolations |= result.hasViolations();
      for (Figure figure : Figure.values()) {
        maximums.merge(figure.getKey(), result.getFigure(figure), FederationMeter::selectGreater);
      }
    }
    computeFigures();
    figures.forEach(
        (key, value) -> {
          Double target = workloads.settings().targets().get(key);
          String verdict =
              target == null
                  ? ""
                  : "target "
                      + RunResult.roundFigure(target)
                      + ": "
                      + (value.isNaN() ? "not measured" : value <= target ? "met" : "MISSED");
          output.accept(
              String.format("%-40s %12s  %s", key, RunResult.roundFigure(value), verdict)
                  .stripTrailing());
        });
    maximums.putAll(figures);
    maximums.forEach((key, value) -> contents.put(key, RunResult.roundFigure(value)));
    Files.writeString(outputDirectory.resolve("result.json"), LabJson.formatValue(contents));
    return hasViolations;
  }

  private static double selectGreater(double first, double second) {
    return Double.isNaN(first) || second > first ? second : first;
  }

  private void computeFigures() {
    addFigures(List.of(), List.of());
    if (!workloads.settings().isConnected()) {
      return;
    }
    for (Border border : workloads.borders()) {
      List<Long> killTimes =
          Stream.concat(
                  findGatewayKills(border.westCluster()), findGatewayKills(border.eastCluster()))
              .toList();
      for (int receiver : List.of(border.westCluster(), border.eastCluster())) {
        for (int postIndex : findMeasuredPosts(receiver)) {
          addFigures(collectSamples(border, receiver, postIndex), killTimes);
        }
      }
    }
  }

  /** The percentiles omit the separation and the convergence after it. */
  private void addFigures(List<Sample> samples, List<Long> killTimes) {
    long startMillis = workloads.getSeparationStartMillis();
    long endMillis = workloads.getSeparationEndMillis();
    double convergeMillis =
        samples.stream()
            .filter(
                sample -> startMillis <= sample.submitMillis() && sample.submitMillis() < endMillis)
            .mapToDouble(sample -> sample.shownMillis() - endMillis)
            .max()
            .orElse(Double.NaN);
    long[] latencies =
        samples.stream()
            .filter(
                sample ->
                    startMillis == endMillis
                        || (sample.shownMillis() < startMillis
                            || sample.submitMillis() < startMillis - TAIL_MILLIS)
                        || sample.submitMillis() > endMillis + convergeMillis)
            .mapToLong(sample -> sample.shownMillis() - sample.submitMillis())
            .sorted()
            .toArray();
    addFigure("federated_submit_to_shown_p50_ms", getQuantile(latencies, 0.5));
    addFigure(FederationSettings.SUBMIT_TO_SHOWN_P99_KEY, getQuantile(latencies, 0.99));
    addFigure("federated_submit_to_shown_max_ms", getQuantile(latencies, 1));
    addFigure(FederationSettings.CONVERGE_KEY, convergeMillis);
    addFigure(FederationSettings.FAILOVER_KEY, Double.NaN);
    for (long killMillis : killTimes) {
      long[] delays =
          samples.stream()
              .filter(
                  sample ->
                      killMillis <= sample.submitMillis()
                          && sample.submitMillis() < killMillis + FAILOVER_WINDOW_MILLIS)
              .mapToLong(sample -> sample.shownMillis() - killMillis)
              .sorted()
              .toArray();
      addFigure(FederationSettings.FAILOVER_KEY, getQuantile(delays, 0.5));
    }
  }

  private void addFigure(String key, double value) {
    figures.merge(key, value, FederationMeter::selectGreater);
  }

  private static double getQuantile(long[] sortedValues, double quantile) {
    return sortedValues.length == 0
        ? Double.NaN
        : sortedValues[(int) Math.ceil(quantile * sortedValues.length) - 1];
  }

  private List<Sample> collectSamples(Border border, int receiver, int postIndex) {
    int sender = border.getNeighbour(receiver);
    Scenario scenario = workloads.getScenario(receiver);
    int unitMillis = scenario.lab().precision().millisPerTimeUnit;
    List<Sample> samples = new ArrayList<>();
    for (int object = 0; object < border.getObjectCount(); object += SAMPLING) {
      String id = border.getTrackId(object);
      String shownId =
          id.startsWith(Border.ID_PART) ? FederationSettings.getClusterName(sender) + ":" + id : id;
      long[] times = timesByKey.getOrDefault(new Key(receiver, postIndex, shownId), new long[0]);
      int index = 0;
      for (long scan = 0; border.staysInArea(object); scan++) {
        long submitMillis = border.getScanMillis(sender, object, scan);
        if (submitMillis > scenario.getLoadMillis() - TAIL_MILLIS) {
          break;
        }
        while (index < times.length && times[index] <= submitMillis - unitMillis) {
          index += 2;
        }
        if (submitMillis >= scenario.warmupMillis()
            && border.isCovered(sender, object, submitMillis)
            && !border.isCovered(receiver, object, submitMillis)) {
          samples.add(
              new Sample(
                  submitMillis,
                  index < times.length
                      ? times[index + 1]
                      : scenario.getLoadMillis() + Limits.CONVERGENCE_MILLIS));
        }
      }
    }
    return samples;
  }

  /** Returns the fast posts that have a measured console, and that no listed fault names. */
  private List<Integer> findMeasuredPosts(int cluster) {
    Scenario scenario = workloads.getScenario(cluster);
    return FederatedWorkloads.getFastPostIndexes(scenario).stream()
        .filter(
            index ->
                timesByKey.keySet().stream()
                    .anyMatch(key -> key.cluster() == cluster && key.postIndex() == index))
        .filter(
            index ->
                scenario.faults().stream()
                    .noneMatch(
                        fault ->
                            fault
                                .fault()
                                .getPosts()
                                .contains(scenario.lab().getPostNames().get(index))))
        .toList();
  }

  /** The first of the fastest posts both imports and exports until it fails. */
  private Stream<Long> findGatewayKills(int cluster) {
    Scenario scenario = workloads.getScenario(cluster);
    String gateway =
        Collections.max(scenario.lab().posts(), Comparator.comparingInt(LabPost::getLinkKbps))
            .name();
    return scenario.faults().stream()
        .filter(
            fault ->
                fault.fault().action() == Fault.Action.KILL
                    && fault.fault().getPosts().contains(gateway))
        .map(fault -> scenario.warmupMillis() + fault.atMillis());
  }
}
