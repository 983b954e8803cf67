package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.trackpicture.lab.analysis.ConsoleResult.Interval;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;

/**
 * One post's use of processor, memory and link, from its samples. Rates are NaN without samples.
 */
public final class PostUsage {
  private static final int PEAK_WINDOW_MILLIS = 5000;

  /** The change between two consecutive samples of one process. */
  public record Step(
      int startMillis,
      int endMillis,
      long cpuMillis,
      long residentKib,
      long receivedBytes,
      long sentBytes) {
    public int getLengthMillis() {
      return endMillis - startMillis;
    }
  }

  private final HistoryHeader.Run run;
  private final List<Event.PostSample> samples;
  private final List<Step> steps = new ArrayList<>();

  PostUsage(HistoryHeader.Run run, List<Event.PostSample> samples) {
    this.run = run;
    this.samples = samples;
    for (int index = 1; index < samples.size(); index++) {
      Event.PostSample previous = samples.get(index - 1);
      Event.PostSample sample = samples.get(index);
      if (previous.processId() == sample.processId() && sample.atMillis() > previous.atMillis()) {
        steps.add(
            new Step(
                previous.atMillis(),
                sample.atMillis(),
                sample.cpuMillis() - previous.cpuMillis(),
                sample.residentKib(),
                sample.receivedBytes() - previous.receivedBytes(),
                sample.sentBytes() - previous.sentBytes()));
      }
    }
  }

  public List<Step> getSteps() {
    return steps;
  }

  /** Returns the mean over the load after the warm-up, while the post ran. */
  public double getCpuCores() {
    return getRatePerMilli(Step::cpuMillis, run.warmupMillis(), run.getLoadEndMillis());
  }

  /** Returns the share of the load after the warm-up, while the post ran. */
  double getTimeShare(ToLongFunction<Event.ThreadTimes> timeMillis) {
    double sumMillis = 0;
    double elapsedMillis = 0;
    for (int index = 1; index < samples.size(); index++) {
      Event.PostSample previous = samples.get(index - 1);
      Event.PostSample sample = samples.get(index);
      if (previous.processId() == sample.processId()
          && previous.protocolTimes() != null
          && sample.protocolTimes() != null
          && previous.atMillis() >= run.warmupMillis()
          && previous.atMillis() < run.getLoadEndMillis()) {
        sumMillis +=
            (double)
                (timeMillis.applyAsLong(sample.protocolTimes())
                    - timeMillis.applyAsLong(previous.protocolTimes()));
        elapsedMillis += sample.atMillis() - previous.atMillis();
      }
    }
    return sumMillis / elapsedMillis;
  }

  public double getMaxResidentMib() {
    return steps.stream().mapToDouble(step -> step.residentKib() / 1024.0).max().orElse(Double.NaN);
  }

  public double getMeanKbps(ToLongFunction<Step> byteCount) {
    return Byte.SIZE * getRatePerMilli(byteCount, run.warmupMillis(), run.getLoadEndMillis());
  }

  /** Returns the highest mean over 5 s after the warm-up. */
  public double getPeakKbps(ToLongFunction<Step> byteCount) {
    return selectSteps(run.warmupMillis(), run.getLoadEndMillis() - PEAK_WINDOW_MILLIS)
        .mapToDouble(
            step ->
                Byte.SIZE
                    * getRatePerMilli(
                        byteCount, step.startMillis(), step.startMillis() + PEAK_WINDOW_MILLIS))
        .filter(Double::isFinite)
        .max()
        .orElse(Double.NaN);
  }

  /**
   * Divides all received bits by the cluster's saved updates, after the warm-up and outside {@code
   * exemptIntervals}.
   */
  double getWireBitsPerUpdate(ResultTimeline results, List<Interval> exemptIntervals) {
    List<Step> counted =
        selectSteps(run.warmupMillis(), run.getLoadEndMillis())
            .filter(
                step ->
                    !ConsoleResult.overlapsAny(
                        exemptIntervals, step.startMillis(), step.endMillis()))
            .toList();
    double receivedBits = Byte.SIZE * counted.stream().mapToDouble(Step::receivedBytes).sum();
    return receivedBits == 0
        ? Double.NaN
        : receivedBits
            / counted.stream()
                .mapToDouble(step -> results.countSaved(step.startMillis(), step.endMillis()))
                .sum();
  }

  /**
   * Returns the highest rate over {@code windowMillis} within the interval, relative to the rate in
   * an equally long interval before it.
   */
  double getPeakLinkRatio(int fromMillis, int toMillis, int windowMillis) {
    List<ToLongFunction<Step>> directions = List.of(Step::receivedBytes, Step::sentBytes);
    return directions.stream()
        .flatMapToDouble(
            direction -> {
              double steadyRate = getRatePerMilli(direction, 2 * fromMillis - toMillis, fromMillis);
              return selectSteps(fromMillis - windowMillis, toMillis - windowMillis)
                  .mapToDouble(
                      step ->
                          getRatePerMilli(
                                  direction, step.startMillis(), step.startMillis() + windowMillis)
                              / steadyRate);
            })
        .filter(Double::isFinite)
        .max()
        .orElse(Double.NaN);
  }

  private double getRatePerMilli(ToLongFunction<Step> amount, int fromMillis, int toMillis) {
    return (double) selectSteps(fromMillis, toMillis).mapToLong(amount).sum()
        / selectSteps(fromMillis, toMillis).mapToLong(Step::getLengthMillis).sum();
  }

  /** Selects the steps whose middle is in the interval. */
  private Stream<Step> selectSteps(int fromMillis, int toMillis) {
    return steps.stream()
        .filter(
            step ->
                step.startMillis() + step.getLengthMillis() / 2 >= fromMillis
                    && step.startMillis() + step.getLengthMillis() / 2 < toMillis);
  }
}
