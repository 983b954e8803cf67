package org.trackpicture.server.transport;

import com.southernstorm.noise.protocol.DHState;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.KeyCertificate;
import org.trackpicture.server.config.SignedRevocation;
import org.trackpicture.server.config.TransportKeys;

/**
 * Authenticated and encrypted datagrams between the members of a roster, over one UDP socket per
 * bearer. No method blocks; host names are resolved on another thread. One thread calls every
 * method except {@link #sendStallHeartbeats}. The lock is not held while a receiver runs.
 */
public final class UdpTransport implements Network, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(UdpTransport.class);

  private static final int MAX_PACKETS_PER_READ = 4096;
  private static final int RECEIVE_QUEUE_CAPACITY = 8192;
  private static final byte[] STALL_HEARTBEAT = {};

  private static final int TIMER_INTERVAL_MILLIS = 50;

  /** Longer than the link layer's longest heartbeat interval. */
  private static final int MAX_ACTIVE_PEER_IDLE_MILLIS = 1000;

  /** Takes each authentic datagram once. An empty one is a stall heartbeat. */
  public interface Receiver {
    void onDatagram(int peerId, BearerPair pair, byte[] datagram);
  }

  /**
   * What authenticates this post, and the posts that its roster does not have yet.
   *
   * @param certificate null for a post that was in the first roster
   */
  public record Identity(
      String privateKey,
      @Nullable KeyCertificate certificate,
      Predicate<KeyCertificate> signatureVerifier) {}

  private record Received(BackupPaths.Path path, byte[] datagram, long readAtMillis) {}

  private final int localPostId;
  private final DHState localKeyPair;
  private final byte @Nullable [] certificatePacket;
  private final AddedPeers addedPeers;
  private final Clock clock;
  private final PacketSocket socket;
  private final BackupPaths backupPaths;
  private final FederateChannels federates;
  private final Map<Integer, SecureChannel> channelsByPostId = new HashMap<>();
  private final Map<Integer, RetiredPeer> retiredPeersByPostId = new HashMap<>();
  private final RetirementNotices retirementNotices;
  private final RetiredPeerProbes retiredPeerProbes;

  private final ArrayDeque<Received> receiveQueue = new ArrayDeque<>();
  private final AddressLookup lookup = new AddressLookup(channelsByPostId);
  private final PeerDirectory directory;
  private final ProfileExchange profiles;
  private final ExecutorService resolver =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "peer-resolver");
            thread.setDaemon(true);
            return thread;
          });
  private final BitSet movedPeerIds = new BitSet();
  private final Map<SecureChannel, RosterTransfer> transfersByChannel = new HashMap<>();
  private final UndoExchange undoExchange = new UndoExchange();
  private @Nullable Roster fetchedRoster;
  private long nextTimerMillis;

  /**
   * Binds the socket. Throws {@link IllegalArgumentException} if {@code identity} is not this
   * post's.
   */
  public UdpTransport(
      InetSocketAddress bindAddress,
      Map<String, HostPort> bindAddressesByBearer,
      PeerDirectory directory,
      Identity identity,
      Clock clock,
      Counters counters)
      throws IOException {
    localPostId = directory.getLocalPostId();
    Roster roster = directory.getRoster();
    if (localPostId < 0 || localPostId > PacketType.MAX_POST_ID) {
      throw new IllegalArgumentException(
          "localPostId " + localPostId + " is outside 0.." + PacketType.MAX_POST_ID);
    }
    if (roster.isMember(localPostId)
        && !TransportKeys.fromPrivateKey(identity.privateKey())
            .publicKey()
            .equals(roster.getPost(localPostId).publicKey())) {
      throw new IllegalArgumentException(
          "privateKey does not match the roster's public key of post "
              + roster.getPost(localPostId).name());
    }
    this.directory = directory;
    retirementNotices = new RetirementNotices(channelsByPostId, directory);
    profiles = new ProfileExchange(channelsByPostId, directory);
    this.clock = clock;
    localKeyPair = TransportKeys.decodeKeyPair(identity.privateKey());
    KeyCertificate certificate = identity.certificate();
    certificatePacket =
        certificate == null ? null : AddedPeers.createCertificatePacket(certificate);
    retiredPeerProbes = new RetiredPeerProbes(retiredPeersByPostId, directory);
    addedPeers = new AddedPeers(directory, identity.signatureVerifier(), this::createChannel);
    socket = new PacketSocket(bindAddress, counters);
    backupPaths =
        new BackupPaths(
            new BackupPaths.Endpoint(
                localPostId, localKeyPair, socket, directory, this::createRetiredPeer),
            bindAddressesByBearer,
            resolver,
            counters);
    federates = new FederateChannels(localKeyPair, socket, directory, resolver);
    setRoster(roster);
  }

  public InetSocketAddress getLocalAddress() {
    return socket.getLocalAddress();
  }

  /** Sets the members. The keys shared with a retired or rekeyed post are discarded at once. */
  public synchronized void setRoster(Roster roster) {
    directory.setRoster(roster);
    addedPeers.onRoster(roster);
    backupPaths.setRoster(roster, clock.getMonotonicMillis());
    federates.setRoster(roster, clock.getMonotonicMillis());
    transfersByChannel.clear();
    channelsByPostId.keySet().removeIf(postId -> !roster.isMember(postId));
    for (RosterPost post : roster.posts()) {
      if (post.id() != localPostId) {
        try {
          updateChannel(post);
        } catch (IllegalArgumentException exception) {
          channelsByPostId.remove(post.id());
          LOGGER.error("post {} is unreachable: {}", post.name(), exception.getMessage());
        }
      }
    }
  }

  @Override
  public void sendDatagram(int peerId, byte[] datagram) {
    sendDatagram(peerId, BearerPair.PRIMARY, datagram);
  }

  @Override
  public synchronized void sendDatagram(int peerId, BearerPair pair, byte[] datagram) {
    if (datagram.length > MAX_DATAGRAM_BYTES) {
      throw new IllegalArgumentException(
          "datagram length " + datagram.length + " exceeds " + MAX_DATAGRAM_BYTES);
    }
    SecureChannel channel = findChannel(new BackupPaths.Path(peerId, pair));
    if (channel == null) {
      socket.countDrop(DropReason.UNKNOWN_POST);
    } else {
      channel.sendPacket(PacketType.DATA, datagram, clock.getMonotonicMillis());
    }
  }

  @Override
  public synchronized void sendOneWayDatagram(int peerId, byte[] datagram) {
    SecureChannel channel = channelsByPostId.get(peerId);
    if (channel == null || !channel.trySendOneWayPacket(datagram, clock.getMonotonicMillis())) {
      sendDatagram(peerId, datagram);
    }
  }

  @Override
  public synchronized void sendFederateDatagram(String publicKey, byte[] datagram) {
    federates.sendDatagram(publicKey, datagram, clock.getMonotonicMillis());
  }

  /** Passes what the last {@link #receiveDatagrams} has read from federates, with their keys. */
  public void receiveFederateDatagrams(BiConsumer<String, byte[]> receiver) {
    federates.deliverDatagrams(receiver);
  }

  /**
   * Sends an empty datagram to each peer that was sent data shortly before {@code
   * stallStartMillis}. Any thread can call it.
   */
  public synchronized void sendStallHeartbeats(long stallStartMillis) {
    List<SecureChannel> channels = new ArrayList<>(channelsByPostId.values());
    channels.addAll(backupPaths.getChannelsByPath().values());
    for (SecureChannel channel : channels) {
      if (stallStartMillis - channel.getLastDataMillis() <= MAX_ACTIVE_PEER_IDLE_MILLIS) {
        channel.sendPacket(PacketType.CONTROL, STALL_HEARTBEAT, clock.getMonotonicMillis());
      }
    }
  }

  /**
   * Passes the queued datagrams to {@code receiver} and runs the timers. After {@code sliceMillis},
   * each peer that was heard since the previous call is passed as a stall heartbeat, so that a post
   * which cannot keep up does not suspect the peers whose datagrams wait in its own queue.
   */
  public void receiveDatagrams(long sliceMillis, Receiver receiver) {
    Set<BackupPaths.Path> heardPaths = new HashSet<>();
    for (int bearerIndex = 0; bearerIndex < Bearer.MAX_COUNT; bearerIndex++) {
      readSocket(bearerIndex, heardPaths);
    }
    long deadlineMillis = clock.getMonotonicMillis() + sliceMillis;
    while (hasBacklog() && clock.getMonotonicMillis() < deadlineMillis) {
      Received received = receiveQueue.removeFirst();
      receiver.onDatagram(received.path().peerId(), received.path().pair(), received.datagram());
    }
    if (hasBacklog()) {
      heardPaths.forEach(path -> receiver.onDatagram(path.peerId(), path.pair(), STALL_HEARTBEAT));
    }
    runTimers();
  }

  /** Returns the peers whose packets have got another target since the previous call. */
  public List<Integer> takeMovedPeerIds() {
    if (movedPeerIds.isEmpty()) {
      return List.of();
    }
    List<Integer> peerIds = movedPeerIds.stream().boxed().toList();
    movedPeerIds.clear();
    return peerIds;
  }

  @Override
  public synchronized void requestRoster(int peerId) {
    SecureChannel channel = findLastHeardChannel(peerId);
    if (channel != null) {
      transfersByChannel
          .computeIfAbsent(channel, RosterTransfer::new)
          .sendRequestIfDue(clock.getMonotonicMillis());
    }
  }

  private @Nullable SecureChannel findChannel(BackupPaths.Path path) {
    return path.pair().equals(BearerPair.PRIMARY)
        ? channelsByPostId.get(path.peerId())
        : backupPaths.findChannel(path);
  }

  /**
   * Returns the channel of the path on which {@code peerId} was last heard, or else of the first.
   */
  private @Nullable SecureChannel findLastHeardChannel(int peerId) {
    SecureChannel newest = channelsByPostId.get(peerId);
    for (var entry : backupPaths.getChannelsByPath().entrySet()) {
      if (newest != null
          && entry.getKey().peerId() == peerId
          && entry.getValue().address.getLastHeardMillis() > newest.address.getLastHeardMillis()) {
        newest = entry.getValue();
      }
    }
    return newest;
  }

  /** Sets the undos that this post passes on, and the receiver that verifies those of others. */
  public synchronized void setUndoEndpoints(
      Supplier<List<SignedRevocation>> source, Consumer<SignedRevocation> receiver) {
    undoExchange.setEndpoints(source, receiver);
  }

  /**
   * Returns, once, a requested roster, or a newer one from a post which this post's roster lacks.
   */
  public synchronized @Nullable Roster takeReceivedRoster() {
    Roster roster = fetchedRoster;
    fetchedRoster = null;
    return roster != null ? roster : addedPeers.takeRoster();
  }

  /** The timers run at once, because they tell other moved posts of this one. */
  private void recordMove(int peerId) {
    movedPeerIds.set(peerId, channelsByPostId.containsKey(peerId));
    nextTimerMillis = clock.getMonotonicMillis();
  }

  /** Returns whether the last {@link #receiveDatagrams} left datagrams in the queue. */
  public boolean hasBacklog() {
    return !receiveQueue.isEmpty();
  }

  /** Returns how long the oldest queued datagram has waited, or 0. */
  public long getBacklogMillis() {
    return hasBacklog() ? clock.getMonotonicMillis() - receiveQueue.getFirst().readAtMillis() : 0;
  }

  /** Moves a socket's authentic datagrams to the queue, and adds their paths to {@code paths}. */
  private void readSocket(int bearerIndex, Set<BackupPaths.Path> paths) {
    PacketSocket bearerSocket = backupPaths.findSocket(bearerIndex);
    long nowMillis = clock.getMonotonicMillis();
    for (int count = 0; bearerSocket != null && count < MAX_PACKETS_PER_READ; count++) {
      PacketSocket.Packet packet = bearerSocket.receivePackets();
      if (packet == null) {
        break;
      }
      if (packet.bytes().length < TrafficKey.OVERHEAD_BYTES) {
        socket.countDrop(DropReason.MALFORMED);
        continue;
      }
      BackupPaths.Path path =
          new BackupPaths.Path(
              PacketType.readSenderId(packet.bytes()),
              new BearerPair(bearerIndex, PacketType.readSenderBearer(packet.bytes())));
      byte[] datagram = dispatchPacket(path, packet.bytes(), packet.source());
      if (datagram != null) {
        paths.add(path);
        if (receiveQueue.size() < RECEIVE_QUEUE_CAPACITY) {
          receiveQueue.add(new Received(path, datagram, nowMillis));
        } else {
          socket.countDrop(DropReason.QUEUE_FULL);
        }
      }
    }
  }

  private synchronized void runTimers() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis >= nextTimerMillis) {
      nextTimerMillis = nowMillis + TIMER_INTERVAL_MILLIS;
      if (directory.takeAssignment()) {
        setRoster(directory.getRoster());
      }
      channelsByPostId.forEach(
          (postId, channel) -> {
            channel.runTimers(nowMillis);
            recordUnsupportedVersion(postId, channel.findUnsupportedVersion(nowMillis));
          });
      backupPaths.runTimers(nowMillis);
      federates.runTimers(nowMillis);
      retirementNotices.runTimers(nowMillis);
      retiredPeerProbes.runTimers(nowMillis);
      lookup.announceMoves(
          profiles.runTimers(backupPaths.getChannelsByPath(), nowMillis), nowMillis);
      lookup.runTimers(nowMillis);
    }
  }

  private void recordUnsupportedVersion(int postId, @Nullable Integer version) {
    if (directory.recordUnsupportedVersion(postId, version) && version != null) {
      LOGGER.warn(
          "post {} has protocol version {}, expected {}",
          directory.getRoster().getPost(postId).name(),
          version,
          directory.getRoster().clusterVersion());
    }
  }

  /** Returns whether a member of this post's roster has said that this post is retired. */
  public boolean isRetiredByPeer() {
    return !directory.getRetiringPostNames().isEmpty();
  }

  @Override
  public void close() throws IOException {
    resolver.shutdownNow();
    backupPaths.close();
    socket.close();
  }

  private void updateChannel(RosterPost post) {
    byte[] publicKey = TransportKeys.decodeKey(post.publicKey(), "publicKey");
    if (post.retired()) {
      retiredPeersByPostId.computeIfAbsent(
          post.id(), postId -> createRetiredPeer(createChannel(postId, publicKey)));
      return;
    }
    List<HostPort> candidates = directory.getCandidates(post);
    SecureChannel channel = channelsByPostId.get(post.id());
    if (channel == null || !channel.hasPublicKey(publicKey)) {
      channel = createChannel(post.id(), publicKey);
      channelsByPostId.put(post.id(), channel);
    }
    channel.address.setCandidates(candidates, clock.getMonotonicMillis());
    if (channel.address.hasUntestedCandidate()) {
      profiles.invalidateAddress(post.id());
    }
  }

  private RetiredPeer createRetiredPeer(SecureChannel channel) {
    return new RetiredPeer(channel, retirementNotices::encodeOwnNotice, undoExchange);
  }

  private SecureChannel createChannel(int postId, byte[] publicKey) {
    return new SecureChannel(
        new Handshake.Parties(localPostId, localKeyPair, postId, publicKey),
        new ChannelVersion(directory, postId),
        new PeerAddress(socket, resolver, () -> recordMove(postId)),
        socket,
        certificatePacket);
  }

  /** Returns the datagram for the receiver, if {@code packet} holds one. */
  private synchronized byte @Nullable [] dispatchPacket(
      BackupPaths.Path path, byte[] packet, InetSocketAddress source) {
    SecureChannel channel = findChannel(path);
    PacketType type = PacketType.readType(packet);
    if (channel == null) {
      if (!path.pair().equals(BearerPair.PRIMARY)
          || !federates.receivePacket(packet, source, clock.getMonotonicMillis())) {
        socket.countDrop(DropReason.UNKNOWN_POST);
        dispatchFromNonMember(path, packet, source);
      }
    } else if (AddedPeers.isCertificatePacket(packet)) {
      return null;
    } else if (type == PacketType.INITIATION || type == PacketType.RESPONSE) {
      channel.receiveHandshake(packet, source, clock.getMonotonicMillis());
    } else {
      byte[] plaintext = channel.receiveEncrypted(packet, source, clock.getMonotonicMillis());
      if (plaintext == null || (type == PacketType.DATA && plaintext.length == 0)) {
        return null;
      }
      if (type == PacketType.DATA || plaintext.length == 0) {
        retirementNotices.onData(path.peerId());
        return plaintext;
      }
      dispatchControl(path, channel, new ByteReader(plaintext));
    }
    return null;
  }

  private void dispatchFromNonMember(
      BackupPaths.Path path, byte[] packet, InetSocketAddress source) {
    boolean isPrimary = path.pair().equals(BearerPair.PRIMARY);
    RetiredPeer retired =
        isPrimary ? retiredPeersByPostId.get(path.peerId()) : backupPaths.findRetiredPeer(path);
    try {
      if (retired != null) {
        retired.receivePacket(packet, source, clock.getMonotonicMillis());
      } else if (isPrimary) {
        addedPeers.receivePacket(packet, source, clock.getMonotonicMillis());
      }
    } catch (MalformedDataException exception) {
      socket.countDrop(DropReason.MALFORMED);
    }
  }

  private void dispatchControl(BackupPaths.Path path, SecureChannel channel, ByteReader reader) {
    long nowMillis = clock.getMonotonicMillis();
    try {
      ControlMessage message = ControlMessage.readFrom(reader);
      if (message instanceof ControlMessage.Retirement retirement) {
        retirementNotices.receiveNotice(path.peerId(), retirement, nowMillis);
        undoExchange.sendUndos(channel, nowMillis);
      } else if (message instanceof ControlMessage.Undo undo) {
        undoExchange.receiveUndo(undo.revocation());
      } else if (message instanceof ControlMessage.RosterRequest request) {
        RosterTransfer.answerRequest(channel, request, directory.getRoster(), nowMillis);
      } else if (message instanceof ControlMessage.RosterPart part) {
        RosterTransfer transfer = transfersByChannel.get(channel);
        Roster roster = transfer == null ? null : transfer.receivePart(part, nowMillis);
        fetchedRoster = roster != null ? roster : fetchedRoster;
      } else if (message instanceof ControlMessage.AddressQuery query) {
        lookup.sendAddresses(channel, query.postIds(), nowMillis);
      } else if (message instanceof ControlMessage.Addresses addresses) {
        lookup.receiveAddresses(addresses);
      } else if (message instanceof ControlMessage.Profile profile) {
        profiles.receiveProfile(path, channel, profile, nowMillis);
      }
    } catch (MalformedDataException exception) {
      socket.countDrop(DropReason.MALFORMED);
    }
  }
}
