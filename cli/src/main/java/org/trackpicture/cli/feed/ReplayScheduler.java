package org.trackpicture.cli.feed;

import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Precision;
import org.trackpicture.server.report.SensorReport;

/**
 * Paces the reports of one input by its {@link ReplayClock}. A post keeps only the first of a
 * track's reports within one time unit, so those are merged into the last here.
 */
final class ReplayScheduler implements RecordSorter.Output {
  private static final long UNIT_MILLIS = Precision.STANDARD.millisPerTimeUnit;

  /** Receives each report once its shifted time has come. */
  interface Output {
    void submitReport(SensorReport report, long observedAtMillis);
  }

  /** {@code millis} is later than {@code exactMillis} if the track has used that time unit. */
  private record Shifted(SensorReport report, long exactMillis, long millis) {
    long getUnit() {
      return Math.floorDiv(millis, UNIT_MILLIS);
    }

    /** The recorded times decide only within a millisecond, since one can have a wrong date. */
    boolean isAfter(Shifted other) {
      return exactMillis == other.exactMillis
          ? report.observedAtMillis() > other.report.observedAtMillis()
          : exactMillis > other.exactMillis;
    }
  }

  private record HeldRecord(SensorReport report, long recordedAtMillis) {}

  private final ReplayClock clock;
  private final Output output;
  private final Runnable onMerged;
  private final Map<String, Shifted> pendingByTrack = new LinkedHashMap<>();
  private final Map<String, Shifted> newestByTrack = new HashMap<>();
  private final Map<String, Shifted> alertsByTrack = new HashMap<>();
  private boolean hasStarted;
  private long currentUnit;

  /** The record after a gap. The next one shows whether the gap is real or its date is wrong. */
  private @Nullable HeldRecord heldRecord;

  ReplayScheduler(ReplayClock clock, Output output, Runnable onMerged) {
    this.clock = clock;
    this.output = output;
    this.onMerged = onMerged;
  }

  /** Blocks until {@code recordedAtMillis} is due. */
  @Override
  public void addReport(SensorReport report, long recordedAtMillis) {
    releaseHeldRecord(clock.isAfterOpenGap(recordedAtMillis));
    if (hasStarted && clock.isAfterOpenGap(recordedAtMillis)) {
      heldRecord = new HeldRecord(report, recordedAtMillis);
    } else {
      scheduleReport(report, recordedAtMillis, getSegment(recordedAtMillis));
    }
  }

  /** Schedules the held record, if any. After a real gap, it first waits for the other files. */
  void releaseHeldRecord(boolean isGapReal) {
    HeldRecord held = heldRecord;
    if (held != null) {
      heldRecord = null;
      flushAll();
      long millis = held.recordedAtMillis();
      scheduleReport(
          held.report(),
          millis,
          isGapReal ? clock.waitForFirstSegment(millis) : clock.addRecord(millis));
    }
  }

  private void scheduleReport(
      SensorReport report, long recordedAtMillis, ReplayClock.Segment segment) {
    long exactMillis = segment.shiftTime(report.observedAtMillis());
    Shifted shifted = new Shifted(report, exactMillis, exactMillis);
    Shifted newest = newestByTrack.get(report.trackId());
    if (newest != null && !shifted.isAfter(newest)) {
      // A late report must reach the post after the newer one, which then supersedes it.
      flushTrack(report.trackId());
      recordAlert(shifted);
      output.submitReport(report, shifted.millis());
      return;
    }
    if (newest != null && shifted.getUnit() <= newest.getUnit()) {
      if (getAlertType(report).equals(getAlertType(newest.report()))
          && removePending(report.trackId()) != null) {
        onMerged.run();
        shifted =
            new Shifted(
                report.inheritAttributes(newest.report()),
                exactMillis,
                Math.max(shifted.millis(), newest.millis()));
      } else {
        shifted = new Shifted(report, exactMillis, (newest.getUnit() + 1) * UNIT_MILLIS);
      }
    }
    flushTrack(report.trackId());
    advanceTo(Math.max(shifted.millis(), segment.shiftTime(recordedAtMillis)), recordedAtMillis);
    newestByTrack.put(report.trackId(), shifted);
    recordAlert(shifted);
    synchronized (this) {
      pendingByTrack.put(report.trackId(), shifted);
    }
  }

  /**
   * Blocks until a delete is due, and returns its shifted time. One that is older than the track's
   * newest position stays older by as much, so that the owner judges it as on a live feed.
   */
  long scheduleDelete(String trackId, long recordedAtMillis) {
    releaseHeldRecord(clock.isAfterOpenGap(recordedAtMillis));
    flushTrack(trackId);
    long millis = getSegment(recordedAtMillis).shiftTime(recordedAtMillis);
    Shifted newest = newestByTrack.get(trackId);
    if (newest != null) {
      long lagMillis = newest.report().observedAtMillis() - recordedAtMillis;
      millis = lagMillis > 0 ? newest.millis() - lagMillis : Math.max(millis, newest.millis());
    }
    Shifted alert = alertsByTrack.get(trackId);
    if (alert != null && recordedAtMillis > alert.report().observedAtMillis()) {
      millis = Math.max(millis, alert.millis() + 1);
    }
    advanceTo(millis, recordedAtMillis);
    return millis;
  }

  /** Returns the present, unless the name is older than its track's newest position. */
  long shiftNameTime(String trackId, long recordedAtMillis) {
    Shifted newest = newestByTrack.get(trackId);
    return newest == null || recordedAtMillis >= newest.report().observedAtMillis()
        ? System.currentTimeMillis()
        : newest.millis() - (newest.report().observedAtMillis() - recordedAtMillis);
  }

  private void recordAlert(Shifted shifted) {
    if (getAlertType(shifted.report()).isPresent()) {
      alertsByTrack.merge(
          shifted.report().trackId(), shifted, (held, added) -> added.isAfter(held) ? added : held);
    }
  }

  synchronized void flushTrack(String trackId) {
    Shifted pending = removePending(trackId);
    if (pending != null) {
      output.submitReport(pending.report(), pending.millis());
    }
  }

  synchronized void flushAll() {
    List.copyOf(pendingByTrack.keySet()).forEach(this::flushTrack);
  }

  private static Optional<String> getAlertType(SensorReport report) {
    return Optional.ofNullable(report.description().cotType()).filter(Attributes::isAlertType);
  }

  private synchronized @Nullable Shifted removePending(String trackId) {
    return pendingByTrack.remove(trackId);
  }

  private ReplayClock.Segment getSegment(long recordedAtMillis) {
    boolean isFirst = !hasStarted;
    hasStarted = true;
    return isFirst
        ? clock.waitForFirstSegment(recordedAtMillis)
        : clock.addRecord(recordedAtMillis);
  }

  private void advanceTo(long millis, long recordedAtMillis) {
    long unit = Math.floorDiv(millis, UNIT_MILLIS);
    if (unit > currentUnit) {
      flushAll();
      currentUnit = unit;
    }
    long waitMillis = millis - System.currentTimeMillis();
    if (waitMillis > ReplayClock.LONG_WAIT_MILLIS) {
      FeedRun.printNotice(
          "The record of %s is due in %d s (--speed shortens the wait)"
              .formatted(Instant.ofEpochMilli(recordedAtMillis), waitMillis / 1000));
    }
    InputSink.waitUntil(millis);
  }
}
