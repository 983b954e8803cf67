package org.trackpicture.server.transport;

import com.southernstorm.noise.protocol.DHState;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.TransportKeys;

/**
 * The channels between this post and the gateways of its federates. They share the post's socket
 * and key, but pass only data, to their own receiver. A gateway's sender id is a hash of its key,
 * in the upper half of the post ids.
 */
final class FederateChannels {
  private static final Logger LOGGER = LoggerFactory.getLogger(FederateChannels.class);
  private static final int FIRST_ID = (PacketType.MAX_POST_ID + 1) / 2;

  /** Further packets of one gateway are dropped before they are decrypted. */
  private static final int MAX_PACKETS_PER_POLL = 64;

  private static final class Remote {
    final Federate.Gateway gateway;
    final int senderId;
    final SecureChannel channel;
    final List<byte[]> datagrams = new ArrayList<>();
    int packetCount;
    @Nullable Integer unsupportedVersion;

    Remote(Federate.Gateway gateway, SecureChannel channel) {
      this.gateway = gateway;
      this.channel = channel;
      senderId = computeSenderId(gateway.publicKey());
    }
  }

  private final DHState localKeyPair;
  private final PacketSocket socket;
  private final PeerDirectory directory;
  private final Executor resolver;
  private Map<String, Remote> remotesByKey = Map.of();

  FederateChannels(
      DHState localKeyPair, PacketSocket socket, PeerDirectory directory, Executor resolver) {
    this.localKeyPair = localKeyPair;
    this.socket = socket;
    this.directory = directory;
    this.resolver = resolver;
  }

  private static int computeSenderId(String publicKey) {
    return FIRST_ID + Math.floorMod(Hashes.hashText(publicKey), FIRST_ID);
  }

  /** The keys shared with a revoked federate are discarded at once. */
  void setRoster(Roster roster, long nowMillis) {
    Map<String, Remote> remotes = new HashMap<>();
    for (Federate federate : roster.federates()) {
      RosterPost local = roster.getPost(directory.getLocalPostId());
      for (Federate.Gateway gateway : federate.gateways()) {
        if (federate.localGatewayNames().contains(local.name())) {
          Remote remote = remotesByKey.get(gateway.publicKey());
          remote = remote != null ? remote : createRemote(local, gateway);
          remote.channel.address.setCandidates(
              List.of(HostPort.parse(gateway.address())), nowMillis);
          remotes.put(gateway.publicKey(), remote);
        }
      }
    }
    remotesByKey = remotes;
  }

  private Remote createRemote(RosterPost local, Federate.Gateway gateway) {
    int remoteId = computeSenderId(gateway.publicKey());
    return new Remote(
        gateway,
        new SecureChannel(
            new Handshake.Parties(
                computeSenderId(local.publicKey()),
                localKeyPair,
                remoteId,
                TransportKeys.decodeKey(gateway.publicKey(), "publicKey")),
            ChannelVersion.createForFederate(),
            new PeerAddress(socket, resolver, () -> {}),
            socket,
            null));
  }

  void sendDatagram(String publicKey, byte[] datagram, long nowMillis) {
    Remote remote = remotesByKey.get(publicKey);
    if (remote != null) {
      remote.channel.sendPacket(PacketType.DATA, datagram, nowMillis);
    }
  }

  /** Returns false if no gateway has the packet's sender id. Two can have the same one. */
  boolean receivePacket(byte[] packet, InetSocketAddress source, long nowMillis) {
    boolean isKnown = false;
    PacketType type = PacketType.readType(packet);
    for (Remote remote : remotesByKey.values()) {
      if (remote.senderId != PacketType.readSenderId(packet)) {
        continue;
      }
      isKnown = true;
      if (remote.packetCount++ >= MAX_PACKETS_PER_POLL) {
        socket.countDrop(DropReason.QUEUE_FULL);
      } else if (type == PacketType.INITIATION || type == PacketType.RESPONSE) {
        remote.channel.receiveHandshake(packet, source, nowMillis);
      } else if (type == PacketType.DATA) {
        byte[] datagram = remote.channel.receiveEncrypted(packet, source, nowMillis);
        if (datagram != null && datagram.length > 0) {
          remote.datagrams.add(datagram);
        }
      }
    }
    return isKnown;
  }

  /** Passes each received datagram with its sender's public key. */
  void deliverDatagrams(BiConsumer<String, byte[]> receiver) {
    for (Remote remote : remotesByKey.values()) {
      remote.datagrams.forEach(datagram -> receiver.accept(remote.gateway.publicKey(), datagram));
      remote.datagrams.clear();
      remote.packetCount = 0;
    }
  }

  void runTimers(long nowMillis) {
    for (Remote remote : remotesByKey.values()) {
      remote.channel.runTimers(nowMillis);
      Integer version = remote.channel.findUnsupportedVersion(nowMillis);
      if (version != null && !version.equals(remote.unsupportedVersion)) {
        LOGGER.warn(
            "the federate's gateway {} has cluster version {}, which this build lacks",
            remote.gateway.name(),
            version);
      }
      remote.unsupportedVersion = version;
    }
  }
}
