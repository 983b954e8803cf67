package org.trackpicture.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CN=watch-officer,OU=operator",
        "CN=watch-officer+SERIALNUMBER=1,OU=operator",
        "CN=watch-officer,OU=operator+C=DE",
        "CN=watch-officer+OU=operator"
      })
  void nameAndRoleAreReadFromTheirAttributes(String subject) throws Exception {
    try (AuditLog auditLog = new AuditLog(directory.resolve("audit.log"))) {
      AccessControl accessControl = new AccessControl(token -> null, auditLog);
      X509Certificate certificate = createCertificate(subject);
      assertThat(accessControl.authenticateCertificate(certificate))
          .isEqualTo(new Credential("watch-officer", Role.OPERATOR));

      accessControl.setRevokedCredentials(List.of("watch-officer"));

      assertThat(accessControl.authenticateCertificate(certificate)).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CN=first,CN=second,OU=operator", "CN=first+CN=second,OU=operator"})
  void subjectWithTwoNamesIsRefused(String subject) throws Exception {
    try (AuditLog auditLog = new AuditLog(directory.resolve("audit.log"))) {
      AccessControl accessControl = new AccessControl(token -> null, auditLog);

      assertThat(accessControl.authenticateCertificate(createCertificate(subject))).isNull();
    }
  }

  private static X509Certificate createCertificate(String subject) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Principal name = new X500Principal(subject);
    Date now = Date.from(Instant.now());
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(name, BigInteger.ONE, now, now, name, keys.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
  }
}
