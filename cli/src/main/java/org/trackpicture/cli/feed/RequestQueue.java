package org.trackpicture.cli.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.Report;
import org.trackpicture.client.SubmitResult;

/**
 * The waiting requests of some tracks. A track is in at most one batch at a time, which keeps its
 * requests in order. From a transient failure until its next success a track is <em>failing</em>,
 * and has batches apart from the others, so that it delays none of them. Thread-safe.
 */
final class RequestQueue {
  static final int CAPACITY = 4_000;

  /** All queues together hold 30 s of 8,500 reports a second. */
  private static final int FAILING_CAPACITY = 16_000;

  /**
   * One of {@code report} and {@code operation} is set. Only the holder of its batch changes it.
   */
  static final class Request {
    final String trackId;
    final @Nullable Report report;
    final OrderedSubmitter.@Nullable Operation operation;
    private final long enqueuedMillis = System.currentTimeMillis();

    /** The end of the retry period, which starts only once the track fails. */
    long deadlineMillis = Long.MAX_VALUE;

    /** After an unknown result, a refusal does not show that the request had no effect. */
    @Nullable SubmitResult unknownResult;

    /** Whether the latest attempt had a transient failure. */
    boolean hasFailed;

    /** Whether the outcome is counted. */
    boolean isComplete;

    Request(
        String trackId, @Nullable Report report, OrderedSubmitter.@Nullable Operation operation) {
      this.trackId = trackId;
      this.report = report;
      this.operation = operation;
    }
  }

  private static final class TrackRequests {
    /** Those of a batch stay here until it is returned. */
    final Deque<Request> requests = new ArrayDeque<>();

    boolean isFailing;
    long failingSinceMillis;
    long retryAtMillis;
  }

  private final long retryMillis;
  private final long retryDelayMillis;
  private final Map<String, TrackRequests> tracksById = new HashMap<>();

  /** These two hold the tracks that are in no batch. */
  private final Deque<TrackRequests> readyTracks = new ArrayDeque<>();

  private final Deque<TrackRequests> failingTracks = new ArrayDeque<>();
  private int readyRequestCount;
  private int failingRequestCount;
  private boolean isClosed;

  RequestQueue(long retryMillis, long retryDelayMillis) {
    this.retryMillis = retryMillis;
    this.retryDelayMillis = retryDelayMillis;
  }

  /** Blocks while the queue is full. */
  synchronized void addRequest(Request request) throws InterruptedException {
    while (readyRequestCount >= CAPACITY || failingRequestCount >= FAILING_CAPACITY) {
      wait();
    }
    TrackRequests track =
        tracksById.computeIfAbsent(request.trackId, unused -> new TrackRequests());
    if (track.requests.isEmpty()) {
      readyTracks.add(track);
      if (readyTracks.size() == 1) {
        notifyAll();
      }
    }
    track.requests.add(request);
    countRequests(track, 1);
  }

  /** States that no request follows. */
  synchronized void closeQueue() {
    isClosed = true;
    notifyAll();
  }

  /**
   * Waits for one operation or up to {@code maxCount} reports, of failing tracks or of the others.
   * The result is empty once the queue is closed and every request is complete.
   */
  synchronized List<Request> takeBatch(boolean isFailing, int maxCount)
      throws InterruptedException {
    Deque<TrackRequests> tracks = isFailing ? failingTracks : readyTracks;
    List<Request> batch = new ArrayList<>();
    while (batch.isEmpty() && !(isClosed && tracksById.isEmpty())) {
      long nowMillis = System.currentTimeMillis();
      if (tracks.isEmpty()) {
        wait();
      } else if (isFailing && tracks.getFirst().retryAtMillis > nowMillis) {
        wait(tracks.getFirst().retryAtMillis - nowMillis);
      } else {
        do {
          appendRequests(tracks.removeFirst(), maxCount, nowMillis, batch);
        } while (batch.size() < maxCount
            && batch.get(0).report != null
            && !tracks.isEmpty()
            && tracks.getFirst().requests.getFirst().report != null);
      }
    }
    return batch;
  }

  /** Removes the complete requests of {@code batch}, and releases its tracks. */
  synchronized void returnBatch(List<Request> batch) {
    Map<String, List<Request>> requestsByTrackId =
        batch.stream()
            .collect(
                Collectors.groupingBy(
                    request -> request.trackId, LinkedHashMap::new, Collectors.toList()));
    requestsByTrackId.forEach(this::returnRequests);
    notifyAll();
  }

  private void returnRequests(String trackId, List<Request> sentRequests) {
    TrackRequests track = Objects.requireNonNull(tracksById.get(trackId));
    countRequests(track, -track.requests.size());
    sentRequests.forEach(unused -> track.requests.removeFirst());
    for (int index = sentRequests.size() - 1; index >= 0; index--) {
      if (!sentRequests.get(index).isComplete) {
        track.requests.addFirst(sentRequests.get(index));
      }
    }
    long nowMillis = System.currentTimeMillis();
    if (!track.isFailing) {
      track.failingSinceMillis = nowMillis;
    }
    track.isFailing = sentRequests.stream().anyMatch(request -> request.hasFailed);
    countRequests(track, track.requests.size());
    if (track.requests.isEmpty()) {
      tracksById.remove(trackId);
    } else if (track.isFailing) {
      // Requests whose retry period is over get their last attempt at once.
      boolean isOverdue = getDeadlineMillis(track, track.requests.getFirst()) <= nowMillis;
      track.retryAtMillis = nowMillis + (isOverdue ? 0 : retryDelayMillis);
      failingTracks.add(track);
    } else {
      readyTracks.add(track);
    }
  }

  /** One request tests whether a failing track has recovered, so only overdue ones go with it. */
  private void appendRequests(
      TrackRequests track, int maxCount, long nowMillis, List<Request> batch) {
    boolean isFirst = true;
    for (Request request : track.requests) {
      request.deadlineMillis = getDeadlineMillis(track, request);
      boolean isDue = !track.isFailing || request.deadlineMillis <= nowMillis;
      if (!isFirst && (request.report == null || batch.size() == maxCount || !isDue)) {
        return;
      }
      batch.add(request);
      isFirst = false;
      if (request.report == null) {
        return;
      }
    }
  }

  /** On a slow link, the first attempt alone can outlast the retry period. */
  private long getDeadlineMillis(TrackRequests track, Request request) {
    return track.isFailing
        ? Math.min(
            request.deadlineMillis,
            Math.max(request.enqueuedMillis, track.failingSinceMillis) + retryMillis)
        : request.deadlineMillis;
  }

  private void countRequests(TrackRequests track, int count) {
    if (track.isFailing) {
      failingRequestCount += count;
    } else {
      readyRequestCount += count;
    }
  }
}
