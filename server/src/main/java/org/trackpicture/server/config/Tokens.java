package org.trackpicture.server.config;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bearer tokens of the form {@code tp1.ROLE.NAME.SIGNATURE}, signed with Ed25519. Posts hold only
 * the public key: a new token needs no distribution, and a captured post cannot issue one.
 */
public final class Tokens {
  private static final String ALGORITHM = "Ed25519";
  private static final Pattern SYNTAX =
      Pattern.compile("(tp1\\.([a-z]{1,16})\\.([\\w-]{1,64}))\\.([\\w-]{86})");

  /** What a token states about its bearer. The roster revokes a token by its {@code name}. */
  public record Claims(String name, String role) {}

  private Tokens() {}

  /** Returns null unless {@code publicKey}'s owner signed {@code token}. */
  public static @Nullable Claims verifyToken(PublicKey publicKey, String token) {
    Matcher matcher = SYNTAX.matcher(token);
    return matcher.matches() && isValidSignature(publicKey, matcher.group(1), matcher.group(4))
        ? readClaims(token)
        : null;
  }

  static boolean isValidSignature(PublicKey publicKey, String text, String encodedSignature) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(publicKey);
      signature.update(text.getBytes(StandardCharsets.UTF_8));
      return signature.verify(Base64.getUrlDecoder().decode(encodedSignature));
    } catch (GeneralSecurityException | IllegalArgumentException malformedSignature) {
      return false;
    }
  }

  /** Returns the claims without checking the signature, or null if {@code token} is malformed. */
  public static @Nullable Claims readClaims(String token) {
    Matcher matcher = SYNTAX.matcher(token);
    return matcher.matches() ? new Claims(matcher.group(3), matcher.group(2)) : null;
  }

  static String issueToken(PrivateKey privateKey, String name, String role)
      throws GeneralSecurityException {
    String claims = String.join(".", "tp1", role, name);
    return claims + "." + signText(privateKey, claims);
  }

  static String signText(PrivateKey privateKey, String text) throws GeneralSecurityException {
    Signature signature = Signature.getInstance(ALGORITHM);
    signature.initSign(privateKey);
    signature.update(text.getBytes(StandardCharsets.UTF_8));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(signature.sign());
  }

  static KeyPair generateKeys() throws GeneralSecurityException {
    return KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
  }

  static String encodeKey(Key key) {
    return Base64.getEncoder().encodeToString(key.getEncoded());
  }

  static PublicKey decodePublicKey(String text) {
    try {
      return KeyFactory.getInstance(ALGORITHM)
          .generatePublic(new X509EncodedKeySpec(Base64.getDecoder().decode(text)));
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException("expected a Base64 Ed25519 public key", exception);
    }
  }

  static PrivateKey decodePrivateKey(String text) throws GeneralSecurityException {
    return KeyFactory.getInstance(ALGORITHM)
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(text)));
  }
}
