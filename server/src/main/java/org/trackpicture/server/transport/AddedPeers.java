package org.trackpicture.server.transport;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.server.config.KeyCertificate;
import org.trackpicture.server.config.TransportKeys;

/**
 * The posts that were added after this post's roster. One that has sent its {@link KeyCertificate}
 * can complete a handshake, and is asked for its roster. Its other packets are discarded.
 */
final class AddedPeers {
  /** Takes the place of a handshake's protocol version. */
  private static final int CERTIFICATE_MARKER = 0;

  private static final int CERTIFICATE_OFFSET = PacketType.PREFIX_BYTES + 1;

  /** Bounds the processor time that a stranger's packets can take. */
  private static final int VERIFICATION_INTERVAL_MILLIS = 200;

  private record Peer(KeyCertificate certificate, SecureChannel channel, RosterTransfer transfer) {}

  private final PeerDirectory directory;
  private final Predicate<KeyCertificate> signatureVerifier;
  private final BiFunction<Integer, byte[], SecureChannel> channelFactory;
  private final Map<Integer, Peer> peersByPostId = new HashMap<>();
  private final Interval verificationInterval = new Interval();
  private @Nullable Roster receivedRoster;

  AddedPeers(
      PeerDirectory directory,
      Predicate<KeyCertificate> signatureVerifier,
      BiFunction<Integer, byte[], SecureChannel> channelFactory) {
    this.directory = directory;
    this.signatureVerifier = signatureVerifier;
    this.channelFactory = channelFactory;
  }

  static byte[] createCertificatePacket(KeyCertificate certificate) {
    return new ByteWriter()
        .writeRemainingBytes(
            PacketType.RESPONSE.allocatePacket(certificate.postId(), PacketType.PREFIX_BYTES))
        .writeByte(CERTIFICATE_MARKER)
        .writeRemainingBytes(certificate.encodeCertificate())
        .toByteArray();
  }

  static boolean isCertificatePacket(byte[] packet) {
    return PacketType.readType(packet) == PacketType.RESPONSE
        && Handshake.readVersion(packet) == CERTIFICATE_MARKER;
  }

  /** Takes a packet whose sender is not in the roster. Throws {@link MalformedDataException}. */
  void receivePacket(byte[] packet, InetSocketAddress source, long nowMillis) {
    Peer peer = peersByPostId.get(PacketType.readSenderId(packet));
    PacketType type = PacketType.readType(packet);
    if (isCertificatePacket(packet)) {
      receiveCertificate(packet, nowMillis);
    } else if (peer != null && (type == PacketType.INITIATION || type == PacketType.RESPONSE)) {
      peer.channel.receiveHandshake(packet, source, nowMillis);
    } else if (peer != null) {
      byte[] plaintext = peer.channel.receiveEncrypted(packet, source, nowMillis);
      if (plaintext != null) {
        receivePlaintext(peer, type, new ByteReader(plaintext), nowMillis);
      }
    }
  }

  /** Returns, once, a received roster that is newer than this post's. */
  @Nullable Roster takeRoster() {
    Roster roster = receivedRoster;
    receivedRoster = null;
    return roster;
  }

  /** Discards what was accepted under the previous roster, unless {@code roster} accepts it too. */
  void onRoster(Roster roster) {
    peersByPostId.values().removeIf(peer -> !peer.certificate.isAddedAfter(roster));
    receivedRoster = null;
  }

  private void receiveCertificate(byte[] packet, long nowMillis) {
    KeyCertificate certificate =
        KeyCertificate.readFrom(
            new ByteReader(Arrays.copyOfRange(packet, CERTIFICATE_OFFSET, packet.length)));
    if (!peersByPostId.containsKey(certificate.postId())
        && certificate.isAddedAfter(directory.getRoster())
        && verificationInterval.isDue(nowMillis, VERIFICATION_INTERVAL_MILLIS)
        && signatureVerifier.test(certificate)) {
      SecureChannel channel =
          channelFactory.apply(
              certificate.postId(), TransportKeys.decodeKey(certificate.publicKey(), "publicKey"));
      peersByPostId.put(
          certificate.postId(), new Peer(certificate, channel, new RosterTransfer(channel)));
    }
  }

  private void receivePlaintext(Peer peer, PacketType type, ByteReader reader, long nowMillis) {
    if (type == PacketType.CONTROL
        && reader.hasRemaining()
        && ControlMessage.readFrom(reader) instanceof ControlMessage.RosterPart part) {
      Roster roster = peer.transfer.receivePart(part, nowMillis);
      if (roster != null
          && roster.version() >= peer.certificate.rosterVersion()
          && roster.isMember(peer.certificate.postId())
          && !roster.revertsChangeOf(directory.getRoster())) {
        receivedRoster = roster;
      }
    } else {
      peer.transfer.sendRequestIfDue(nowMillis);
    }
  }
}
