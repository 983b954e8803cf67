package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "issue-certificate",
    description =
        "Issue or renew a client certificate for CoT over TLS. Every post accepts it at once.")
final class IssueCertificateCommand implements Callable<Integer> {
  @Mixin private CredentialOptions credential;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    X509Certificate certificate =
        credential
            .loadAuthority()
            .issueClientCertificate(credential.getName(), credential.getRole())
            .certificate();
    System.out.println("Wrote " + credential.getFile("pem") + " and " + credential.getFile("key"));
    System.out.println("It expires at " + certificate.getNotAfter().toInstant() + ".");
    return 0;
  }
}
