package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Interval;
import org.trackpicture.server.config.HostPort;

/**
 * Keeps the {@link PeerDirectory} current. Two posts exchange profiles after each handshake, since
 * one may have restarted, and when one has moved, which tells it its own new address. A post that
 * has moved then contacts every peer, because radios that do not talk to each other need each other
 * once their hubs are lost.
 */
final class ProfileExchange {
  /** Longer than a round trip between two geostationary links. */
  private static final int REQUEST_INTERVAL_MILLIS = 1500;

  /** A contact with its handshake then takes a tenth of a radio. */
  private static final int CONTACT_SPACING_MILLIS = 200;

  private static final int MAX_CONTACT_INTERVAL_MILLIS = 24_000;

  /** The exchange on one path. */
  private static final class Peer {
    @Nullable InetSocketAddress address;

    /** Where the peer last said that it hears this post. */
    @Nullable HostPort localAddress;

    int handshakeCount;
    boolean isProfileDue;
    long nextRequestMillis = Long.MIN_VALUE;

    /** 0 unless the peer has yet to hear this post at its new address. */
    long contactIntervalMillis;

    long nextContactMillis;
  }

  private final Map<Integer, SecureChannel> channelsByPostId;
  private final PeerDirectory directory;
  private final Map<BackupPaths.Path, Peer> peersByPath = new HashMap<>();
  private final List<Integer> movedIds = new ArrayList<>();
  private final Interval contactInterval = new Interval();

  ProfileExchange(Map<Integer, SecureChannel> channelsByPostId, PeerDirectory directory) {
    this.channelsByPostId = channelsByPostId;
    this.directory = directory;
  }

  /**
   * Sends the due requests, and returns the ids of the posts that moved since the last call. A
   * backup path serves only a peer that was never heard on the first.
   */
  List<Integer> runTimers(Map<BackupPaths.Path, SecureChannel> backupChannels, long nowMillis) {
    channelsByPostId.forEach(
        (postId, channel) -> sendDueRequest(getPrimaryPath(postId), channel, nowMillis));
    backupChannels.forEach(
        (path, channel) -> {
          if (getPeer(getPrimaryPath(path.peerId())).address == null) {
            sendDueRequest(path, channel, nowMillis);
          }
        });
    List<Integer> postIds = List.copyOf(movedIds);
    movedIds.clear();
    return postIds;
  }

  private void sendDueRequest(BackupPaths.Path path, SecureChannel channel, long nowMillis) {
    Peer peer = updatePeer(path, channel, nowMillis);
    boolean isHeard = channel.address.getRecentAddress(REQUEST_INTERVAL_MILLIS, nowMillis) != null;
    boolean testsAddress =
        path.pair().equals(BearerPair.PRIMARY) && channel.address.hasUntestedCandidate();
    if (((peer.isProfileDue && isHeard) || testsAddress) && nowMillis >= peer.nextRequestMillis) {
      peer.nextRequestMillis = nowMillis + REQUEST_INTERVAL_MILLIS;
      sendProfile(true, peer, channel, nowMillis);
    } else if (peer.contactIntervalMillis > 0
        && nowMillis >= peer.nextContactMillis
        && contactInterval.isDue(nowMillis, CONTACT_SPACING_MILLIS)) {
      peer.nextContactMillis = nowMillis + peer.contactIntervalMillis;
      peer.contactIntervalMillis =
          Math.min(MAX_CONTACT_INTERVAL_MILLIS, 2 * peer.contactIntervalMillis);
      sendProfile(true, peer, channel, nowMillis);
    }
  }

  void receiveProfile(
      BackupPaths.Path path,
      SecureChannel channel,
      ControlMessage.Profile message,
      long nowMillis) {
    Peer peer = updatePeer(path, channel, nowMillis);
    if (path.pair().equals(BearerPair.PRIMARY)) {
      recordLocalAddress(
          peer, HostPort.fromSocketAddress(message.receiverAddress().toSocketAddress()), nowMillis);
    }
    directory.recordProfile(path.peerId(), message.profile());
    peer.isProfileDue = false;
    if (message.isRequest()) {
      sendProfile(false, peer, channel, nowMillis);
    }
  }

  /** Behind a NAT each peer can hear this post elsewhere, so only one peer's change is a move. */
  private void recordLocalAddress(Peer reporter, HostPort address, long nowMillis) {
    directory.recordAddress(directory.getLocalPostId(), address);
    boolean hasMoved = reporter.localAddress != null && !reporter.localAddress.equals(address);
    reporter.localAddress = address;
    reporter.contactIntervalMillis = 0;
    for (int postId : hasMoved ? channelsByPostId.keySet() : Set.<Integer>of()) {
      Peer peer = getPeer(getPrimaryPath(postId));
      if (!address.equals(peer.localAddress) && peer.contactIntervalMillis == 0) {
        peer.contactIntervalMillis = REQUEST_INTERVAL_MILLIS;
        peer.nextContactMillis = nowMillis;
      }
    }
  }

  private Peer updatePeer(BackupPaths.Path path, SecureChannel channel, long nowMillis) {
    Peer peer = getPeer(path);
    InetSocketAddress address =
        channel.address.getRecentAddress(REQUEST_INTERVAL_MILLIS, nowMillis);
    if (address != null
        && (!address.equals(peer.address) || peer.handshakeCount != channel.getHandshakeCount())) {
      if (path.pair().equals(BearerPair.PRIMARY)) {
        if (peer.address != null && !address.equals(peer.address)) {
          movedIds.add(path.peerId());
        }
        directory.recordAddress(path.peerId(), HostPort.fromSocketAddress(address));
      }
      peer.address = address;
      peer.handshakeCount = channel.getHandshakeCount();
      peer.isProfileDue = true;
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
    getPeer(getPrimaryPath(postId)).handshakeCount = -1;
  }

  private Peer getPeer(BackupPaths.Path path) {
    return peersByPath.computeIfAbsent(path, unused -> new Peer());
  }

  private static BackupPaths.Path getPrimaryPath(int postId) {
    return new BackupPaths.Path(postId, BearerPair.PRIMARY);
  }
}
