package org.trackpicture.server.api;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.RefusalReason;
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

  /** The cluster times of two posts differ most while they start, or lack processor time. */
  static final long MAX_CLUSTER_TIME_DIFFERENCE_MILLIS = 1_000;

  private static final int MAX_REMEMBERED_COUNT = 16_384;

  /**
   * After these refusals a repetition is a new decision: its first time can be wrong or too early.
   */
  private static final Set<RefusalReason> REDATING_REASONS =
      Set.of(
          RefusalReason.INVALID,
          RefusalReason.RECOVERING,
          RefusalReason.FUTURE_TIMESTAMP,
          RefusalReason.AMBIGUOUS_ORDER);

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

  /** A decision was made at {@code millis}, or up to {@code uncertaintyMillis} later. */
  record DecisionTime(long millis, long uncertaintyMillis, boolean isStated) {
    /** Returns the uncertainty against a time that another post has assigned. */
    long getTotalUncertaintyMillis() {
      return uncertaintyMillis + (isStated ? 0 : MAX_CLUSTER_TIME_DIFFERENCE_MILLIS);
    }
  }

  private record Decision(ArrivalTime arrival, long decidedAtMillis) {}

  private final LongSupplier clusterClock;
  private final Map<Long, DecisionTime> timesByOperationId = new LruMap<>(MAX_REMEMBERED_COUNT);

  /** The last decision on each track whose time this post chose. */
  private final Map<String, Decision> decisionsByTrackId = new LruMap<>(MAX_REMEMBERED_COUNT);

  DecisionClock(LongSupplier clusterClock) {
    this.clusterClock = clusterClock;
  }

  /**
   * Returns the time of a decision on {@code trackId}, whose last amendment here is {@code shown}.
   */
  synchronized DecisionTime assignTime(
      String trackId, long operationId, Timing timing, ShownAmendment shown) {
    DecisionTime earlier = timesByOperationId.get(operationId);
    if (earlier != null) {
      return earlier;
    }
    long nowMillis = clusterClock.getAsLong();
    long statedMillis = Objects.requireNonNullElse(timing.statedMillis(), Long.MAX_VALUE);
    boolean isStated = statedMillis <= nowMillis + MAX_CLOCK_ERROR_MILLIS;
    long timeMillis =
        isStated ? Math.min(statedMillis, nowMillis) : inferTime(trackId, timing.arrival(), shown);
    Long afterMillis = timing.afterMillis();
    if (afterMillis != null
        && afterMillis <= Math.max(shown.decidedAtMillis(), nowMillis) + MAX_CLOCK_ERROR_MILLIS) {
      timeMillis = Math.max(timeMillis, afterMillis + 1);
    }
    DecisionTime time =
        new DecisionTime(
            timeMillis, Math.max(0, (isStated ? statedMillis : nowMillis) - timeMillis), isStated);
    timesByOperationId.put(operationId, time);
    return time;
  }

  /** Dates {@code operationId} at the end of the uncertainty of its {@code time}. */
  synchronized DecisionTime assignLatestTime(long operationId, DecisionTime time) {
    DecisionTime latest = new DecisionTime(time.millis() + time.uncertaintyMillis(), 0, false);
    timesByOperationId.put(operationId, latest);
    return latest;
  }

  /** A refused decision has no effect, so its {@code time} must not date a later one. */
  synchronized void onRefusal(
      String trackId, long operationId, DecisionTime time, RefusalReason reason) {
    decisionsByTrackId.computeIfPresent(
        trackId, (id, last) -> last.decidedAtMillis() == time.millis() ? null : last);
    // A request that hardly waited is probably the earlier one, and its client can lack the
    // refusal.
    boolean keepsTime =
        reason == RefusalReason.AMBIGUOUS_ORDER
            && time.uncertaintyMillis() < MAX_CLUSTER_TIME_DIFFERENCE_MILLIS;
    if (REDATING_REASONS.contains(reason) && !keepsTime) {
      timesByOperationId.remove(operationId);
    }
  }

  /** The operator can have seen only what this post knew before the request can have arrived. */
  private long inferTime(String trackId, ArrivalTime arrival, ShownAmendment shown) {
    long timeMillis = arrival.clusterMillis();
    if (arrival.isAfter(shown.shownAtNanos())) {
      timeMillis = Math.max(timeMillis, shown.decidedAtMillis() + 1);
    }
    // A decision that ended as unknown can have a time from before a correction of cluster time.
    long maxMillis =
        Math.max(clusterClock.getAsLong(), timeMillis) + ClusterSettings.MAX_FUTURE_MILLIS;
    Decision previous =
        decisionsByTrackId.computeIfPresent(
            trackId, (id, last) -> last.decidedAtMillis() > maxMillis ? null : last);
    if (previous == null || !previous.arrival().isAfter(arrival.monotonicNanos())) {
      timeMillis = Math.max(timeMillis, previous == null ? 0 : previous.decidedAtMillis() + 1);
      decisionsByTrackId.put(trackId, new Decision(arrival, timeMillis));
    }
    return timeMillis;
  }
}
