package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.host.Network;

/**
 * This post's bearers, in order of preference. It notices the loss of a whole bearer, which is
 * certain much sooner than that of any one path on it.
 *
 * <p>Times are on the clock of the {@link FailureDetector} unless their name says otherwise.
 */
final class LocalBearers {
  /** Exceeds the difference between the delays of a satellite and a radio. */
  private static final long MIN_TIMEOUT_MILLIS = 450;

  private static final int MISSED_HEARTBEAT_COUNT = 4;

  /** The silence of a single peer is its own as likely as this bearer's. */
  private static final int MIN_PEER_COUNT = 2;

  private final Network network;
  private final TrafficCounters counters;
  private final List<LocalBearer> bearers = new ArrayList<>();
  private int currentIndex;
  private long lastArrivalMillis;

  LocalBearers(Network network, TrafficCounters counters, int primaryKbps, long monotonicMillis) {
    this.network = network;
    this.counters = counters;
    bearers.add(createBearer(0, primaryKbps, monotonicMillis));
  }

  /** Takes the roster's list. The rate of the first bearer is that of the post's configuration. */
  void setBearers(List<Bearer> configured, long monotonicMillis) {
    bearers.subList(Math.min(bearers.size(), configured.size()), bearers.size()).clear();
    currentIndex = Math.min(currentIndex, bearers.size() - 1);
    for (int index = 1; index < configured.size(); index++) {
      int linkKbps = configured.get(index).linkKbps();
      if (index == bearers.size()) {
        bearers.add(createBearer(index, linkKbps, monotonicMillis));
      } else if (bearers.get(index).configuredKbps != linkKbps) {
        bearers.set(index, createBearer(index, linkKbps, monotonicMillis));
      }
    }
  }

  private LocalBearer createBearer(int index, int linkKbps, long monotonicMillis) {
    return new LocalBearer(
        index, linkKbps, new AccessLink(network, index, counters, linkKbps, monotonicMillis));
  }

  List<LocalBearer> getAll() {
    return bearers;
  }

  LocalBearer getBearer(int index) {
    return bearers.get(index);
  }

  /** Returns the most preferred bearer that carries any peer's traffic, or last did. */
  LocalBearer getCurrent() {
    return bearers.get(currentIndex);
  }

  void recordArrival(int index, List<Peer> peers, long nowMillis) {
    long gapMillis = nowMillis - lastArrivalMillis;
    lastArrivalMillis = nowMillis;
    for (LocalBearer bearer : bearers) {
      if (bearer.index == index) {
        bearer.lastArrivalMillis = nowMillis;
        bearer.silence.recordArrival();
      } else if (hasTimedOut(bearer, gapMillis, nowMillis)) {
        bearer.silence.recordArrival();
        peers.forEach(peer -> peer.paths.markBearerFailed(bearer.index, nowMillis));
      }
    }
  }

  private static boolean hasTimedOut(LocalBearer bearer, long gapMillis, long nowMillis) {
    int peerCount = 0;
    double heartbeatsPerMilli = 0;
    for (Peer peer : bearer.peers) {
      Links.Interest interest = peer.detector.getSharedInterest();
      if (interest != null && peer.paths.isInContact(nowMillis)) {
        peerCount++;
        heartbeatsPerMilli += 1.0 / peer.detector.getExpectedIntervalMillis(interest);
      }
    }
    return peerCount >= MIN_PEER_COUNT
        && bearer.silence.addSilence(
            gapMillis,
            Math.max(MIN_TIMEOUT_MILLIS, (long) (MISSED_HEARTBEAT_COUNT / heartbeatsPerMilli)));
  }

  void updateCurrent(long nowMillis) {
    for (int index = 0; bearers.size() > 1 && index < bearers.size(); index++) {
      if (bearers.get(index).peers.stream().anyMatch(peer -> peer.paths.isInContact(nowMillis))) {
        counters.bearerChanges.add(index == currentIndex ? 0 : 1);
        currentIndex = index;
        return;
      }
    }
  }

  BearerStatus getStatus(long nowMillis) {
    return new BearerStatus(
        currentIndex,
        bearers.stream()
            .filter(
                bearer ->
                    nowMillis - bearer.lastArrivalMillis <= PathSelector.MAX_PROBE_INTERVAL_MILLIS)
            .map(bearer -> bearer.index)
            .toList());
  }
}
