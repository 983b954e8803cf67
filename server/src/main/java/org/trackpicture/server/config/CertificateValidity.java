package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The period in which clients accept the certificate in {@code file}. */
public record CertificateValidity(Path file, Instant notBefore, Instant notAfter) {
  /** Leaves time to bring a renewed certificate to a post in the field. */
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  /** Returns the validity of a post's own certificate chain, and that of its CA. */
  public static List<CertificateValidity> readFiles(PostConfig.TlsFiles files) throws IOException {
    Comparator<CertificateValidity> byExpiry = Comparator.comparing(CertificateValidity::notAfter);
    // A chain needs all of its certificates, whereas any one of several CAs can be the issuer.
    return List.of(
        Collections.min(readFile(files.certificateFile()), byExpiry),
        Collections.max(readFile(files.caFile()), byExpiry));
  }

  public boolean isValidAt(Instant time) {
    return !time.isBefore(notBefore) && !time.isAfter(notAfter);
  }

  /** Returns a predicate such as "expired at ...", unless the certificate needs no attention. */
  public Optional<String> findProblem(Instant time) {
    if (time.isBefore(notBefore)) {
      return Optional.of("is not valid before " + notBefore);
    }
    return time.plus(WARNING_PERIOD).isBefore(notAfter)
        ? Optional.empty()
        : Optional.of((time.isAfter(notAfter) ? "expired at " : "expires at ") + notAfter);
  }

  private static List<CertificateValidity> readFile(Path file) throws IOException {
    return PemFiles.readCertificates(file).stream()
        .map(
            certificate ->
                new CertificateValidity(
                    file,
                    certificate.getNotBefore().toInstant(),
                    certificate.getNotAfter().toInstant()))
        .toList();
  }
}
