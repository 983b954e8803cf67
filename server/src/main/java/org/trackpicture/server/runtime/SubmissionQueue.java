package org.trackpicture.server.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.ingress.FairOrder;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/**
 * The bounded queue of client requests on their way to the protocol thread. It splits a large
 * submission, serves clients fairly and operators first. A request that is refused here never
 * reaches the post, so {@code refused} is always a true answer. Thread-safe.
 */
final class SubmissionQueue {
  /** The remainder of a submission is refused after this long without progress. */
  private static final long MAX_QUEUE_DELAY_MILLIS = 2_000;

  /** Leaves the post a second to answer the last part of a large submission. */
  static final long MAX_TOTAL_DELAY_MILLIS = 3_500;

  static final long TIMEOUT_CHECK_INTERVAL_MILLIS = 100;

  /** Leaves 100 ms of the 5 s for sending the results. */
  static final long RESULT_TIMEOUT_MILLIS = 4_900 - TIMEOUT_CHECK_INTERVAL_MILLIS;

  private static final int MAX_PART_REQUEST_COUNT = 1_000;

  /** This many clients can each use their whole capacity before the queue is full for all. */
  private static final int MAX_FULL_CLIENT_COUNT = 4;

  interface Receiver {
    void submitRequests(
        String clientId,
        long elapsedMillis,
        List<Request> requests,
        Consumer<List<Result>> onResults);
  }

  private static final class Submission {
    private final String clientId;
    private final long queuedAtMillis;
    private volatile long progressAtMillis;

    private Submission(String clientId, long nowMillis, long elapsedMillis) {
      this.clientId = clientId;
      queuedAtMillis = nowMillis - elapsedMillis;
      progressAtMillis = nowMillis;
    }

    private boolean isExpired(long nowMillis, long maxDelayMillis) {
      return nowMillis - progressAtMillis > MAX_QUEUE_DELAY_MILLIS
          || nowMillis - queuedAtMillis > maxDelayMillis;
    }
  }

  private record Part(
      Submission submission,
      long rank,
      long serialNumber,
      List<Request> requests,
      CompletableFuture<List<Result>> results) {}

  private final Clock clock;
  private final int clientCapacity;
  private final FairOrder fairOrder = new FairOrder();
  private final PriorityQueue<Part> parts =
      new PriorityQueue<>(
          Comparator.comparingLong(Part::rank).thenComparingLong(Part::serialNumber));
  private final Map<String, Integer> requestCountsByClient = new HashMap<>();

  /** In the order of arrival. The results' timeout bounds it. */
  private final Deque<Part> unansweredParts = new ArrayDeque<>();

  private volatile long drainedAtMillis;
  private int queuedRequestCount;
  private long nextSerialNumber;
  private long refusedRequestCount;

  /**
   * A client's last accepted submission can exceed {@code clientCapacity}, so that any size can
   * pass.
   */
  SubmissionQueue(Clock clock, int clientCapacity) {
    this.clock = clock;
    this.clientCapacity = clientCapacity;
  }

  CompletableFuture<List<Result>> addRequests(String clientId, List<Request> requests) {
    return addRequests(clientId, 0, requests);
  }

