package org.trackpicture.server.feed;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.outbox.PendingRequest;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.task.TaskErrors;

/**
 * Submits one feed's requests in batches. Sensor protocols have no acknowledgement, so the post's
 * {@link RetryQueue} repeats what fails for a transient reason. Runs on one executor.
 */
final class FeedSubmitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedSubmitter.class);
  private static final int MAX_BATCH_COUNT = 2_000;
  private static final long FLUSH_DELAY_MILLIS = 25;
  private static final long LOG_INTERVAL_MILLIS = 60_000;

  /** Counts what happens to one request, on the feed's executor. */
  private final class RequestListener implements PendingRequest.Listener {
    private final boolean isName;
    private final Consumer<Result> lastResultListener;

    private RequestListener(boolean isName, Consumer<Result> lastResultListener) {
      this.isName = isName;
      this.lastResultListener = lastResultListener;
    }

    @Override
    public void onRetry() {
      counters.countEvent("retried");
    }

    @Override
    public void onResult(Result result) {
      runOnExecutor(() -> countResult(isName, result));
    }

    @Override
    public void onLastResult(Result result) {
      runOnExecutor(() -> lastResultListener.accept(result));
    }

    @Override
    public void onOverflow() {
      counters.countEvent("retry_overflow");
    }
  }

  private final RetryQueue retries;
  private final Precision precision;
  private final Accuracy defaultAccuracy;
  private final FeedCounters counters;

  private final EventExecutor executor;
  private List<PendingRequest> batch = new ArrayList<>();
  private long nextLogMillis;

  /** Completes when the next batch may be submitted. */
  private CompletableFuture<?> submissionBarrier = CompletableFuture.completedFuture(true);

  FeedSubmitter(
      RetryQueue retries,
      Precision precision,
      Accuracy defaultAccuracy,
      FeedCounters counters,
      EventExecutor executor) {
    this.retries = retries;
    this.precision = precision;
    this.defaultAccuracy = defaultAccuracy;
    this.counters = counters;
    this.executor = executor;
  }

  Precision getPrecision() {
    return precision;
  }

  FeedCounters getCounters() {
    return counters;
  }

  /** Rounds {@code report}, and gives it the feed's accuracy where it states none. */
  Request.Report createRequest(SensorReport report, String source) {
    Request.Report request = report.toRequest(precision, source);
    if (defaultAccuracy.equals(Accuracy.NONE)) {
      return request;
    }
    Quality stated = request.quality();
    return new Request.Report(
        request.trackId(),
        request.observation(),
        source,
        request.description(),
        stated.withAccuracy(stated.accuracy().inheritFrom(defaultAccuracy)),
        request.offsetMillis());
  }

  /** {@code lastResultListener} gets the result after which the request is not retried. */
  void submitRequest(String clientId, Request request, Consumer<Result> lastResultListener) {
    RequestListener listener =
        new RequestListener(request instanceof Request.Naming, lastResultListener);
    batch.add(retries.acceptRequest(clientId, request, listener));
    if (batch.size() >= MAX_BATCH_COUNT) {
      flushBatch();
    } else if (batch.size() == 1) {
      var unused = executor.schedule(this::flushBatch, FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Holds back the unsent requests and all later ones, in order, until {@code future} completes.
   */
  void delaySubmissions(CompletableFuture<?> future) {
    submissionBarrier = CompletableFuture.allOf(submissionBarrier, future);
  }

  void reportInvalid(String detail) {
    reportRefusal(new Result.Refused(RefusalReason.INVALID, detail));
  }

  private void flushBatch() {
    if (!batch.isEmpty()) {
      List<PendingRequest> submissions = batch;
      batch = new ArrayList<>();
      if (submissionBarrier.isDone()) {
        submitBatch(submissions);
      } else {
        submissionBarrier =
            submissionBarrier.thenRunAsync(
                () -> TaskErrors.runTask(() -> submitBatch(submissions)), executor);
      }
    }
  }

  /** Under overload, the post shares its capacity equally between the clients. */
  private void submitBatch(List<PendingRequest> submissions) {
    submissions.stream()
        .collect(
            Collectors.groupingBy(
                PendingRequest::getClientId, LinkedHashMap::new, Collectors.toList()))
        .forEach((clientId, requests) -> retries.submitRequests(clientId, requests, executor));
  }

  private void runOnExecutor(Runnable task) {
    if (executor.inEventLoop()) {
      task.run();
    } else if (!executor.isShuttingDown()) {
      executor.execute(() -> TaskErrors.runTask(task));
    }
  }

  private void countResult(boolean isName, Result result) {
    if (isName
        && result instanceof Result.Refused refused
        && refused.reason() == RefusalReason.INVALID) {
      // The decoder keeps the name for the track's first position.
      counters.countEvent("without_position");
    } else if (result instanceof Result.Refused refused) {
      reportRefusal(refused);
    } else {
      counters.countResult(result);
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
}
