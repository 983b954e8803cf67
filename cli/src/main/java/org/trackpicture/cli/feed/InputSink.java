package org.trackpicture.cli.feed;

import java.net.HttpURLConnection;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.ApiException;
import org.trackpicture.client.SubmitResult;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.server.feed.DistressSignals;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;

/** Dates, paces and submits the messages of one input. */
final class InputSink implements FileSink {
  private static final long UNIT_MILLIS = Precision.STANDARD.millisPerTimeUnit;

  /** The input, the replay's clock and the first known domain of a track id. */
  record FirstUse(String inputName, @Nullable ReplayClock clock, @Nullable Domain domain) {}

  private final String inputName;
  private final String idPrefix;
  private final boolean canBeLive;
  private final @Nullable ReplayClock clock;
  private final @Nullable ReplayScheduler replay;
  private final @Nullable RecordSorter sorter;
  private final Set<String> ignoredNames = new HashSet<>();

  /** A file without time stamps is read at an unknown multiple of its recorded pace. */
  private final double undatedReplaySpeed;

  private final OrderedSubmitter submitter;
  private final FeedSummary summary;
  private final Map<String, FirstUse> firstUsesByTrack;

  private final Map<String, Long> recordedMillisByTrack = new ConcurrentHashMap<>();
  private final TableSignals tableSignals = new TableSignals();
  private volatile boolean hasRecord;
  private final UndatedReports undatedReports = new UndatedReports();

  /** The time of a recorded log's last dated report, which also dates the reports after it. */
  private OptionalLong lastDatedMillis = OptionalLong.empty();

  /** The newest dated report's time less the time at which it was read. It dates undated names. */
  private OptionalLong logOffsetMillis = OptionalLong.empty();

  /** The names by source id that precede a recorded log's first dated report. */
  private final Map<String, String> initialNames = new LinkedHashMap<>();

  /**
   * A null {@code clock} keeps the recorded times. A replay sorts {@code readAheadCount} records;
   * it is 0 for an input that can be live.
   */
  InputSink(
      String inputName,
      String idPrefix,
      @Nullable ReplayClock clock,
      int readAheadCount,
      OrderedSubmitter submitter,
      FeedSummary summary,
      Map<String, FirstUse> firstUsesByTrack) {
    this.inputName = inputName;
    this.idPrefix = idPrefix;
    this.clock = clock;
    canBeLive = readAheadCount == 0;
    undatedReplaySpeed = canBeLive ? 1 : Quality.MAX_REPLAY_SPEED;

    this.submitter = submitter;
    this.summary = summary;
    this.firstUsesByTrack = firstUsesByTrack;
    replay =
        clock != null
            ? new ReplayScheduler(
                clock,
                (report, millis) ->
                    submitReport(report, millis, clock.getReportSpeed(measureGapMillis(report))),
                () -> summary.countEvent("merged into a later report of the same 100 ms"))
            : null;
    sorter =
        replay == null
            ? null
            : new RecordSorter(
                readAheadCount, replay, () -> summary.countEvent("out of time order, sent late"));
  }

