package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;

/**
 * The logs whose received entries wait for the processor. Decoding is a post's largest work, so
 * other threads do it while the protocol continues. A backlog stays in the logs, where it is
 * compact and delays no other message. journal/time-scale.md has the measurements.
 */
final class ApplyQueue {

  /** About 600 updates, which pays for loading the shard's models into the cache. */
  private static final int MIN_TURN_BYTES = 1_500;

  /** Takes 2 to 5 ms to apply. */
  private static final int MAX_TURN_BYTES = 12_000;

  /** A turn of a late log is this much longer, so that it has several updates of most tracks. */
  private static final int COMPACTING_TURN_FACTOR = 8;

  /** Leaves the other half of the promised lag to the links and the fan-out. */
  private static final long MAX_UNCOMPACTED_WAIT_MILLIS = TimeBase.LAG_BOUND_MILLIS / 2;

  private static final long MAX_TURN_MILLIS = 100;

  /** Takes about 1 ms to decode. Less work is not worth waking other threads. */
  private static final int MIN_BACKGROUND_BYTES = 3_000;

  // No turn starts while the started ones have the size of this many. Only those that start during
  // a backlog can be compacted, and their states take about 10 MiB.
  private static final int STARTED_TURN_COUNT = 4;
  private static final int BACKLOG_STARTED_TURN_COUNT = 20;

  private record WaitingLog(ReplicatedLog log, long sinceMillis) {}

  /** {@code isFull} says that the log can have further entries to apply. */
  private record Turn(ReplicatedLog log, DecodeTask task, boolean isFull, long pollNumber) {}

  /** With equal turns, a busy shard would bear nearly all the delay of a slow post. */
  private final PriorityQueue<WaitingLog> waitingLogs =
      new PriorityQueue<>(Comparator.comparingLong(WaitingLog::sinceMillis));

  private final ArrayDeque<Turn> turns = new ArrayDeque<>();

  /** The shards that wait or have a turn. */
  private final BitSet queuedShards = new BitSet();

  private final Background background;
  private boolean hasBacklog;
  private long pollNumber;
  private int startedByteCount;

  /** A turn cannot be interrupted, so it shrinks while the post lacks processor time. */
  private int turnBytes = MAX_TURN_BYTES;

  ApplyQueue(Background background) {
    this.background = background;
  }

  /** Returns whether the last time slice has left entries that the next one may not catch up on. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Adds {@code log} if it has a commit or a claim to apply. */
  void addLog(ReplicatedLog log) {
    if (!queuedShards.get(log.getShard()) && (log.hasUnappliedCommit() || log.hasClaim())) {
      queuedShards.set(log.getShard());
      waitingLogs.add(new WaitingLog(log, log.getStore().getArrivalMillisAfter(log.getPosition())));
    }
  }

  /** Serves the logs with the oldest entries first, for one time slice. It waits for no thread. */
  void applyEntries(Clock clock) {
    pollNumber++;
    long startMillis = clock.getMonotonicMillis();
    long deadlineMillis = startMillis + TimeBase.TIME_SLICE_MILLIS;
    boolean hasTime = finishReadyTurns(clock, deadlineMillis);
    while (startTurns(startMillis) && hasTime) {
      hasTime = finishReadyTurns(clock, deadlineMillis);
    }
    hasBacklog =
        !waitingLogs.isEmpty()
            || (!turns.isEmpty()
                && (!hasTime
                    || turns.stream()
                        .anyMatch(turn -> turn.isFull() || turn.pollNumber() < pollNumber)));
  }

  /** Returns whether any turn has started. */
  private boolean startTurns(long nowMillis) {
    if (waitingLogs.isEmpty()) {
      return false;
    }
    List<DecodeTask> tasks = new ArrayList<>();
    int maxStartedBytes =
        (hasBacklog ? BACKLOG_STARTED_TURN_COUNT : STARTED_TURN_COUNT) * turnBytes;
    while (!waitingLogs.isEmpty() && startedByteCount < maxStartedBytes) {
      ReplicatedLog log = waitingLogs.remove().log();
      // The log can have had only a claim when it was added.
      long sinceMillis = log.getStore().getArrivalMillisAfter(log.getPosition());
      boolean compacts =
          hasBacklog
              && sinceMillis != Long.MIN_VALUE
              && nowMillis - sinceMillis > MAX_UNCOMPACTED_WAIT_MILLIS;
      int maxByteCount = (compacts ? COMPACTING_TURN_FACTOR : 1) * turnBytes;
      DecodeTask task = log.startDecoding(maxByteCount, compacts);
      tasks.add(task);
      turns.add(new Turn(log, task, task.getByteCount() >= maxByteCount, pollNumber));
      startedByteCount += task.getByteCount();
    }
    if (startedByteCount >= MIN_BACKGROUND_BYTES) {
      tasks.forEach(task -> task.moveTo(background));
    }
    return !tasks.isEmpty();
  }

  /** Returns false if {@code deadlineMillis} has passed. */
  private boolean finishReadyTurns(Clock clock, long deadlineMillis) {
    long nowMillis = clock.getMonotonicMillis();
    for (var iterator = turns.iterator(); iterator.hasNext() && nowMillis < deadlineMillis; ) {
      Turn turn = iterator.next();
      if (turn.task().isReady()) {
        iterator.remove();
        finishTurn(turn);
        long turnStartMillis = nowMillis;
        nowMillis = clock.getMonotonicMillis();
        turnBytes =
            nowMillis - turnStartMillis > MAX_TURN_MILLIS
                ? Math.max(MIN_TURN_BYTES, turnBytes / 4)
                : Math.min(MAX_TURN_BYTES, turnBytes + turn.task().getByteCount() / 64);
      }
    }
    return nowMillis < deadlineMillis;
  }

  private void finishTurn(Turn turn) {
    turn.log().finishDecoding();
    startedByteCount -= turn.task().getByteCount();
    queuedShards.clear(turn.log().getShard());
    // Entries and commits can have arrived since an earlier poll.
    if (turn.isFull() || turn.pollNumber() < pollNumber) {
      addLog(turn.log());
    }
  }
}
