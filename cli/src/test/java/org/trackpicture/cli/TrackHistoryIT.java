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
import java.util.stream.Collectors;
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

  @Test
  void exportHasEveryMemberAndFeedsBackAsThePictureThatWasExported() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      TrackPictureClient client =
          new InstalledCluster(archive, directory, Map.of()).createClient("kestrel");
      waitUntil(() -> client.getHistory().getTracksAt(Filter.ALL, getTimeMillis(client)));
      createIncident(archive, client);
      Map<String, String> expected =
          Map.of(
              "amended", "hostile 54.0 []",
              "cancelled", "friend 54.0 []",
              "both", "friend 54.0 [emergency, evacuation]",
              "merged1", "friend 54.0 []",
              "reused", "unknown 56.0 []",
              "beacon", "unknown 0.0 [emergency]");
      waitUntil(() -> assertThat(describeTracks(client, "x:")).isEqualTo(expected));

      for (String name : List.of("in.csv", "in.geojson", "in.kml")) {
        archive.runSuccessfully("export --post kestrel " + name);
        assertThat(Files.readString(directory.resolve(name)))
            .contains("merged_into", "reported_affiliation", "no_fix")
            .doesNotContain("[0.0,0.0]", "<coordinates>0.0,0.0");
      }
      for (String input : List.of("a: in.csv", "b: in.geojson", "c: --replay --speed 20 in.csv")) {
        archive.runSuccessfully("feed --post kestrel --id-prefix " + input);
        String prefix = input.substring(0, 2) + "x:";
        waitUntil(() -> assertThat(describeTracks(client, prefix)).as(input).isEqualTo(expected));
        waitUntil(
            () ->
                assertThat(client.findTrack(prefix + "amended").get().label()).as(input).isNull());
      }
    }
  }

  private void createIncident(InstalledArchive archive, TrackPictureClient client)
      throws Exception {
    long startMillis = getTimeMillis(client) - 30_000;
    StringBuilder rows = new StringBuilder("track_id,observed_at,lat,lon,cot_type,new_track\n");
    for (String id :
        List.of("amended", "cancelled", "both", "merged1", "merged2", "dropped", "reused")) {
      rows.append("x:%s,%d,54,18,a-f-G,\n".formatted(id, startMillis));
    }
    for (String id : List.of("cancelled", "both", "dropped", "reused")) {
      rows.append("x:%s,%d,54,18,b-a-o-tbl,\n".formatted(id, startMillis + 1_000));
    }
    rows.append("x:both,%d,54,18,b-r-f-h-c,\n".formatted(startMillis + 2_000));
    rows.append("x:beacon,%d,0,0,b-a-o-tbl,\n".formatted(startMillis + 2_000));
    rows.append("x:reused,%d,56,18,,true\n".formatted(startMillis + 20_000));
    Files.writeString(directory.resolve("incident.csv"), rows);
    archive.runSuccessfully("feed --post kestrel incident.csv");
    waitUntil(() -> assertThat(client.findTrack("x:dropped")).get().matches(Track::alert));
    client.amendLabel("x:amended", "REVERTED");
    client.amendAffiliation("x:amended", "hostile");
    waitUntil(() -> assertThat(client.findTrack("x:amended").get().label()).isNotNull());
    client.amendLabel("x:amended", null);
    client.cancelAlert("x:cancelled", getTimeMillis(client), "emergency");
    client.mergeTracks("x:merged2", "x:merged1");
    client.dropTrack("x:dropped");
  }

  private static Map<String, String> describeTracks(TrackPictureClient client, String prefix)
      throws IOException {
    return client.getTracks(Filter.ALL).stream()
        .filter(track -> track.trackId().startsWith(prefix))
        .collect(
            Collectors.toMap(
                track -> track.trackId().substring(prefix.length()),
                track ->
                    "%s %s %s"
                        .formatted(
                            track.affiliation(),
                            track.lat(),
                            track.alerts().stream().map(alert -> alert.kind()).sorted().toList())));
  }

  private void checkExports(InstalledArchive archive, int versionCount) throws Exception {
    assertThat(archive.runSuccessfully("export --post kestrel --since 30m out.csv"))
        .contains("Wrote " + versionCount + " versions", "The post has no history from");
    List<String> rows = Files.readAllLines(directory.resolve("out.csv"));
    assertThat(rows).hasSize(1 + versionCount);
    assertThat(rows.get(versionCount))
        .contains(",0.0001,", "\"'=A<&\"\"B\"")
        .matches(".*Z,true,false,false,false,{5}\"\\[\"\"label\"\"]\",[^,]+Z,{7}[^,]+Z,,,");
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
