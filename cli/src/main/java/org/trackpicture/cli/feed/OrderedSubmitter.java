package org.trackpicture.cli.feed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.ApiException;
import org.trackpicture.client.Report;
import org.trackpicture.client.SubmitResult;
import org.trackpicture.client.TrackPictureClient;

/**
 * Submits requests in parallel, but those of one track in order: each track maps to one queue, and
 * each queue has one call in flight. Unknown results, and refusals for a transient reason, are
 * retried.
 */
final class OrderedSubmitter {
  private static final int QUEUE_COUNT = 16;
  private static final int QUEUE_CAPACITY = 4_000;
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final Set<String> TRANSIENT_REASONS =
      Set.of("owner_unreachable", "standby_unreachable", "recovering", "overloaded");

  /** A request other than a report. It returns null if it has counted its own outcome. */
  interface Operation {
    @Nullable SubmitResult submitRequests(TrackPictureClient client) throws IOException;
  }

  /** One of the fields is set; neither marks the end of the input. */
  private record Item(@Nullable Report report, @Nullable Operation operation) {}

  private final TrackPictureClient client;
  private final FeedSummary summary;
  private final long retryMillis;
  private final List<BlockingQueue<Item>> queues = new ArrayList<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(QUEUE_COUNT);
  private volatile @Nullable IOException failure;

  /** Until a post has answered, an error probably comes from a wrong setting and is not retried. */
  private volatile boolean hasReachedPost;

  OrderedSubmitter(TrackPictureClient client, FeedSummary summary, long retryMillis) {
    this.client = client;
    this.summary = summary;
    this.retryMillis = retryMillis;
    for (int index = 0; index < QUEUE_COUNT; index++) {
      BlockingQueue<Item> queue = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
      queues.add(queue);
      threads.execute(() -> serveQueue(queue));
    }
  }

  private static boolean isTransientRefusal(SubmitResult result) {
    return result.reason() != null && TRANSIENT_REASONS.contains(result.reason());
  }

  /** Blocks while the track's queue is full. */
  void submitReport(Report report) {
    enqueueItem(getQueue(report.trackId()), new Item(report, null));
  }

  void submitOperation(String trackId, Operation operation) {
    enqueueItem(getQueue(trackId), new Item(null, operation));
  }

  /** Waits for every result. */
  void finishSubmission() throws IOException, InterruptedException {
    threads.shutdown();
    for (BlockingQueue<Item> queue : queues) {
      queue.put(new Item(null, null));
    }
    threads.awaitTermination(Long.MAX_VALUE, TimeUnit.MILLISECONDS);
    if (failure != null) {
      throw failure;
    }
  }

  private BlockingQueue<Item> getQueue(String trackId) {
    return queues.get(Math.floorMod(trackId.hashCode(), QUEUE_COUNT));
  }

  private void enqueueItem(BlockingQueue<Item> queue, Item item) {
    if (failure != null) {
      throw new UncheckedIOException(failure);
    }
    try {
      queue.put(item);
    } catch (InterruptedException exception) {
      throw new IllegalStateException("interrupted while the queue was full", exception);
    }
  }

  private void serveQueue(BlockingQueue<Item> queue) {
    try {
      List<Report> reports = new ArrayList<>();
      BatchLimit limit = new BatchLimit(QUEUE_CAPACITY);
      while (true) {
        Item item = queue.take();
        if (item.report() != null) {
          reports.add(item.report());
        }
        if (item.report() == null || queue.isEmpty() || reports.size() == QUEUE_CAPACITY) {
          submitUnlessFailed(reports, item.operation(), limit);
          reports = new ArrayList<>();
        }
        if (item.report() == null && item.operation() == null) {
          return;
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** After a failure the queues keep draining, so that no reader stays blocked. */
  private void submitUnlessFailed(
      List<Report> reports, @Nullable Operation operation, BatchLimit limit)
      throws InterruptedException {
    try {
      if (failure == null) {
        submitWithRetry(reports, pending -> submitInParts(pending, limit));
        submitWithRetry(
            operation == null ? List.of() : List.of(operation),
            operations -> Collections.singletonList(operations.get(0).submitRequests(client)));
      }
    } catch (IOException exception) {
      failure = exception;
    } catch (RuntimeException exception) {
      failure = new IOException("a submission failed: " + exception, exception);
    }
  }

  /** Returns only the results of the first parts if a later part cannot be sent. */
  private List<SubmitResult> submitInParts(List<Report> reports, BatchLimit limit)
      throws IOException {
    List<SubmitResult> results = new ArrayList<>();
    while (results.size() < reports.size()) {
      int count = Math.min(limit.getReportCount(), reports.size() - results.size());
      long startNanos = System.nanoTime();
      try {
        results.addAll(
            client.submitReports(reports.subList(results.size(), results.size() + count)));
      } catch (IOException exception) {
        if (results.isEmpty()) {
          throw exception;
        }
        break;
      }
      limit.recordCall(count, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
    return results;
  }

  /** After an {@code unknownResult}, a refusal does not show that the request had no effect. */
  private record Attempt<T>(T request, @Nullable SubmitResult unknownResult) {}

  private interface Call<T> {
    List<? extends @Nullable SubmitResult> submitRequests(List<T> requests) throws IOException;
  }

  /** Returns no result after an error that had no effect and is to be retried. */
  private <T> List<? extends @Nullable SubmitResult> trySubmit(
      List<Attempt<T>> attempts, Call<T> call, long deadlineMillis) throws IOException {
    try {
      List<? extends @Nullable SubmitResult> results =
          call.submitRequests(attempts.stream().map(Attempt::request).toList());
      hasReachedPost = true;
      return results;
    } catch (IOException exception) {
      boolean isPermanent = exception instanceof ApiException answer && answer.isPermanent();
      if (hasReachedPost && !isPermanent && System.currentTimeMillis() < deadlineMillis) {
        return List.of();
      }
      attempts.stream()
          .map(Attempt::unknownResult)
          .filter(Objects::nonNull)
          .forEach(summary::countResult);
      throw exception;
    }
  }

  private <T> void submitWithRetry(List<T> requests, Call<T> call)
      throws IOException, InterruptedException {
    long deadlineMillis = Long.MAX_VALUE;
    List<Attempt<T>> pending =
        requests.stream().map(request -> new Attempt<>(request, null)).toList();
    while (!pending.isEmpty()) {
      List<? extends @Nullable SubmitResult> results = trySubmit(pending, call, deadlineMillis);
      // On a slow link, the first attempt alone can outlast the retry period.
      deadlineMillis = Math.min(deadlineMillis, System.currentTimeMillis() + retryMillis);
      List<Attempt<T>> retries = new ArrayList<>();
      for (int index = 0; index < results.size(); index++) {
        SubmitResult result = results.get(index);
        if (result == null) {
          continue;
        }
        boolean isUnknown = result.status() == SubmitResult.Status.UNKNOWN;
        SubmitResult unknown = isUnknown ? result : pending.get(index).unknownResult();
        if ((isUnknown || isTransientRefusal(result))
            && System.currentTimeMillis() < deadlineMillis) {
          retries.add(new Attempt<>(pending.get(index).request(), unknown));
        } else {
          summary.countResult(
              unknown != null && result.status() == SubmitResult.Status.REFUSED ? unknown : result);
        }
      }
      retries.addAll(pending.subList(results.size(), pending.size()));
      pending = retries;
      Thread.sleep(pending.isEmpty() ? 0 : RETRY_DELAY_MILLIS);
    }
  }
}
