package org.trackpicture.cli.feed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.trackpicture.cli.feed.RequestQueue.Request;
import org.trackpicture.client.ApiException;
import org.trackpicture.client.Report;
import org.trackpicture.client.SubmitResult;
import org.trackpicture.client.TrackPictureClient;

/**
 * Submits requests in parallel, but those of one track in order. Each track maps to one {@link
 * RequestQueue}, which has one thread for its failing tracks and one for the others. Unknown
 * results, and refusals for a transient reason, are retried.
 */
final class OrderedSubmitter {
  private static final int QUEUE_COUNT = 16;
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final Set<String> TRANSIENT_REASONS =
      Set.of("owner_unreachable", "standby_unreachable", "recovering", "overloaded");

  /** A request other than a report. It returns null if it has counted its own outcome. */
  interface Operation {
    @Nullable SubmitResult submitRequests(TrackPictureClient client) throws IOException;
  }

  private final TrackPictureClient client;
  private final FeedSummary summary;
  private final long retryMillis;
  private final List<RequestQueue> queues = new ArrayList<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(2 * QUEUE_COUNT);
  private final Set<String> printedReasons = ConcurrentHashMap.newKeySet();
  private volatile @Nullable IOException failure;

  /** Until a post has answered, an error probably comes from a wrong setting and is not retried. */
  private volatile boolean hasReachedPost;

  /** The time from which an error ends the run, if no call has had results since the first one. */
  private final AtomicLong errorDeadlineMillis = new AtomicLong(Long.MAX_VALUE);

  OrderedSubmitter(TrackPictureClient client, FeedSummary summary, long retryMillis) {
    this.client = client;
    this.summary = summary;
    this.retryMillis = retryMillis;
    for (int index = 0; index < QUEUE_COUNT; index++) {
      RequestQueue queue = new RequestQueue(retryMillis, RETRY_DELAY_MILLIS);
      queues.add(queue);
      threads.execute(() -> serveQueue(queue, false));
      threads.execute(() -> serveQueue(queue, true));
    }
  }

  /** Blocks while the track's queue is full. */
  void submitReport(Report report) {
    enqueueRequest(new Request(report.trackId(), report, null));
  }

  void submitOperation(String trackId, Operation operation) {
    enqueueRequest(new Request(trackId, null, operation));
  }

  /** Waits for every result. */
  void finishSubmission() throws IOException, InterruptedException {
    threads.shutdown();
    queues.forEach(RequestQueue::closeQueue);
    threads.awaitTermination(Long.MAX_VALUE, TimeUnit.MILLISECONDS);
    if (failure != null) {
      throw failure;
    }
  }

  private void enqueueRequest(Request request) {
    if (failure != null) {
      throw new UncheckedIOException(failure);
    }
    try {
      queues.get(Math.floorMod(request.trackId.hashCode(), QUEUE_COUNT)).addRequest(request);
    } catch (InterruptedException exception) {
      throw new IllegalStateException("interrupted while the queue was full", exception);
    }
  }

  private void serveQueue(RequestQueue queue, boolean isFailing) {
    try {
      BatchLimit limit = new BatchLimit(RequestQueue.CAPACITY);
      while (true) {
        List<Request> batch = queue.takeBatch(isFailing, limit.getReportCount());
        if (batch.isEmpty()) {
          return;
        }
        submitUnlessFailed(batch, limit);
        queue.returnBatch(batch);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** After a failure the queues keep draining, so that no reader stays blocked. */
  private void submitUnlessFailed(List<Request> batch, BatchLimit limit)
      throws InterruptedException {
    try {
      if (failure == null) {
        List<? extends @Nullable SubmitResult> results = sendBatch(batch, limit);
        hasReachedPost = true;
        errorDeadlineMillis.set(Long.MAX_VALUE);
        for (int index = 0; index < batch.size(); index++) {
          applyResult(batch.get(index), results.get(index));
        }
        return;
      }
    } catch (IOException exception) {
      if (isRetryable(exception)) {
        printRetry("error", exception.getMessage());
        Thread.sleep(RETRY_DELAY_MILLIS);
        return;
      }
      failure = exception;
    } catch (RuntimeException exception) {
      failure = new IOException("a submission failed: " + exception, exception);
    }
    for (Request request : batch) {
      request.isComplete = true;
      request.hasFailed = false;
      if (request.unknownResult != null) {
        summary.countResult(request.unknownResult);
      }
    }
  }

  /** Returns one result per request. An exception means that no request had any effect. */
  private List<? extends @Nullable SubmitResult> sendBatch(List<Request> batch, BatchLimit limit)
      throws IOException {
    Request first = batch.get(0);
    if (first.operation != null) {
      return Collections.singletonList(sendOperation(first.trackId, first.operation));
    }
    long startNanos = System.nanoTime();
    List<SubmitResult> results =
        client.submitReports(
            batch.stream().map(request -> Objects.requireNonNull(request.report)).toList());
    limit.recordCall(batch.size(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return results;
  }

  /** A post refuses an invalid report in its result, but an invalid operation with an error. */
  private @Nullable SubmitResult sendOperation(String trackId, Operation operation)
      throws IOException {
    try {
      return operation.submitRequests(client);
    } catch (ApiException answer) {
      if (!answer.isPermanent()
          || answer.getStatusCode() == HttpURLConnection.HTTP_UNAUTHORIZED
          || answer.getStatusCode() == HttpURLConnection.HTTP_FORBIDDEN) {
        throw answer;
      }
      summary.countRefusal("invalid", trackId + ": " + answer.getMessage());
      return null;
    }
  }

  private boolean isRetryable(IOException exception) {
    if (exception instanceof ApiException answer) {
      if (answer.isPermanent()) {
        return false;
      }
      hasReachedPost = true;
    }
    long nowMillis = System.currentTimeMillis();
    return hasReachedPost
        && nowMillis < errorDeadlineMillis.getAndAccumulate(nowMillis + retryMillis, Math::min);
  }

  private void applyResult(Request request, @Nullable SubmitResult result) {
    boolean isUnknown = result != null && result.status() == SubmitResult.Status.UNKNOWN;
    String reason = isUnknown ? "unknown" : result == null ? null : result.reason();
    request.hasFailed = isUnknown || (reason != null && TRANSIENT_REASONS.contains(reason));
    long nowMillis = System.currentTimeMillis();
    request.deadlineMillis = Math.min(request.deadlineMillis, nowMillis + retryMillis);
    request.isComplete = !request.hasFailed || nowMillis >= request.deadlineMillis;
    if (result == null) {
      return;
    }
    SubmitResult unknown = isUnknown ? result : request.unknownResult;
    request.unknownResult = unknown;
    if (request.isComplete) {
      summary.countResult(
          unknown != null && result.status() == SubmitResult.Status.REFUSED ? unknown : result);
    } else if (reason != null && !printedReasons.contains(reason)) {
      printRetry(reason, request.trackId + ": " + result.detail());
    }
  }

  /** Prints the first retry for each {@code reason}, because a live input has no summary yet. */
  private void printRetry(String reason, @Nullable String detail) {
    if (printedReasons.add(reason)) {
      FeedRun.printNotice(
          "retrying for up to %d s (%s); first: %s"
              .formatted(retryMillis / 1_000, reason, detail)
              .replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