  static void waitUntil(long timeMillis) {
    while (System.currentTimeMillis() < timeMillis) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(timeMillis - System.currentTimeMillis()));
    }
  }

  @Override
  public void onReport(SensorReport report, boolean isDated) {
    checkCollision(idPrefix + report.trackId(), report.domain());
    if (isDated) {
      long offsetMillis = Math.min(0, report.observedAtMillis() - System.currentTimeMillis());
      logOffsetMillis =
          OptionalLong.of(Math.max(offsetMillis, logOffsetMillis.orElse(offsetMillis)));
      submitInitialNames();
      if (!canBeLive || replay != null) {
        submitUndatedReportsAt(report.observedAtMillis() - UNIT_MILLIS);
        lastDatedMillis = OptionalLong.of(report.observedAtMillis());
      }
      submitDatedReport(report);
      return;
    }
    summary.countEvent("without a time stamp");
    if (undatedReports.addReport(report)) {
      summary.countEvent("superseded");
    }
  }

  @Override
  public void onRecord(SensorReport report, long recordedAtMillis) {
    checkCollision(idPrefix + report.trackId(), report.domain());
    tableSignals.onRecordRead(report);
    boolean isFirst = !hasRecord;
    hasRecord = true;
    if (sorter == null || clock == null) {
      submitDatedReport(report);
    } else {
      if (isFirst) {
        clock.recordFirstRow(recordedAtMillis);
      }
      sorter.addRecord(report, recordedAtMillis);
    }
  }

  @Override
  public boolean canBeLive() {
    return canBeLive;
  }

  @Override
  public void onSignalStateOmitted(SensorReport report) {
    tableSignals.onStateOmitted(report);
  }

  /** Prints at once, since a replay can run for hours. */
  @Override
  public void onIgnoredNames(List<String> names) {
    List<String> newNames = names.stream().filter(name -> !ignoredNames.contains(name)).toList();
    if (ignoredNames.addAll(newNames)) {
      FeedRun.printNotice(
          "%s: ignored '%s' (--columns maps a column or key to a field)"
              .formatted(inputName, String.join("', '", newNames)));
    }
  }

  @Override
  public void onName(String sourceId, String label) {
    if (undatedReports.setLabel(sourceId, label)) {
      initialNames.remove(sourceId);
      onEvent("name");
    } else if (replay == null && !canBeLive && logOffsetMillis.isEmpty()) {
      initialNames.put(sourceId, label);
    } else {
      submitUndatedName(sourceId, label);
    }
  }

  @Override
  public void onDatedName(String sourceId, String label, long timeMillis) {
    undatedReports.setLabel(sourceId, label);
    long namedAtMillis = replay == null ? timeMillis : replay.shiftNameTime(sourceId, timeMillis);
    submitOperation(
        sourceId, "name", client -> client.nameTrack(idPrefix + sourceId, label, namedAtMillis));
  }

  private void submitUndatedName(String sourceId, String label) {
    onDatedName(
        sourceId,
        label,
        replay != null ? Long.MAX_VALUE : System.currentTimeMillis() + logOffsetMillis.orElse(0));
  }

  private void submitInitialNames() {
    initialNames.forEach(this::submitUndatedName);
    initialNames.clear();
  }

  @Override
  public void onDelete(String sourceId, long timeMillis, boolean drops) {
    String trackId = idPrefix + sourceId;
    long withdrawnAtMillis =
        replay == null ? timeMillis : replay.scheduleDelete(sourceId, timeMillis);
    submitOperation(
        sourceId,
        "delete",
        client -> {
          try {
            return client.withdrawTrack(trackId, withdrawnAtMillis, drops);
          } catch (ApiException exception) {
            if (exception.getStatusCode() != HttpURLConnection.HTTP_FORBIDDEN) {
              throw exception;
            }
            summary.countRefusal("forbidden", trackId + ": " + exception.getMessage());
            return null;
          }
        });
  }

  @Override
  public void onCancellation(
      String sourceId, @Nullable AlertKind kind, long timeMillis, boolean isDated) {
    if (isDated) {
      submitCancellation(
          sourceId,
          kind,
          replay == null ? timeMillis : replay.scheduleDelete(sourceId, timeMillis));
    } else if (!undatedReports.removeAlert(sourceId)) {
      submitCancellation(sourceId, kind, System.currentTimeMillis() + 2 * UNIT_MILLIS);
    }
  }

  private void submitCancellation(String sourceId, @Nullable AlertKind kind, long timeMillis) {
    String trackId = idPrefix + sourceId;
    submitter.submitOperation(
        trackId,
        client ->
            client.cancelAlert(
                trackId, timeMillis, kind == null ? null : ReportFields.getPublicName(kind)));
  }

  @Override
  public void onInvalid(String detail) {
    summary.countRefusal("invalid", inputName + " " + detail);
  }

  @Override
  public void onValueOmitted(String detail) {
    summary.countEvent("value_omitted", inputName + " " + detail);
  }

  @Override
  public void onEvent(String event) {
    summary.countEvent(event);
  }

  @Override
  public boolean needsFrequentAlerts() {
    return canBeLive;
  }

  /** Submits the reports that still wait. */
  void finishInput() {
    submitInitialNames();
    lastDatedMillis.ifPresent(millis -> submitUndatedReportsAt(millis + UNIT_MILLIS));
    if (sorter != null && replay != null && clock != null) {
      sorter.releaseAll(
          report ->
              onInvalid(
                  "%s: the time %s is over 12 hours after the rows that follow it; correct it, or sort the file by time"
                      .formatted(
                          report.trackId(), Instant.ofEpochMilli(report.observedAtMillis()))));
      replay.releaseHeldRecord(true);
      clock.finishInput();
    }
    flushReports();
  }

  /** Submits what waits for a live source's next message. Another thread calls it periodically. */
  void flushLiveReports() {
    if (canBeLive) {
      flushReports();
    }
  }

  private void flushReports() {
    if (replay != null) {
      replay.flushAll();
    }
    undatedReports.releaseAtReadingTime(
        (report, millis) -> submitReport(report, millis, undatedReplaySpeed));
  }

  /** Returns the recorded time since the track's previous report, or 0 for its first. */
  private long measureGapMillis(SensorReport report) {
    Long previousMillis = recordedMillisByTrack.put(report.trackId(), report.observedAtMillis());
    return previousMillis == null ? 0 : report.observedAtMillis() - previousMillis;
  }

  private void submitDatedReport(SensorReport report) {
    if (replay != null) {
      replay.addReport(report, report.observedAtMillis());
    } else {
      submitReport(report, report.observedAtMillis(), 1);
    }
  }

  /** A table repeats a distress signal in every record, and does not state its end. */
  private synchronized void submitReport(
      SensorReport report, long observedAtMillis, double replaySpeed) {
    Distress distress = hasRecord ? Distress.fromAlert(report) : null;
    SensorReport position = distress == null ? report : Distress.convertToPosition(report);
    if (position != null) {
      enqueueReport(position, observedAtMillis, replaySpeed);
    }
    if (hasRecord) {
      tableSignals.reportSignal(report, observedAtMillis, new SignalOutput());
    }
  }

  private final class SignalOutput implements DistressSignals.Output {
    @Override
    public boolean needsFrequentAlerts() {
      return canBeLive;
    }

    @Override
    public void onReport(SensorReport alert, boolean isDated) {
      enqueueReport(alert, alert.observedAtMillis(), 1);
    }

    @Override
    public void onCancellation(
        String sourceId, @Nullable AlertKind kind, long timeMillis, boolean isDated) {
      submitCancellation(sourceId, kind, timeMillis);
    }
  }

  private void enqueueReport(SensorReport report, long observedAtMillis, double replaySpeed) {
    // With its address, a recorded aircraft would merge with the live one despite its prefix.
    SensorReport submitted =
        replay == null || idPrefix.isEmpty()
            ? report
            : report.withDescription(report.description().withValue(Field.ICAO_ADDRESS, null));
    submitter.submitReport(
        ClientReports.convertReport(
            submitted, idPrefix + report.trackId(), observedAtMillis, replaySpeed));
  }

  private void submitUndatedReportsAt(long recordedAtMillis) {
    undatedReports
        .removeAll()
        .forEach(report -> submitDatedReport(report.withTime(Math.max(0, recordedAtMillis))));
  }

  /** A log often names or deletes an object that it never locates, which is not a failure. */
  private void submitOperation(String sourceId, String kind, OrderedSubmitter.Operation operation) {
    if (replay != null) {
      replay.flushTrack(sourceId);
    }
    submitter.submitOperation(
        idPrefix + sourceId,
        client -> {
          SubmitResult result = operation.submitRequests(client);
          if (result != null && "invalid".equals(result.reason())) {
            onEvent(kind + " without a track");
            return null;
          }
          return result;
        });
  }

  /** Recordings often number their tracks from 1, which would merge unrelated objects. */
  private void checkCollision(String trackId, @Nullable Domain domain) {
    FirstUse use = new FirstUse(inputName, clock, domain == Domain.UNKNOWN ? null : domain);
    FirstUse first = firstUsesByTrack.computeIfAbsent(trackId, unused -> use);
    if (first.domain() == null && use.domain() != null) {
      firstUsesByTrack.put(trackId, use);
    }
    boolean hasOtherDomain =
        first.domain() != null
            && use.domain() != null
            && first.domain() != use.domain()
            && !first.inputName().equals(inputName);
    if (hasOtherDomain || first.clock() != clock) {
      throw new IllegalArgumentException(
          "track_id "
              + trackId
              + (hasOtherDomain
                  ? " has different domains in "
                  : " occurs in the separate recordings ")
              + first.inputName()
              + " and "
              + inputName
              + "; add --id-prefix '{file}:' to keep the files' tracks apart");
    }
  }
}
