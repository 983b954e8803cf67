package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Lets two posts that have both moved find each other through a third. It tells them unasked if it
 * sees both move, and otherwise when one of them asks. An address from a third post is only a hint;
 * the missing post must still authenticate.
 */
final class AddressLookup {
  private static final int QUERY_INTERVAL_MILLIS = 1000;
  private static final int MAX_RESPONDER_SILENCE_MILLIS = 2000;

  /** A post that moves later than this after a peer has already heard that peer's new address. */
  private static final int SIMULTANEOUS_MOVE_MILLIS = 5000;

  /** This many IPv6 addresses fit one datagram. */
  private static final int MAX_POSTS_PER_MESSAGE = 36;

  private final Map<Integer, SecureChannel> channelsByPostId;
  private final Map<Integer, Long> movedAtMillisByPostId = new HashMap<>();
  private long nextQueryMillis;

  AddressLookup(Map<Integer, SecureChannel> channelsByPostId) {
    this.channelsByPostId = channelsByPostId;
  }

  /** Tells the posts that have just moved, and those that moved shortly before, of each other. */
  void announceMoves(List<Integer> movedIds, long nowMillis) {
    if (movedIds.isEmpty()) {
      return;
    }
    movedAtMillisByPostId
        .values()
        .removeIf(millis -> nowMillis - millis > SIMULTANEOUS_MOVE_MILLIS);
    movedIds.forEach(postId -> movedAtMillisByPostId.put(postId, nowMillis));
    for (int postId : movedAtMillisByPostId.keySet()) {
      SecureChannel receiver = channelsByPostId.get(postId);
      if (receiver != null) {
        sendAddresses(
            receiver,
            movedIds.contains(postId) ? movedAtMillisByPostId.keySet() : movedIds,
            nowMillis);
      }
    }
  }

  /** Sends at most one query per interval, however many peers are missing. */
  void runTimers(long nowMillis) {
    for (SecureChannel channel : channelsByPostId.values()) {
      if (channel.address.applyReport(nowMillis)) {
        // The peer learns this post's address from any authentic packet.
        channel.sendPacket(PacketType.DATA, new byte[0], nowMillis);
      }
    }
    if (nowMillis < nextQueryMillis) {
      return;
    }
    List<Integer> missingIds = new ArrayList<>();
    List<SecureChannel> responders = new ArrayList<>();
    channelsByPostId.forEach(
        (postId, channel) -> {
          if (channel.address.isSearching(nowMillis)) {
            missingIds.add(postId);
          } else if (channel.address.getRecentAddress(MAX_RESPONDER_SILENCE_MILLIS, nowMillis)
              != null) {
            responders.add(channel);
          }
        });
    if (!missingIds.isEmpty() && !responders.isEmpty()) {
      nextQueryMillis = nowMillis + QUERY_INTERVAL_MILLIS;
      Collections.shuffle(missingIds);
      responders
          .get(ThreadLocalRandom.current().nextInt(responders.size()))
          .sendControl(
              new ControlMessage.AddressQuery(
                  missingIds.stream().limit(MAX_POSTS_PER_MESSAGE).toList()),
              nowMillis);
    }
  }

  void receiveAddresses(ControlMessage.Addresses message) {
    message
        .addressesByPostId()
        .forEach(
            (postId, address) -> {
              SecureChannel subject = channelsByPostId.get(postId);
              if (subject != null) {
                subject.address.recordReport(address.toSocketAddress());
              }
            });
  }

  void sendAddresses(SecureChannel receiver, Collection<Integer> postIds, long nowMillis) {
    Map<Integer, ControlMessage.Address> addressesByPostId = new HashMap<>();
    for (int postId : postIds) {
      SecureChannel subject = channelsByPostId.get(postId);
      InetSocketAddress address =
          subject == null || subject == receiver
              ? null
              : subject.address.getRecentAddress(Long.MAX_VALUE, nowMillis);
      if (address != null && addressesByPostId.size() < MAX_POSTS_PER_MESSAGE) {
        addressesByPostId.put(postId, ControlMessage.Address.fromSocketAddress(address));
      }
    }
    if (!addressesByPostId.isEmpty()) {
      receiver.sendControl(new ControlMessage.Addresses(addressesByPostId), nowMillis);
    }
  }
}
