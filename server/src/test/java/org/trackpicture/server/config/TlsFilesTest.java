package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsFilesTest {
  @TempDir Path directory;

  @Test
  void laterCaDoesNotHideTheExpiryOfTheIssuer() throws Exception {
    Certificates.Identity issuer = Certificates.createCa("brigade");
    Certificates.Identity later;
    do {
      Thread.sleep(200);
      later = Certificates.createCa("unit");
    } while (later
        .certificate()
        .getNotAfter()
        .toInstant()
        .equals(issuer.certificate().getNotAfter().toInstant()));
    TlsFiles files =
        new TlsFiles(
            directory.resolve("post.pem"),
            directory.resolve("post.key"),
            directory.resolve("ca.pem"));
    Certificates.issueServer(issuer, "kestrel", List.of("localhost"))
        .write(files.certificateFile(), files.keyFile());
    Files.writeString(
        files.caFile(),
        Certificates.formatCertificate(issuer.certificate())
            + Certificates.formatCertificate(later.certificate()));

    assertThat(files.readValidities().get(1).notAfter())
        .isEqualTo(issuer.certificate().getNotAfter().toInstant());
  }
}
