package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterTimeTrustManagerTest {
  private Certificates.Identity ca;
  private X509Certificate client;
  private long validFromMillis;

  @BeforeEach
  void issueCertificates() throws Exception {
    ca = Certificates.createCa("cluster");
    client = Certificates.issueClient(ca, "tablet", "operator").certificate();
    validFromMillis = client.getNotBefore().toInstant().toEpochMilli();
  }

  @Test
  void validityIsCheckedAtClusterTime() {
    long validUntilMillis = client.getNotAfter().toInstant().toEpochMilli();

    assertThatCode(() -> checkClient(client, validFromMillis + 1000)).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkClient(client, validFromMillis - 1000))
        .isInstanceOf(CertificateException.class);
    assertThatThrownBy(() -> checkClient(client, validUntilMillis + 1000))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void certificatesOfServersAndOfOtherAuthoritiesAreRejected() throws Exception {
    for (Certificates.Identity identity :
        List.of(
            Certificates.issueServer(ca, "kestrel", List.of("localhost")),
            Certificates.issueClient(Certificates.createCa("cluster"), "tablet", "operator"))) {
      assertThatThrownBy(() -> checkClient(identity.certificate(), validFromMillis + 86_400_000))
          .isInstanceOf(CertificateException.class);
    }
  }

  private void checkClient(X509Certificate certificate, long clusterTimeMillis)
      throws CertificateException {
    new ClusterTimeTrustManager(List.of(ca.certificate()), () -> clusterTimeMillis)
        .checkClientTrusted(new X509Certificate[] {certificate}, "EC");
  }
}
