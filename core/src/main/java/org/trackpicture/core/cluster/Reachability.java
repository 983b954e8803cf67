package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;

/**
 * Determines which posts are reachable without all-to-all heartbeats over radios. Posts on fast
 * links monitor each other, a radio monitors its relay and one more, and beacons extend the view to
 * three hops: radio, relay, relay, radio. A fixed hop count cannot keep a dead post reachable
 * through a cycle.
 */
public final class Reachability {
  /**
   * Six times a beacon with its copy and headers, so that beacons take a sixth of a link at most.
   */
  private static final int BEACON_SPACING_BITS = 10_000;

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Announcements announcements;
  private final HubSelector hubSelector;
  private final Map<Integer, Beacon> receivedBeacons = new HashMap<>();
  private final Map<Integer, Beacon> sentBeacons = new HashMap<>();
  private BitSet monitored = new BitSet();
  private BitSet heardNeighbours = new BitSet();
  private BitSet reachable = new BitSet();
  private boolean quorumContact;
  private long nextBeaconsMillis;

  public Reachability(
      Clock clock,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      Announcements announcements) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    this.announcements = announcements;
    hubSelector = new HubSelector(clock, links, localPost, announcements, this);
    messenger.registerHandler(Beacon.class, receivedBeacons::put);
    messenger.subscribeToSessionResets(
        peerId -> {
          receivedBeacons.remove(peerId);
          sentBeacons.remove(peerId);
        });
  }

  public boolean isReachable(int postId) {
    return postId == localPost.getPostId() || reachable.get(postId);
  }

  public boolean isHeardNeighbour(int postId) {
    return heardNeighbours.get(postId);
  }

  /** See {@link ClusterView#isSuspectedBy}. Only posts on fast links always monitor each other. */
  boolean isSuspectedBy(int postId, int observerId) {
    if (announcements.isRadio(postId) || announcements.isRadio(observerId)) {
      return false;
    }
    if (observerId == localPost.getPostId()) {
      return !heardNeighbours.get(postId);
    }
    Beacon beacon = receivedBeacons.get(observerId);
    return heardNeighbours.get(observerId) && beacon != null && !beacon.oneHop().get(postId);
  }

  public boolean hasQuorumContact() {
    return quorumContact;
  }

  /**
   * Returns whether updates have a path to this post. Beacons also arrive from a neighbour that
   * does not hear this post, and from a radio, which passes on no updates of the fast posts.
   */
  public boolean hasUpdatePath() {
    IntPredicate hearsLocalPost = peerId -> !links.isUnheardBy(peerId);
    IntPredicate isFastPeer =
        postId -> localPost.getPeerIds().contains(postId) && !announcements.isRadio(postId);
    BitSet postIds = expandNeighbours(hearsLocalPost, Beacon::twoHops);
    return isQuorum(postIds)
        && (heardNeighbours.stream().anyMatch(hearsLocalPost.and(isFastPeer))
            || postIds.stream().noneMatch(isFastPeer));
  }

  /** Returns whether the neighbours heard at or after {@code sinceMillis} reach a quorum. */
  public boolean hasQuorumContactSince(long sinceMillis) {
    return isQuorum(
        expandNeighbours(
            peerId -> links.getLastHeardMillis(peerId) >= sinceMillis, Beacon::twoHops));
  }

  /**
   * Returns whether the neighbours heard at or after {@code sinceMillis} are a quorum themselves.
   */
  public boolean hearsQuorumSince(long sinceMillis) {
    return isQuorum(
        expandNeighbours(
            peerId -> links.getLastHeardMillis(peerId) >= sinceMillis, beacon -> new BitSet()));
  }

  public void refreshReachability(int relayId, int secondStandbyId) {
    updateMonitoring(relayId, secondStandbyId);
    heardNeighbours =
        selectPeers(peerId -> isNeighbour(peerId) && isResponsive(peerId) && !isLostToSite(peerId));
    reachable = expandNeighbours(peerId -> true, Beacon::twoHops);
    quorumContact = isQuorum(reachable);
    sendBeacons(
        expandNeighbours(peerId -> true, Beacon::oneHop), hubSelector.isRelayHeard(relayId));
  }

  /** A site that only receives is cut off, and must not end epochs that it cannot replace. */
  private boolean isLostToSite(int peerId) {
    Roster roster = localPost.getRoster();
    return links.isUnheardBy(peerId)
        && !roster.getPost(localPost.getPostId()).site().isEmpty()
        && !roster.shareSite(localPost.getPostId(), peerId);
  }

  boolean isRelayHeard(int relayId) {
    return hubSelector.isRelayHeard(relayId);
  }

  /** See {@link Links#setLazy}. */
  void setLazyPeers(BitSet peerIds) {
    localPost.getPeerIds().forEach(peerId -> links.setLazy(peerId, peerIds.get(peerId)));
  }

  /** Returns whether another radio shows that the fast posts are not all lost. */
  boolean hearsRelayedRadio() {
    return heardNeighbours.stream()
        .mapToObj(receivedBeacons::get)
        .anyMatch(beacon -> beacon != null && beacon.hearsRelay());
  }

  /** Returns whether {@code peerId} is heard, and its beacon shows that it hears this post. */
  boolean hasViewOf(int peerId) {
    Beacon beacon = receivedBeacons.get(peerId);
    return beacon != null && beacon.oneHop().get(localPost.getPostId()) && isResponsive(peerId);
  }

  /**
   * Returns the posts whose gossip this post passes to {@code peerId}, which does not hear them
   * itself. A fast post gets it from their hubs, and a radio from its relay or else from any hub. A
   * neighbour that this post does not hear can still hear it, so it is told if {@code isImpaired}.
   */
  BitSet getForwardedPostIds(int peerId, boolean isImpaired) {
    BitSet postIds = new BitSet();
    if (!heardNeighbours.get(peerId)) {
      postIds.set(localPost.getPostId(), isImpaired && isNeighbour(peerId));
      return postIds;
    }
    Beacon beacon = receivedBeacons.get(peerId);
    if (beacon != null && hasViewOf(peerId) && !hearsOtherRelay(peerId, beacon)) {
      postIds.or(announcements.isRadio(peerId) ? reachable : heardNeighbours);
      postIds.andNot(beacon.oneHop());
      postIds.clear(peerId);
    }
    postIds.set(localPost.getPostId());
    return postIds;
  }

  private boolean hearsOtherRelay(int peerId, Beacon beacon) {
    Announcement announcement = announcements.getAnnouncement(peerId);
    int relayId = announcement == null ? -1 : announcement.relayId();
    return relayId >= 0 && relayId != localPost.getPostId() && beacon.oneHop().get(relayId);
  }

  private void updateMonitoring(int relayId, int secondStandbyId) {
    BitSet selected =
        announcements.isRadio(localPost.getPostId())
            ? hubSelector.selectMonitoredPeers(relayId, secondStandbyId, monitored)
            : selectPeers(peerId -> !announcements.isRadio(peerId));
    for (int peerId : localPost.getPeerIds()) {
      if (selected.get(peerId) != monitored.get(peerId)) {
        links.setInterest(peerId, Links.Interest.MEMBERSHIP, selected.get(peerId));
      }
    }
    monitored = selected;
  }

  private void sendBeacons(BitSet twoHops, boolean hearsRelay) {
    long nowMillis = clock.getMonotonicMillis();
    boolean sendsChanges = nowMillis >= nextBeaconsMillis;
    for (int peerId : localPost.getPeerIds()) {
      Beacon previous = sentBeacons.get(peerId);
      // A former neighbour gets no more changes, so it must not keep a view that would become
      // stale.
      boolean showsRelay = hearsRelay && announcements.isRadio(peerId);
      Beacon beacon =
          isNeighbour(peerId)
              ? new Beacon(monitored.get(peerId), heardNeighbours, twoHops, showsRelay)
              : new Beacon(false, new BitSet(), new BitSet(), false);
      boolean isWithdrawal =
          previous != null
              && !beacon.monitoring()
              && (previous.monitoring() || !isNeighbour(peerId));
      // A radio that has lost its relay replaces no partner before a new hub has answered this.
      boolean isNewHub =
          beacon.monitoring()
              && (previous == null || !previous.monitoring())
              && !hearsRelay
              && announcements.isRadio(localPost.getPostId())
              && (announcements.isRadio(peerId) || !links.isSilent(peerId));
      if (isNewHub
          || ((isWithdrawal || heardNeighbours.get(peerId))
              && !beacon.equals(previous)
              && (sendsChanges || previous == null || gainsQuorum(previous, beacon)))) {
        nextBeaconsMillis =
            Math.max(nextBeaconsMillis, nowMillis) + BEACON_SPACING_BITS / links.getMeasuredKbps();
        sentBeacons.put(peerId, beacon);
        messenger.sendToMember(peerId, beacon);
      }
    }
  }

  /** The receiver's takeovers can wait for this change, so it is not paced. */
  private boolean gainsQuorum(Beacon previous, Beacon beacon) {
    return isQuorum(beacon.twoHops()) && !isQuorum(previous.twoHops());
  }

  private BitSet expandNeighbours(IntPredicate isIncluded, Function<Beacon, BitSet> getHeardPosts) {
    BitSet posts = new BitSet();
    for (int peerId : heardNeighbours.stream().filter(isIncluded).toArray()) {
      posts.set(peerId);
      Beacon beacon = receivedBeacons.get(peerId);
      if (beacon != null) {
        posts.or(getHeardPosts.apply(beacon));
      }
    }
    return posts;
  }

  private BitSet selectPeers(IntPredicate filter) {
    return localPost
        .getRoster()
        .selectMembers(id -> id != localPost.getPostId() && filter.test(id));
  }

  private boolean isQuorum(BitSet posts) {
    return localPost.getRoster().isQuorum(id -> id == localPost.getPostId() || posts.get(id));
  }

  boolean isNeighbour(int peerId) {
    Beacon beacon = receivedBeacons.get(peerId);
    return monitored.get(peerId) || (beacon != null && beacon.monitoring());
  }

  boolean isResponsive(int peerId) {
    return links.isHeard(peerId) && !links.isSuspected(peerId);
  }
}
