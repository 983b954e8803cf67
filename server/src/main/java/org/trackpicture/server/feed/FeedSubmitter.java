package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.task.TaskErrors;

/**
 * Submits one feed's requests in batches. Sensor protocols have no acknowledgement, so it retries
 * what fails for a transient reason. Runs on one executor.
 */
final class FeedSubmitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedSubmitter.class);
  private static final int MAX_BATCH_COUNT = 2_000;
  private static final long FLUSH_DELAY_MILLIS = 25;
  private static final long LOG_INTERVAL_MILLIS = 60_000;

  private record Submission(String clientId, Request request, Consumer<Result> resultListener) {}

  private final PostHandle post;
  private final BiPredicate<String, TrackFacts> isDroppedContact;
  private final Precision precision;
  private final Accuracy defaultAccuracy;
  private final FeedCounters counters;

  private final ScheduledExecutorService executor;
  private final RetryTable retryTable;
  private List<Submission> batch = new ArrayList<>();
  private long nextLogMillis;

  /** Completes when the next batch may be submitted. */
  private CompletableFuture<?> submissionBarrier = CompletableFuture.completedFuture(true);

  FeedSubmitter(
      PostHandle post,
      BiPredicate<String, TrackFacts> isDroppedContact,
      ClusterSettings settings,
      Accuracy defaultAccuracy,
      FeedCounters counters,
      ScheduledExecutorService executor) {
    this.post = post;
    this.isDroppedContact = isDroppedContact;
    precision = settings.precision();
    retryTable = new RetryTable(settings);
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
    addToBatch(
        new Submission(
            clientId,
            request,
            result -> {
              if (!retryTable.needsRetry(request, result)) {
                lastResultListener.accept(result);
              } else if (!retryTable.addRequest(
                  clientId, request, result, lastResultListener, post.getClusterTimeMillis())) {
                counters.countEvent("retry_overflow");
                lastResultListener.accept(result);
              }
            }));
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

  void retryRequests() {
    for (RetryTable.Retry retry : retryTable.takeRetries(isDroppedContact)) {
      counters.countEvent("retried");
      addToBatch(
          new Submission(
              retry.clientId(), retry.request(), result -> retryTable.onResult(retry, result)));
    }
  }

  private void flushBatch() {
    if (!batch.isEmpty()) {
      List<Submission> submissions = batch;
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
  private void submitBatch(List<Submission> submissions) {
    submissions.stream()
        .collect(
            Collectors.groupingBy(Submission::clientId, LinkedHashMap::new, Collectors.toList()))
        .forEach(this::submitClientBatch);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void submitClientBatch(String clientId, List<Submission> submissions) {
    post.submitRequests(clientId, submissions.stream().map(Submission::request).toList())
        .thenAcceptAsync(
            results ->
                IntStream.range(0, submissions.size())
                    .forEach(
                        index ->
                            TaskErrors.runTask(
                                () -> onResult(submissions.get(index), results.get(index)))),
            executor);
  }

  private void addToBatch(Submission submission) {
    batch.add(submission);
    if (batch.size() >= MAX_BATCH_COUNT) {
      flushBatch();
    } else if (batch.size() == 1) {
      var unused = executor.schedule(this::flushBatch, FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void onResult(Submission submission, Result result) {
    Request request = submission.request();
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
    submission.resultListener().accept(result);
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
