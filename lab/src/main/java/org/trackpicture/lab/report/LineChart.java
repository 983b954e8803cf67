package org.trackpicture.lab.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trackpicture.lab.history.Event;

/** An SVG plot of values against time, with a vertical line at each fault. */
final class LineChart {
  private static final int WIDTH = 560;
  private static final int HEIGHT = 220;
  private static final int LEFT = 56;
  private static final int TOP = 8;

  /**
   * One line. Series with the same {@code group} share a colour and a legend entry. NaN is a gap.
   */
  private record Series(String group, String colour, String name, double[] valuesBySecond) {}

  private final String title;
  private final int secondCount;
  private final List<Event.FaultApplied> faults;
  private final List<Series> series = new ArrayList<>();

  LineChart(String title, int secondCount, List<Event.FaultApplied> faults) {
    this.title = title;
    this.secondCount = secondCount;
    this.faults = faults;
  }

  void addSeries(String group, String colour, String name, double[] valuesBySecond) {
    series.add(
        new Series(
            group,
            colour,
            name,
            Arrays.copyOf(valuesBySecond, Math.min(secondCount, valuesBySecond.length))));
  }

  /** Returns nothing if no series has a positive value. */
  String formatSvg() {
    double maxValue =
        series.stream()
            .flatMapToDouble(line -> Arrays.stream(line.valuesBySecond()))
            .filter(Double::isFinite)
            .max()
            .orElse(0);
    if (maxValue <= 0) {
      return "";
    }
    double valueStep = chooseTickStep(maxValue);
    int valueTickCount = (int) Math.ceil(maxValue / valueStep);
    double topValue = valueTickCount * valueStep;
    StringBuilder svg = new StringBuilder("<figure>" + formatCaption());
    svg.append(
        "<svg role=\"img\" viewBox=\"0 0 %s %s\">\n"
            .formatted(LEFT + WIDTH + 24, TOP + HEIGHT + 24));
    for (int tick = 0; tick <= valueTickCount; tick++) {
      svg.append(formatValueTick(tick * valueStep, topValue));
    }
    long secondStep = (long) Math.ceil(chooseTickStep(secondCount));
    for (long second = 0; second <= secondCount; second += secondStep) {
      svg.append(formatTimeTick(second));
    }
    faults.forEach(fault -> svg.append(formatFault(fault)));
    series.forEach(line -> svg.append(formatSeries(line, topValue)));
    return svg.append("</svg></figure>\n").toString();
  }

  private String formatCaption() {
    return series.stream()
        .map(
            line ->
                " <span style=\"color:%s\">&#9632; %s</span>"
                    .formatted(line.colour(), Html.escapeText(line.group())))
        .distinct()
        .collect(
            Collectors.joining(
                "", "<figcaption>" + Html.escapeText(title) + "<br>", "</figcaption>"));
  }

  private static String formatValueTick(double value, double topValue) {
    long y = toY(value, topValue);
    return "<path class=\"grid\" d=\"M%s %sh%s\"/><text text-anchor=\"end\" x=\"%s\" y=\"%s\">%s</text>\n"
        .formatted(LEFT, y, WIDTH, LEFT - 6, y + 4, RunResult.roundFigure(value));
  }

  private String formatTimeTick(long second) {
    return "<text text-anchor=\"middle\" x=\"%s\" y=\"%s\">%s s</text>\n"
        .formatted(toX((double) second), TOP + HEIGHT + 18, second);
  }

  private String formatFault(Event.FaultApplied fault) {
    return "<path class=\"fault\" d=\"M%s %sv%s\"><title>%s</title></path>\n"
        .formatted(toX(fault.atMillis() / 1000.0), TOP, HEIGHT, Html.escapeText(fault.fault()));
  }

  private String formatSeries(Series line, double topValue) {
    return "<path class=\"series\" stroke=\"%s\" d=\"%s\"><title>%s</title></path>\n"
        .formatted(
            line.colour(),
            formatPath(line.valuesBySecond(), topValue),
            Html.escapeText(line.name()));
  }

  private String formatPath(double[] values, double topValue) {
    StringBuilder path = new StringBuilder();
    for (int second = 0; second < values.length; second++) {
      if (Double.isFinite(values[second])) {
        path.append(second > 0 && Double.isFinite(values[second - 1]) ? 'L' : 'M')
            .append(toX(second + 0.5))
            .append(' ')
            .append(toY(values[second], topValue));
      }
    }
    return path.toString();
  }

  private long toX(double second) {
    return LEFT + Math.round(WIDTH * second / secondCount);
  }

  private static long toY(double value, double topValue) {
    return TOP + Math.round(HEIGHT * (1 - value / topValue));
  }

  /** Returns 1, 2 or 5 times a power of ten that divides {@code range} into at most six parts. */
  private static double chooseTickStep(double range) {
    double power = Math.pow(10, Math.floor(Math.log10(range / 6)));
    return IntStream.of(1, 2, 5, 10)
        .mapToDouble(factor -> factor * power)
        .filter(step -> range / step <= 6)
        .findFirst()
        .orElse(range);
  }
}
