package org.trackpicture.server.transport;

import com.southernstorm.noise.protocol.DHState;
import com.southernstorm.noise.protocol.HandshakeState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import javax.crypto.BadPaddingException;
import javax.crypto.ShortBufferException;

/**
 * One Noise KK handshake, which uses no clock. Each of its two packets is the prefix, its sender's
 * cluster version, a reference and the Noise message, whose payload is the sender's key id. The
 * reference is the start of the initiator's ephemeral key: it lets the initiator discard stale
 * responses.
 */
final class Handshake {
  private static final int VERSION_OFFSET = PacketType.PREFIX_BYTES;
  private static final int REFERENCE_OFFSET = VERSION_OFFSET + 1;
  private static final int MESSAGE_OFFSET = REFERENCE_OFFSET + Long.BYTES;
  static final int PACKET_BYTES = MESSAGE_OFFSET + 32 + 1 + 16;
  private static final String PROTOCOL_NAME = "Noise_KK_25519_ChaChaPoly_SHA256";

  /** The two posts of a handshake. */
  record Parties(int localPostId, DHState localKeyPair, int peerId, byte[] peerPublicKey) {}

  final byte localKeyId;
  private final Parties parties;
  private final HandshakeState state;
  private final boolean isInitiator;
  private long reference;
  private byte remoteKeyId;

  /** Both sides authenticate {@code initiatorVersion}. */
  Handshake(Parties parties, boolean isInitiator, byte localKeyId, int initiatorVersion) {
    this.parties = parties;
    this.isInitiator = isInitiator;
    this.localKeyId = localKeyId;
    try {
      state =
          new HandshakeState(
              PROTOCOL_NAME, isInitiator ? HandshakeState.INITIATOR : HandshakeState.RESPONDER);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the Noise library lacks " + PROTOCOL_NAME, exception);
    }
    byte[] prologue =
        ("trackpicture "
                + initiatorVersion
                + " "
                + (isInitiator
                    ? parties.localPostId + " " + parties.peerId
                    : parties.peerId + " " + parties.localPostId))
            .getBytes(StandardCharsets.US_ASCII);
    state.setPrologue(prologue, 0, prologue.length);
    state.getLocalKeyPair().copyFrom(parties.localKeyPair);
    state.getRemotePublicKey().setPublicKey(parties.peerPublicKey, 0);
    state.start();
  }

  static int readVersion(byte[] packet) {
    return packet[VERSION_OFFSET] & 0xFF;
  }

  /**
   * Returns whether the peer wrote {@code initiation} in the version that it states. Every version
   * starts its initiations with the same {@link #PACKET_BYTES}, so that this can be decided.
   */
  static boolean isAuthenticInitiation(Parties parties, byte[] initiation) {
    return new Handshake(parties, false, (byte) 0, readVersion(initiation)).readPacket(initiation);
  }

  /** Returns this side's packet. A responder must have read the initiation. */
  byte[] writePacket(int version) {
    byte[] packet =
        (isInitiator ? PacketType.INITIATION : PacketType.RESPONSE)
            .allocatePacket(parties.localPostId, PACKET_BYTES);
    try {
      state.writeMessage(packet, MESSAGE_OFFSET, new byte[] {localKeyId}, 0, 1);
    } catch (ShortBufferException exception) {
      throw new IllegalStateException("handshake exceeds " + PACKET_BYTES + " bytes", exception);
    }
    reference = isInitiator ? ByteBuffer.wrap(packet).getLong(MESSAGE_OFFSET) : reference;
    ByteBuffer.wrap(packet)
        .put(VERSION_OFFSET, (byte) version)
        .putLong(REFERENCE_OFFSET, reference);
    return packet;
  }

  /** Returns whether {@code packet} refers to this handshake's initiation. */
  boolean isReferencedBy(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(REFERENCE_OFFSET) == reference;
  }

  /** Returns whether the other side's packet is authentic. If not, the handshake is unusable. */
  boolean readPacket(byte[] packet) {
    byte[] payload = new byte[1];
    try {
      state.readMessage(packet, MESSAGE_OFFSET, PACKET_BYTES - MESSAGE_OFFSET, payload, 0);
    } catch (BadPaddingException | ShortBufferException exception) {
      return false;
    }
    reference = ByteBuffer.wrap(packet).getLong(REFERENCE_OFFSET);
    remoteKeyId = payload[0];
    return true;
  }

  TrafficKey createKey(long nowMillis) {
    TrafficKey key = new TrafficKey(state.split(), localKeyId, remoteKeyId, nowMillis);
    state.destroy();
    return key;
  }
}
