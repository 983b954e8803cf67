package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterVersions;

/** The handshakes and encrypted packets exchanged with one peer. */
final class SecureChannel {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int MAX_WAITING_COUNT = 32;
  private static final int MAX_WAIT_MILLIS = 1500;
  private static final int INITIATION_INTERVAL_MILLIS = 250;

  /** Later initiations are sent only when the link layer sends, so they follow its probe rate. */
  private static final int TIMED_INITIATION_COUNT = 5;

  private static final int RENEWAL_INTERVAL_MILLIS = 5000;
  private static final int MIN_RESPONSE_INTERVAL_MILLIS = 50;

  /** Replays then need several round trips' time to displace an unconfirmed key. */
  private static final int MIN_UNCHALLENGED_INTERVAL_MILLIS = 1000;

  /**
   * Packets that cannot be decrypted start a handshake only if no valid one arrived for this long.
   */
  private static final int KEY_MISMATCH_MILLIS = 1000;

  /** A peer's protocol version is verified at most once in this time. */
  private static final int VERSION_INTERVAL_MILLIS = 1000;

  /** A peer with another version that has not stated it for this long is taken to be down. */
  private static final int VERSION_TIMEOUT_MILLIS = 60_000;

  private static final int INITIATIONS_PER_SOLICITATION = 8;

  private record Waiting(byte[] datagram, long queuedMillis) {}

  private record Initiation(Handshake handshake, byte[] packet) {}

  final PeerAddress address;
  private final Handshake.Parties parties;
  private final PacketSocket socket;
  private final byte @Nullable [] certificatePacket;
  private final ChannelVersion version;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private KeyRing keys = new KeyRing();
  private @Nullable Initiation initiation;
  private @Nullable HandshakeAuthenticator authenticator;
  private int initiationCount;
  private int unansweredInitiationCount;
  private int handshakeCount;
  private int otherVersion;
  private long otherVersionMillis = NEVER;
  private long lastVersionCheckMillis = NEVER;
  private long lastInitiationMillis = NEVER;
  private long lastRecoveryMillis = NEVER;
  private long lastResponseMillis = NEVER;
  private long lastUnchallengedMillis = NEVER;
  private long lastDataMillis = NEVER;
  private long cookie = generateCookie();

  SecureChannel(
      Handshake.Parties parties,
      ChannelVersion version,
      PeerAddress address,
      PacketSocket socket,
      byte @Nullable [] certificatePacket) {
    this.certificatePacket = certificatePacket;
    this.parties = parties;
    this.version = version;
    this.address = address;
    this.socket = socket;
  }

  /** Returns when data was last sent. */
  long getLastDataMillis() {
    return lastDataMillis;
  }

  int getHandshakeCount() {
    return handshakeCount;
  }

  /** Returns the version that the peer has recently proved, if that prevents a session. */
  @Nullable Integer findUnsupportedVersion(long nowMillis) {
    long ageMillis = nowMillis - otherVersionMillis;
    return ageMillis <= VERSION_TIMEOUT_MILLIS
            && address.getRecentAddress(ageMillis, nowMillis) == null
        ? otherVersion
        : null;
  }

  boolean hasPublicKey(byte[] publicKey) {
    return Arrays.equals(publicKey, parties.peerPublicKey());
  }

  void sendControl(ControlMessage message, long nowMillis) {
    sendPacket(PacketType.CONTROL, message.encodePlaintext(), nowMillis);
  }

  /**
   * Sends {@code plaintext}. Without a key, data waits for the handshake and a control message is
   * discarded.
   */
  void sendPacket(PacketType type, byte[] plaintext, long nowMillis) {
    if (type == PacketType.DATA) {
      lastDataMillis = nowMillis;
    }
    TrafficKey key = getCurrentKeys().getSendKey();
    if (key != null) {
      address.sendPacket(key.encryptPacket(type, parties.localPostId(), plaintext), nowMillis);
      // A peer that has lost this key says nothing while it hears another process of this post.
      if (key.isRenewalDue(nowMillis) || address.isUnanswered(RENEWAL_INTERVAL_MILLIS, nowMillis)) {
        initiateHandshake(RENEWAL_INTERVAL_MILLIS, nowMillis);
      }
    } else if (type == PacketType.DATA) {
      waiting.addLast(new Waiting(plaintext, nowMillis));
      discardOverdueDatagrams(nowMillis);
      initiateHandshake(INITIATION_INTERVAL_MILLIS, nowMillis);
    }
  }

  /** Sends data without a search for the peer's address. Returns false if a handshake is needed. */
  boolean trySendOneWayPacket(byte[] plaintext, long nowMillis) {
    TrafficKey key = getCurrentKeys().getSendKey();
    InetSocketAddress target = address.getRecentAddress(Long.MAX_VALUE, nowMillis);
    if (key == null || target == null || key.isRenewalDue(nowMillis)) {
      return false;
    }
    socket.sendPacket(key.encryptPacket(PacketType.DATA, parties.localPostId(), plaintext), target);
    return true;
  }

