package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.trackpicture.lab.analysis.ConsoleResult.Interval;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.TrackHistory;
import org.trackpicture.lab.history.ViolationKind;

/**
 * Measures one console's latencies, and checks its convergence, its stated lag and its final
 * picture.
 */
final class ConsoleAnalyzer {
  /** Covers the error of cluster time, in both the as-of time and the time of saving. */
  private static final int LAG_TOLERANCE_MILLIS = 500;

  private final CheckContext context;
  private final UpdateTable table;
  private final History.Part part;
  private final HistoryHeader.ConsoleInfo console;
  private final ConsoleReplay replay;
  private final ProgressCurve progress;
  private final List<Convergence> convergences = new ArrayList<>();
  private final List<Interval> exemptIntervals = new ArrayList<>();

  /** The exempt intervals, without the partitions that left this post with a quorum. */
  private final List<Interval> unhealthyIntervals = new ArrayList<>();

  ConsoleAnalyzer(
      CheckContext context,
      UpdateTable table,
      History.Part part,
      HistoryHeader.ConsoleInfo console) {
    this.context = context;
    this.table = table;
    this.part = part;
    this.console = console;
    replay = new ConsoleReplay(table, part, console);
    progress = new ProgressCurve(table, replay, context.history().getEndMillis());
  }

  ConsoleResult analyzeConsole() {
    int recordingStartMillis = part.header().recordingStartMillis();
    if (recordingStartMillis > 0) {
      exemptIntervals.add(
          new Interval(
              Integer.MIN_VALUE,
              Math.max(recordingStartMillis, progress.getCompletedMillis(recordingStartMillis))));
    }
    if (!part.complete()) {
      exemptIntervals.add(new Interval(part.endMillis(), Outage.NEVER));
    }
    unhealthyIntervals.addAll(exemptIntervals);
    List<Outage> outages =
        context
            .faults()
            .getOutages(console.postIndex())
            .filter(outage -> outage.kind().interruptsPicture())
            .toList();
    outages.forEach(outage -> checkConvergence(outage, outages));
    checkStatedLag();
    if (part.complete() && !context.faults().endsDisconnected(console.postIndex())) {
      checkSavedUpdatesPresent();
    }
    checkMissedUpdates();
    return measureLatencies();
  }

  private void checkConvergence(Outage outage, List<Outage> postOutages) {
    int returnMillis = outage.endMillis();
    int completedMillis = Math.max(returnMillis, progress.getCompletedMillis(returnMillis));
    Interval exemptInterval = new Interval(outage.startMillis(), completedMillis);
    exemptIntervals.add(exemptInterval);
    if (!context.health().isOnQuorumSide(outage)) {
      unhealthyIntervals.add(exemptInterval);
    }
    // Updates can be out of reach until the other faults that were in force at the return have
    // ended.
    int startMillis =
        context.faults().getOutages().stream()
            .filter(
                other ->
                    other.kind().interruptsPicture() && other.overlaps(returnMillis, returnMillis))
            .filter(
                other ->
                    other.endMillis() != Outage.NEVER
                        || other.postIndex() == console.postIndex()
                        || other.kind() == Outage.Kind.PARTITIONED)
            .mapToInt(Outage::endMillis)
            .max()
            .orElse(returnMillis);
    int nextOutageMillis =
        postOutages.stream()
            .filter(other -> !other.equals(outage) && other.startMillis() >= returnMillis)
            .mapToInt(Outage::startMillis)
            .min()
            .orElse(Outage.NEVER);
    if (startMillis >= part.endMillis()
        || part.header().recordingStartMillis() > nextOutageMillis) {
      return;
    }
    int durationMillis =
        Math.max(
            0,
            Math.min(Math.min(completedMillis, nextOutageMillis), part.endMillis()) - startMillis);
    if (completedMillis <= nextOutageMillis) {
      convergences.add(new Convergence(outage, durationMillis));
    }
    if (durationMillis > Limits.CONVERGENCE_MILLIS + context.clockErrorMillis()) {
      addViolation(
          startMillis,
          ViolationKind.SLOW_CONVERGENCE,
          "had not converged " + durationMillis + " ms after the end of '" + outage.fault() + "'",
          progress.getSlowestUpdate(returnMillis));
    }
  }

