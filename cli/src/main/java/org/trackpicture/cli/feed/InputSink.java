package org.trackpicture.cli.feed;

import java.net.HttpURLConnection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.ApiException;
import org.trackpicture.client.SubmitResult;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.server.report.SensorReport;

/** Dates, paces and submits the messages of one input. */
final class InputSink implements FileSink {
  private static final long UNDATED_INTERVAL_MILLIS = 1_000;

  /** The input and the domain with which a track id first appeared. */
  record FirstUse(String inputName, Domain domain) {}

  private final String inputName;
  private final String idPrefix;
  private final @Nullable ReplayScheduler replay;
  private final @Nullable RecordSorter sorter;
  private final Set<String> ignoredNames = new HashSet<>();

  /** A file without time stamps is read at an unknown multiple of its recorded pace. */
  private final double undatedReplaySpeed;

  private final OrderedSubmitter submitter;
  private final FeedSummary summary;
  private final Map<String, FirstUse> firstUsesByTrack;

  /**
   * Reports without a time stamp are dated when they are sent, so only a track's last can count.
   */
  private final Map<String, SensorReport> undatedReports = new LinkedHashMap<>();

  private long nextUndatedMillis = System.currentTimeMillis() + UNDATED_INTERVAL_MILLIS;

  /**
   * A {@code replaySpeed} of 0 keeps the recorded times. A replay sorts {@code readAheadCount}
   * records; it is 0 for an input that can be live.
   */
  InputSink(
      String inputName,
      String idPrefix,
      double replaySpeed,
      int readAheadCount,
      OrderedSubmitter submitter,
      FeedSummary summary,
      Map<String, FirstUse> firstUsesByTrack) {
    this.inputName = inputName;
    this.idPrefix = idPrefix;
    undatedReplaySpeed = readAheadCount == 0 ? 1 : Quality.MAX_REPLAY_SPEED;

    this.submitter = submitter;
    this.summary = summary;
    this.firstUsesByTrack = firstUsesByTrack;
    replay =
        replaySpeed > 0
            ? new ReplayScheduler(
                replaySpeed,
                (report, millis) -> submitReport(report, millis, replaySpeed),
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
    String trackId = idPrefix + report.trackId();
    checkCollision(trackId, report.domain());
    if (isDated) {
      if (replay != null) {
        replay.addReport(report, report.observedAtMillis());
      } else {
        submitReport(report, report.observedAtMillis(), 1);
      }
      return;
    }
    summary.countEvent("without a time stamp, dated at reading");
    if (undatedReports.put(trackId, report) != null) {
      summary.countEvent("superseded");
    }
    if (System.currentTimeMillis() >= nextUndatedMillis) {
      submitUndatedReports();
    }
  }

  @Override
  public void onRecord(SensorReport report, long recordedAtMillis) {
    if (sorter == null) {
      onReport(report, true);
    } else {
      checkCollision(idPrefix + report.trackId(), report.domain());
      sorter.addRecord(report, recordedAtMillis);
    }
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
    String trackId = idPrefix + sourceId;
    SensorReport undated = undatedReports.get(trackId);
    if (undated != null) {
      undatedReports.put(trackId, undated.withLabel(label));
      onEvent("name");
    } else {
      submitOperation(sourceId, "name", client -> client.nameTrack(trackId, label));
    }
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
  public void onInvalid(String detail) {
    summary.countRefusal("invalid", inputName + " " + detail);
  }

  @Override
  public void onEvent(String event) {
    summary.countEvent(event);
  }

  /** Submits the reports that still wait. */
  void finishInput() {
    if (sorter != null && replay != null) {
      sorter.releaseAll();
      replay.flushAll();
    }
    submitUndatedReports();
  }

  private void submitReport(SensorReport report, long observedAtMillis, double replaySpeed) {
    submitter.submitReport(
        ClientReports.convertReport(
            report, idPrefix + report.trackId(), observedAtMillis, replaySpeed));
  }

  /** Submits what waits for its date. The time unit of a previous call must have passed. */
  private void submitUndatedReports() {
    if (!undatedReports.isEmpty()) {
      waitUntil(nextUndatedMillis - UNDATED_INTERVAL_MILLIS + Precision.STANDARD.millisPerTimeUnit);
      long nowMillis = System.currentTimeMillis();
      undatedReports
          .values()
          .forEach(report -> submitReport(report, nowMillis, undatedReplaySpeed));
      undatedReports.clear();
      nextUndatedMillis = nowMillis + UNDATED_INTERVAL_MILLIS;
    }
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
    FirstUse first =
        domain == null || domain == Domain.UNKNOWN
            ? null
            : firstUsesByTrack.putIfAbsent(trackId, new FirstUse(inputName, domain));
    if (first != null && first.domain() != domain && !first.inputName().equals(inputName)) {
      throw new IllegalArgumentException(
          "track_id "
              + trackId
              + " has different domains in "
              + first.inputName()
              + " and "
              + inputName
              + "; add --id-prefix '{file}:' to keep the files' tracks apart");
    }
  }
}
