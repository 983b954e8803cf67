package org.trackpicture.server.transport;

import com.southernstorm.noise.protocol.CipherStatePair;
import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.crypto.BadPaddingException;
import javax.crypto.ShortBufferException;
import org.jspecify.annotations.Nullable;

/**
 * The ciphers that one handshake produced. A packet is the prefix, the receiver's key id (1 byte),
 * the nonce (3 bytes), the ciphertext and a 16-byte tag that also covers the header.
 */
final class TrafficKey {
  static final int HEADER_BYTES = PacketType.PREFIX_BYTES + Integer.BYTES;
  static final int OVERHEAD_BYTES = HEADER_BYTES + 16;
  private static final int NONCE_BIT_COUNT = 24;
  private static final int NONCE_LIMIT = 1 << NONCE_BIT_COUNT;
  private static final long LIFETIME_MILLIS = 3_600_000;

  final byte localKeyId;
  final ReplayWindow replayWindow = new ReplayWindow();
  private final byte remoteKeyId;
  private final CipherStatePair ciphers;
  private final long createdMillis;
  private int nextNonce;

  TrafficKey(CipherStatePair ciphers, byte localKeyId, byte remoteKeyId, long createdMillis) {
    this.ciphers = ciphers;
    this.localKeyId = localKeyId;
    this.remoteKeyId = remoteKeyId;
    this.createdMillis = createdMillis;
  }

  static byte readKeyId(byte[] packet) {
    return packet[PacketType.PREFIX_BYTES];
  }

  static int readNonce(byte[] packet) {
    return ByteBuffer.wrap(packet).getInt(PacketType.PREFIX_BYTES) & (NONCE_LIMIT - 1);
  }

  /** Returns whether a handshake should replace this key, which stays usable meanwhile. */
  boolean isRenewalDue(long nowMillis) {
    return nextNonce >= NONCE_LIMIT / 2 || nowMillis - createdMillis >= LIFETIME_MILLIS;
  }

  boolean isExhausted() {
    return nextNonce >= NONCE_LIMIT;
  }

  byte[] encryptPacket(PacketType type, int senderId, byte[] plaintext) {
    if (isExhausted()) {
      throw new IllegalStateException("all " + NONCE_LIMIT + " nonces are used");
    }
    byte[] packet = type.allocatePacket(senderId, plaintext.length + OVERHEAD_BYTES);
    ByteBuffer.wrap(packet)
        .putInt(PacketType.PREFIX_BYTES, remoteKeyId << NONCE_BIT_COUNT | nextNonce);
    ciphers.getSender().setNonce(nextNonce++);
    try {
      ciphers
          .getSender()
          .encryptWithAd(
              Arrays.copyOf(packet, HEADER_BYTES),
              plaintext,
              0,
              packet,
              HEADER_BYTES,
              plaintext.length);
    } catch (ShortBufferException exception) {
      throw new IllegalStateException(
          "packet of " + packet.length + " bytes is too short", exception);
    }
    return packet;
  }

  /** Returns the plaintext, or null if {@code packet} is not authentic. */
  byte @Nullable [] decryptPacket(byte[] packet) {
    byte[] plaintext = new byte[packet.length - OVERHEAD_BYTES];
    ciphers.getReceiver().setNonce(readNonce(packet));
    try {
      ciphers
          .getReceiver()
          .decryptWithAd(
              Arrays.copyOf(packet, HEADER_BYTES),
              packet,
              HEADER_BYTES,
              plaintext,
              0,
              packet.length - HEADER_BYTES);
      return plaintext;
    } catch (BadPaddingException | ShortBufferException exception) {
      return null;
    }
  }
}
