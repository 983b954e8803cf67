package org.trackpicture.server.transport;

import com.southernstorm.noise.protocol.DHState;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Counters;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.TransportKeys;

/**
 * The sockets of this post's backup bearers, and a channel for each path with a backup at either
 * end. Each channel has its own keys, replay window and address. The address of a backup is never
 * passed on, so one post's fallback cannot move the traffic between two others.
 */
final class BackupPaths implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupPaths.class);

  /** A bearer whose device is off has no address to bind. */
  private static final long BIND_INTERVAL_MILLIS = 1_000;

  record Path(int peerId, BearerPair pair) {}

  /** What the channels of one post have in common. */
  record Endpoint(
      int postId,
      DHState keyPair,
      PacketSocket primarySocket,
      PeerDirectory directory,
      Function<SecureChannel, RetiredPeer> retiredPeerFactory) {}

  private final class BearerSocket {
    final HostPort bindAddress;
    final ResolvedAddress resolvedAddress;
    @Nullable PacketSocket socket;
    boolean hasFailed;

    BearerSocket(HostPort bindAddress, long nowMillis) {
      this.bindAddress = bindAddress;
      resolvedAddress = new ResolvedAddress(bindAddress, resolver, nowMillis);
    }

    /** Returns whether this call has opened the socket. */
    boolean tryBind(long nowMillis) {
      InetSocketAddress address = socket == null ? resolvedAddress.findAddress(nowMillis) : null;
      if (address == null) {
        return false;
      }
      try {
        socket = new PacketSocket(address, counters);
        LOGGER.info("a backup bearer listens on udp://{}", bindAddress);
      } catch (IOException | UnsupportedAddressTypeException exception) {
        if (!hasFailed) {
          LOGGER.warn("a backup bearer is down; retrying: {}", exception.getMessage());
        }
        hasFailed = true;
      }
      return socket != null;
    }

    void closeSocket() {
      try {
        if (socket != null) {
          socket.close();
        }
      } catch (IOException exception) {
        LOGGER.warn("cannot close udp://{}: {}", bindAddress, exception.getMessage());
      }
    }
  }

  private final Endpoint endpoint;
  private final Map<String, HostPort> bindAddressesByName;
  private final Executor resolver;
  private final Counters counters;
  private final Map<Integer, BearerSocket> socketsByBearer = new HashMap<>();
  private Map<Path, SecureChannel> channelsByPath = new HashMap<>();
  private Map<Path, RetiredPeer> retiredPeersByPath = new HashMap<>();
  private @Nullable Roster roster;
  private long nextBindMillis;

  /** A bearer that {@code bindAddressesByName} lacks is bound to its address in the roster. */
  BackupPaths(
      Endpoint endpoint,
      Map<String, HostPort> bindAddressesByName,
      Executor resolver,
      Counters counters) {
    this.endpoint = endpoint;
    this.bindAddressesByName = bindAddressesByName;
    this.resolver = resolver;
    this.counters = counters;
  }

  void setRoster(Roster newRoster, long nowMillis) {
    roster = newRoster;
    List<Bearer> backups =
        newRoster.isMember(endpoint.postId)
            ? newRoster.getPost(endpoint.postId).backupBearers()
            : List.of();
    for (int index = 1; index < Bearer.MAX_COUNT; index++) {
      setBindAddress(
          index, index > backups.size() ? null : getBindAddress(backups.get(index - 1)), nowMillis);
    }
    bindSockets(nowMillis);
    updateChannels(nowMillis);
  }

  private HostPort getBindAddress(Bearer bearer) {
    return bindAddressesByName.getOrDefault(bearer.name(), HostPort.parse(bearer.address()));
  }

  private void setBindAddress(int index, @Nullable HostPort address, long nowMillis) {
    BearerSocket previous = socketsByBearer.get(index);
    if (previous != null && !previous.bindAddress.equals(address)) {
      previous.closeSocket();
      socketsByBearer.remove(index);
      channelsByPath.keySet().removeIf(path -> path.pair.local() == index);
      retiredPeersByPath.keySet().removeIf(path -> path.pair.local() == index);
    }
    if (address != null) {
      socketsByBearer.computeIfAbsent(index, unused -> new BearerSocket(address, nowMillis));
    }
  }

  /** Returns whether a socket was opened. */
  private boolean bindSockets(long nowMillis) {
    nextBindMillis = nowMillis + BIND_INTERVAL_MILLIS;
    boolean hasBound = false;
    for (BearerSocket socket : socketsByBearer.values()) {
      hasBound |= socket.tryBind(nowMillis);
    }
    return hasBound;
  }

  private void updateChannels(long nowMillis) {
    Map<Path, SecureChannel> previous = channelsByPath;
    Map<Path, RetiredPeer> previousRetired = retiredPeersByPath;
    retiredPeersByPath = new HashMap<>();
    channelsByPath = new HashMap<>();
    if (roster == null || !roster.isMember(endpoint.postId)) {
      return;
    }
    RosterPost localPost = roster.getPost(endpoint.postId);
    for (RosterPost peer : roster.posts()) {
      for (BearerPair pair : localPost.getBearerPairs(peer)) {
        PacketSocket socket = findSocket(pair.local());
        if (socket == null || peer.id() == endpoint.postId || pair.equals(BearerPair.PRIMARY)) {
          continue;
        }
        Path path = new Path(peer.id(), pair);
        byte[] publicKey = TransportKeys.decodeKey(peer.publicKey(), "publicKey");
        SecureChannel channel = previous.get(path);
        if (peer.retired()) {
          retiredPeersByPath.put(
              path,
              Objects.requireNonNullElseGet(
                  previousRetired.get(path),
                  () -> endpoint.retiredPeerFactory.apply(createChannel(path, publicKey, socket))));
        } else {
          channelsByPath.put(
              path,
              channel != null && channel.hasPublicKey(publicKey)
                  ? channel
                  : createChannel(path, publicKey, socket));
        }
      }
    }
    updateAddresses(nowMillis);
  }

  private SecureChannel createChannel(Path path, byte[] publicKey, PacketSocket socket) {
    return new SecureChannel(
        new Handshake.Parties(
            PacketType.getEndpointId(endpoint.postId, path.pair.local()),
            endpoint.keyPair,
            PacketType.getEndpointId(path.peerId, path.pair.remote()),
            publicKey),
        new ChannelVersion(endpoint.directory, path.peerId),
        new PeerAddress(socket, resolver, () -> {}),
        socket,
        null);
  }

  /**
   * A peer with one bearer sends nothing on an idle path, so only the directory shows its moves.
   */
  private void updateAddresses(long nowMillis) {
    channelsByPath.forEach(
        (path, channel) -> {
          RosterPost peer = Objects.requireNonNull(roster).getPost(path.peerId);
          channel.address.setCandidates(
              path.pair.remote() == 0
                  ? endpoint.directory.getCandidates(peer)
                  : List.of(HostPort.parse(peer.getBearers().get(path.pair.remote()).address())),
              nowMillis);
        });
  }

  /** Returns null unless the bearer exists and is bound. */
  @Nullable PacketSocket findSocket(int bearerIndex) {
    BearerSocket backup = socketsByBearer.get(bearerIndex);
    return bearerIndex == 0 ? endpoint.primarySocket : backup == null ? null : backup.socket;
  }

  @Nullable SecureChannel findChannel(Path path) {
    return channelsByPath.get(path);
  }

  @Nullable RetiredPeer findRetiredPeer(Path path) {
    return retiredPeersByPath.get(path);
  }

  Map<Path, SecureChannel> getChannelsByPath() {
    return channelsByPath;
  }

  void runTimers(long nowMillis) {
    if (nowMillis >= nextBindMillis) {
      if (bindSockets(nowMillis)) {
        updateChannels(nowMillis);
      } else {
        updateAddresses(nowMillis);
      }
    }
    channelsByPath.values().forEach(channel -> channel.runTimers(nowMillis));
  }

  @Override
  public void close() {
    socketsByBearer.values().forEach(BearerSocket::closeSocket);
  }
}
