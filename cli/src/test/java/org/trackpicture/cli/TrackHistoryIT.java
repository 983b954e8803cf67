package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.client.Filter;
import org.trackpicture.client.Report;
import org.trackpicture.client.Track;
import org.trackpicture.client.TrackHistory;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.client.TrackVersion;
import org.w3c.dom.NodeList;

class TrackHistoryIT {
  private static final String TRACK_ID = "kestrel/1";
  private static final String LABEL = "=A<&\"B";

  @TempDir Path directory;

  @Test
  void historySurvivesAKillAndIsExportedInEachFormat() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      TrackPictureClient client = cluster.createClient("kestrel");
      waitUntil(() -> client.getHistory().getTracksAt(Filter.ALL, getTimeMillis(client)));
      client.submitReports(List.of(new Report(TRACK_ID, getTimeMillis(client), 54, 0.0001)));
      client.amendLabel(TRACK_ID, LABEL);
      waitUntil(() -> assertThat(readVersions(client)).hasSize(2));
      List<TrackVersion> versions = readVersions(client);

      cluster.killPost("kestrel");
      cluster.startPost("kestrel");
      cluster.waitUntilReady();
      waitUntil(() -> client.getHistory().getTracksAt(Filter.ALL, getTimeMillis(client)));
      waitUntil(() -> assertThat(client.findTrack(TRACK_ID)).isPresent());
      client.dropTrack(TRACK_ID);
      waitUntil(() -> assertThat(readVersions(client)).anyMatch(TrackVersion::dropped));

      assertThat(readVersions(client).subList(0, 2)).isEqualTo(versions);
      TrackHistory history = client.getHistory();
      long shownAtMillis = versions.get(1).shownAt();
      assertThat(history.getTracksAt(Filter.ALL, shownAtMillis))
          .map(Track::label)
          .containsExactly(LABEL);
      assertThat(history.readVersions(Filter.ALL, shownAtMillis, Long.MAX_VALUE, version -> {}))
          .isNotEmpty();
      checkExports(archive, readVersions(client).size());
    }
  }

  private void checkExports(InstalledArchive archive, int versionCount) throws Exception {
    assertThat(archive.runSuccessfully("export --post kestrel --since 30m out.csv"))
        .contains("Wrote " + versionCount + " versions", "The post has no history from");
    List<String> rows = Files.readAllLines(directory.resolve("out.csv"));
    assertThat(rows).hasSize(1 + versionCount);
    assertThat(rows.get(versionCount))
        .contains(",0.0001,", "\"'=A<&\"\"B\"")
        .endsWith("Z,true,false,false,false");
    assertThat(archive.runCommand("export --post kestrel out.csv").output())
        .contains("already exists");

    archive.runSuccessfully("export --post kestrel --track " + TRACK_ID + " out.geojson");
    JsonNode features =
        new ObjectMapper().readTree(directory.resolve("out.geojson").toFile()).get("features");
    assertThat(features).hasSize(versionCount);
    assertThat(features.at("/1/properties/label").asText()).isEqualTo(LABEL);
    assertThat(features.at("/1/geometry/coordinates/1").asDouble()).isEqualTo(54);

    archive.runSuccessfully("export --post kestrel out.kml");
    NodeList names =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(directory.resolve("out.kml").toFile())
            .getElementsByTagName("name");
    assertThat(names.getLength()).isEqualTo(versionCount);
    assertThat(names.item(1).getTextContent()).isEqualTo(LABEL);
  }

  private static long getTimeMillis(TrackPictureClient client) throws IOException {
    return client.getStatus().path("time").asLong();
  }

  private static List<TrackVersion> readVersions(TrackPictureClient client) throws IOException {
    List<TrackVersion> versions = new ArrayList<>();
    client.getHistory().readTrackVersions(TRACK_ID, Filter.ALL, 0, Long.MAX_VALUE, versions::add);
    return versions;
  }
}
