package org.trackpicture.core.replication.log;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.BatchingPolicy;

/** Serves this post's copies of the logs. It needs no role in a shard for that. */
final class LogServer {
  /** In a lasting overload, followers would fetch the entries of a longer queue a second time. */
  private static final long OVERLOAD_QUEUE_MILLIS = 600;

  private final Clock clock;
  private final IntFunction<FollowerSession> sessionFactory;
  private final Map<Integer, FollowerSession> sessionsByPeer = new HashMap<>();

  /** The same sessions, in the order of their next turn. */
  private final ArrayDeque<FollowerSession> sessions = new ArrayDeque<>();

  private long overloadEndMillis = Long.MIN_VALUE;

  LogServer(Clock clock, IntFunction<FollowerSession> sessionFactory) {
    this.clock = clock;
    this.sessionFactory = sessionFactory;
  }

  FollowerSession openSession(int peerId) {
    FollowerSession session = sessionsByPeer.get(peerId);
    if (session == null) {
      session = sessionFactory.apply(peerId);
      sessionsByPeer.put(peerId, session);
      sessions.add(session);
    }
    return session;
  }

  boolean hasSubscription(int peerId, int shard) {
    FollowerSession session = sessionsByPeer.get(peerId);
    return session != null && session.findProgress(shard).isPresent();
  }

  void removeSessions(IntPredicate isPeerRemoved) {
    if (sessions.removeIf(session -> isPeerRemoved.test(session.getPeerId()))) {
      sessionsByPeer.keySet().removeIf(isPeerRemoved::test);
    }
  }

  /** Keeps the entries that the peers which pass {@code canCatchUp} have yet to be sent. */
  void retainEntries(IntPredicate canCatchUp, long nowMillis) {
    for (FollowerSession session : sessions) {
      if (canCatchUp.test(session.getPeerId())) {
        session.retainEntries(nowMillis);
      }
    }
  }

  /**
   * Returns whether forwarded entries have long waited for most peers. More of them would make
   * every post's picture late.
   */
  boolean isCongested() {
    long nowMillis = clock.getMonotonicMillis();
    long limitMillis =
        nowMillis
            - (nowMillis < overloadEndMillis ? OVERLOAD_QUEUE_MILLIS : TimeBase.LAG_BOUND_MILLIS);
    long lateCount = sessions.stream().filter(session -> session.hasBacklog(limitMillis)).count();
    boolean isCongested = lateCount > 1 && 2 * lateCount > sessions.size();
    overloadEndMillis = isCongested ? nowMillis + EntryStore.RETENTION_MILLIS : overloadEndMillis;
    return isCongested;
  }

  void sendDueMessages(long nowMillis) {
    long deadlineMillis = clock.getMonotonicMillis() + BatchingPolicy.SEND_SLICE_MILLIS;
    for (int count = sessions.size();
        count > 0 && clock.getMonotonicMillis() < deadlineMillis;
        count--) {
      sessions.addLast(sessions.removeFirst());
      sessions.getLast().sendDueMessages(nowMillis, sessions.size());
    }
  }
}
