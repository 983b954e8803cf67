package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.server.config.ClusterDirectory;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.config.Revocation;
import org.trackpicture.server.config.SignedRevocation;

/** Repeats the revocations that {@code --cluster} records and the cluster's roster lacks. */
final class LostRevocations {
  private LostRevocations() {}

  /** Has no effect unless {@code --cluster} is the directory of {@code init}. */
  static void repeatRevocations(ConnectionOptions connection)
      throws IOException, GeneralSecurityException {
    if (connection.findAuthorityDirectory() == null) {
      return;
    }
    ClusterDirectory directory = RosterClient.openDirectory(connection);
    for (Revocation revocation : directory.readPendingRevocations()) {
      System.out.println(
          SignedRevocation.namesHistory(revocation.name())
              ? "Stopping the posts of " + revocation.name() + "."
              : "Revoking " + revocation.name() + " again, because the roster lacks that.");
      try {
        sendRevocation(connection, directory, revocation);
      } catch (IOException exception) {
        List<String> names =
            directory.readPendingRevocations().stream().map(Revocation::name).toList();
        throw new IOException(
            "the cluster can still accept "
                + String.join(", ", names)
                + "; run `admin update-bundles` with a valid token to revoke them: "
                + ErrorMessages.describeError(exception),
            exception);
      }
    }
  }

  private static void sendRevocation(
      ConnectionOptions connection, ClusterDirectory directory, Revocation revocation)
      throws IOException, GeneralSecurityException {
    TrackPictureClient client = connection.createAdminClient();
    String name = revocation.name();
    Map<String, String> body =
        switch (revocation.kind()) {
          case POST -> Map.of("post", name);
          case FEDERATE -> Map.of("name", name);
          case CREDENTIAL ->
              SignedRevocation.namesHistory(name)
                  ? Map.of("credential", name, "signature", directory.signRevocation(name))
                  : Map.of("credential", name);
        };
    String command = revocation.kind() == Revocation.Kind.FEDERATE ? "revoke-federate" : "revoke";
    RosterClient.changeRoster(connection, client, command, body);
  }
}
