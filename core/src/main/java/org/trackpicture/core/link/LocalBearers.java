package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TimeBase;

/**
 * This post's bearers, in order of preference, and the choice of the current one. That fails if it
 * is silent, if a later one reaches over twice as many peers, or if it is lossy and a later one is
 * not. Only the time in which another bearer is heard counts, so a pause or an outage of all
 * bearers changes nothing.
 *
 * <p>Times are on the clock of the {@link FailureDetector} unless their name says otherwise.
 */
final class LocalBearers {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** Exceeds the difference between the delays of a satellite and a radio. */
  private static final long MIN_TIMEOUT_MILLIS = 450;

  /** No single gap between the arrivals on other bearers counts for more than this. */
  private static final long MAX_STEP_MILLIS = MIN_TIMEOUT_MILLIS / 3;

  /** A longer gap between arrivals is an outage. */
  private static final long MAX_GAP_MILLIS = 1_000;

  /**
   * A bearer on which nothing at all arrives has failed after this, however rare other arrivals
   * are. It exceeds one outage's gap, and the time in which all bearers return from it.
   */
  private static final long MAX_SILENCE_MILLIS =
      MAX_GAP_MILLIS + TimeBase.ROUND_TRIP_BOUND_MILLIS + MIN_TIMEOUT_MILLIS;

  private static final int MISSED_HEARTBEAT_COUNT = 4;

  /** The silence of a single peer is its own as likely as this bearer's. */
  private static final int MIN_PEER_COUNT = 2;

  /** A failed bearer must work for this long. The time doubles whenever it fails again soon. */
  private static final long MIN_RETURN_DELAY_MILLIS = 5_000;

  private static final long MAX_RETURN_DELAY_MILLIS = 40_000;

  /**
   * A post that has carried on without any fast post holds roles, which the returning posts
   * overload within seconds.
   */
  private static final int STRANDED_DELAY_DIVISOR = 5;

  private final Network network;
  private final TrafficCounters counters;
  private final short processId;
  private final List<AccessLink> bearers = new ArrayList<>();
  private final long[] arrivalMillis = new long[Bearer.MAX_COUNT];
  private final long[] unstableAtMillis = new long[Bearer.MAX_COUNT];
  private int currentIndex;
  private long revision;
  private long lastArrivalMillis = NEVER;
  private long silentMillis;

  /** Like {@link #silentMillis}, but a gap counts for up to {@link #MAX_GAP_MILLIS}. */
  private long longSilenceMillis;

  private long unusableMillis;
  private long returnedAtMillis = NEVER;
  private long failedAtMillis = NEVER;
  private long returnDelayMillis;
  private boolean isStranded;

  LocalBearers(
      Network network,
      TrafficCounters counters,
      int primaryKbps,
      short processId,
      long monotonicMillis) {
    this.network = network;
    this.counters = counters;
    this.processId = processId;
    bearers.add(new AccessLink(network, 0, counters, primaryKbps, monotonicMillis));
    Arrays.fill(arrivalMillis, NEVER);
  }

  /** Takes the roster's list. The rate of the first bearer is that of the post's configuration. */
  void setBearers(List<Bearer> configured, long monotonicMillis) {
    List<AccessLink> previous = List.copyOf(bearers);
    bearers.subList(1, bearers.size()).clear();
    for (int index = 1; index < configured.size(); index++) {
      int linkKbps = configured.get(index).linkKbps();
      bearers.add(
          index < previous.size() && previous.get(index).configuredKbps == linkKbps
              ? previous.get(index)
              : new AccessLink(network, index, counters, linkKbps, monotonicMillis));
    }
    setCurrent(Math.min(currentIndex, bearers.size() - 1));
  }

  boolean hasBackup() {
    return bearers.size() > 1;
  }

  List<AccessLink> getAll() {
    return bearers;
  }

  AccessLink getBearer(int index) {
    return bearers.get(index);
  }

  /** Returns the most preferred bearer that this post uses. All earlier ones have failed. */
  AccessLink getCurrent() {
    return bearers.get(currentIndex);
  }

  boolean isFailingOver(long nowMillis) {
    return nowMillis - failedAtMillis <= TimeBase.ROUND_TRIP_BOUND_MILLIS;
  }

  /** An answer that was on its way when the bearer failed does not count. */
  boolean hasFastContactSinceFailure(List<Peer> peers) {
    return hasFastContactSince(peers, failedAtMillis - TimeBase.HEARTBEAT_MILLIS);
  }

  /** See {@link Links#hasLostFastPosts}. */
  boolean hasLostFastPosts(List<Peer> peers) {
    return currentIndex > 0
        && missesFastPostsSince(peers, failedAtMillis - TimeBase.HEARTBEAT_MILLIS);
  }

  private boolean missesFastPostsSince(List<Peer> peers, long sinceMillis) {
    return !hasFastContactSince(peers, sinceMillis)
        && peers.stream().anyMatch(peer -> peer.paths.hasFastEndFrom(currentIndex));
  }

  private static boolean hasFastContactSince(List<Peer> peers, long sinceMillis) {
    return peers.stream().anyMatch(peer -> peer.paths.hasFastContactSince(sinceMillis));
  }

  PathProbe createProbe(boolean isReply) {
    return new PathProbe(processId, revision, currentIndex, isReply);
  }

  long getLastArrivalMillis() {
    return lastArrivalMillis;
  }

  /** Returns whether the current bearer is so quiet that the others are needed for a comparison. */
  boolean isCurrentInDoubt(long nowMillis) {
    return nowMillis - arrivalMillis[currentIndex] > MAX_GAP_MILLIS;
  }

