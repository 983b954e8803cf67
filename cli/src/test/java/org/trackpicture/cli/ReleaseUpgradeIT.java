package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.createWait;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.lab.cluster.ClusterProbe;

/**
 * Upgrades a loaded cluster of each release, which it builds from the repository's history. One
 * post is off meanwhile, one is killed during its migration, and all when the id is decided.
 */
class ReleaseUpgradeIT {
  private static final List<String> POST_NAMES =
      List.of("kestrel", "osprey", "merlin", "harrier", "hobby");
  private static final List<String> UPGRADED_NAMES = POST_NAMES.subList(0, 4);
  private static final String ABSENT_NAME = "hobby";
  private static final int TRACK_COUNT = 2_000;

  /** The load reports only these tracks, so the others must come from the release's disks. */
  private static final int MOVING_TRACK_COUNT = 200;

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Saved(long version, long observedAtMillis) {}

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Integer> httpPortsByName = new HashMap<>();
  private final Map<String, Process> processesByName = new HashMap<>();
  private final Map<String, Saved> savedByTrackId = new ConcurrentHashMap<>();
  private final Set<String> resultHistoryIds = ConcurrentHashMap.newKeySet();
  private final Set<String> loweredTrackIds = ConcurrentHashMap.newKeySet();
  private int requestCount;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"574c381", "0de4f40", "85042d44"})
  void everyPostAgreesOnOneHistoryAndShowsEverySavedTrack(String commit) throws Exception {
    ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      String release = buildRelease(archive, commit);
      startRelease(archive, release);
      var loadTask =
          load.scheduleWithFixedDelay(
              () -> submitReports(MOVING_TRACK_COUNT), 0, 100, TimeUnit.MILLISECONDS);
      stopPosts(List.of(ABSENT_NAME));
      waitUntil(() -> assertShowsEverySavedTrack("kestrel"));
      stopPosts(UPGRADED_NAMES);

      startPosts(archive, "bin/trackpicture", UPGRADED_NAMES);
      Path identityFile = directory.resolve("brigade/posts/osprey/data/identity.properties");
      createWait()
          .pollInterval(Duration.ofMillis(2))
          .until(() -> Files.readString(identityFile).contains("format_version=4"));
      restartPosts(archive, List.of("osprey"));
      createWait()
          .pollInterval(Duration.ofMillis(2))
          .until(() -> archive.readOutput(processesByName.get("kestrel")).contains(", history "));
      restartPosts(archive, UPGRADED_NAMES);

      for (String name : UPGRADED_NAMES) {
        waitUntil(() -> assertShowsEverySavedTrack(name));
      }
      startPosts(archive, "bin/trackpicture", List.of(ABSENT_NAME));
      waitUntil(() -> assertShowsEverySavedTrack(ABSENT_NAME));
      waitUntil(() -> assertThat(resultHistoryIds).isNotEmpty());
      Set<String> historyIds = new HashSet<>(resultHistoryIds);
      for (String name : POST_NAMES) {
        historyIds.add(getStatus(name).path("history_id").asText());
      }
      assertThat(historyIds).singleElement().asString().matches("[0-9a-f]{32}");
      assertThat(loweredTrackIds).isEmpty();
      assertThat(loadTask.isDone()).as("the load has failed").isFalse();
    } finally {
      load.shutdownNow();
    }
  }

  /** Returns the release's launcher. The build stays in {@code target} for later runs. */
  private static String buildRelease(InstalledArchive archive, String commit) throws Exception {
    String repository = Path.of("..").toRealPath().toString();
    Path target = Path.of("target/releases", commit).toAbsolutePath();
    Process lookup =
        archive.startProcess(List.of("git", "-C", repository, "cat-file", "-e", commit));
    InstalledArchive.skipUnless(lookup.waitFor() == 0, "the repository's history lacks " + commit);
    if (!Files.exists(target.resolve("bin/trackpicture"))) {
      String script =
          "mkdir -p \"$2/source\" && git -C \"$0\" archive \"$1\" | tar -x -C \"$2/source\" && cd \"$2/source\""
              + " && mvn -B -ntp -q -pl cli -am package -DskipTests"
              + " && tar -xzf cli/target/trackpicture-*.tar.gz -C .. --strip-components=1 && rm -r ../source";
      Process build =
          archive.startProcess(
              List.of("bash", "-c", script, repository, commit, target.toString()));
      assertThat(build.waitFor()).as(archive.readOutput(build)).isZero();
    }
    return target.resolve("bin/trackpicture").toString();
  }

  private void startRelease(InstalledArchive archive, String release) throws Exception {
    StringBuilder roster = new StringBuilder("tls = false\n");
    for (String name : POST_NAMES) {
      httpPortsByName.put(name, archive.allocatePort());
      roster.append(
          "[[post]]\nname = '%s'\nhost = '127.0.0.1'\nlink_kbps = 1000000\npeer_port = %d\nhttp_port = %d\ncot_port = %d\n"
              .formatted(
                  name, archive.allocatePort(), httpPortsByName.get(name), archive.allocatePort()));
    }
    Files.writeString(directory.resolve("roster.toml"), roster);
    Process init =
        archive.startProcess(
            List.of(release, "init", "--dir", "brigade", "--roster", "roster.toml"));
    assertThat(init.waitFor()).as(archive.readOutput(init)).isZero();
    startPosts(archive, release, POST_NAMES);
    for (String name : POST_NAMES) {
      waitUntil(() -> assertThat(ClusterProbe.isReady(getStatus(name))).isTrue());
    }
    waitUntil(
        () -> {
          submitReports(TRACK_COUNT);
          assertThat(savedByTrackId).hasSize(TRACK_COUNT);
        });
  }

  private void startPosts(InstalledArchive archive, String launcher, List<String> names)
      throws IOException {
    for (String name : names) {
      String configFile = "brigade/posts/" + name + "/post.toml";
      processesByName.put(
          name,
          archive.startProcess(
              List.of(directory.resolve(launcher).toString(), "post", "--config", configFile)));
    }
  }

  private void stopPosts(List<String> names) throws InterruptedException {
    names.forEach(name -> processesByName.get(name).destroy());
    for (String name : names) {
      assertThat(processesByName.get(name).waitFor(60, TimeUnit.SECONDS)).isTrue();
    }
  }

  private void restartPosts(InstalledArchive archive, List<String> names) throws IOException {
    names.forEach(name -> processesByName.get(name).destroyForcibly());
    names.forEach(name -> processesByName.get(name).onExit().join());
    startPosts(archive, "bin/trackpicture", names);
  }

  private static String getTrackId(int index) {
    return (index % 6 == 5 ? "icao:" : POST_NAMES.get(index % 6) + "/") + index;
  }

  private void submitReports(int trackCount) {
    // Every release stores whole seconds unchanged.
    long observedAtMillis = System.currentTimeMillis() / 1_000 * 1_000;
    String body =
        IntStream.range(0, trackCount)
            .mapToObj(
                index ->
                    "{\"track_id\":\"%s\",\"observed_at\":%d,\"lat\":54,\"lon\":18,\"label\":\"T%d\"}\n"
                        .formatted(getTrackId(index), observedAtMillis, index))
            .collect(Collectors.joining());
    try {
      HttpRequest.Builder request =
          createRequest(POST_NAMES.get(requestCount++ % POST_NAMES.size()), "/v1/reports")
              .header("Content-Type", "application/x-ndjson")
              .POST(HttpRequest.BodyPublishers.ofString(body));
      for (JsonNode result : sendRequest(request)) {
        if (result.path("status").asText().equals("saved")) {
          recordResult(result, observedAtMillis);
        }
      }
    } catch (IOException stoppedPost) {
      // The next request goes to the next post.
    }
  }

  private void recordResult(JsonNode result, long observedAtMillis) {
    String trackId = result.path("track_id").asText();
    Saved saved = new Saved(result.path("version").asLong(), observedAtMillis);
    Saved previous = savedByTrackId.put(trackId, saved);
    if (previous != null && previous.version() > saved.version()) {
      loweredTrackIds.add(trackId);
    }
    if (result.has("history_id")) {
      resultHistoryIds.add(result.path("history_id").asText());
    }
  }

  private void assertShowsEverySavedTrack(String name) throws IOException {
    assertThat(ClusterProbe.isReady(getStatus(name))).as("%s is ready", name).isTrue();
    Map<String, Saved> expected = Map.copyOf(savedByTrackId);
    List<JsonNode> tracks = sendRequest(createRequest(name, "/v1/tracks"));
    assertThat(tracks.size()).isEqualTo(TRACK_COUNT);
    for (JsonNode track : tracks) {
      String trackId = track.path("track_id").asText();
      assertThat(track.path("version").asLong())
          .isGreaterThanOrEqualTo(expected.get(trackId).version());
      assertThat(track.path("observed_at").asLong())
          .isGreaterThanOrEqualTo(expected.get(trackId).observedAtMillis());
      assertThat(track.path("label").asText()).isEqualTo("T" + trackId.replaceAll(".*[/:]", ""));
    }
  }

  private JsonNode getStatus(String name) throws IOException {
    return sendRequest(createRequest(name, "/v1/status")).get(0);
  }

  private HttpRequest.Builder createRequest(String name, String path) throws IOException {
    String token = Files.readString(directory.resolve("brigade/clients/operator.token")).strip();
    return HttpRequest.newBuilder(
            URI.create("http://127.0.0.1:" + httpPortsByName.get(name) + path))
        .header("Authorization", "Bearer " + token)
        .timeout(Duration.ofSeconds(10));
  }

  private List<JsonNode> sendRequest(HttpRequest.Builder request) throws IOException {
    try {
      HttpResponse<String> response =
          httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IOException("status " + response.statusCode() + ": " + response.body());
      }
      return MAPPER
          .readerFor(JsonNode.class)
          .<JsonNode>readValues(response.body())
          .readAll(new ArrayList<>());
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException(exception);
    }
  }
}
