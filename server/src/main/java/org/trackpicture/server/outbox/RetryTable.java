package org.trackpicture.server.outbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.collection.EvictionOrder;
import org.trackpicture.server.outbox.PendingRequest.Priority;

/**
 * Each track's pending requests in the order of their arrival, without the redundant ones. A track
 * is urgent while it has an alert or a request that can end one. Thread-safe.
 */
final class RetryTable {
  private static final int BYTES_PER_TRACK = 240;

  /** A track's facts hold fewer events and sources than this. */
  private static final int MAX_REQUESTS_PER_TRACK = 256;

  private final RequestCompaction compaction;
  private final long capacityBytes;
  private final Map<String, List<PendingRequest>> requestsById = new LinkedHashMap<>();
  private final Map<String, Priority> prioritiesByUrgentId = new LinkedHashMap<>();
  private final EvictionOrder evictionOrder = new EvictionOrder();
  private volatile boolean isEmpty = true;
  private long urgentChangeCount;
  private long otherChangeCount;

  RetryTable(Precision precision, long capacityBytes) {
    compaction = new RequestCompaction(precision);
    this.capacityBytes = capacityBytes;
  }

  /** Takes no lock. */
  boolean isEmpty() {
    return isEmpty;
  }

  synchronized boolean containsReportBefore(PendingRequest later) {
    return requestsById.getOrDefault(later.request.trackId(), List.of()).stream()
        .anyMatch(
            pending ->
                pending.request instanceof Request.Report
                    && pending.sequenceNumber < later.sequenceNumber);
  }

  /** Returns the ids by falling priority, and otherwise in the order of their arrival. */
  synchronized List<String> getTrackIds(boolean isUrgent) {
    return isUrgent
        ? prioritiesByUrgentId.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .toList()
        : requestsById.keySet().stream()
            .filter(id -> !prioritiesByUrgentId.containsKey(id))
            .toList();
  }

  synchronized long getChangeCount(boolean isUrgent) {
    return isUrgent ? urgentChangeCount : otherChangeCount;
  }

  /** Takes the lock for one track at a time, so that no feed waits for {@code consumer}. */
  void copyRequests(boolean isUrgent, Consumer<PendingRequest> consumer) {
    getTrackIds(isUrgent).forEach(trackId -> copyRequests(trackId).forEach(consumer));
  }

  private synchronized List<PendingRequest> copyRequests(String trackId) {
    return requestsById.getOrDefault(trackId, List.of()).stream()
        .map(PendingRequest::copyRequest)
        .toList();
  }

  /** Adds {@code pending} unless the table has it or has given it up. */
  synchronized void addRequest(PendingRequest pending) {
    if (pending.isFinished) {
      return;
    }
    String trackId = pending.request.trackId();
    List<PendingRequest> requests = requestsById.computeIfAbsent(trackId, id -> new ArrayList<>(4));
    boolean isOverloaded = isOverloaded(pending);
    if (requests.contains(pending)) {
      if (!isOverloaded || requests.size() == 1) {
        return;
      }
    } else if (requests.stream().anyMatch(held -> held.request.equals(pending.request))) {
      pending.finishRequest();
      return;
    } else {
      requests.add(pending);
      requests.sort(PendingRequest.SUBMISSION_ORDER);
    }
    // A name needs the earlier report that creates its track.
    boolean isMinimal =
        !prioritiesByUrgentId.containsKey(trackId)
            && requests.stream().noneMatch(held -> held.request instanceof Request.Naming)
            && (isOverloaded || evictionOrder.getByteCount() > capacityBytes / 2);
    compaction
        .findRedundant(requests, pending.getSource(), isMinimal && !pending.isEvent())
        .forEach(PendingRequest::finishRequest);
    if (requests.stream().filter(held -> !held.isFinished).count() > MAX_REQUESTS_PER_TRACK) {
      discardRequest(selectLeastImportant(requests));
    }
    updateTrack(trackId);
    while (evictionOrder.getByteCount() > capacityBytes) {
      String evictedId = evictionOrder.selectEviction();
      Objects.requireNonNull(requestsById.get(evictedId)).forEach(RetryTable::discardRequest);
      updateTrack(evictedId);
    }
  }

  /** Runs {@code change} of a request that the table can hold. */
  synchronized void changeRequest(Runnable change) {
    change.run();
  }

