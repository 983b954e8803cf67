package org.trackpicture.server.config;

import com.southernstorm.noise.protocol.DHState;
import com.southernstorm.noise.protocol.Noise;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;

/** A post's X25519 key pair in Base64. The roster holds the public key. */
public record TransportKeys(String publicKey, String privateKey) {
  private static final int KEY_BYTES = 32;

  public static TransportKeys generateKeys() {
    DHState keyPair = createKeyPair();
    keyPair.generateKeyPair();
    return encodeKeyPair(keyPair);
  }

  /**
   * Derives the public key. Throws {@link IllegalArgumentException} if {@code privateKey} is not a
   * key.
   */
  public static TransportKeys fromPrivateKey(String privateKey) {
    return encodeKeyPair(decodeKeyPair(privateKey));
  }

  public static DHState decodeKeyPair(String privateKey) {
    DHState keyPair = createKeyPair();
    keyPair.setPrivateKey(decodeKey(privateKey, "privateKey"), 0);
    return keyPair;
  }

  /**
   * Throws {@link IllegalArgumentException}, naming {@code description}, if {@code key} is not a
   * key.
   */
  public static byte[] decodeKey(String key, String description) {
    byte[] bytes;
    try {
      bytes = Base64.getDecoder().decode(key);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(description + " is not Base64", exception);
    }
    if (bytes.length != KEY_BYTES) {
      throw new IllegalArgumentException(
          description + " has " + bytes.length + " bytes, expected " + KEY_BYTES);
    }
    return bytes;
  }

  /** Omits the private key, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "TransportKeys[publicKey=" + publicKey + "]";
  }

  private static TransportKeys encodeKeyPair(DHState keyPair) {
    byte[] publicKey = new byte[KEY_BYTES];
    byte[] privateKey = new byte[KEY_BYTES];
    keyPair.getPublicKey(publicKey, 0);
    keyPair.getPrivateKey(privateKey, 0);
    return new TransportKeys(
        Base64.getEncoder().encodeToString(publicKey),
        Base64.getEncoder().encodeToString(privateKey));
  }

  private static DHState createKeyPair() {
    try {
      return Noise.createDH("25519");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the Noise library lacks X25519", exception);
    }
  }
}
