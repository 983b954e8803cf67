package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.trackpicture.server.access.CertificateValidity;

/** The post's certificate and PKCS#8 key, and the CA that signs client certificates, as PEM. */
public record TlsFiles(Path certificateFile, Path keyFile, Path caFile) {
  public void checkKeyPair() throws IOException {
    PemFiles.checkKeyPair(certificateFile, keyFile);
  }

  /** Returns the validity of the post's own certificate chain, and that of its CA. */
  public List<CertificateValidity> readValidities() throws IOException {
    Comparator<CertificateValidity> byExpiry = Comparator.comparing(CertificateValidity::notAfter);
    // A chain needs all of its certificates, whereas any one of several CAs can be the issuer.
    return List.of(
        Collections.min(PemFiles.readValidities(certificateFile), byExpiry),
        Collections.max(PemFiles.readValidities(caFile), byExpiry));
  }
}
