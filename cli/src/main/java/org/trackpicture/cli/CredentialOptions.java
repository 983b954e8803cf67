package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.trackpicture.server.config.Authority;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ConfigException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of commands that issue a client's credential. */
final class CredentialOptions {
  @Mixin private AuthorityOptions authorityOptions;

  @Parameters(
      paramLabel = "NAME",
      description = "The holder's name, for the audit log, revoke and cot_filters.")
  private String name;

  @Option(
      names = "--role",
      required = true,
      description = "viewer, sensor, operator or administrator.")
  private String role;

  String getName() {
    return name;
  }

  String getRole() {
    return role;
  }

  Authority loadAuthority() throws IOException, GeneralSecurityException {
    Path directory = authorityOptions.getDirectory();
    Authority authority = Authority.loadDirectory(directory);
    Path clusterFile = directory.resolve(ClusterFile.FILE_NAME);
    if (Files.exists(clusterFile)
        && ClusterFile.loadFile(clusterFile).roster().revokedCredentials().contains(name)) {
      throw new ConfigException("the name " + name + " is revoked permanently; choose another");
    }
    return authority;
  }

  /** Returns the holder's file with {@code extension} in the cluster directory. */
  Path getFile(String extension) {
    return Authority.getClientFile(authorityOptions.getDirectory(), name, extension);
  }
}
