package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.trackpicture.lab.simulator.ScaleBenchmark.Figures;
import org.trackpicture.lab.simulator.ScaleBenchmark.Size;
import org.trackpicture.lab.simulator.SvgChart.Axis;
import org.trackpicture.lab.simulator.SvgChart.Series;

/** Plots the figures of {@link ScaleBenchmark}, with one column for each quantity that grows. */
public final class ScaleChart {
  private static final Axis RATE_AXIS =
      new Axis("Busiest downlink, kbit/s", List.of(1L, 10L, 100L, 1_000L, 10_000L, 100_000L), true);
  private static final Axis TAKEOVER_AXIS =
      new Axis(
          "Loss of a post to the next save, ms",
          List.of(0L, 2_000L, 4_000L, 6_000L, 8_000L),
          false);
  private static final Axis PROCESSOR_AXIS =
      new Axis("Simulator CPU per post, ms/s", List.of(1L, 10L, 100L, 1_000L), true);
  private static final Axis HEAP_AXIS =
      new Axis("Retained heap per post, MiB", List.of(1L, 10L, 100L, 1_000L), true);

  /** The runs in which only the quantity {@code getValue} varies. */
  public record Column(String label, ToLongFunction<Size> getValue, List<Figures> runs) {
    private Series createSeries(String name, String color, ToDoubleFunction<Figures> getFigure) {
      SortedMap<Long, Double> yByX = new TreeMap<>();
      runs.forEach(run -> yByX.put(getValue.applyAsLong(run.size()), getFigure.applyAsDouble(run)));
      return new Series(name, color, false, yByX);
    }
  }

  private ScaleChart() {}

  /** Plots those of {@code columns} that have runs. */
  public static String formatSvg(List<Column> columns) {
    SvgChart chart = new SvgChart(240, 150);
    int index = 0;
    for (Column column : columns) {
      if (!column.runs().isEmpty()) {
        addColumn(chart, index++, column);
      }
    }
    return chart.formatSvg();
  }

  private static void addColumn(SvgChart chart, int index, Column column) {
    Series takeover = column.createSeries("", "black", run -> (double) run.takeoverMillis());
    Axis xAxis = new Axis(column.label(), List.copyOf(takeover.yByX().keySet()), true);
    chart.addPlot(
        index,
        0,
        xAxis,
        RATE_AXIS,
        List.of(
            column.createSeries(
                "satellite",
                SvgChart.SATELLITE_COLOR,
                run -> run.steadyRates().satelliteDownKbps()),
            column.createSeries(
                "radio", SvgChart.RADIO_COLOR, run -> run.steadyRates().radioDownKbps())));
    chart.addPlot(index, 1, xAxis, TAKEOVER_AXIS, List.of(takeover));
    chart.addPlot(
        index,
        2,
        xAxis,
        PROCESSOR_AXIS,
        List.of(column.createSeries("", "black", Figures::processorMillisPerSecond)));
    chart.addPlot(
        index,
        3,
        xAxis,
        HEAP_AXIS,
        List.of(
            column.createSeries(
                "satellite", SvgChart.SATELLITE_COLOR, run -> run.retainedHeap().satelliteMib()),
            column.createSeries(
                "radio", SvgChart.RADIO_COLOR, run -> run.retainedHeap().radioMib())));
  }
}
