package org.trackpicture.server.access;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.AttributeTypeAndValue;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.jspecify.annotations.Nullable;

/** Authenticates tokens and client certificates, and closes revoked connections. Thread-safe. */
public final class AccessControl {
  private final Function<String, @Nullable Credential> tokenVerifier;

  /** Holds only tokens that were issued, so their number bounds it. */
  private final Map<String, Credential> credentialsByTokenHash = new ConcurrentHashMap<>();

  private final AuditLog auditLog;
  private final Map<Runnable, Credential> credentialsByCloseAction = new ConcurrentHashMap<>();
  private volatile Set<String> revokedIds = Set.of();

  /** {@code tokenVerifier} returns null for a token that is not genuine. Successes are cached. */
  public AccessControl(Function<String, @Nullable Credential> tokenVerifier, AuditLog auditLog) {
    this.tokenVerifier = tokenVerifier;
    this.auditLog = auditLog;
  }

  /** The cache is keyed by hash, so that the duration of a lookup reveals nothing about a token. */
  private static String hashToken(String token) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      return HexFormat.of().formatHex(digest.digest(token.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK has no SHA-256 provider", exception);
    }
  }

  /** Returns whether authenticating {@code token} needs no signature verification. */
  public boolean isTokenVerified(String token) {
    return credentialsByTokenHash.containsKey(hashToken(token));
  }

  /** Returns null if {@code token} is unknown or revoked. */
  public @Nullable Credential authenticateToken(String token) {
    Credential credential =
        credentialsByTokenHash.computeIfAbsent(
            hashToken(token), unused -> tokenVerifier.apply(token));
    return credential == null || revokedIds.contains(credential.id()) ? null : credential;
  }

  /**
   * Reads the id from the subject's CN and the role from its OU. The TLS handshake must have
   * verified the chain. Returns null if either is missing, or if the id is revoked.
   */
  public @Nullable Credential authenticateCertificate(X509Certificate certificate) {
    X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    String id = findAttribute(subject, BCStyle.CN);
    String roleName = findAttribute(subject, BCStyle.OU);
    for (Role role : Role.values()) {
      if (id != null && role.getPublicName().equals(roleName) && !revokedIds.contains(id)) {
        return new Credential(id, role);
      }
    }
    return null;
  }

  /** Takes {@code Roster.revokedCredentials} and runs their close actions. It does not block. */
  public void setRevokedCredentials(List<String> credentialIds) {
    revokedIds = Set.copyOf(credentialIds);
    credentialsByCloseAction.forEach(this::closeIfRevoked);
  }

  /** Runs {@code closeAction}, which must not block, when {@code credential} is revoked. */
  public void registerConnection(Credential credential, Runnable closeAction) {
    credentialsByCloseAction.put(closeAction, credential);
    closeIfRevoked(closeAction, credential);
  }

  public void unregisterConnection(Runnable closeAction) {
    credentialsByCloseAction.remove(closeAction);
  }

  public boolean isRevoked(Credential credential) {
    return isRevoked(credential.id());
  }

  public boolean isRevoked(String credentialId) {
    return revokedIds.contains(credentialId);
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  private void closeIfRevoked(Runnable closeAction, Credential credential) {
    if (revokedIds.contains(credential.id())
        && credentialsByCloseAction.remove(closeAction) != null) {
      closeAction.run();
    }
  }

  private static @Nullable String findAttribute(X500Name subject, ASN1ObjectIdentifier type) {
    List<AttributeTypeAndValue> attributes =
        Stream.of(subject.getRDNs(type))
            .flatMap(name -> Stream.of(name.getTypesAndValues()))
            .filter(attribute -> attribute.getType().equals(type))
            .toList();
    return attributes.size() == 1 ? attributes.get(0).getValue().toString() : null;
  }
}