  synchronized void onResult(PendingRequest pending, Result result, boolean needsRetry) {
    pending.isInFlight = false;
    pending.lastResult = result;
    if (needsRetry) {
      addRequest(pending);
    } else {
      pending.finishRequest();
      updateTrack(pending.request.trackId());
    }
  }

  /**
   * Gives up those of the track's requests that {@code selector} returns, unless an attempt is in
   * flight. The selector can also change the requests.
   */
  synchronized void reviewRequests(
      String trackId, Function<List<PendingRequest>, List<PendingRequest>> selector) {
    List<PendingRequest> requests = requestsById.get(trackId);
    if (requests != null && requests.stream().noneMatch(pending -> pending.isInFlight)) {
      List<PendingRequest> selected = selector.apply(requests);
      if (!selected.isEmpty()) {
        selected.forEach(PendingRequest::finishRequest);
        updateTrack(trackId);
      }
    }
  }

  /**
   * Starts an attempt with the track's requests up to {@code maxSequenceNumber} that are in none,
   * if {@code filter} accepts one of them.
   */
  synchronized List<PendingRequest> takeRequests(
      String trackId, long maxSequenceNumber, Predicate<PendingRequest> filter) {
    List<PendingRequest> requests =
        requestsById.getOrDefault(trackId, List.of()).stream()
            .filter(pending -> !pending.isInFlight && pending.sequenceNumber <= maxSequenceNumber)
            .sorted(PendingRequest.SUBMISSION_ORDER)
            .toList();
    if (requests.stream().noneMatch(filter)) {
      return List.of();
    }
    requests.forEach(pending -> pending.isInFlight = true);
    return requests;
  }

  static boolean isOverloaded(PendingRequest pending) {
    return pending.lastResult instanceof Result.Refused refused
        && refused.reason() == RefusalReason.OVERLOADED;
  }

  /** That is the oldest report, or else the oldest event that its source has followed up. */
  private static PendingRequest selectLeastImportant(List<PendingRequest> requests) {
    return requests.stream()
        .filter(pending -> !pending.isEvent())
        .findFirst()
        .or(() -> requests.stream().filter(pending -> isRepeated(pending, requests)).findFirst())
        .orElse(requests.get(0));
  }

  private static boolean isRepeated(PendingRequest pending, List<PendingRequest> requests) {
    return requests.stream()
        .anyMatch(
            other ->
                other.sequenceNumber > pending.sequenceNumber
                    && other.getSource().equals(pending.getSource())
                    && hasSameKind(pending.request, other.request));
  }

  private static boolean hasSameKind(Request first, Request second) {
    if (first instanceof Request.Report alert && second instanceof Request.Report other) {
      return Objects.equals(alert.description().cotType(), other.description().cotType());
    }
    return first instanceof Request.Withdrawal removal
        && second instanceof Request.Withdrawal other
        && removal.effect() == other.effect()
        && removal.alertKind() == other.alertKind();
  }

  private static void discardRequest(PendingRequest pending) {
    pending.listener.onOverflow();
    pending.finishRequest();
  }

  /** Removes the track's finished requests, and accounts for the others. */
  private void updateTrack(String trackId) {
    List<PendingRequest> requests = requestsById.get(trackId);
    if (requests == null) {
      return;
    }
    requests.removeIf(pending -> pending.isFinished);
    Priority priority =
        requests.stream()
            .map(PendingRequest::getPriority)
            .max(Comparator.naturalOrder())
            .orElse(Priority.ORDINARY);
    boolean isUrgent = priority != Priority.ORDINARY;
    boolean wasUrgent = prioritiesByUrgentId.containsKey(trackId);
    prioritiesByUrgentId.compute(trackId, (id, held) -> isUrgent ? priority : null);
    urgentChangeCount += isUrgent || wasUrgent ? 1 : 0;
    otherChangeCount += isUrgent && wasUrgent ? 0 : 1;
    if (requests.isEmpty()) {
      requestsById.remove(trackId);
      evictionOrder.removeEntry(trackId);
    } else {
      evictionOrder.putEntry(
          trackId,
          requests.get(requests.size() - 1).getSource(),
          priority.ordinal(),
          BYTES_PER_TRACK + requests.stream().mapToInt(PendingRequest::estimateBytes).sum());
    }
    isEmpty = requestsById.isEmpty();
  }
}