  /** A status without a warning must not state less than the real lag. */
  private void checkStatedLag() {
    for (Event.StatusShown status : part.getEvents(Event.StatusShown.class)) {
      if (status.consoleIndex() == console.index() && !status.warned()) {
        long toleratedMillis =
            status.lagMillis() + LAG_TOLERANCE_MILLIS + context.clockErrorMillis();
        long savedMillis = status.atMillis() - toleratedMillis;
        if (savedMillis >= 0
            && progress.getCompletedMillis((int) savedMillis) > status.atMillis()) {
          addViolation(
              status.atMillis(),
              ViolationKind.UNREPORTED_LAG,
              "said connected and " + status.lagMillis() + " ms behind",
              progress.getSlowestUpdate((int) savedMillis));
        }
      }
    }
  }

  private void checkSavedUpdatesPresent() {
    for (int trackIndex = 0; trackIndex < table.getTrackCount(); trackIndex++) {
      int lastIndex = table.firstUpdate[trackIndex + 1] - 1;
      // A drop by expiry can be saved after this console's recording has ended.
      if (lastIndex >= table.firstUpdate[trackIndex]
          && replay.updateShownMillis[lastIndex] == Outage.NEVER
          && !table.droppedTracks.get(trackIndex)) {
        addViolation(
            table.savedMillis[lastIndex],
            ViolationKind.SAVED_UPDATE_LOST,
            "ended without a saved update",
            lastIndex);
      }
    }
  }

  /** A later drop does not excuse a connected console that never showed an update. */
  private void checkMissedUpdates() {
    for (int index : replay.missedUpdates.stream().toArray()) {
      int droppedMillis = replay.updateShownMillis[index];
      int dueMillis =
          table.savedMillis[index] + Limits.CONVERGENCE_MILLIS + context.clockErrorMillis();
      if (dueMillis < Math.min(droppedMillis, part.endMillis())
          && !ConsoleResult.overlapsAny(exemptIntervals, table.savedMillis[index], dueMillis)) {
        addViolation(
            dueMillis,
            ViolationKind.SAVED_UPDATE_LOST,
            "missed an update before its track's drop",
            index);
      }
    }
  }

  private ConsoleResult measureLatencies() {
    Histogram savedToShown = new Histogram(3);
    Histogram[] histogramsBySecond =
        new Histogram[Math.max(0, context.history().getEndMillis()) / 1000 + 1];
    Arrays.setAll(histogramsBySecond, second -> new Histogram(2));
    long compactedCount = 0;
    long lateCount = 0;
    for (int index = 0; index < table.savedMillis.length; index++) {
      int savedMillis = table.savedMillis[index];
      int shownMillis = replay.updateShownMillis[index];
      if (shownMillis != ConsoleReplay.NOT_EXPECTED
          && savedMillis >= 0
          && !ConsoleResult.overlapsAny(exemptIntervals, savedMillis, shownMillis)) {
        int latencyMillis = getLatencyMillis(savedMillis, shownMillis);
        histogramsBySecond[savedMillis / 1000].recordValue(latencyMillis);
        if (savedMillis >= context.getRun().warmupMillis()) {
          savedToShown.recordValue(latencyMillis);
          compactedCount += replay.compactedUpdates.get(index) ? 1 : 0;
          lateCount += latencyMillis > Limits.SHOWN_MILLIS ? 1 : 0;
        }
      }
    }
    Histogram submitToShown = new Histogram(3);
    BitSet measuredReports = selectMeasuredReports(exemptIntervals);
    measuredReports.stream()
        .forEach(index -> submitToShown.recordValue(getReportLatencyMillis(index)));
    long slowMillis = submitToShown.lowestEquivalentValue(submitToShown.getValueAtPercentile(99));
    double[] p99BySecond =
        Arrays.stream(histogramsBySecond)
            .mapToDouble(
                histogram ->
                    histogram.getTotalCount() == 0
                        ? Double.NaN
                        : histogram.getValueAtPercentile(99))
            .toArray();
    double updateCount = (double) savedToShown.getTotalCount();
    int[] healthyReports =
        selectMeasuredReports(unhealthyIntervals).stream()
            .filter(index -> table.healthyReports[index])
            .toArray();
    return new ConsoleResult(
        console,
        savedToShown,
        submitToShown,
        measurePartitionReports(),
        measureReports(healthyReports, new Interval(0, Outage.NEVER)),
        FaultImpact.listWindows(context).stream()
            .mapToDouble(
                window ->
                    FigureCalculator.getPercentile(measureReports(healthyReports, window), 99))
            .toArray(),
        BearerFailovers.listJams(context)
            .filter(jam -> jam.postIndex() == console.postIndex())
            .collect(
                Collectors.toMap(jam -> jam, jam -> progress.findCurrentMillis(jam.startMillis()))),
        SlowestStages.measureStages(
            table,
            replay,
            index -> measuredReports.get(index) && getReportLatencyMillis(index) >= slowMillis,
            part.endMillis()),
        compactedCount / updateCount,
        lateCount / updateCount,
        measuredReports.stream()
            .filter(index -> replay.reportShownMillis[index] == Outage.NEVER)
            .count(),
        p99BySecond,
        convergences,
        exemptIntervals);
  }

