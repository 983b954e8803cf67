package org.trackpicture.lab.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.analysis.Analysis;
import org.trackpicture.lab.analysis.ConsoleResult;
import org.trackpicture.lab.analysis.Convergence;
import org.trackpicture.lab.analysis.FigureCalculator;
import org.trackpicture.lab.analysis.PostUsage;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.Outcome;

/** One self-contained page with a run's verdict, figures, plots and per-post details. */
final class HtmlReport {
  private static final String STYLE =
      """
      body { font: 14px system-ui, sans-serif; color: #1c2430; max-width: 1320px; margin: 24px auto; padding: 0 16px }
      table { border-collapse: collapse } th { text-align: left }
      th, td { padding: 3px 12px; border-bottom: 1px solid #dde2e8; overflow-wrap: break-word }
      .number { text-align: right; font-variant-numeric: tabular-nums; white-space: nowrap }
      .plots { display: grid; grid-template-columns: repeat(auto-fit, minmax(520px, 1fr)); gap: 16px }
      figure { margin: 0 } text { font-size: 11px; fill: #556 } .grid { stroke: #e4e8ee }
      .fault { stroke: #889; stroke-dasharray: 4 3 } .series { fill: none; stroke-width: 1.3; opacity: 0.8 }
      """;
  private static final String SATELLITE_COLOUR = "#0072b2";
  private static final String RADIO_COLOUR = "#d55e00";
  private static final List<String> OUTCOME_COLOURS =
      List.of("#009e73", "#56b4e9", "#d55e00", "#e69f00", "#cc79a7", "#000000");

  private final RunResult result;
  private final Analysis analysis;
  private final HistoryHeader.Run run;
  private final List<Event.FaultApplied> faults;
  private final int secondCount;

  HtmlReport(RunResult result) {
    this.result = result;
    analysis = result.analysis;
    run = analysis.history().run();
    faults = analysis.history().getEvents(Event.FaultApplied.class);
    secondCount = run.getLoadEndMillis() / 1000 + 1;
  }

  String formatHtml() {
    String title =
        Html.escapeText(
            run.scenario()
                + ": "
                + (result.hasViolations()
                    ? analysis.violations().getCount() + " violations"
                    : "no violation"));
    String settings =
        result.settings.entrySet().stream()
            .filter(entry -> entry.getValue() != null)
            .map(entry -> entry.getKey() + " " + entry.getValue())
            .collect(Collectors.joining(", "));
    return "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><title>"
        + title
        + "</title><style>\n"
        + STYLE
        + "</style>\n<h1>"
        + title
        + "</h1>\n<p>"
        + Html.escapeText(settings)
        + "</p>\n"
        + Html.formatTable(
            "Violations by kind",
            List.of("Kind", "Count"),
            analysis.violations().getCountsByKind().entrySet().stream()
                .map(entry -> createRow(entry.getKey(), entry.getValue()))
                .toList())
        + Html.formatTable(
            "Violations",
            List.of("Earliest examples"),
            analysis.violations().getExamples().stream().map(List::of).toList())
        + Html.formatTable(
            "Stalls of over 5 s that are no violation",
            List.of("Stall and reason"),
            analysis.violations().getExcusedStalls().stream().map(List::of).toList())
        + formatFigures("Targets", key -> !result.describeTarget(key).isEmpty())
        + "<h2>Plots</h2><p>Dashed lines mark faults. The warm-up is included.</p><div class=\"plots\">\n"
        + formatPlots()
        + "</div>\n"
        + formatEvents()
        + formatPosts()
        + formatFigures("All figures", key -> true)
        + "</html>\n";
  }

  private String formatFigures(String title, Predicate<String> keyFilter) {
    return Html.formatTable(
        title,
        List.of("Figure", "Value", "Target"),
        result.figures.keySet().stream()
            .filter(keyFilter)
            .map(key -> createRow(key, result.figures.get(key), result.describeTarget(key)))
            .toList());
  }

  private String formatPlots() {
    LineChart results = new LineChart("Results per second", secondCount, faults);
    for (Outcome outcome : Outcome.values()) {
      String name = outcome.name().toLowerCase(Locale.ROOT);
      results.addSeries(
          name,
          OUTCOME_COLOURS.get(outcome.ordinal()),
          name,
          Arrays.stream(analysis.results().getCountsBySecond(outcome)).asDoubleStream().toArray());
    }
    StringBuilder plots = new StringBuilder();
    for (boolean radio : new boolean[] {false, true}) {
      LineChart latency =
          new LineChart("Saved to shown, p99 by second of saving (ms)", secondCount, faults);
      analysis.consoles().stream()
          .filter(console -> run.hasRadioLink(console.console().postIndex()) == radio)
          .forEach(
              console ->
                  addPostSeries(latency, console.console().postIndex(), console.p99BySecond()));
      plots.append(latency.formatSvg());
    }
    for (boolean radio : new boolean[] {false, true}) {
      plots.append(
          formatUsagePlot(
              "Link, received (kbit/s)",
              postIndex -> run.hasRadioLink(postIndex) == radio,
              step -> 8.0 * step.receivedBytes() / step.getLengthMillis()));
    }
    return plots
        + formatUsagePlot(
            "Link, sent (kbit/s)",
            postIndex -> true,
            step -> 8.0 * step.sentBytes() / step.getLengthMillis())
        + results.formatSvg()
        + formatUsagePlot(
            "Processor (cores)",
            postIndex -> true,
            step -> (double) step.cpuMillis() / step.getLengthMillis())
        + formatUsagePlot(
            "Resident memory (MiB)", postIndex -> true, step -> step.residentKib() / 1024.0);
  }

