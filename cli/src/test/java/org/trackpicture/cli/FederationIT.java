package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.client.Filter;
import org.trackpicture.client.Report;
import org.trackpicture.client.Track;
import org.trackpicture.client.TrackPictureClient;

/** Two administrators connect their running clusters, as docs/federation.md describes. */
class FederationIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void filteredTracksCrossUntilTheFederateIsRevoked() throws Exception {
    Path northDirectory = Files.createDirectory(directory.resolve("north"));
    Path southDirectory = Files.createDirectory(directory.resolve("south"));
    try (InstalledArchive north = new InstalledArchive(northDirectory);
        InstalledArchive south = new InstalledArchive(southDirectory)) {
      InstalledCluster northCluster = new InstalledCluster(north, northDirectory, Map.of());
      InstalledCluster southCluster = new InstalledCluster(south, southDirectory, Map.of());
      String federateNorth = "admin federate ../north/brigade/federation.toml";
      String federateSouth = "admin federate ../south/brigade/federation.toml";
      assertThat(north.runCommand(federateSouth).output())
          .contains("both clusters have the name brigade");
      south.runSuccessfully("admin write-federation-file south");
      north.runSuccessfully(federateSouth + " --bbox 18,54,19,55");
      assertThat(south.runSuccessfully(federateNorth)).contains("Nothing is exported");

      TrackPictureClient northClient = northCluster.createClient("merlin");
      TrackPictureClient southClient = southCluster.createClient("merlin");
      waitUntil(
          () -> {
            northClient.submitReports(
                List.of(createReport("inside", 54.5), createReport("outside", 53.5)));
            assertThat(getIds(southClient)).containsExactly("brigade:inside");
          });
      assertThat(southClient.getTracks(Filter.ALL).get(0).origin()).isEqualTo("brigade");
      waitUntil(
          () ->
              assertThat(north.runSuccessfully("status"))
                  .containsPattern("south +(kestrel|osprey) .*18,54,19,55"));

      northCluster.killPost("kestrel");
      waitUntil(() -> north.runSuccessfully(federateSouth + " --bbox 18,53,19,54"));
      waitUntil(() -> assertThat(getIds(southClient)).containsExactly("brigade:outside"));

      south.runSuccessfully("admin revoke-federate brigade");
      waitUntil(() -> assertThat(getIds(southClient)).isEmpty());
      waitUntil(() -> assertThat(north.runSuccessfully("status")).contains("ALARM federate_lost"));
    }
  }

  private static Report createReport(String trackId, double latitude) {
    return new Report(trackId, System.currentTimeMillis(), latitude, 18.5);
  }

  private static List<String> getIds(TrackPictureClient client) throws IOException {
    return client.getTracks(Filter.ALL).stream().map(Track::trackId).toList();
  }
}
