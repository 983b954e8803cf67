package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;

/**
 * The logs whose received entries wait for the processor. Decoding is a post's largest work. A
 * backlog of it stays in the logs, where it is compact and delays no other message.
 */
final class ApplyQueue {

  /** About 600 updates, which pays for loading the shard's models into the cache. */
  private static final int BYTES_PER_TURN = 1_500;

  /** Takes 3 to 15 ms to decode. Less work is not worth waking other threads. */
  private static final int BYTES_PER_ROUND = 12_000;

  /** A turn of a late log is this much longer, so that it has several updates of most tracks. */
  private static final int COMPACTING_TURN_FACTOR = 8;

  private static final long MAX_ROUND_MILLIS = 100;

  private record Turn(ReplicatedLog log, long sinceMillis) {}

  /** With equal turns, a busy shard would bear nearly all the delay of a slow post. */
  private final PriorityQueue<Turn> turns =
      new PriorityQueue<>(Comparator.comparingLong(Turn::sinceMillis));

  private final BitSet queuedShards = new BitSet();
  private final Background background;
  private boolean hasBacklog;

  /** A round cannot be interrupted, so it shrinks while the post lacks processor time. */
  private int roundBytes = BYTES_PER_ROUND;

  ApplyQueue(Background background) {
    this.background = background;
  }

  /** Returns whether the last time slice has left entries unapplied. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Adds {@code log} if it has a commit or a claim to apply. */
  void addLog(ReplicatedLog log) {
    if (!queuedShards.get(log.getShard()) && (log.hasUnappliedCommit() || log.hasClaim())) {
      queuedShards.set(log.getShard());
      turns.add(new Turn(log, log.getStore().getArrivalMillisAfter(log.getPosition())));
    }
  }

  /** Serves the logs with the oldest entries first, for one time slice. */
  void applyEntries(Clock clock) {
    long startMillis = clock.getMonotonicMillis();
    long deadlineMillis = startMillis + TimeBase.TIME_SLICE_MILLIS;
    while (!turns.isEmpty() && clock.getMonotonicMillis() < deadlineMillis) {
      long sinceMillis = turns.element().sinceMillis();
      long roundStartMillis = clock.getMonotonicMillis();
      applyRound(
          hasBacklog
              && sinceMillis != Long.MIN_VALUE
              && startMillis - sinceMillis > TimeBase.LAG_BOUND_MILLIS);
      roundBytes =
          clock.getMonotonicMillis() - roundStartMillis > MAX_ROUND_MILLIS
              ? Math.max(BYTES_PER_TURN, roundBytes / 4)
              : Math.min(BYTES_PER_ROUND, roundBytes + BYTES_PER_TURN / 8);
    }
    hasBacklog = !turns.isEmpty();
  }

  private void applyRound(boolean compacts) {
    int factor = compacts ? COMPACTING_TURN_FACTOR : 1;
    List<ReplicatedLog> servedLogs = new ArrayList<>();
    List<DecodeTask> tasks = new ArrayList<>();
    int byteCount = 0;
    while (!turns.isEmpty() && byteCount < factor * roundBytes) {
      ReplicatedLog log = turns.remove().log();
      queuedShards.clear(log.getShard());
      DecodeTask task = log.createDecodeTask((long) factor * BYTES_PER_TURN, compacts);
      servedLogs.add(log);
      tasks.add(task);
      byteCount += task.getByteCount();
    }
    (byteCount < BYTES_PER_ROUND ? Background.INLINE : background).runInParallel(tasks);
    for (int index = 0; index < tasks.size(); index++) {
      servedLogs.get(index).applyDecodedEntries(tasks.get(index));
      if (tasks.get(index).getByteCount() >= factor * BYTES_PER_TURN) {
        addLog(servedLogs.get(index));
      }
    }
  }
}
