package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.trackpicture.server.access.CertificateValidity;

/** The post's certificate and PKCS#8 key, and the CA that signs client certificates, as PEM. */
public record TlsFiles(Path certificateFile, Path keyFile, Path caFile) {
  public void checkKeyPair() throws IOException {
    PemFiles.checkKeyPair(certificateFile, keyFile);
  }

  /**
   * Throws unless the certificate has {@code postName} as a CN, by which clients recognize a
   * revoked post.
   */
  public void checkCommonName(String postName) throws IOException {
    X500Name subject =
        X500Name.getInstance(
            PemFiles.readCertificates(certificateFile)
                .get(0)
                .getSubjectX500Principal()
                .getEncoded());
    if (Stream.of(subject.getRDNs(BCStyle.CN))
        .flatMap(rdn -> Stream.of(rdn.getTypesAndValues()))
        .noneMatch(
            attribute ->
                attribute.getType().equals(BCStyle.CN)
                    && attribute.getValue().toString().equals(postName))) {
      throw new ConfigException(
          "the certificate "
              + certificateFile
              + " has the subject "
              + subject
              + "; expected CN="
              + postName
              + ", without which clients cannot refuse this post after a revocation");
    }
  }

  /** Returns the validity of the post's own certificate chain, and that of its CA. */
  public List<CertificateValidity> readValidities() throws IOException {
    Comparator<CertificateValidity> byExpiry = Comparator.comparing(CertificateValidity::notAfter);
    List<X509Certificate> chain = PemFiles.readCertificates(certificateFile);
    List<X509Certificate> authorities = PemFiles.readCertificates(caFile);
    List<X509Certificate> issuers =
        authorities.stream()
            .filter(
                authority ->
                    chain.stream()
                        .anyMatch(
                            link ->
                                link.getIssuerX500Principal()
                                    .equals(authority.getSubjectX500Principal())))
            .toList();
    // A chain needs all of its certificates, but only one certificate of its issuer.
    return List.of(
        Collections.min(PemFiles.getValidities(certificateFile, chain), byExpiry),
        Collections.max(
            PemFiles.getValidities(caFile, issuers.isEmpty() ? authorities : issuers), byExpiry));
  }
}
