package org.trackpicture.server.runtime;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/**
 * The bounded queue of client requests on their way to the protocol thread. A request that is
 * refused here never reaches the post, so {@code refused} is always a true answer.
 */
final class SubmissionQueue {
  private static final long MAX_QUEUE_DELAY_MILLIS = 1_000;
  private static final long RESULT_TIMEOUT_MILLIS = 4_900;

  private record Submission(
      List<Request> requests, long queuedAtMillis, CompletableFuture<List<Result>> results) {}

  private final Clock clock;
  private final int capacity;
  private final ConcurrentLinkedQueue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedRequestCount = new AtomicInteger();
  private final AtomicLong refusedRequestCount = new AtomicLong();

  /** The last accepted submission can exceed {@code capacity}, so that any size can pass. */
  SubmissionQueue(Clock clock, int capacity) {
    this.clock = clock;
    this.capacity = capacity;
  }

  /**
   * Thread-safe. The results are {@code unknown} if the protocol thread does not answer in time.
   */
  CompletableFuture<List<Result>> addRequests(List<Request> requests) {
    if (requests.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    int requestCount = requests.size();
    if (queuedRequestCount.getAndUpdate(count -> count < capacity ? count + requestCount : count)
        >= capacity) {
      return CompletableFuture.completedFuture(
          refuseRequests(
              requests, "the post's input queue holds its limit of " + capacity + " requests"));
    }
    CompletableFuture<List<Result>> results = new CompletableFuture<>();
    submissions.add(new Submission(requests, clock.getMonotonicMillis(), results));
    return results.completeOnTimeout(
        Collections.nCopies(requestCount, new Result.Unknown()),
        RESULT_TIMEOUT_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /**
   * Refuses the submissions that have waited too long, and passes others to {@code receiver} until
   * they hold {@code maxRequestCount} requests.
   */
  void drainRequests(
      int maxRequestCount, BiConsumer<List<Request>, Consumer<List<Result>>> receiver) {
    int drainedCount = 0;
    Submission submission;
    while ((submission = submissions.peek()) != null) {
      long delayMillis = clock.getMonotonicMillis() - submission.queuedAtMillis();
      boolean isExpired = delayMillis > MAX_QUEUE_DELAY_MILLIS;
      if (!isExpired && drainedCount >= maxRequestCount) {
        return;
      }
      List<Request> requests = submissions.remove().requests();
      queuedRequestCount.addAndGet(-requests.size());
      if (isExpired) {
        submission
            .results()
            .complete(
                refuseRequests(
                    requests,
                    "the request waited " + delayMillis + " ms in the post's input queue"));
      } else {
        receiver.accept(requests, submission.results()::complete);
        drainedCount += requests.size();
      }
    }
  }

  long getRefusedRequestCount() {
    return refusedRequestCount.get();
  }

  private List<Result> refuseRequests(List<Request> requests, String detail) {
    refusedRequestCount.addAndGet(requests.size());
    return Collections.nCopies(
        requests.size(), new Result.Refused(RefusalReason.OVERLOADED, detail));
  }
}
