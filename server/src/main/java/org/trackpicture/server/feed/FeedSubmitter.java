package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.runtime.PostHandle;

/**
 * Submits one feed's requests. Sensor protocols have no acknowledgement, so it keeps the newest
 * request per track that was refused for a transient reason, and retries it. Runs on one executor.
 */
final class FeedSubmitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedSubmitter.class);
  private static final int MAX_RETRY_COUNT = 100_000;
  private static final int MAX_BATCH_COUNT = 2_000;
  private static final long FLUSH_DELAY_MILLIS = 25;
  private static final long LOG_INTERVAL_MILLIS = 60_000;
  private static final Set<RefusalReason> FINAL_REASONS =
      EnumSet.of(
          RefusalReason.FUTURE_TIMESTAMP,
          RefusalReason.TOO_OLD,
          RefusalReason.INVALID,
          RefusalReason.IMPLAUSIBLE);

  private record RetryKey(String trackId, boolean isNaming) {
    static RetryKey fromRequest(Request request) {
      return new RetryKey(request.trackId(), request instanceof Request.Naming);
    }
  }

  private final PostHandle post;
  private final Precision precision;
  private final FeedCounters counters;
  private final ScheduledExecutorService executor;

  /** Each track's newest request that has no final result. */
  private final Map<RetryKey, Request> newestRequests = new HashMap<>();

  private final Set<RetryKey> dueRetries = new LinkedHashSet<>();
  private List<Request> batch = new ArrayList<>();
  private long nextLogMillis;

  FeedSubmitter(
      PostHandle post,
      Precision precision,
      FeedCounters counters,
      ScheduledExecutorService executor) {
    this.post = post;
    this.precision = precision;
    this.counters = counters;
    this.executor = executor;
  }

  FeedCounters getCounters() {
    return counters;
  }

  void submitReport(SensorReport report, String source) {
    submitRequest(report.toRequest(precision, source));
  }

  void submitRequest(Request request) {
    RetryKey key = RetryKey.fromRequest(request);
    Request newest = newestRequests.get(key);
    if (newest == null ? newestRequests.size() < MAX_RETRY_COUNT : !isEarlier(request, newest)) {
      newestRequests.put(key, request);
      dueRetries.remove(key);
    }
    addToBatch(request);
  }

  void reportInvalid(String detail) {
    reportRefusal(new Result.Refused(RefusalReason.INVALID, detail));
  }

  void retryRequests() {
    dueRetries.stream()
        .map(newestRequests::get)
        .filter(Objects::nonNull)
        .forEach(
            request -> {
              counters.countEvent("retried");
              addToBatch(request);
            });
    dueRetries.clear();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void flushBatch() {
    if (!batch.isEmpty()) {
      List<Request> requests = batch;
      batch = new ArrayList<>();
      post.submitRequests(requests)
          .thenAcceptAsync(
              results ->
                  IntStream.range(0, requests.size())
                      .forEach(index -> onResult(requests.get(index), results.get(index))),
              executor);
    }
  }

  private void addToBatch(Request request) {
    batch.add(request);
    if (batch.size() >= MAX_BATCH_COUNT) {
      flushBatch();
    } else if (batch.size() == 1) {
      var unused = executor.schedule(this::flushBatch, FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void onResult(Request request, Result result) {
    if (result instanceof Result.Refused refused
        && request instanceof Request.Naming
        && refused.reason() == RefusalReason.INVALID) {
      // The decoder keeps the name for the track's first position.
      counters.countEvent("without_position");
    } else if (result instanceof Result.Refused refused) {
      reportRefusal(refused);
    } else {
      counters.countResult(result);
    }
    RetryKey key = RetryKey.fromRequest(request);
    if (!(result instanceof Result.Unknown
        || (result instanceof Result.Refused refused
            && !FINAL_REASONS.contains(refused.reason())))) {
      newestRequests.remove(key, request);
    } else if (request.equals(newestRequests.get(key))) {
      dueRetries.add(key);
    } else if (!newestRequests.containsKey(key) && newestRequests.size() >= MAX_RETRY_COUNT) {
      counters.countEvent("retry_overflow");
    }
  }

  private void reportRefusal(Result.Refused refusal) {
    counters.countRefusal(refusal.reason());
    if (System.currentTimeMillis() >= nextLogMillis) {
      nextLogMillis = System.currentTimeMillis() + LOG_INTERVAL_MILLIS;
      LOGGER.warn(
          "feed {}: a message was refused: {}",
          counters.getName(),
          refusal.detail().replaceAll("\\p{Cntrl}", "?"));
    }
  }

  private static boolean isEarlier(Request first, Request second) {
    return first instanceof Request.Report firstReport
        && second instanceof Request.Report secondReport
        && firstReport.observation().time() < secondReport.observation().time();
  }
}
