package org.trackpicture.server.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.Interval;
import org.trackpicture.server.config.HostPort;

/**
 * Lets a post with a forced roster find the retired posts that have retired it in turn. Their
 * notices only raise an alarm, because a captured post can send one too. A signed undo stops it.
 */
final class RetiredPeerProbes {
  /** One peer is probed in each interval, so that the traffic does not grow with the roster. */
  private static final long PROBE_INTERVAL_MILLIS = 15_000;

  /** A notice expires after this many probes of its sender. */
  private static final int MAX_UNANSWERED_COUNT = 4;

  private final Map<Integer, RetiredPeer> retiredPeersByPostId;
  private final PeerDirectory directory;
  private final Interval probeInterval = new Interval();
  private List<RosterPost> targets = List.of();
  private int nextTargetIndex;

  RetiredPeerProbes(Map<Integer, RetiredPeer> retiredPeersByPostId, PeerDirectory directory) {
    this.retiredPeersByPostId = retiredPeersByPostId;
    this.directory = directory;
  }

  void runTimers(long nowMillis) {
    Roster roster = directory.getRoster();
    if (Eras.getEra(roster.version()) == 0) {
      return;
    }
    if (probeInterval.isDue(nowMillis, PROBE_INTERVAL_MILLIS)) {
      boolean isFirstRound = targets.isEmpty();
      targets = selectTargets(roster);
      if (isFirstRound) {
        // A post of an undone history must learn that before it saves anything.
        targets.forEach(
            target -> getPeer(target).sendProbe(findAddresses(target, roster), nowMillis));
      } else if (!targets.isEmpty()) {
        nextTargetIndex %= targets.size();
        RosterPost target = targets.get(nextTargetIndex++);
        getPeer(target).sendProbe(findAddresses(target, roster), nowMillis);
      }
    }
    long minNoticeMillis =
        nowMillis - MAX_UNANSWERED_COUNT * PROBE_INTERVAL_MILLIS * targets.size();
    directory.setMutuallyRetiredPostNames(
        targets.stream()
            .filter(post -> getPeer(post).getLastNoticeMillis() >= minNoticeMillis)
            .map(RosterPost::name)
            .toList());
  }

  /**
   * A probe reveals its source address to a post that may be captured. A post therefore sends none
   * if it has left its roster address, and none to a post that has not known that address.
   */
  private List<RosterPost> selectTargets(Roster roster) {
    int localPostId = directory.getLocalPostId();
    if (!roster.isMember(localPostId)) {
      return List.of();
    }
    HostPort localAddress = HostPort.parse(roster.getPost(localPostId).address());
    if (localAddress.isLiteral() && !localAddress.isOfThisMachine()) {
      return List.of();
    }
    return roster.posts().stream()
        .filter(post -> post.retired() && retiredPeersByPostId.containsKey(post.id()))
        .filter(directory::knowsLocalAddress)
        .toList();
  }

  /** Omits the addresses that a member has taken over. A malformed address prevents the probe. */
  private List<HostPort> findAddresses(RosterPost target, Roster roster) {
    try {
      List<HostPort> addresses = new ArrayList<>(directory.getCandidates(target));
      roster.posts().stream()
          .filter(post -> !post.retired())
          .forEach(member -> addresses.removeAll(directory.getCandidates(member)));
      return addresses;
    } catch (IllegalArgumentException exception) {
      return List.of();
    }
  }

  private RetiredPeer getPeer(RosterPost post) {
    return Objects.requireNonNull(retiredPeersByPostId.get(post.id()));
  }
}