  /**
   * With {@link #applyTimeout}, the results come even if the protocol thread does not run. They are
   * {@code unknown} only if it has taken the requests. The timeouts include {@code elapsedMillis}.
   */
  CompletableFuture<List<Result>> addRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis - drainedAtMillis > MAX_QUEUE_DELAY_MILLIS) {
      removeExpiredParts(nowMillis, MAX_TOTAL_DELAY_MILLIS)
          .forEach(part -> part.results().complete(refusePart(part)));
    }
    return queueRequests(clientId, elapsedMillis, requests);
  }

  private synchronized CompletableFuture<List<Result>> queueRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    if (elapsedMillis > MAX_TOTAL_DELAY_MILLIS) {
      return CompletableFuture.completedFuture(
          refuseRequests(requests, "the post took " + elapsedMillis + " ms to read the request"));
    }
    if (requestCountsByClient.getOrDefault(clientId, 0) >= clientCapacity
        || queuedRequestCount >= MAX_FULL_CLIENT_COUNT * clientCapacity) {
      // A connection carries one decision at a time, so the limit on connections bounds them.
      if (!FairOrder.areDecisions(requests)) {
        return CompletableFuture.completedFuture(
            refuseRequests(
                requests,
                "the post's input queue is full; a client may have "
                    + clientCapacity
                    + " requests in it"));
      }
    }
    Submission submission = new Submission(clientId, clock.getMonotonicMillis(), elapsedMillis);
    List<CompletableFuture<List<Result>>> futures = new ArrayList<>();
    for (int start = 0; start < requests.size(); start += MAX_PART_REQUEST_COUNT) {
      futures.add(
          addPart(
              submission,
              requests.subList(start, Math.min(requests.size(), start + MAX_PART_REQUEST_COUNT))));
    }
    return futures.size() == 1
        ? futures.get(0)
        : CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
            .thenApply(
                unused -> {
                  List<Result> results = new ArrayList<>(requests.size());
                  futures.forEach(future -> results.addAll(future.join()));
                  return results;
                });
  }

  private CompletableFuture<List<Result>> addPart(Submission submission, List<Request> requests) {
    Part part =
        new Part(
            submission,
            fairOrder.assignRank(submission.clientId, requests),
            nextSerialNumber++,
            requests,
            new CompletableFuture<>());
    parts.add(part);
    removeAnsweredParts();
    unansweredParts.add(part);
    addRequestCount(submission.clientId, requests.size());
    return part.results();
  }

  /** Answers what is older than {@code timeoutMillis}. Any thread may call it. */
  void applyTimeout(long timeoutMillis) {
    for (Part part : findPartsQueuedBefore(clock.getMonotonicMillis() - timeoutMillis)) {
      part.results().complete(resolveTimeout(part));
    }
  }

  private synchronized List<Part> findPartsQueuedBefore(long timeMillis) {
    removeAnsweredParts();
    return unansweredParts.stream()
        .filter(part -> part.submission().queuedAtMillis < timeMillis && !part.results().isDone())
        .toList();
  }

  private void removeAnsweredParts() {
    while (!unansweredParts.isEmpty() && unansweredParts.getFirst().results().isDone()) {
      unansweredParts.removeFirst();
    }
  }

  private synchronized List<Result> resolveTimeout(Part part) {
    if (!parts.removeIf(queued -> queued.serialNumber() == part.serialNumber())) {
      return Collections.nCopies(part.requests().size(), new Result.Unknown());
    }
    addRequestCount(part.submission().clientId, -part.requests().size());
    return refusePart(part);
  }

  /**
   * Refuses what has waited too long, and passes all decisions and about {@code maxRequestCount}
   * other requests, of at most {@code maxDelayMillis} of age, to {@code receiver}.
   */
  void drainRequests(int maxRequestCount, long maxDelayMillis, Receiver receiver) {
    long nowMillis = clock.getMonotonicMillis();
    drainedAtMillis = nowMillis;
    removeExpiredParts(nowMillis, maxDelayMillis)
        .forEach(part -> part.results().complete(refusePart(part)));
    for (Part part : removeDueParts(maxRequestCount)) {
      Submission submission = part.submission();
      submission.progressAtMillis = nowMillis;
      receiver.submitRequests(
          submission.clientId,
          Math.max(0, nowMillis - submission.queuedAtMillis),
          part.requests(),
          part.results()::complete);
    }
  }

  private synchronized List<Part> removeExpiredParts(long nowMillis, long maxDelayMillis) {
    List<Part> expiredParts = new ArrayList<>();
    parts.removeIf(
        part ->
            part.submission()
                    .isExpired(
                        nowMillis,
                        part.rank() == FairOrder.DECISION_RANK
                            ? MAX_TOTAL_DELAY_MILLIS
                            : maxDelayMillis)
                && expiredParts.add(part));
    expiredParts.forEach(
        part -> addRequestCount(part.submission().clientId, -part.requests().size()));
    return expiredParts;
  }

  private List<Result> refusePart(Part part) {
    long elapsedMillis = clock.getMonotonicMillis() - part.submission().queuedAtMillis;
    return refuseRequests(
        part.requests(), "the request waited " + elapsedMillis + " ms in the post's input queue");
  }

  private synchronized List<Part> removeDueParts(int maxRequestCount) {
    if (parts.isEmpty()) {
      fairOrder.onIdle();
      removeAnsweredParts();
      return List.of();
    }
    List<Part> dueParts = new ArrayList<>();
    int requestCount = 0;
    while (!parts.isEmpty()
        && (requestCount < maxRequestCount || parts.element().rank() == FairOrder.DECISION_RANK)) {
      Part part = parts.remove();
      fairOrder.onServed(part.rank());
      requestCount += part.requests().size();
      dueParts.add(part);
    }
    dueParts.forEach(part -> addRequestCount(part.submission().clientId, -part.requests().size()));
    return dueParts;
  }

  private void addRequestCount(String clientId, int change) {
    queuedRequestCount += change;
    if (requestCountsByClient.merge(clientId, change, Integer::sum) == 0) {
      requestCountsByClient.remove(clientId);
    }
  }

  synchronized long getRefusedRequestCount() {
    return refusedRequestCount;
  }

  private synchronized List<Result> refuseRequests(List<Request> requests, String detail) {
    refusedRequestCount += requests.size();
    return Collections.nCopies(
        requests.size(), new Result.Refused(RefusalReason.OVERLOADED, detail));
  }
}
