package org.trackpicture.server.transport;

import com.southernstorm.noise.protocol.DHState;
import com.southernstorm.noise.protocol.Noise;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The cookie and the tag that follow each handshake packet. The tag is an HMAC under a key that
 * only the two posts can compute. A Noise handshake does not survive a wrong message, so no packet
 * reaches one without it.
 *
 * <p>A response with a cookie is a challenge: the initiator must repeat its packet with that
 * cookie, which someone who only replays packets cannot do.
 */
final class HandshakeAuthenticator {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TAG_BYTES = 16;
  private static final int COOKIE_OFFSET = Handshake.PACKET_BYTES;
  private static final int TAG_OFFSET = COOKIE_OFFSET + Long.BYTES;
  static final int PACKET_BYTES = TAG_OFFSET + TAG_BYTES;
  static final long NO_COOKIE = 0;

  private final Mac mac;

  HandshakeAuthenticator(Handshake.Parties parties) {
    try {
      DHState peerKey = Noise.createDH("25519");
      peerKey.setPublicKey(parties.peerPublicKey(), 0);
      byte[] secret = new byte[peerKey.getSharedKeyLength()];
      parties.localKeyPair().calculate(secret, 0, peerKey);
      mac = Mac.getInstance(ALGORITHM);
      mac.init(
          new SecretKeySpec(
              "trackpicture handshake tag".getBytes(StandardCharsets.US_ASCII), ALGORITHM));
      mac.init(new SecretKeySpec(mac.doFinal(secret), ALGORITHM));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("X25519 or " + ALGORITHM + " is unavailable", exception);
    }
  }

  /** Returns the handshake packet at the start of {@code packet}, followed by its tag. */
  byte[] appendTag(byte[] packet) {
    return appendTag(packet, NO_COOKIE);
  }

  byte[] appendTag(byte[] packet, long cookie) {
    byte[] tagged = Arrays.copyOf(packet, PACKET_BYTES);
    ByteBuffer.wrap(tagged).putLong(COOKIE_OFFSET, cookie);
    mac.update(tagged, 0, TAG_OFFSET);
    System.arraycopy(mac.doFinal(), 0, tagged, TAG_OFFSET, TAG_BYTES);
    return tagged;
  }

  boolean hasValidTag(byte[] packet) {
    return MessageDigest.isEqual(packet, appendTag(packet, readCookie(packet)));
  }

  static long readCookie(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(COOKIE_OFFSET);
  }
}
