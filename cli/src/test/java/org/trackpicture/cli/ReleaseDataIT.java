package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts this build on the bundles and data directories that {@code release-data/record} kept. */
class ReleaseDataIT {
  private static final String HOST = "127.0.83.1";
  private static final List<String> POST_NAMES = List.of("kestrel", "osprey", "merlin");
  private static final int FIRST_HTTP_PORT = 8443;
  private static final List<Integer> FIRST_PORTS = List.of(7400, 8089, FIRST_HTTP_PORT);
  private static final List<String> STORED_FIELDS =
      List.of(
          "observed_at",
          "lat",
          "lon",
          "alt_m",
          "speed_mps",
          "course_deg",
          "domain",
          "affiliation",
          "label",
          "amended");

  private static final List<String> CHANGING_FIELDS =
      List.of("version", "epoch", "owner", "age_ms", "stale");

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @CsvSource({"0.1.0, 119", "0.2.0, 121", "0.3.0, 122"})
  void everyPostShowsTheTracksAmendmentsAndDropsOfARelease(String release, int trackCount)
      throws Exception {
    InstalledArchive.assumeProgram("faketime", "faketime");
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      String recording =
          Path.of("src/test/release-data/" + release + ".tar.gz").toAbsolutePath().toString();
      assertThat(archive.startProcess(List.of("tar", "-xzf", recording)).waitFor()).isZero();
      Map<Integer, Integer> portsByRecordedPort = replacePorts(archive);
      Path tracksFile = directory.resolve("tracks.ndjson");
      Map<String, ObjectNode> expected = parseTracks(Files.readString(tracksFile));
      assertThat(expected).hasSize(trackCount).doesNotContainKey("merlin/2");

      // The posts' clocks continue from the recording, so that its tracks have not expired.
      long offsetSeconds =
          Duration.between(Instant.now(), Files.getLastModifiedTime(tracksFile).toInstant())
                  .toSeconds()
              + 10;
      for (String name : POST_NAMES) {
        // A killed faketime leaves files named by its process id, which fail the next one with that
        // id.
        archive.startProcess(
            List.of(
                "sh",
                "-c",
                "rm -f /dev/shm/sem.faketime_sem_$$ /dev/shm/faketime_shm_$$; exec env FAKETIME_FORCE_MONOTONIC_FIX=0 faketime -m --exclude-monotonic -f %+d bin/trackpicture post --config brigade/posts/%s/post.toml"
                    .formatted(offsetSeconds, name)));
      }

      for (int index = 0; index < POST_NAMES.size(); index++) {
        int port = portsByRecordedPort.get(FIRST_HTTP_PORT + index);
        waitUntil(() -> assertNewGeneration(readTracks(port), expected));
      }
    }
  }

  private static void assertNewGeneration(
      Map<String, ObjectNode> actual, Map<String, ObjectNode> expected) {
    assertThat(actual.keySet()).isEqualTo(expected.keySet());
    expected.forEach(
        (trackId, expectedTrack) -> {
          ObjectNode track = actual.get(trackId);
          assertThat(track.path("version").asLong())
              .isGreaterThan(expectedTrack.path("version").asLong());
          JsonNode values = track.deepCopy().retain(STORED_FIELDS);
          assertThat(values).isEqualTo(expectedTrack.deepCopy().retain(STORED_FIELDS));
          assertThat(track.properties())
              .containsAll(expectedTrack.deepCopy().remove(CHANGING_FIELDS).properties());
        });
  }

  private Map<Integer, Integer> replacePorts(InstalledArchive archive) throws IOException {
    Map<Integer, Integer> portsByRecordedPort = new HashMap<>();
    for (int firstPort : FIRST_PORTS) {
      for (int index = 0; index < POST_NAMES.size(); index++) {
        portsByRecordedPort.put(firstPort + index, archive.allocatePort());
      }
    }
    for (String name : POST_NAMES) {
      for (String fileName : List.of("post.toml", "cluster.toml")) {
        Path file = directory.resolve("brigade/posts/" + name + "/" + fileName);
        String text = Files.readString(file);
        for (Map.Entry<Integer, Integer> ports : portsByRecordedPort.entrySet()) {
          text = text.replace(":" + ports.getKey() + '"', ":" + ports.getValue() + '"');
        }
        Files.writeString(file, text);
      }
    }
    return portsByRecordedPort;
  }

  private Map<String, ObjectNode> readTracks(int port) throws IOException, InterruptedException {
    String token = Files.readString(directory.resolve("brigade/clients/operator.token")).strip();
    HttpResponse<String> response =
        httpClient.send(
            HttpRequest.newBuilder(URI.create("http://" + HOST + ":" + port + "/v1/tracks"))
                .header("Authorization", "Bearer " + token)
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return parseTracks(response.body());
  }

  private static Map<String, ObjectNode> parseTracks(String ndjson) throws IOException {
    Map<String, ObjectNode> tracksById = new TreeMap<>();
    ObjectMapper mapper = new ObjectMapper();
    for (String line : ndjson.lines().toList()) {
      ObjectNode track = mapper.readValue(line, ObjectNode.class);
      tracksById.put(track.path("track_id").asText(), track);
    }
    return tracksById;
  }
}