  void runTimers(long nowMillis) {
    discardOverdueDatagrams(nowMillis);
    if (!waiting.isEmpty() && initiationCount < TIMED_INITIATION_COUNT) {
      initiateHandshake(INITIATION_INTERVAL_MILLIS, nowMillis);
    }
  }

  /** Returns the plaintext of an authentic packet that was not seen before, or null. */
  byte @Nullable [] receiveEncrypted(byte[] packet, InetSocketAddress source, long nowMillis) {
    TrafficKey key = getCurrentKeys().findKey(TrafficKey.readKeyId(packet));
    byte[] plaintext = key == null ? null : key.decryptPacket(packet);
    if (key == null || plaintext == null) {
      socket.countDrop(key == null ? DropReason.UNKNOWN_KEY : DropReason.UNAUTHENTIC);
      recoverFromKeyMismatch(source, nowMillis);
      return null;
    }
    int nonce = TrafficKey.readNonce(packet);
    if (!key.replayWindow.isFresh(nonce)) {
      socket.countDrop(DropReason.REPLAYED);
      return null;
    }
    if (key.replayWindow.acceptCounter(nonce)) {
      address.recordSource(source, nowMillis);
    }
    if (keys.confirmKey(key)) {
      flushWaiting(nowMillis);
    }
    return plaintext;
  }

  void receiveHandshake(byte[] packet, InetSocketAddress source, long nowMillis) {
    if (!ClusterVersions.isSupported(Handshake.readVersion(packet))) {
      socket.countDrop(DropReason.WRONG_VERSION);
      verifyOtherVersion(packet, nowMillis);
    } else if (packet.length != HandshakeAuthenticator.PACKET_BYTES) {
      socket.countDrop(DropReason.MALFORMED);
    } else if (!getAuthenticator().hasValidTag(packet)) {
      socket.countDrop(DropReason.UNAUTHENTIC);
    } else if (PacketType.readType(packet) == PacketType.RESPONSE) {
      receiveResponse(packet, source, nowMillis);
    } else {
      receiveInitiation(packet, source, nowMillis);
    }
  }

  private void verifyOtherVersion(byte[] packet, long nowMillis) {
    if (PacketType.readType(packet) == PacketType.INITIATION
        && packet.length >= Handshake.PACKET_BYTES
        && address.getRecentAddress(KEY_MISMATCH_MILLIS, nowMillis) == null
        && nowMillis - lastVersionCheckMillis >= VERSION_INTERVAL_MILLIS) {
      lastVersionCheckMillis = nowMillis;
      if (Handshake.isAuthenticInitiation(parties, packet)) {
        otherVersion = Handshake.readVersion(packet);
        otherVersionMillis = nowMillis;
      }
    }
  }

  private void receiveInitiation(byte[] packet, InetSocketAddress source, long nowMillis) {
    byte[] response = getCurrentKeys().findResponse(packet);
    if (response == null) {
      if (!admitInitiation(packet, source, nowMillis)) {
        socket.countDrop(DropReason.RATE_LIMITED);
        return;
      }
      Handshake handshake = createHandshake(false, Handshake.readVersion(packet));
      if (!handshake.readPacket(packet)) {
        socket.countDrop(DropReason.UNAUTHENTIC);
        return;
      }
      // Unless a session follows, the peer's build lacks this post's version.
      if (Handshake.readVersion(packet) < version.getVersion()) {
        otherVersion = Handshake.readVersion(packet);
        otherVersionMillis = nowMillis;
      }
      response = getAuthenticator().appendTag(handshake.writePacket(version.getVersion()));
      keys.addUnconfirmed(handshake.createKey(nowMillis), packet, response);
    }
    socket.sendPacket(response, source);
  }

  /** Returns whether {@code packet} gets a key agreement. A possible replay is challenged. */
  private boolean admitInitiation(byte[] packet, InetSocketAddress source, long nowMillis) {
    if (HandshakeAuthenticator.readCookie(packet) == cookie) {
      if (nowMillis - lastResponseMillis < MIN_RESPONSE_INTERVAL_MILLIS) {
        return false;
      }
      lastResponseMillis = nowMillis;
      cookie = generateCookie();
      return true;
    }
    if (nowMillis - lastUnchallengedMillis >= MIN_UNCHALLENGED_INTERVAL_MILLIS) {
      lastUnchallengedMillis = nowMillis;
      return true;
    }
    byte[] challenge = PacketType.RESPONSE.allocatePacket(parties.localPostId(), packet.length);
    int offset = PacketType.PREFIX_BYTES;
    System.arraycopy(packet, offset, challenge, offset, packet.length - offset);
    socket.sendPacket(getAuthenticator().appendTag(challenge, cookie), source);
    return false;
  }

