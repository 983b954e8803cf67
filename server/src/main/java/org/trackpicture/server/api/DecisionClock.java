package org.trackpicture.server.api;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.fanout.ShownAmendment;
import org.trackpicture.server.report.InvalidReportException;

/**
 * Gives operators' decisions the cluster times by which their owners order them. Thread-safe.
 * journal/decision-times.md explains the rules.
 */
final class DecisionClock {
  static final String DECIDED_AT_HEADER = "Trackpicture-Decided-At";
  static final String DECIDED_AFTER_HEADER = "Trackpicture-Decided-After";

  /** No post's cluster time is further ahead, so a later time comes from a client's wrong clock. */
  private static final long MAX_CLOCK_ERROR_MILLIS = 2_000;

  /**
   * How much too early another post may date the client's next request: the watermark's tick, the
   * difference in cluster time on a short path, and a usual garbage collection.
   */
  private static final long COMMIT_WAIT_MILLIS = 100;

  private static final int MAX_REMEMBERED_COUNT = 16_384;

  /**
   * What a request says about the time of its decision.
   *
   * @param statedMillis the value of {@link #DECIDED_AT_HEADER}
   * @param afterMillis the value of {@link #DECIDED_AFTER_HEADER}
   */
  record Timing(ArrivalTime arrival, @Nullable Long statedMillis, @Nullable Long afterMillis) {
    static Timing readFrom(Exchange exchange) {
      return new Timing(
          exchange.getArrivalTime(),
          findMillis(exchange, DECIDED_AT_HEADER),
          findMillis(exchange, DECIDED_AFTER_HEADER));
    }

    /**
     * Returns how long to hold a result, so that the client's next decision is later at any post.
     */
    long getCommitWaitNanos() {
      return statedMillis != null
          ? 0
          : arrival.monotonicNanos()
              + TimeUnit.MILLISECONDS.toNanos(COMMIT_WAIT_MILLIS)
              - System.nanoTime();
    }

    private static @Nullable Long findMillis(Exchange exchange, String header) {
      String text = exchange.getRequest().headers().get(header);
      if (text != null && !text.matches("\\d{1,15}")) {
        throw new InvalidReportException(header, text, "is not an integer of Unix milliseconds");
      }
      return text == null ? null : Long.valueOf(text);
    }
  }

  private record Decision(ArrivalTime arrival, long decidedAtMillis) {}

  private final LongSupplier clusterClock;
  private final Map<Long, Long> timesByOperationId = new LruMap<>(MAX_REMEMBERED_COUNT);

  /** The last decision on each track whose time this post chose. */
  private final Map<String, Decision> decisionsByTrackId = new LruMap<>(MAX_REMEMBERED_COUNT);

  DecisionClock(LongSupplier clusterClock) {
    this.clusterClock = clusterClock;
  }

  /**
   * Returns the time of a decision on {@code trackId}, whose last amendment here is {@code shown}.
   */
  synchronized long assignTime(
      String trackId, long operationId, Timing timing, ShownAmendment shown) {
    Long earlierMillis = timesByOperationId.get(operationId);
    if (earlierMillis != null) {
      return earlierMillis;
    }
    Long statedMillis = timing.statedMillis();
    long timeMillis =
        statedMillis != null
            ? Math.min(statedMillis, timing.arrival().clusterMillis())
            : inferTime(trackId, timing.arrival(), shown);
    Long afterMillis = timing.afterMillis();
    if (afterMillis != null
        && afterMillis
            <= Math.max(shown.decidedAtMillis(), clusterClock.getAsLong())
                + MAX_CLOCK_ERROR_MILLIS) {
      timeMillis = Math.max(timeMillis, afterMillis + 1);
    }
    timesByOperationId.put(operationId, timeMillis);
    return timeMillis;
  }

  /** Makes a repetition of {@code operationId} a new decision. */
  synchronized void forgetOperation(long operationId) {
    timesByOperationId.remove(operationId);
  }

  /** The operator can have seen only what this post knew before the request can have arrived. */
  private long inferTime(String trackId, ArrivalTime arrival, ShownAmendment shown) {
    long timeMillis = arrival.clusterMillis();
    if (arrival.isAfter(shown.shownAtNanos())) {
      timeMillis = Math.max(timeMillis, shown.decidedAtMillis() + 1);
    }
    Decision previous = decisionsByTrackId.get(trackId);
    if (previous == null || !previous.arrival().isAfter(arrival.monotonicNanos())) {
      timeMillis = Math.max(timeMillis, previous == null ? 0 : previous.decidedAtMillis() + 1);
      decisionsByTrackId.put(trackId, new Decision(arrival, timeMillis));
    }
    return timeMillis;
  }
}
