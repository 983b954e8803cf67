package org.trackpicture.lab.agent;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.load.LoadMix;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.load.ReportGenerator;
import org.trackpicture.lab.scenario.Scenario;

/**
 * A scenario with its source of reports.
 *
 * @param traceFile null for the scenario's synthetic load
 * @param reportsPerSecond the mean rate over all posts
 * @param borderLoads the endless reports in a federated cluster's borders, each in order of time
 */
public record Workload(
    Scenario scenario,
    @Nullable Path traceFile,
    double reportsPerSecond,
    List<Supplier<Stream<LoadReport>>> borderLoads) {
  public Workload(Scenario scenario, @Nullable Path traceFile, double reportsPerSecond) {
    this(scenario, traceFile, reportsPerSecond, List.of());
  }

  public static Workload createSynthetic(Scenario scenario) {
    return new Workload(scenario, null, scenario.load().reportsPerSecond());
  }

  /**
   * Validates the whole trace. The run lasts as long as the trace, of which at most a quarter is
   * warm-up.
   */
  public static Workload createFromTrace(Scenario scenario, Path traceFile) throws IOException {
    java.util.LongSummaryStatistics times;
    try (Stream<LoadReport> reports =
        new Workload(scenario, traceFile, 0).openReports(postIndex -> true)) {
      times = reports.mapToLong(LoadReport::submitMillis).summaryStatistics();
    }
    if (times.getCount() == 0) {
      throw new LabException(traceFile + " has no reports");
    }
    long loadMillis = times.getMax() + 1;
    long warmupMillis = Math.min(scenario.warmupMillis(), loadMillis / 4);
    return new Workload(
        scenario.withTimes(warmupMillis, loadMillis - warmupMillis),
        traceFile,
        1000.0 * times.getCount() / loadMillis);
  }

  public Workload withScenario(Scenario newScenario) {
    return new Workload(newScenario, traceFile, reportsPerSecond, borderLoads);
  }

  /** Returns whether the sensors send a report that is in doubt again. */
  public boolean retriesReports() {
    return scenario.load().mix() != LoadMix.BRIGADE;
  }

  public List<ConsolePlanner.Plan> planConsoles() throws IOException {
    try (Stream<LoadReport> reports = openOwnReports(postIndex -> true)) {
      return ConsolePlanner.planConsoles(scenario, reports.iterator());
    }
  }

  /** Ignores {@code sampling} for a multi-sensor load, whose checks need every id of an object. */
  public HistoryHeader.Run describeRun(long startMillis, int sampling, List<String> shardHomes) {
    boolean hasObjects = traceFile == null && scenario.load().mix() == LoadMix.MULTI_SENSOR;
    return new HistoryHeader.Run(
        scenario.name(),
        scenario.getSeed(),
        scenario.scale(),
        traceFile == null ? null : traceFile.getFileName().toString(),
        startMillis,
        (int) scenario.warmupMillis(),
        (int) scenario.durationMillis(),
        hasObjects ? 1 : sampling,
        scenario.lab(),
        shardHomes,
        scenario.targets(),
        hasObjects ? scenario.load().trackCount() : 0);
  }

  /**
   * Streams the selected posts' reports in order of time. A scale below 1 selects a share of a
   * trace's tracks.
   */
  public Stream<LoadReport> openReports(IntPredicate postFilter) throws IOException {
    Stream<LoadReport> reports = openOwnReports(postFilter);
    for (Supplier<Stream<LoadReport>> border : borderLoads) {
      // Only fast posts report in a border, so the search for a radio's first report would not end.
      if (FederatedWorkloads.getFastPostIndexes(scenario).stream().noneMatch(postFilter::test)) {
        break;
      }
      reports =
          mergeReports(
              reports.iterator(),
              border.get().filter(report -> postFilter.test(report.postIndex())).iterator());
    }
    return reports;
  }

  /** Both inputs are endless. */
  private static Stream<LoadReport> mergeReports(
      Iterator<LoadReport> first, Iterator<LoadReport> second) {
    LoadReport[] heads = {first.next(), second.next()};
    return Stream.generate(
        () -> {
          int index = heads[0].submitMillis() <= heads[1].submitMillis() ? 0 : 1;
          LoadReport report = heads[index];
          heads[index] = (index == 0 ? first : second).next();
          return report;
        });
  }

  private Stream<LoadReport> openOwnReports(IntPredicate postFilter) throws IOException {
    if (traceFile == null) {
      // A brigade load's tracks appear during the first half of the warm-up.
      long rampMillis = scenario.load().mix() == LoadMix.BRIGADE ? scenario.warmupMillis() / 2 : 0;
      return toStream(new ReportGenerator(scenario.load(), postFilter))
          .filter(
              report ->
                  report.submitMillis() >= rampMillis
                      || report.submitMillis() >= getQuantile(report) * rampMillis);
    }
    TraceReader reader = new TraceReader(traceFile, scenario.lab().getPostNames());
    return toStream(reader)
        .filter(
            report -> postFilter.test(report.postIndex()) && getQuantile(report) < scenario.scale())
        .onClose(
            () -> {
              try {
                reader.close();
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            });
  }

  /** Maps the report's track uniformly to [0, 1), independently of its shard. */
  private static double getQuantile(LoadReport report) {
    return (Hashes.mixBits(report.trackId().hashCode()) >>> 11) * 0x1p-53;
  }

  private static Stream<LoadReport> toStream(Iterator<LoadReport> reports) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(reports, Spliterator.ORDERED), false);
  }
}
