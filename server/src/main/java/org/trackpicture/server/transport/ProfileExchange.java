package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.HostPort;

/**
 * Keeps the {@link PeerDirectory} current. Two posts exchange profiles after each handshake, since
 * one may have restarted, and when one has moved, which tells it its own new address.
 */
final class ProfileExchange {
  /** Longer than a round trip between two geostationary links. */
  private static final int REQUEST_INTERVAL_MILLIS = 1500;

  private static final class Peer {
    @Nullable InetSocketAddress address;
    int handshakeCount;
    boolean isProfileDue;
    long nextRequestMillis = Long.MIN_VALUE;
  }

  private final Map<Integer, SecureChannel> channelsByPostId;
  private final PeerDirectory directory;
  private final Map<Integer, Peer> peersByPostId = new HashMap<>();
  private final List<Integer> movedIds = new ArrayList<>();

  ProfileExchange(Map<Integer, SecureChannel> channelsByPostId, PeerDirectory directory) {
    this.channelsByPostId = channelsByPostId;
    this.directory = directory;
  }

  /** Sends the due requests, and returns the ids of the posts that moved since the last call. */
  List<Integer> runTimers(long nowMillis) {
    channelsByPostId.forEach(
        (postId, channel) -> {
          Peer peer = updatePeer(postId, channel, nowMillis);
          boolean isHeard =
              channel.address.getRecentAddress(REQUEST_INTERVAL_MILLIS, nowMillis) != null;
          if (((peer.isProfileDue && isHeard) || channel.address.hasUntestedCandidate())
              && nowMillis >= peer.nextRequestMillis) {
            peer.nextRequestMillis = nowMillis + REQUEST_INTERVAL_MILLIS;
            sendProfile(true, peer, channel, nowMillis);
          }
        });
    List<Integer> postIds = List.copyOf(movedIds);
    movedIds.clear();
    return postIds;
  }

  void receiveProfile(
      int postId, SecureChannel channel, ControlMessage.Profile message, long nowMillis) {
    directory.recordAddress(
        directory.getLocalPostId(),
        HostPort.fromSocketAddress(message.receiverAddress().toSocketAddress()));
    directory.recordProfile(postId, message.profile());
    Peer peer = updatePeer(postId, channel, nowMillis);
    peer.isProfileDue = false;
    if (message.isRequest()) {
      sendProfile(false, peer, channel, nowMillis);
    }
  }

  private Peer updatePeer(int postId, SecureChannel channel, long nowMillis) {
    Peer peer = peersByPostId.computeIfAbsent(postId, unused -> new Peer());
    InetSocketAddress address =
        channel.address.getRecentAddress(REQUEST_INTERVAL_MILLIS, nowMillis);
    if (address != null
        && (!address.equals(peer.address) || peer.handshakeCount != channel.getHandshakeCount())) {
      if (peer.address != null && !address.equals(peer.address)) {
        movedIds.add(postId);
      }
      peer.address = address;
      peer.handshakeCount = channel.getHandshakeCount();
      peer.isProfileDue = true;
      directory.recordAddress(postId, HostPort.fromSocketAddress(address));
    }
    return peer;
  }

  private void sendProfile(boolean isRequest, Peer peer, SecureChannel channel, long nowMillis) {
    if (peer.address == null) {
      // The peer was never heard, and only data starts a handshake.
      channel.sendPacket(PacketType.DATA, new byte[0], nowMillis);
      return;
    }
    channel.sendControl(
        new ControlMessage.Profile(
            ControlMessage.Address.fromSocketAddress(peer.address),
            directory.getLocalProfile(),
            isRequest),
        nowMillis);
  }

  /** Makes the next packet of {@code postId} replace an address that an administrator has set. */
  void invalidateAddress(int postId) {
    peersByPostId.computeIfAbsent(postId, unused -> new Peer()).handshakeCount = -1;
  }
}
