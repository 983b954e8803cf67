package org.trackpicture.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.simulator.ScaleBenchmark;
import org.trackpicture.lab.simulator.ScaleBenchmark.Figures;
import org.trackpicture.lab.simulator.ScaleBenchmark.Size;
import org.trackpicture.lab.simulator.ScaleChart;
import org.trackpicture.lab.simulator.ScaleChart.Column;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the figures of {@link ScaleBenchmark} as CSV, and optionally plots them. */
@Command(
    name = "simulate-scale",
    showDefaultValues = true,
    description =
        "Measure traffic, takeover time and memory against posts, tracks and rate, in the simulator.")
@SuppressWarnings("NullAway.Init")
final class LabSimulateScaleCommand implements Callable<Integer> {
  private static final Size BRIGADE = new Size(24, 60_000, 20_000);

  @Spec private CommandSpec spec;

  @Option(
      names = "--posts",
      paramLabel = "N",
      split = ",",
      description = "Roster sizes, without load.")
  private List<Integer> postCounts = List.of(24, 96);

  @Option(
      names = "--tracks",
      paramLabel = "N",
      split = ",",
      description = "Track counts, for 24 posts at 20,000 reports/s.")
  private List<Integer> trackCounts = List.of();

  @Option(
      names = "--rates",
      paramLabel = "N",
      split = ",",
      description = "Reports per second, for 24 posts with 60,000 tracks.")
  private List<Integer> rates = List.of();

  @Option(names = "--voters", paramLabel = "N", description = "The most voters among --posts.")
  private int maxVoterCount = 1000;

  @Option(names = "--seed", paramLabel = "N", description = "The seed of the load and the losses.")
  private long seed = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Simultaneous simulations.")
  private int threadCount = 1;

  @Option(names = "--svg", paramLabel = "FILE", description = "Write a plot to this file.")
  private @Nullable Path svgFile;

  @Override
  public Integer call() throws IOException {
    postCounts.forEach(count -> OptionRanges.requireRange(spec, "--posts", count, 3, 1000));
    trackCounts.forEach(
        count -> OptionRanges.requireRange(spec, "--tracks", count, 1000, 1_000_000));
    rates.forEach(rate -> OptionRanges.requireRange(spec, "--rates", rate, 1000, 1_000_000));
    OptionRanges.requireRange(spec, "--voters", maxVoterCount, 3, 1000);
    OptionRanges.requireRange(spec, "--threads", threadCount, 1, 256);
    List<Size> byPosts = postCounts.stream().map(count -> new Size(count, 0, 0)).toList();
    List<Size> byTracks =
        trackCounts.stream()
            .map(count -> new Size(BRIGADE.postCount(), count, BRIGADE.reportsPerSecond()))
            .toList();
    List<Size> byRate =
        rates.stream()
            .map(rate -> new Size(BRIGADE.postCount(), BRIGADE.trackCount(), rate))
            .toList();
    Map<Size, Figures> figures =
        measureFigures(
            Stream.of(byPosts, byTracks, byRate).flatMap(List::stream).distinct().toList());
    if (svgFile != null) {
      Files.writeString(
          svgFile,
          ScaleChart.formatSvg(
              List.of(
                  new Column(
                      "Posts, without load",
                      Size::postCount,
                      byPosts.stream().map(figures::get).toList()),
                  new Column(
                      "Tracks", Size::trackCount, byTracks.stream().map(figures::get).toList()),
                  new Column(
                      "Reports/s",
                      Size::reportsPerSecond,
                      byRate.stream().map(figures::get).toList()))));
    }
    return 0;
  }

  /** Prints the rows of each batch of simultaneous runs as soon as it ends. */
  private Map<Size, Figures> measureFigures(List<Size> sizes) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(
        "posts,tracks,reports_per_s,shards,start_ms,radio_down_kbps,radio_up_kbps,satellite_down_kbps,cpu_ms_per_s,takeover_ms,takeover_radio_down_kbps,takeover_radio_up_kbps,takeover_satellite_down_kbps,satellite_heap_mib,radio_heap_mib");
    Map<Size, Figures> figuresBySize = new LinkedHashMap<>();
    for (int index = 0; index < sizes.size(); index += threadCount) {
      List<Size> batch = sizes.subList(index, Math.min(sizes.size(), index + threadCount));
      for (Figures figures : ScaleBenchmark.measureFigures(batch, maxVoterCount, seed)) {
        output.println(formatFigures(figures));
        figuresBySize.put(figures.size(), figures);
      }
    }
    return figuresBySize;
  }

  private static String formatFigures(Figures figures) {
    return String.format(
        Locale.ROOT,
        "%d,%d,%d,%d,%d,%s,%.1f,%d,%s,%.1f,%.1f",
        figures.size().postCount(),
        figures.size().trackCount(),
        figures.size().reportsPerSecond(),
        figures.shardCount(),
        figures.startMillis(),
        formatRates(figures.steadyRates()),
        figures.processorMillisPerSecond(),
        figures.takeoverMillis(),
        formatRates(figures.takeoverRates()),
        figures.retainedHeap().satelliteMib(),
        figures.retainedHeap().radioMib());
  }

  private static String formatRates(ScaleBenchmark.LinkRates rates) {
    return String.format(
        Locale.ROOT,
        "%.1f,%.1f,%.1f",
        rates.radioDownKbps(),
        rates.radioUpKbps(),
        rates.satelliteDownKbps());
  }
}
