package org.trackpicture.core.cluster;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;

/**
 * Decides whether a higher incarnation number of this post belongs to a running process that
 * started later. The number alone does not say so: it can be that of a dead process with a fast
 * clock, or of an earlier one that was cut off. A peer that hears both reports a duration, so no
 * wall clock takes part.
 */
public final class DuplicateProcessDetector {
  /**
   * Two processes take the peer's one session in turns, so each is silent for a part of the time.
   */
  private static final long MAX_SILENCE_MILLIS = TimeBase.VOTE_BOUND_MILLIS;

  /** A younger process takes a higher number at once, as after a restart with a slow clock. */
  private static final long MIN_DEFERRING_UPTIME_MILLIS = 5_000;

  /** The time that the peers have to report a running process before this one supersedes it. */
  private static final long RENUMBERING_DELAY_MILLIS = TimeBase.VOTE_BOUND_MILLIS;

  /** Two processes of nearly equal age would otherwise supersede each other without end. */
  private static final long UPTIME_MARGIN_MILLIS = 10_000;

  /** The process of {@code incarnationNumber} has run at least since {@code startedMillis}. */
  private record Contact(long incarnationNumber, long startedMillis, long lastHeardMillis) {}

  private final Clock clock;
  private final LocalPost localPost;

  /** By peer, the highest incarnation with which this process has had a session. */
  private final Map<Integer, Contact> contactsByPeerId = new HashMap<>();

  /** By peer, the last refresh before its present session. Its notices were created after that. */
  private final Map<Integer, Long> sessionStartMillisByPeerId = new HashMap<>();

  private long startMillis;
  private long refreshMillis;
  private long conflictStartMillis;
  private long previousNumber;
  private long priorUptimeMillis;

  DuplicateProcessDetector(Clock clock, LocalPost localPost) {
    this.clock = clock;
    this.localPost = localPost;
    startMillis = clock.getMonotonicMillis();
    refreshMillis = startMillis;
  }

  public ProcessHistory getHistory() {
    return new ProcessHistory(
        clock.getMonotonicMillis() - startMillis, localPost.getIncarnation().number());
  }

  /** Continues a process, which must not supersede a later one before the peers can report that. */
  public void restoreHistory(ProcessHistory history) {
    startMillis -= history.uptimeMillis();
    previousNumber = history.incarnationNumber();
    conflictStartMillis = clock.getMonotonicMillis();
    localPost.resetNumber(previousNumber);
  }

  void runDueTasks() {
    refreshMillis = clock.getMonotonicMillis();
    if (refreshMillis - startMillis >= MIN_DEFERRING_UPTIME_MILLIS) {
      localPost.deferRenumbering();
    }
    if (!localPost.hasConflictingNumber()) {
      conflictStartMillis = refreshMillis;
    } else if (refreshMillis - conflictStartMillis >= RENUMBERING_DELAY_MILLIS) {
      localPost.resolveNumberConflict();
      priorUptimeMillis = Math.max(0, refreshMillis - startMillis - UPTIME_MARGIN_MILLIS);
    }
  }

  /** Returns a lower bound of how long this process had run when it took its present number. */
  long getPriorUptimeMillis() {
    return priorUptimeMillis;
  }

  /** Records that this process has no session with an announced incarnation of {@code peerId}. */
  void recordMissingSession(int peerId) {
    sessionStartMillisByPeerId.put(peerId, refreshMillis);
  }

  void recordContact(int peerId, long incarnationNumber, long peerPriorUptimeMillis) {
    long nowMillis = clock.getMonotonicMillis();
    Contact contact = contactsByPeerId.get(peerId);
    if (contact == null || contact.incarnationNumber() < incarnationNumber) {
      contactsByPeerId.put(
          peerId, new Contact(incarnationNumber, nowMillis - peerPriorUptimeMillis, nowMillis));
    } else if (contact.incarnationNumber() == incarnationNumber) {
      contactsByPeerId.put(
          peerId, new Contact(incarnationNumber, contact.startedMillis(), nowMillis));
    }
  }

  IncarnationNotice createNotice(int peerId) {
    long nowMillis = clock.getMonotonicMillis();
    long number = localPost.getIncarnationNumber(peerId);
    Contact contact = contactsByPeerId.get(peerId);
    if (contact == null
        || contact.incarnationNumber() != number
        || nowMillis - contact.lastHeardMillis() > MAX_SILENCE_MILLIS) {
      return new IncarnationNotice(number, IncarnationNotice.NOT_RUNNING);
    }
    return new IncarnationNotice(number, nowMillis - contact.startedMillis());
  }

  void onNotice(int senderId, IncarnationNotice notice) {
    // A notice can be delayed by any time, so the uptime at its arrival would be too long.
    long minUptimeMillis =
        sessionStartMillisByPeerId.getOrDefault(senderId, startMillis)
            - startMillis
            - TimeBase.ROUND_TRIP_BOUND_MILLIS;
    if (notice.number() > Math.max(previousNumber, localPost.getIncarnation().number())
        && notice.contactAgeMillis() != IncarnationNotice.NOT_RUNNING
        && notice.contactAgeMillis() < minUptimeMillis) {
      localPost.markReplaced();
    }
    localPost.mergeIncarnation(new Incarnation(localPost.getPostId(), notice.number()));
  }
}
