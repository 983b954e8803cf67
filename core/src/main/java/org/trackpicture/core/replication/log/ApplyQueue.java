package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.BitSet;
import org.trackpicture.core.host.Clock;

/**
 * The logs whose received entries wait for the processor. Decoding is a post's largest work. A
 * backlog of it stays in the logs, where it is compact and delays no other message.
 */
final class ApplyQueue {
  static final long TIME_SLICE_MILLIS = 15;

  /** Takes 1 to 10 ms, which pays for loading the shard's models into the cache. */
  private static final int UPDATES_PER_TURN = 1_000;

  private final ArrayDeque<ReplicatedLog> logs = new ArrayDeque<>();
  private final BitSet queuedShards = new BitSet();

  void addLog(ReplicatedLog log) {
    if (!queuedShards.get(log.getShard())) {
      queuedShards.set(log.getShard());
      logs.add(log);
    }
  }

  /** Serves the logs in turn, for one time slice. */
  void applyEntries(Clock clock) {
    long deadlineMillis = clock.getMonotonicMillis() + TIME_SLICE_MILLIS;
    while (!logs.isEmpty() && clock.getMonotonicMillis() < deadlineMillis) {
      ReplicatedLog log = logs.remove();
      queuedShards.clear(log.getShard());
      long startIndex = log.getPosition().index();
      log.applySavedEntries(UPDATES_PER_TURN);
      if (log.getPosition().index() - startIndex >= UPDATES_PER_TURN) {
        addLog(log);
      }
    }
  }
}
