package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import org.trackpicture.server.config.Authority;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.SecretFiles;
import org.trackpicture.server.feed.TakPackage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "tak-package",
    description =
        "Issue or renew a client certificate, and write the connection package that ATAK and WinTAK import.")
final class TakPackageCommand implements Callable<Integer> {
  @Mixin private CredentialOptions credential;

  @Option(
      names = "--server",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The post's CoT address as the device reaches it.")
  private String server;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    HostPort address = HostPort.parse(server);
    Authority authority = credential.loadAuthority();
    byte[] archive =
        TakPackage.createPackage(
            credential.getName(),
            address,
            authority.issueClientCertificate(credential.getName(), credential.getRole()),
            authority.getCaCertificate());
    Path file = credential.getFile("zip");
    Files.deleteIfExists(file);
    SecretFiles.writeFile(file, archive);
    System.out.println("Wrote " + file + ". It holds a private key.");
    return 0;
  }
}
