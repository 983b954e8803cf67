package org.trackpicture.lab.report;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.analysis.Analysis;
import org.trackpicture.lab.analysis.FaultImpact;
import org.trackpicture.lab.analysis.FigureCalculator;
import org.trackpicture.lab.analysis.RoleMove;
import org.trackpicture.lab.analysis.TimeTable;
import org.trackpicture.lab.cluster.LabJson;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.scenario.Figure;

/** The flat contents of {@code result.json}, and the summary that a run prints. */
public final class RunResult {
  private static final MathContext PRECISION = new MathContext(4);

  private static final int OVERLOAD_DELAY_MILLIS = 1000;

  final Analysis analysis;
  final Map<String, @Nullable Object> settings = new LinkedHashMap<>();
  final Map<String, @Nullable Number> figures = new LinkedHashMap<>();

  public RunResult(Analysis analysis) {
    this.analysis = analysis;
    HistoryHeader.Run run = analysis.history().run();
    settings.put("scenario", run.scenario());
    settings.put("seed", run.seed());
    settings.put("scale", run.scale());
    settings.put("trace", run.traceFile());
    settings.put("started_at", run.startMillis());
    settings.put("warmup_s", run.warmupMillis() / 1000.0);
    settings.put("duration_s", run.durationMillis() / 1000.0);
    settings.put("history_sampling", run.sampling());
    settings.put("history_complete", analysis.history().isComplete());
    settings.put("post_count", run.lab().posts().size());
    settings.put("agent_count", analysis.history().parts().size());
    settings.put(
        "agent_processor_count",
        analysis.history().parts().stream().mapToInt(part -> part.header().processorCount()).sum());
    FigureCalculator calculator = new FigureCalculator(analysis);
    for (Figure figure : Figure.values()) {
      figures.put(figure.getKey(), roundFigure(calculator.calculateFigure(figure)));
    }
  }

  /** Returns NaN if {@code figure} does not apply. */
  public double getFigure(Figure figure) {
    Number value = figures.get(figure.getKey());
    return value == null ? Double.NaN : value.doubleValue();
  }

  public boolean hasViolations() {
    return analysis.violations().getCount() > 0;
  }

  public Set<ViolationKind> getViolationKinds() {
    return analysis.violations().getCountsByKind().keySet();
  }

  /** Writes {@code result.json}, {@code report.html} and {@code time.md}. */
  public void writeFiles(Path directory) throws IOException {
    Map<String, @Nullable Object> contents = new LinkedHashMap<>(settings);
    contents.putAll(figures);
    Map<ViolationKind, Long> violationCounts = analysis.violations().getCountsByKind();
    for (ViolationKind kind : ViolationKind.values()) {
      contents.put(
          "violation_count_" + kind.name().toLowerCase(Locale.ROOT),
          violationCounts.getOrDefault(kind, 0L));
    }
    int faultNumber = 0;
    for (FaultImpact impact : analysis.faultImpacts()) {
      String prefix = "fault_" + ++faultNumber + "_";
      describeImpact(impact).forEach((key, value) -> contents.put(prefix + key, value));
    }
    Files.writeString(directory.resolve("result.json"), LabJson.formatValue(contents));
    Files.writeString(directory.resolve("report.html"), new HtmlReport(this).formatHtml());
    Files.writeString(directory.resolve("time.md"), TimeTable.formatTables(analysis));
  }

  public String formatSummary() {
    StringBuilder text = new StringBuilder();
    figures.forEach(
        (key, value) -> {
          if (value != null || !describeTarget(key).isEmpty()) {
            text.append(
                    String.format("%-40s %12s  %s", key, value, describeTarget(key))
                        .stripTrailing())
                .append('\n');
          }
        });
    analysis
        .faultImpacts()
        .forEach(impact -> text.append("fault ").append(describeImpact(impact)).append('\n'));
    analysis.falseTakeovers().stream()
        .limit(10)
        .forEach(description -> text.append("false takeover at ").append(description).append('\n'));
    analysis.roleMoves().stream()
        .filter(RoleMove::steady)
        .limit(10)
        .forEach(move -> text.append("role move without a fault at ").append(move).append('\n'));
    analysis.violations().getExcusedStalls().stream()
        .limit(10)
        .forEach(stall -> text.append("excused stall: ").append(stall).append('\n'));
    analysis
        .violations()
        .getExamples()
        .forEach(example -> text.append("violation at ").append(example).append('\n'));
    for (Figure figure : List.of(Figure.SUBMIT_DELAY_MAX_MS, Figure.CONSOLE_DELAY_MAX_MS)) {
      Number delayMillis = figures.get(figure.getKey());
      if (delayMillis != null && delayMillis.longValue() > OVERLOAD_DELAY_MILLIS) {
        text.append(
            "warning: the agent fell behind (%s is %s); if the machine was overloaded, lower --scale\n"
                .formatted(figure.getKey(), delayMillis));
      }
    }
    return text.append(
            hasViolations()
                ? "FAILED: " + analysis.violations().getCountsByKind()
                : "No promise was violated.")
        .toString();
  }

  static Map<String, @Nullable Object> describeImpact(FaultImpact impact) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    values.put("at_s", impact.fault().atMillis() / 1000.0);
    values.put("action", impact.fault().fault());
    values.put("satellite_p99_ms", roundFigure(impact.satelliteP99Millis()));
    values.put("radio_p99_ms", roundFigure(impact.radioP99Millis()));
    values.put("stall_max_ms", impact.stallMillis());
    values.put("failed_fraction", roundFigure(impact.failedFraction()));
    values.put("urgent_failed_fraction", roundFigure(impact.urgentFailedFraction()));
    return values;
  }

  /** Returns an empty string if the scenario sets no target for {@code key}. */
  String describeTarget(String key) {
    Double target = analysis.history().run().targets().get(key);
    Number value = figures.get(key);
    if (target == null) {
      return "";
    }
    return "target "
        + roundFigure(target)
        + ": "
        + (value == null ? "not measured" : value.doubleValue() <= target ? "met" : "MISSED");
  }

  /** Keeps whole numbers exact, and other numbers to four digits. NaN becomes null. */
  static @Nullable Number roundFigure(double value) {
    if (!Double.isFinite(value)) {
      return null;
    }
    if (value == Math.rint(value)) {
      return Math.round(value);
    }
    return new BigDecimal(
        BigDecimal.valueOf(value).round(PRECISION).stripTrailingZeros().toPlainString());
  }
}
