package org.trackpicture.cli.feed;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.track.Precision;
import org.trackpicture.server.report.SensorReport;

/**
 * Moves a recording to the present: its first report is now, and time runs {@code speed} times as
 * fast. A post keeps only the first of a track's reports within one time unit, so those are merged
 * into the last here.
 */
final class ReplayScheduler implements RecordSorter.Output {
  private static final long UNIT_MILLIS = Precision.STANDARD.millisPerTimeUnit;

  /** Receives each report once its shifted time has come. */
  interface Output {
    void submitReport(SensorReport report, long observedAtMillis);
  }

  private record Shifted(SensorReport report, long millis) {
    long getUnit() {
      return Math.floorDiv(millis, UNIT_MILLIS);
    }
  }

  private final double speed;
  private final Output output;
  private final Runnable onMerged;
  private final Map<String, Shifted> pendingByTrack = new LinkedHashMap<>();
  private final Map<String, Shifted> newestByTrack = new HashMap<>();
  private long firstRecordedMillis;
  private long startMillis;
  private long currentUnit;

  ReplayScheduler(double speed, Output output, Runnable onMerged) {
    this.speed = speed;
    this.output = output;
    this.onMerged = onMerged;
  }

  /** Makes {@code recordedAtMillis} the present, unless the replay has started. */
  @Override
  public void startAt(long recordedAtMillis) {
    if (startMillis == 0) {
      firstRecordedMillis = recordedAtMillis;
      startMillis = System.currentTimeMillis();
    }
  }

  /** Blocks until {@code recordedAtMillis} is due. */
  @Override
  public void addReport(SensorReport report, long recordedAtMillis) {
    startAt(recordedAtMillis);
    Shifted shifted = new Shifted(report, shiftTime(report.observedAtMillis()));
    Shifted newest = newestByTrack.get(report.trackId());
    if (newest != null && report.observedAtMillis() <= newest.report().observedAtMillis()) {
      // A late report must reach the post after the newer one, which then supersedes it.
      flushTrack(report.trackId());
      output.submitReport(report, shifted.millis());
      return;
    }
    if (newest != null && shifted.getUnit() <= newest.getUnit()) {
      if (pendingByTrack.remove(report.trackId()) != null) {
        onMerged.run();
        shifted =
            new Shifted(
                report.inheritAttributes(newest.report()),
                Math.max(shifted.millis(), newest.millis()));
      } else {
        shifted = new Shifted(report, (newest.getUnit() + 1) * UNIT_MILLIS);
      }
    }
    flushTrack(report.trackId());
    advanceTo(Math.max(shifted.millis(), shiftTime(recordedAtMillis)));
    newestByTrack.put(report.trackId(), shifted);
    pendingByTrack.put(report.trackId(), shifted);
  }

  /**
   * Blocks until a delete is due, and returns its shifted time. A delete that is older than the
   * track's newest position stays older by as much, so that the owner judges it as on a live feed.
   */
  long scheduleDelete(String trackId, long recordedAtMillis) {
    startAt(recordedAtMillis);
    flushTrack(trackId);
    long millis = shiftTime(recordedAtMillis);
    Shifted newest = newestByTrack.get(trackId);
    if (newest != null) {
      long lagMillis = newest.report().observedAtMillis() - recordedAtMillis;
      millis = lagMillis > 0 ? newest.millis() - lagMillis : Math.max(millis, newest.millis());
    }
    advanceTo(millis);
    return millis;
  }

  void flushTrack(String trackId) {
    Shifted pending = pendingByTrack.remove(trackId);
    if (pending != null) {
      output.submitReport(pending.report(), pending.millis());
    }
  }

  void flushAll() {
    List.copyOf(pendingByTrack.keySet()).forEach(this::flushTrack);
  }

  private long shiftTime(long recordedMillis) {
    return startMillis + (long) ((recordedMillis - firstRecordedMillis) / speed);
  }

  private void advanceTo(long millis) {
    long unit = Math.floorDiv(millis, UNIT_MILLIS);
    if (unit > currentUnit) {
      flushAll();
      currentUnit = unit;
    }
    InputSink.waitUntil(millis);
  }
}
