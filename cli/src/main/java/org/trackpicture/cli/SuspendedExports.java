package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.server.config.ClusterFile;

/** Keeps a return to an older roster from exporting what a later filter has excluded. */
final class SuspendedExports {
  private SuspendedExports() {}

  /**
   * Returns {@code body} with the federates whose export at the connected post is not the one that
   * {@code --cluster} records, and prints their names.
   */
  static Map<String, ?> addSuspensions(
      Map<String, ?> body, ConnectionOptions connection, TrackPictureClient client)
      throws IOException {
    Path directory = connection.findAuthorityDirectory();
    List<Federate> recorded =
        directory == null
            ? List.of()
            : ClusterFile.loadFile(directory.resolve(ClusterFile.FILE_NAME)).roster().federates();
    List<String> names =
        RosterClient.fetchRoster(client).federates().stream()
            .filter(federate -> federate.filter() != null)
            .filter(federate -> recorded.stream().noneMatch(federate::hasExportOf))
            .map(Federate::name)
            .toList();
    // A post of release 0.4.0 refuses the key.
    if (names.isEmpty()) {
      return body;
    }
    System.out.println(
        "The new roster exports nothing to "
            + String.join(", ", names)
            + " until you repeat `admin federate`, because --cluster does not record the post's filter.");
    Map<String, Object> extended = new HashMap<>(body);
    extended.put("suspended_exports", names);
    return extended;
  }
}
