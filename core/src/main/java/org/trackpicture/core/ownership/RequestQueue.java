package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.track.Result;

/** The requests that wait at a post which is about to own their shard. */
final class RequestQueue {
  private static final int MAX_REQUEST_COUNT = 100_000;

  /** Sequencing this many requests takes about 5 ms. */
  private static final int RELEASED_REQUESTS_PER_POLL = 5_000;

  private static final int FIRST_ROUND_REQUEST_COUNT = 8;

  private record Entry(
      ShardRequests requests, Consumer<List<Result>> onResults, long deadlineMillis) {}

  private final Clock clock;
  private final BiConsumer<ShardRequests, Consumer<List<Result>>> handler;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Interval roundInterval = new Interval();
  private int requestCount;
  private int roundRequestCount;

  /** {@code handler} sequences or refuses the requests that leave the queue. */
  RequestQueue(Clock clock, BiConsumer<ShardRequests, Consumer<List<Result>>> handler) {
    this.clock = clock;
    this.handler = handler;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Holds {@code requests} for at most the duration of a vote, unless the queue is full. */
  void addRequests(ShardRequests requests, Consumer<List<Result>> onResults) {
    if (requestCount >= MAX_REQUEST_COUNT) {
      handler.accept(requests, onResults);
      return;
    }
    roundRequestCount = entries.isEmpty() ? FIRST_ROUND_REQUEST_COUNT : roundRequestCount;
    entries.add(
        new Entry(requests, onResults, clock.getMonotonicMillis() + TimeBase.VOTE_BOUND_MILLIS));
    requestCount += requests.getCount();
  }

  /** Releases the oldest requests, if there are any. */
  void releaseFirstRequests() {
    releaseEntry(entries.pollFirst());
  }

  /**
   * Releases some of the newest requests in each batch interval. A radio's link needs seconds for
   * the backlogs of all shards, and would save most of them after their deadlines.
   *
   * @param increasesCount whether the next interval releases more
   */
  void releaseNewestRequests(boolean increasesCount) {
    if (roundInterval.isDue(clock.getMonotonicMillis(), TimeBase.RELAY_HEARTBEAT_MILLIS)) {
      int endCount = Math.max(0, requestCount - roundRequestCount);
      while (requestCount > endCount) {
        releaseEntry(entries.pollLast());
      }
      if (increasesCount) {
        roundRequestCount = Math.min(MAX_REQUEST_COUNT, roundRequestCount * 3 / 2);
      }
    }
  }

  private void releaseEntry(@Nullable Entry entry) {
    if (entry != null) {
      requestCount -= entry.requests().getCount();
      handler.accept(entry.requests(), entry.onResults());
    }
  }

  /** Releases the requests of one poll, or only the expired ones if they {@code mustWait}. */
  void releaseRequests(boolean mustWait) {
    int endCount = requestCount - RELEASED_REQUESTS_PER_POLL;
    while (!entries.isEmpty()
        && requestCount > endCount
        && (!mustWait || entries.getFirst().deadlineMillis() <= clock.getMonotonicMillis())) {
      releaseFirstRequests();
    }
  }
}
