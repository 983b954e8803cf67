package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.trackpicture.core.replication.stream.StreamMessage.StreamRequest;

/**
 * Collects the requests that follow a change of standby. Every subscriber makes the same ones at
 * about the same time, and a {@link SubscriberGroup} can apply them to one encoder.
 */
final class DeferredRequests {
  /** Subscribers learn of a grant together, but differ in their delay and their load. */
  private static final long QUIET_MILLIS = 100;

  private static final long MAX_DELAY_MILLIS = 300;

  /** Per stream. A change of standby takes an offer per shard and one subscription. */
  private static final int MAX_REQUEST_COUNT = 64;

  private final Map<OutboundStream, List<StreamRequest>> requestsByStream = new LinkedHashMap<>();
  private long firstRequestMillis;
  private long lastRequestMillis;

  /** Returns false for a request that must be applied now, after those of {@link #removeStream}. */
  boolean tryDefer(OutboundStream stream, StreamRequest request, long nowMillis) {
    if (!stream.canChangeInGroup()
        || requestsByStream.getOrDefault(stream, List.of()).size() == MAX_REQUEST_COUNT
        || !(request instanceof PastStateMessage.Offer
            || request instanceof StreamMessage.Subscribe
            || request instanceof StreamMessage.Unsubscribe)) {
      return false;
    }
    firstRequestMillis = requestsByStream.isEmpty() ? nowMillis : firstRequestMillis;
    lastRequestMillis = nowMillis;
    requestsByStream.computeIfAbsent(stream, unused -> new ArrayList<>()).add(request);
    return true;
  }

  /** Removes and returns the requests of {@code stream}. */
  List<StreamRequest> removeStream(OutboundStream stream) {
    return Objects.requireNonNullElse(requestsByStream.remove(stream), List.of());
  }

  /** Removes and returns the requests, once no more are expected. */
  Map<OutboundStream, List<StreamRequest>> takeDueRequests(long nowMillis) {
    Map<OutboundStream, List<StreamRequest>> due = new LinkedHashMap<>();
    if (!requestsByStream.isEmpty()
        && (nowMillis - lastRequestMillis >= QUIET_MILLIS
            || nowMillis - firstRequestMillis >= MAX_DELAY_MILLIS
            || haveAllMembersRequested())) {
      List.copyOf(requestsByStream.keySet()).stream()
          .filter(this::hasCompleteRequests)
          .forEach(stream -> due.put(stream, removeStream(stream)));
      firstRequestMillis = nowMillis;
    }
    return due;
  }

  /** Streams without a dictionary are not a known set, so more of them can always come. */
  private boolean haveAllMembersRequested() {
    return requestsByStream.keySet().stream()
        .map(OutboundStream::getSharedStream)
        .distinct()
        .allMatch(
            origin ->
                origin != null && origin.getMembers().stream().allMatch(this::hasCompleteRequests));
  }

  /** A subscription follows each offer, possibly in a later datagram. */
  private boolean hasCompleteRequests(OutboundStream stream) {
    List<StreamRequest> requests = requestsByStream.get(stream);
    return requests != null
        && !(requests.get(requests.size() - 1) instanceof PastStateMessage.Offer);
  }
}