  /** A cookie is no secret. It must only differ from those in recorded packets, and from 0. */
  private static long generateCookie() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }

  private void receiveResponse(byte[] packet, InetSocketAddress source, long nowMillis) {
    KeyRing currentKeys = getCurrentKeys();
    if (initiation == null || !initiation.handshake.isReferencedBy(packet)) {
      socket.countDrop(DropReason.REPLAYED);
      return;
    }
    Handshake handshake = initiation.handshake;
    long requiredCookie = HandshakeAuthenticator.readCookie(packet);
    if (requiredCookie != HandshakeAuthenticator.NO_COOKIE) {
      if (requiredCookie != HandshakeAuthenticator.readCookie(initiation.packet)) {
        initiation =
            new Initiation(
                handshake, getAuthenticator().appendTag(initiation.packet, requiredCookie));
        socket.sendPacket(initiation.packet, source);
      }
      return;
    }
    initiation = null;
    if (!handshake.readPacket(packet)) {
      socket.countDrop(DropReason.UNAUTHENTIC);
      return;
    }
    address.recordSource(source, nowMillis);
    currentKeys.confirmKey(handshake.createKey(nowMillis));
    if (waiting.isEmpty()) {
      sendPacket(PacketType.DATA, new byte[0], nowMillis);
    }
    flushWaiting(nowMillis);
  }

  /**
   * The peer holds a key of an earlier process. It may have moved, so the answer goes to {@code
   * source}.
   */
  private void recoverFromKeyMismatch(InetSocketAddress source, long nowMillis) {
    if (address.getRecentAddress(KEY_MISMATCH_MILLIS, nowMillis) == null
        && nowMillis - lastRecoveryMillis >= INITIATION_INTERVAL_MILLIS) {
      lastRecoveryMillis = nowMillis;
      sendInitiation(packet -> socket.sendPacket(packet, source));
    }
  }

  private void initiateHandshake(int minIntervalMillis, long nowMillis) {
    if (nowMillis - lastInitiationMillis >= minIntervalMillis) {
      lastInitiationMillis = nowMillis;
      initiationCount++;
      sendInitiation(packet -> address.sendPacket(packet, nowMillis));
    }
  }

  /** Repeats one initiation until it is answered, so an absent peer costs no key agreements. */
  private void sendInitiation(Consumer<byte[]> sender) {
    if (initiation == null) {
      Handshake handshake = createHandshake(true, version.getVersion());
      initiation =
          new Initiation(
              handshake, getAuthenticator().appendTag(handshake.writePacket(version.getVersion())));
    }
    // The peer can have a roster from before this post was added.
    if (certificatePacket != null && unansweredInitiationCount >= TIMED_INITIATION_COUNT - 1) {
      sender.accept(certificatePacket);
    }
    sender.accept(initiation.packet);
    // A peer with another version ignores initiations. It answers a packet that it cannot decrypt
    // with an initiation of its own, which states that version.
    if (++unansweredInitiationCount % INITIATIONS_PER_SOLICITATION == 0) {
      sender.accept(
          PacketType.DATA.allocatePacket(parties.localPostId(), TrafficKey.OVERHEAD_BYTES));
    }
  }

  /** The keys end when the cluster gets a version that the peer's build may lack. */
  private KeyRing getCurrentKeys() {
    if (version.updateVersion()) {
      keys = new KeyRing();
      initiation = null;
    }
    return keys;
  }

  /** It costs a key agreement, so a post that starts does not create one for every peer at once. */
  private HandshakeAuthenticator getAuthenticator() {
    if (authenticator == null) {
      authenticator = new HandshakeAuthenticator(parties);
    }
    return authenticator;
  }

  private Handshake createHandshake(boolean isInitiator, int initiatorVersion) {
    return new Handshake(
        parties,
        isInitiator,
        keys.allocateKeyId(initiation == null ? null : initiation.handshake),
        initiatorVersion);
  }

  private void flushWaiting(long nowMillis) {
    socket.handshakes.add(1);
    handshakeCount++;
    initiationCount = 0;
    unansweredInitiationCount = 0;
    while (!waiting.isEmpty()) {
      sendPacket(PacketType.DATA, waiting.removeFirst().datagram, nowMillis);
    }
  }

  private void discardOverdueDatagrams(long nowMillis) {
    while (!waiting.isEmpty()
        && (waiting.size() > MAX_WAITING_COUNT
            || nowMillis - waiting.getFirst().queuedMillis > MAX_WAIT_MILLIS)) {
      waiting.removeFirst();
      socket.countDrop(DropReason.HANDSHAKE_TIMEOUT);
    }
  }
}
