package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Map;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.server.config.ClusterDirectory;
import org.trackpicture.server.config.ErrorMessages;

/** Reads the cluster's roster, and keeps the administrator's copy of it current. */
final class RosterClient {
  private RosterClient() {}

  static Roster fetchRoster(TrackPictureClient client) throws IOException {
    byte[] encoded = Base64.getDecoder().decode(client.getRoster().path("roster").asText());
    return Roster.readFrom(new ByteReader(encoded));
  }

  /** Runs a command that changes the roster, and prints its result. */
  static void changeRoster(
      ConnectionOptions connection, TrackPictureClient client, String command, Map<String, ?> body)
      throws IOException, GeneralSecurityException {
    System.out.println(client.executeAdminCommand(command, body));
    Path directory = connection.findAuthorityDirectory();
    if (directory != null) {
      try {
        new ClusterDirectory(directory).updateRoster(fetchRoster(client));
      } catch (IOException exception) {
        // The command can have retired the connected post, or revoked the caller's own token.
        System.err.println(
            "Warning: the bundles in "
                + directory
                + " keep the previous roster: "
                + ErrorMessages.describeError(exception));
      }
    }
  }
}
