package org.trackpicture.server.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.PSSParameterSpec;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trackpicture.server.access.CertificateValidity;

/** Reads certificates and keys with the JDK alone; see {@link ServerTls}. */
final class PemFiles {
  private static final Pattern PRIVATE_KEY_PATTERN =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/=\\s]+)-----END PRIVATE KEY-----");
  private static final List<String> KEY_ALGORITHMS = List.of("EC", "RSA", "RSASSA-PSS", "EdDSA");

  private PemFiles() {}

  /** Returns at least one certificate, in the order of the file. */
  static List<X509Certificate> readCertificates(Path file) throws IOException {
    String problem = file + ": expected a PEM certificate";
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(problem);
      }
      return certificates;
    } catch (GeneralSecurityException exception) {
      throw new IOException(problem, exception);
    }
  }

  static List<CertificateValidity> getValidities(Path file, List<X509Certificate> certificates) {
    return certificates.stream()
        .map(
            certificate ->
                new CertificateValidity(
                    file,
                    certificate.getNotBefore().toInstant(),
                    certificate.getNotAfter().toInstant()))
        .toList();
  }

  /** Throws unless the key of {@code keyFile} belongs to the first certificate. */
  static void checkKeyPair(Path certificateFile, Path keyFile) throws IOException {
    PrivateKey key = readPrivateKey(keyFile);
    // BoringSSL cannot load such a key, and the JDK fails with it for clients that use OpenSSL.
    if (key instanceof EdECKey edwardsKey && edwardsKey.getParams().getName().equals("Ed448")) {
      throw new IOException(keyFile + " is an Ed448 key; expected ECDSA, RSA or Ed25519");
    }
    String problem =
        "the key " + keyFile + " does not belong to the certificate " + certificateFile;
    try {
      Signature signature =
          Signature.getInstance(
              switch (key.getAlgorithm()) {
                case "EC" -> "SHA256withECDSA";
                case "EdDSA" -> "EdDSA";
                default -> "RSASSA-PSS";
              });
      if (key instanceof RSAKey rsaKey) {
        signature.setParameter(
            Objects.requireNonNullElse(
                rsaKey.getParams(),
                new PSSParameterSpec("SHA-256", "MGF1", MGF1ParameterSpec.SHA256, 32, 1)));
      }
      signature.initSign(key);
      signature.update((byte) 0);
      byte[] signed = signature.sign();
      signature.initVerify(readCertificates(certificateFile).get(0).getPublicKey());
      signature.update((byte) 0);
      if (!signature.verify(signed)) {
        throw new IOException(problem);
      }
    } catch (GeneralSecurityException exception) {
      throw new IOException(problem, exception);
    }
  }

  static PrivateKey readPrivateKey(Path file) throws IOException {
    IOException failure =
        new IOException(file + ": expected an unencrypted PKCS#8 PEM private key");
    Matcher matcher =
        PRIVATE_KEY_PATTERN.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    if (matcher.find()) {
      for (String algorithm : KEY_ALGORITHMS) {
        try {
          byte[] encodedKey = Base64.getMimeDecoder().decode(matcher.group(1));
          return KeyFactory.getInstance(algorithm)
              .generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
        } catch (GeneralSecurityException | IllegalArgumentException exception) {
          failure.addSuppressed(exception);
        }
      }
    }
    throw failure;
  }
}