  private String formatUsagePlot(
      String title, IntPredicate postFilter, ToDoubleFunction<PostUsage.Step> measure) {
    LineChart chart = new LineChart(title, secondCount, faults);
    IntStream.range(0, analysis.usageByPost().size())
        .filter(postFilter)
        .forEach(
            postIndex -> {
              double[] values = new double[secondCount];
              Arrays.fill(values, Double.NaN);
              for (PostUsage.Step step : analysis.usageByPost().get(postIndex).getSteps()) {
                int second = Math.round(step.startMillis() / 1000f);
                if (second >= 0 && second < secondCount) {
                  values[second] = measure.applyAsDouble(step);
                }
              }
              addPostSeries(chart, postIndex, values);
            });
    return chart.formatSvg();
  }

  private void addPostSeries(LineChart chart, int postIndex, double[] values) {
    boolean radio = run.hasRadioLink(postIndex);
    chart.addSeries(
        radio ? "radio posts" : "satellite posts",
        radio ? RADIO_COLOUR : SATELLITE_COLOUR,
        run.getPostName(postIndex),
        values);
  }

  private String formatEvents() {
    return Html.formatTable(
            "Faults, and the reports of healthy posts in the next 30 s",
            List.of(
                "Time (s)",
                "Fault",
                "Submit to shown p99, satellite (ms)",
                "Radio (ms)",
                "Longest stall (ms)",
                "Failed fraction",
                "Failed fraction of alerts and decisions"),
            analysis.faultImpacts().stream()
                .map(impact -> createRow(RunResult.describeImpact(impact).values().toArray()))
                .toList())
        + Html.formatTable(
            "Takeovers",
            List.of(
                "Time (s)",
                "Fault",
                "Lost role",
                "Single loss",
                "Shards",
                "Slowest shard",
                "Until its next save (ms)"),
            analysis.takeovers().stream()
                .map(
                    takeover ->
                        createRow(
                            takeover.atMillis() / 1000.0,
                            takeover.fault(),
                            takeover.ownerLost() ? "owner" : "standby",
                            takeover.singleLoss(),
                            takeover.shardCount(),
                            takeover.slowestShard(),
                            takeover.durationMillis()))
                .toList())
        + Html.formatTable(
            "False takeovers",
            List.of("Epoch change"),
            analysis.falseTakeovers().stream().map(List::of).toList());
  }

  private String formatPosts() {
    return Html.formatTable(
        "Posts",
        List.of(
            "Post",
            "Saved to shown p50 (ms)",
            "p99",
            "max",
            "Submit to shown p99 (ms)",
            "Compacted",
            "Convergence (ms)",
            "Received (kbit/s)",
            "Sent (kbit/s)",
            "Bits per update",
            "Cores",
            "MiB"),
        IntStream.range(0, analysis.usageByPost().size()).mapToObj(this::createPostRow).toList());
  }

  private List<@Nullable Object> createPostRow(int postIndex) {
    PostUsage usage = analysis.usageByPost().get(postIndex);
    List<ToDoubleFunction<ConsoleResult>> consoleMeasures =
        List.of(
            console -> FigureCalculator.getPercentile(console.savedToShown(), 50),
            console -> FigureCalculator.getPercentile(console.savedToShown(), 99),
            console -> FigureCalculator.getPercentile(console.savedToShown(), 100),
            console -> FigureCalculator.getPercentile(console.submitToShown(), 99),
            ConsoleResult::compactedFraction,
            console ->
                console.convergences().stream()
                    .mapToDouble(Convergence::durationMillis)
                    .max()
                    .orElse(Double.NaN));
    List<@Nullable Object> row = new ArrayList<>(List.of(run.getPostName(postIndex)));
    for (ToDoubleFunction<ConsoleResult> measure : consoleMeasures) {
      row.add(
          RunResult.roundFigure(
              analysis.consoles().stream()
                  .filter(console -> console.console().postIndex() == postIndex)
                  .mapToDouble(measure)
                  .filter(Double::isFinite)
                  .max()
                  .orElse(Double.NaN)));
    }
    for (double value :
        new double[] {
          usage.getMeanKbps(PostUsage.Step::receivedBytes),
          usage.getMeanKbps(PostUsage.Step::sentBytes),
          analysis.getWireBitsPerUpdate(postIndex),
          usage.getCpuCores(),
          usage.getMaxResidentMib()
        }) {
      row.add(RunResult.roundFigure(value));
    }
    return row;
  }

  private static List<@Nullable Object> createRow(@Nullable Object... cells) {
    return Arrays.asList(cells);
  }
}
