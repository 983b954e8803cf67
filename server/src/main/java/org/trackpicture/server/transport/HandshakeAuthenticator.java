package org.trackpicture.server.transport;

import com.southernstorm.noise.protocol.DHState;
import com.southernstorm.noise.protocol.Noise;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The tag that follows each handshake packet: an HMAC under a key that only the two posts can
 * compute. A Noise handshake does not survive a wrong message, so no packet reaches one without it.
 */
final class HandshakeAuthenticator {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TAG_BYTES = 16;
  static final int PACKET_BYTES = Handshake.PACKET_BYTES + TAG_BYTES;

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
    byte[] tagged = Arrays.copyOf(packet, PACKET_BYTES);
    mac.update(packet, 0, Handshake.PACKET_BYTES);
    System.arraycopy(mac.doFinal(), 0, tagged, Handshake.PACKET_BYTES, TAG_BYTES);
    return tagged;
  }

  boolean hasValidTag(byte[] packet) {
    return MessageDigest.isEqual(packet, appendTag(packet));
  }
}