  void recordArrival(int index, long nowMillis) {
    long gapMillis = nowMillis - lastArrivalMillis;
    long stepMillis = Math.min(gapMillis, MAX_STEP_MILLIS);
    lastArrivalMillis = nowMillis;
    arrivalMillis[index] = nowMillis;
    silentMillis = index == currentIndex ? 0 : silentMillis + stepMillis;
    longSilenceMillis =
        index == currentIndex ? 0 : longSilenceMillis + Math.min(gapMillis, MAX_GAP_MILLIS);
    // After an outage, the first reply can need the transport's handshake too.
    unusableMillis =
        gapMillis > MAX_GAP_MILLIS
            ? -TimeBase.ROUND_TRIP_BOUND_MILLIS
            : unusableMillis + stepMillis;
  }

  /** Leaves a bearer that has failed, or returns to an earlier one that is stable again. */
  void updateCurrent(List<Peer> peers, long nowMillis) {
    isStranded |=
        currentIndex > 0
            && !isFailingOver(nowMillis)
            && missesFastPostsSince(peers, nowMillis - TimeBase.VOTE_BOUND_MILLIS);
    int stableIndex = currentIndex;
    int alternativeIndex = currentIndex;
    int maxLaterCount = 0;
    int maxCleanCount = 0;
    boolean isCurrentUsable = false;
    for (int index = bearers.size() - 1; index >= 0; index--) {
      int peerCount = 0;
      for (Peer peer : peers) {
        peerCount += peer.paths.isAnsweringOn(index, nowMillis) ? 1 : 0;
      }
      boolean isLossy = isLossy(index, peers, nowMillis);
      boolean isUsable =
          peerCount > 0
              && 2 * peerCount >= maxLaterCount
              && !(isLossy && 2 * maxCleanCount >= peerCount);
      maxCleanCount = Math.max(maxCleanCount, isLossy ? 0 : peerCount);
      maxLaterCount = Math.max(maxLaterCount, peerCount);
      isCurrentUsable |= isUsable && index == currentIndex;
      if (index != currentIndex && isUsable && nowMillis - arrivalMillis[index] <= MAX_GAP_MILLIS) {
        alternativeIndex = index;
      }
      if (index >= currentIndex || index != alternativeIndex) {
        unstableAtMillis[index] = nowMillis;
      } else if (nowMillis - unstableAtMillis[index]
          > returnDelayMillis / (isStranded ? STRANDED_DELAY_DIVISOR : 1)) {
        stableIndex = index;
      }
    }
    if (isCurrentUsable || alternativeIndex == currentIndex) {
      unusableMillis = Math.min(0, unusableMillis);
    }
    boolean hasFailed =
        unusableMillis >= TimeBase.ROUND_TRIP_BOUND_MILLIS
            || longSilenceMillis >= MAX_SILENCE_MILLIS
            || isSilent(nowMillis);
    int nextIndex = hasFailed ? alternativeIndex : stableIndex;
    if (nextIndex < currentIndex) {
      returnedAtMillis = nowMillis;
    } else if (nextIndex > currentIndex) {
      failedAtMillis = nowMillis;
      returnDelayMillis =
          nowMillis - returnedAtMillis < MAX_RETURN_DELAY_MILLIS
              ? Math.min(MAX_RETURN_DELAY_MILLIS, 2 * returnDelayMillis)
              : MIN_RETURN_DELAY_MILLIS;
    }
    setCurrent(nextIndex);
  }

  /**
   * Returns whether most of several peers lose many datagrams on a bearer, which is then its fault.
   */
  private static boolean isLossy(int index, List<Peer> peers, long nowMillis) {
    int lossyCount = 0;
    int cleanCount = 0;
    for (Peer peer : peers) {
      if (peer.paths.isAnsweringOn(index, nowMillis)) {
        if (peer.paths.isLossyOn(index)) {
          lossyCount++;
        } else {
          cleanCount++;
        }
      }
    }
    return lossyCount >= MIN_PEER_COUNT && lossyCount > cleanCount;
  }

  private void setCurrent(int index) {
    if (index != currentIndex) {
      counters.bearerChanges.add(1);
      currentIndex = index;
      revision++;
      isStranded = false;
      silentMillis = 0;
      longSilenceMillis = 0;
      unusableMillis = -TimeBase.ROUND_TRIP_BOUND_MILLIS;
    }
  }

  /** Returns whether the current bearer has missed the heartbeats of several peers. */
  private boolean isSilent(long nowMillis) {
    if (silentMillis < MIN_TIMEOUT_MILLIS) {
      return false;
    }
    int peerCount = 0;
    double heartbeatsPerMilli = 0;
    for (Peer peer : getCurrent().peers) {
      Links.Interest interest = peer.detector.getSharedInterest();
      if (interest != null && peer.detector.isHeard(nowMillis)) {
        peerCount++;
        heartbeatsPerMilli += 1.0 / peer.detector.getExpectedIntervalMillis(interest);
      }
    }
    return peerCount >= MIN_PEER_COUNT
        && silentMillis * heartbeatsPerMilli >= MISSED_HEARTBEAT_COUNT;
  }

  BearerStatus getStatus(long nowMillis) {
    long sinceMillis = nowMillis - PathSelector.MAX_PROBE_INTERVAL_MILLIS;
    IntStream heard =
        IntStream.range(0, bearers.size()).filter(index -> arrivalMillis[index] >= sinceMillis);
    return new BearerStatus(currentIndex, heard.boxed().toList());
  }
}
