package org.trackpicture.core.cluster;

import static org.trackpicture.core.placement.PlacementPolicy.HUB_COUNT;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.Links;

/** Chooses the peers that a radio monitors: its hubs, and the candidates that could become one. */
final class HubSelector {
  /** Heartbeats to twice this many silent peers take 14% of a 256 kbit/s uplink. */
  private static final int GROUP_SIZE = 12;

  private static final long GROUP_INTERVAL_MILLIS = 2_000;

  /** Four frames of a relay. */
  private static final long MAX_RELAY_SILENCE_MILLIS = 450;

  private final Clock clock;
  private final Links links;
  private final LocalPost localPost;
  private final Announcements announcements;
  private final Reachability reachability;

  HubSelector(
      Clock clock,
      Links links,
      LocalPost localPost,
      Announcements announcements,
      Reachability reachability) {
    this.clock = clock;
    this.links = links;
    this.localPost = localPost;
    this.announcements = announcements;
    this.reachability = reachability;
  }

  /**
   * Returns the peers to monitor. While a fast hub tells which posts are alive, one candidate is
   * tried at a time. Without one, two groups of the peers that rank above the hubs are.
   *
   * @param standbyId the second standby of this radio's shards, or -1
   * @param monitoredIds the previous result
   */
  BitSet selectMonitoredPeers(int relayId, int standbyId, BitSet monitoredIds) {
    IntPredicate isHub = peerId -> monitoredIds.get(peerId) && reachability.hasViewOf(peerId);
    boolean hasFastHub =
        monitoredIds.stream().filter(isHub).anyMatch(peerId -> !announcements.isRadio(peerId));
    List<Integer> rankedIds = rankPeers(relayId, standbyId);
    BitSet selectedIds = new BitSet();
    int responsiveCount = 0;
    boolean hasCandidate = false;
    for (int index = 0; index < rankedIds.size() && responsiveCount < HUB_COUNT; index++) {
      int peerId = rankedIds.get(index);
      if (reachability.isResponsive(peerId)) {
        responsiveCount++;
        selectedIds.set(peerId);
      } else if (peerId == relayId || (!hasFastHub && isInProbedGroup(index, rankedIds.size()))) {
        selectedIds.set(peerId);
      } else if (hasFastHub && !hasCandidate && reachability.isReachable(peerId)) {
        hasCandidate = !links.isSuspected(peerId);
        selectedIds.set(peerId);
      }
    }
    // A new hub's first beacon takes a round trip, during which the previous hubs give the view.
    long missingHubCount = HUB_COUNT - selectedIds.stream().filter(isHub).count();
    monitoredIds.stream()
        .filter(peerId -> isHub.test(peerId) && !selectedIds.get(peerId))
        .limit(Math.max(0, missingHubCount))
        .forEach(selectedIds::set);
    // If every fast post is lost, the radios need their own hubs by the time that they notice.
    if (!isRelayHeard(relayId) && localPost.getRoster().hasRadioQuorumWithBackups()) {
      rankedIds.stream().filter(announcements::isRadio).limit(HUB_COUNT).forEach(selectedIds::set);
    }
    // This post has new sessions with all radios, which show a quorum sooner than any hub's beacon.
    if (links.isFailingOver() && links.hasLostFastPosts()) {
      rankedIds.stream().filter(announcements::isRadio).forEach(selectedIds::set);
    }
    return selectedIds;
  }

  boolean isRelayHeard(int relayId) {
    return relayId >= 0
        && clock.getMonotonicMillis() - links.getLastHeardMillis(relayId)
            <= MAX_RELAY_SILENCE_MILLIS;
  }

  /** The first group of the ranking is always probed, and the others in turn. */
  private boolean isInProbedGroup(int rank, int peerCount) {
    int otherGroupCount = (peerCount - 1) / GROUP_SIZE;
    return rank < GROUP_SIZE
        || rank / GROUP_SIZE - 1
            == Math.floorMod(clock.getMonotonicMillis() / GROUP_INTERVAL_MILLIS, otherGroupCount);
  }

  /**
   * The relay comes first, then the second standby, which is heard anyway, then the other fast
   * posts, then the radios. All radios list the radios in the same order, so those that can hear
   * each other share their hubs.
   */
  private List<Integer> rankPeers(int relayId, int standbyId) {
    int postCount = localPost.getRoster().posts().size();
    List<Integer> fastIds =
        localPost.getPeerIds().stream().filter(peerId -> !announcements.isRadio(peerId)).toList();
    // Radios without a relay start at different posts: the first that answers tends to become one.
    int firstId =
        relayId >= 0 || fastIds.isEmpty()
            ? relayId
            : fastIds.get(localPost.getPostId() % fastIds.size());
    Comparator<Integer> order =
        Comparator.comparingInt(
            peerId ->
                announcements.isRadio(peerId)
                    ? 2 * postCount + peerId
                    : peerId == standbyId ? 1 : 2 * Math.floorMod(firstId - peerId, postCount));
    return localPost.getPeerIds().stream().sorted(order).toList();
  }
}
