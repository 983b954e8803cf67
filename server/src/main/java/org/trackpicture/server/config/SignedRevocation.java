package org.trackpicture.server.config;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.util.UUID;
import org.trackpicture.core.cluster.History;

/** The authority's statement that the token and the certificate named {@code credential} end. */
public record SignedRevocation(String credential, String signature) {
  /** No token or certificate has a colon in its name. */
  private static final String HISTORY_PREFIX = "history:";

  /** Returns the name whose signed revocation stops every post of the history {@code id}. */
  public static String formatHistoryName(UUID id) {
    return HISTORY_PREFIX + History.formatId(id);
  }

  public static boolean namesHistory(String credential) {
    return credential.startsWith(HISTORY_PREFIX);
  }

  public static SignedRevocation signRevocation(PrivateKey authorityKey, String credential)
      throws GeneralSecurityException {
    return new SignedRevocation(
        credential, Tokens.signText(authorityKey, formatClaims(credential)));
  }

  public boolean isSignedBy(PublicKey authorityKey) {
    return Tokens.isValidSignature(authorityKey, formatClaims(credential), signature);
  }

  /** The claims of a token and of a key certificate, which the same key signs, start otherwise. */
  private static String formatClaims(String credential) {
    return "revoked credential " + credential;
  }
}
