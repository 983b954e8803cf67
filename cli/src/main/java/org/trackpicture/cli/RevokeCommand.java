package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.server.config.Authority;
import org.trackpicture.server.config.ClusterDirectory;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.Revocation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "revoke",
    description =
        "Shut out a captured post, token or certificate on every post, and close its connections.",
    footer = {
      "%nExamples:",
      "  trackpicture admin revoke token watch-officer",
      "  trackpicture admin revoke post merlin"
    })
final class RevokeCommand implements Callable<Integer> {
  enum Kind {
    POST,
    TOKEN,
    CERTIFICATE
  }

  @Mixin private ConnectionOptions connection;

  @Parameters(index = "0", paramLabel = "KIND", description = "post, token or certificate.")
  private Kind kind;

  @Parameters(
      index = "1",
      paramLabel = "NAME",
      description =
          "The name under which it was issued. A token and a certificate of the same name are revoked together.")
  private String name;

  @Option(
      names = "--force",
      description = "Revoke a name that the clients directory of --cluster does not hold.")
  private boolean force;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Path directory = connection.findAuthorityDirectory();
    // Posts do not know the issued names, so they would accept a misspelled one.
    if (kind != Kind.POST && directory != null && !force) {
      Path file = Authority.getClientFile(directory, name, kind == Kind.TOKEN ? "token" : "pem");
      if (!Files.exists(file)) {
        throw new ConfigException(file + " does not exist; check the name, or add --force");
      }
    }
    Map<String, String> body =
        new HashMap<>(Map.of(kind == Kind.POST ? "post" : "credential", name));
    if (kind == Kind.POST) {
      connection.distrustPost(name);
    } else if (directory != null) {
      body.put("signature", Authority.loadDirectory(directory).signRevocation(name).signature());
    }
    TrackPictureClient client = connection.createAdminClient();
    System.out.println(client.executeAdminCommand("revoke", body));
    if (directory != null) {
      // The roster lacks it without a quorum, and a revoked token or post cannot supply the roster.
      new ClusterDirectory(directory)
          .addPendingRevocation(
              new Revocation(
                  kind == Kind.POST ? Revocation.Kind.POST : Revocation.Kind.CREDENTIAL, name));
    }
    RosterClient.tryUpdateBundles(connection, client);
    if (kind != Kind.POST && directory == null) {
      System.out.println(
          "Posts do not know the issued names, so check the spelling of " + name + ".");
    }
    return 0;
  }
}
