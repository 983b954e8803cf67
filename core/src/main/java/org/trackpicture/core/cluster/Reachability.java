package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.MessageType;

/**
 * Determines which posts are reachable without all-to-all heartbeats over radios. Posts on fast
 * links monitor each other, a radio monitors its relay and one more, and beacons extend the view to
 * three hops: radio, relay, relay, radio. A fixed hop count cannot keep a dead post reachable
 * through a cycle.
 */
public final class Reachability {
  /** Neighbours that a radio monitors. With one, the loss of its relay would also cut it off. */
  private static final int HUB_COUNT = 2;

  private final PostContext context;
  private final Announcements announcements;
  private final Map<Integer, Beacon> receivedBeacons = new HashMap<>();
  private final Map<Integer, Beacon> sentBeacons = new HashMap<>();
  private BitSet monitored = new BitSet();
  private BitSet heardNeighbours = new BitSet();
  private BitSet reachable = new BitSet();
  private boolean quorumContact;

  public Reachability(PostContext context, Announcements announcements) {
    this.context = context;
    this.announcements = announcements;
    context.messenger().registerHandler(MessageType.BEACON, Beacon::readFrom, receivedBeacons::put);
    context
        .messenger()
        .subscribeToSessionResets(
            peerId -> {
              receivedBeacons.remove(peerId);
              sentBeacons.remove(peerId);
            });
  }

  public boolean isReachable(int postId) {
    return postId == context.getPostId() || reachable.get(postId);
  }

  public boolean isHeardNeighbour(int postId) {
    return heardNeighbours.get(postId);
  }

  public boolean hasQuorumContact() {
    return quorumContact;
  }

  /** Returns whether the neighbours heard at or after {@code sinceMillis} reach a quorum. */
  public boolean hasQuorumContactSince(long sinceMillis) {
    return isQuorum(
        expandNeighbours(
            peerId -> context.links().getLastHeardMillis(peerId) >= sinceMillis, Beacon::twoHops));
  }

  public void refreshReachability(int relayId) {
    updateMonitoring(relayId);
    heardNeighbours = new BitSet();
    for (int peerId : context.getPeerIds()) {
      if (isNeighbour(peerId) && isResponsive(peerId)) {
        heardNeighbours.set(peerId);
      }
    }
    reachable = expandNeighbours(peerId -> true, Beacon::twoHops);
    quorumContact = isQuorum(reachable);
    sendBeacons(expandNeighbours(peerId -> true, Beacon::oneHop));
  }

  private void updateMonitoring(int relayId) {
    BitSet selected = new BitSet();
    if (!isRadio(context.getPostId())) {
      context.getPeerIds().stream().filter(peerId -> !isRadio(peerId)).forEach(selected::set);
    } else {
      selectHubs(relayId, selected);
    }
    for (int peerId : context.getPeerIds()) {
      if (selected.get(peerId) != monitored.get(peerId)) {
        context.links().setInterest(peerId, Links.Interest.MEMBERSHIP, selected.get(peerId));
      }
    }
    monitored = selected;
  }

  /**
   * The relay comes first, then the other fast posts, then the radios. All radios list the radios
   * in the same order, so those that can hear each other share their hubs.
   */
  private void selectHubs(int relayId, BitSet selected) {
    int postCount = context.getRoster().posts().size();
    List<Integer> fastIds =
        context.getPeerIds().stream().filter(peerId -> !isRadio(peerId)).toList();
    // Radios without a relay start at different posts: the first that answers tends to become one.
    int firstId =
        relayId >= 0 || fastIds.isEmpty()
            ? relayId
            : fastIds.get(context.getPostId() % fastIds.size());
    Comparator<Integer> order =
        Comparator.comparingInt(
            peerId ->
                isRadio(peerId) ? postCount + peerId : Math.floorMod(firstId - peerId, postCount));
    int responsiveCount = 0;
    for (int peerId : context.getPeerIds().stream().sorted(order).toList()) {
      selected.set(peerId);
      if (isResponsive(peerId) && ++responsiveCount == HUB_COUNT) {
        return;
      }
    }
  }

  private void sendBeacons(BitSet twoHops) {
    for (int peerId : context.getPeerIds()) {
      Beacon previous = sentBeacons.get(peerId);
      // A former neighbour gets no more changes, so it must not keep a view that would become
      // stale.
      Beacon beacon =
          isNeighbour(peerId)
              ? new Beacon(monitored.get(peerId), heardNeighbours, twoHops)
              : new Beacon(false, new BitSet(), new BitSet());
      boolean isWithdrawal =
          previous != null
              && !beacon.monitoring()
              && (previous.monitoring() || !isNeighbour(peerId));
      if ((isWithdrawal || heardNeighbours.get(peerId)) && !beacon.equals(previous)) {
        sentBeacons.put(peerId, beacon);
        context.sendMessage(peerId, beacon);
      }
    }
  }

  private BitSet expandNeighbours(IntPredicate isIncluded, Function<Beacon, BitSet> getHeardPosts) {
    BitSet posts = new BitSet();
    heardNeighbours.stream()
        .filter(isIncluded)
        .forEach(
            peerId -> {
              posts.set(peerId);
              Beacon beacon = receivedBeacons.get(peerId);
              if (beacon != null) {
                posts.or(getHeardPosts.apply(beacon));
              }
            });
    return posts;
  }

  private boolean isQuorum(BitSet posts) {
    Roster roster = context.getRoster();
    return roster.countVoters(postId -> postId == context.getPostId() || posts.get(postId))
        >= roster.getQuorumSize();
  }

  private boolean isNeighbour(int peerId) {
    Beacon beacon = receivedBeacons.get(peerId);
    return monitored.get(peerId) || (beacon != null && beacon.monitoring());
  }

  private boolean isResponsive(int peerId) {
    return context.links().isHeard(peerId) && !context.links().isSuspected(peerId);
  }

  private boolean isRadio(int postId) {
    return Announcements.isRadioRate(announcements.getLinkKbps(postId));
  }
}
