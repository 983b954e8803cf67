package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.server.config.ClusterDirectory;
import org.trackpicture.server.config.ClusterDirectory.PostLocation;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.config.HostPort;

/** Reads the cluster's roster, and keeps the administrator's copy of it current. */
final class RosterClient {
  private RosterClient() {}

  static Roster fetchRoster(TrackPictureClient client) throws IOException {
    byte[] encoded = Base64.getDecoder().decode(client.getRoster().path("roster").asText());
    return Roster.readFrom(new ByteReader(encoded));
  }

  /** Writes the connected post's roster, addresses and URLs into {@code directory}'s bundles. */
  static void updateBundles(ClusterDirectory directory, TrackPictureClient client)
      throws IOException {
    List<PostLocation> locations = new ArrayList<>();
    for (JsonNode post : client.getStatus().path("posts")) {
      if (post.hasNonNull("address")) {
        locations.add(
            new PostLocation(
                post.path("name").asText(),
                HostPort.parse(post.path("address").asText()),
                post.path("url").textValue(),
                post.path("reachable").asBoolean()));
      }
    }
    directory.updateMembers(fetchRoster(client), locations);
  }

  static ClusterDirectory openDirectory(ConnectionOptions connection)
      throws IOException, GeneralSecurityException {
    return new ClusterDirectory(getDirectory(connection));
  }

  static Path getDirectory(ConnectionOptions connection) {
    Path path = connection.findAuthorityDirectory();
    if (path == null) {
      throw new ConfigException(
          "--cluster must name the directory that init wrote, with its authority directory");
    }
    return path;
  }

  /** Runs a command that changes the roster, and prints its result. */
  static void changeRoster(
      ConnectionOptions connection, TrackPictureClient client, String command, Map<String, ?> body)
      throws IOException, GeneralSecurityException {
    System.out.println(client.executeAdminCommand(command, body));
    tryUpdateBundles(connection, client);
  }

  /** Updates the directory of {@code init}, if there is one, and prints a warning on a failure. */
  static void tryUpdateBundles(ConnectionOptions connection, TrackPictureClient client)
      throws GeneralSecurityException {
    Path directory = connection.findAuthorityDirectory();
    if (directory != null) {
      try {
        updateBundles(new ClusterDirectory(directory), client);
      } catch (IOException | ConfigException exception) {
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
