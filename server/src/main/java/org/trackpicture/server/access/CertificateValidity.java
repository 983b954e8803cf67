package org.trackpicture.server.access;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** The period in which clients accept the certificate in {@code file}. */
public record CertificateValidity(Path file, Instant notBefore, Instant notAfter) {
  /** Leaves time to bring a renewed certificate to a post in the field. */
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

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
}