  private BitSet selectMeasuredReports(List<Interval> excludedIntervals) {
    BitSet reports = new BitSet();
    for (int index = 0; index < replay.reportShownMillis.length; index++) {
      int scheduledMillis = table.reportScheduledMillis[index];
      int shownMillis = replay.reportShownMillis[index];
      if (shownMillis != ConsoleReplay.NOT_EXPECTED
          && scheduledMillis >= context.getRun().warmupMillis()
          && !ConsoleResult.overlapsAny(
              excludedIntervals, scheduledMillis, Math.max(scheduledMillis, shownMillis))) {
        reports.set(index);
      }
    }
    return reports;
  }

  private Histogram measureReports(int[] reportIndexes, Interval window) {
    Histogram latencies = new Histogram(3);
    for (int index : reportIndexes) {
      if (window.contains(table.reportScheduledMillis[index])) {
        latencies.recordValue(getReportLatencyMillis(index));
      }
    }
    return latencies;
  }

  /** A report's clock stops when the next outage of this console's post starts. */
  private Histogram measurePartitionReports() {
    Histogram latencies = new Histogram(3);
    for (Interval partition : Availability.getSettledPartitions(context, console.postIndex())) {
      for (int index = 0; index < replay.reportShownMillis.length; index++) {
        int sentMillis = table.reportSentMillis[index];
        if (sentMillis >= partition.startMillis()
            && sentMillis <= partition.endMillis()
            && replay.reportShownMillis[index] != ConsoleReplay.NOT_EXPECTED
            && table.savingPostIndexes[index] >= 0
            && context.health().isHealthy(table.savingPostIndexes[index], sentMillis, sentMillis)) {
          latencies.recordValue(
              getLatencyMillis(
                  table.reportScheduledMillis[index],
                  Math.min(replay.reportShownMillis[index], findNextOutageMillis(sentMillis))));
        }
      }
    }
    return latencies;
  }

  private int findNextOutageMillis(int fromMillis) {
    return unhealthyIntervals.stream()
        .mapToInt(Interval::startMillis)
        .filter(startMillis -> startMillis >= fromMillis)
        .min()
        .orElse(Outage.NEVER);
  }

  /** The clock of a report that was never shown stops at the end of the run. */
  private int getReportLatencyMillis(int reportIndex) {
    return getLatencyMillis(
        table.reportScheduledMillis[reportIndex], replay.reportShownMillis[reportIndex]);
  }

  private int getLatencyMillis(int startMillis, int shownMillis) {
    return Math.max(0, Math.min(shownMillis, part.endMillis()) - startMillis);
  }

  private void addViolation(int atMillis, ViolationKind kind, String problem, int updateIndex) {
    context
        .violations()
        .addViolation(
            atMillis,
            kind,
            () -> {
              TrackHistory track = context.history().tracks().get(table.findTrack(updateIndex));
              int shownMillis = replay.updateShownMillis[updateIndex];
              return console.describe(context.getRun())
                  + " "
                  + problem
                  + ": "
                  + track.id()
                  + " (shard "
                  + track.shard()
                  + ") version "
                  + table.versions[updateIndex]
                  + " was saved at "
                  + table.savedMillis[updateIndex]
                  + " ms and "
                  + (shownMillis == Outage.NEVER || replay.missedUpdates.get(updateIndex)
                      ? "never shown"
                      : "shown at " + shownMillis + " ms");
            });
  }
}
