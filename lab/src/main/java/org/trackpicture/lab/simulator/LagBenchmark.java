package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.trackpicture.core.track.Precision;

/**
 * Measures lag against offered load in simulated time. The links are the only limit: processing
 * takes no time.
 *
 * @param warmupMillis load before the window, in which the posts receive every track's id
 */
public record LagBenchmark(
    int satelliteCount,
    int radioCount,
    int trackCount,
    long warmupMillis,
    long windowMillis,
    long seed) {
  private static final int SETTLING_STEP_MILLIS = 2_000;
  private static final int MAX_SETTLING_MILLIS = 60_000;

  /**
   * The saved-to-shown times of one link class at one load, for its post with the highest p99.
   *
   * @param overloadedFraction of the reports that were submitted at posts of this class
   */
  public record Point(
      Precision precision,
      int reportsPerSecond,
      String linkClass,
      long savedPerSecond,
      long p50Millis,
      long p99Millis,
      double overloadedFraction,
      double unknownFraction) {}

  /** Returns one point for each link class of the roster. */
  public List<Point> measurePoints(Precision precision, int reportsPerSecond) {
    List<LinkClass> linkClasses =
        new ArrayList<>(Collections.nCopies(satelliteCount, LinkClass.SATELLITE));
    linkClasses.addAll(Collections.nCopies(radioCount, LinkClass.RADIO));
    LoadedCluster loaded =
        new LoadedCluster(linkClasses, precision, trackCount, reportsPerSecond, seed);
    loaded.runForMillis(warmupMillis);
    loaded.startWindow(windowMillis);
    loaded.runForMillis(windowMillis);
    List<LinkClass> measuredClasses = linkClasses.stream().distinct().toList();
    // The load continues until the updates that are not yet shown no longer affect any p99.
    List<Long> previousMillis = List.of();
    for (int elapsedMillis = 0;
        elapsedMillis < MAX_SETTLING_MILLIS;
        elapsedMillis += SETTLING_STEP_MILLIS) {
      List<Long> currentMillis =
          measuredClasses.stream()
              .map(linkClass -> findWorstLag(loaded, linkClass).getValueAtPercentile(99))
              .toList();
      if (currentMillis.equals(previousMillis)) break;
      previousMillis = currentMillis;
      loaded.runForMillis(SETTLING_STEP_MILLIS);
    }
    return measuredClasses.stream()
        .map(linkClass -> createPoint(loaded, linkClass, reportsPerSecond))
        .toList();
  }

  private Point createPoint(LoadedCluster loaded, LinkClass linkClass, int reportsPerSecond) {
    Histogram lagMillis = findWorstLag(loaded, linkClass);
    List<LoadedCluster.ResultCounts> results =
        getMachines(loaded, linkClass).stream().map(loaded::getResultCounts).toList();
    double resultCount =
        (double)
            Math.max(
                1, results.stream().mapToLong(LoadedCluster.ResultCounts::getTotalCount).sum());
    return new Point(
        loaded.cluster.settings.precision(),
        reportsPerSecond,
        linkClass.toString().toLowerCase(Locale.ROOT),
        loaded.lagMeter.getSavedCount() * 1000 / windowMillis,
        lagMillis.getValueAtPercentile(50),
        lagMillis.getValueAtPercentile(99),
        results.stream().mapToLong(counts -> counts.overloadedCount).sum() / resultCount,
        results.stream().mapToLong(counts -> counts.unknownCount).sum() / resultCount);
  }

  private static Histogram findWorstLag(LoadedCluster loaded, LinkClass linkClass) {
    return getMachines(loaded, linkClass).stream()
        .map(loaded.lagMeter::getLagMillis)
        .max(Comparator.comparingLong(histogram -> histogram.getValueAtPercentile(99)))
        .orElseThrow();
  }

  private static List<Machine> getMachines(LoadedCluster loaded, LinkClass linkClass) {
    return loaded.cluster.getMachines().stream()
        .filter(machine -> machine.configuredLinkClass == linkClass)
        .toList();
  }
}
