package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.createWait;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
 * Upgrades a loaded cluster of each release whose upgrade stops all posts. One post is off
 * meanwhile, one is killed during its migration, and all when the id is decided.
 */
class ReleaseUpgradeIT {
  private static final List<String> POST_NAMES =
      List.of("kestrel", "osprey", "merlin", "harrier", "hobby");
  private static final List<String> UPGRADED_NAMES = POST_NAMES.subList(0, 4);
  private static final String ABSENT_NAME = "hobby";
  private static final int TRACK_COUNT = 2_000;

  /** The load reports only these tracks, so the others must come from the release's disks. */
  private static final int MOVING_TRACK_COUNT = 200;

  private record Saved(long version, long observedAtMillis) {}

  private final Map<String, Saved> savedByTrackId = new ConcurrentHashMap<>();
  private final Set<String> resultHistoryIds = ConcurrentHashMap.newKeySet();
  private final Set<String> loweredTrackIds = ConcurrentHashMap.newKeySet();
  private ReleaseCluster cluster;
  private int requestCount;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"574c381", "0de4f40", "85042d44"})
  void everyPostAgreesOnOneHistoryAndShowsEverySavedTrack(String commit) throws Exception {
    ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      cluster = new ReleaseCluster(archive, directory, "brigade", commit);
      cluster.startRelease(POST_NAMES, List.of());
      cluster.waitUntilReady(POST_NAMES);
      waitUntil(
          () -> {
            submitReports(TRACK_COUNT);
            assertThat(savedByTrackId).hasSize(TRACK_COUNT);
          });
      var loadTask =
          load.scheduleWithFixedDelay(
              () -> submitReports(MOVING_TRACK_COUNT), 0, 100, TimeUnit.MILLISECONDS);
      cluster.stopPosts(List.of(ABSENT_NAME));
      // A stopping post of the release hands its shards to any post that it still counts as
      // running.
      for (String name : UPGRADED_NAMES) {
        waitUntil(
            () ->
                assertThat(cluster.getStatus(name).path("posts").valueStream())
                    .filteredOn(post -> post.path("name").asText().equals(ABSENT_NAME))
                    .singleElement()
                    .matches(post -> !post.path("reachable").asBoolean(true)));
      }
      waitUntil(() -> assertShowsEverySavedTrack("kestrel"));
      cluster.stopPosts(UPGRADED_NAMES);

      cluster.startPosts(ReleaseCluster.THIS_BUILD, UPGRADED_NAMES);
      Path identityFile = directory.resolve("brigade/posts/osprey/data/identity.properties");
      createWait()
          .pollInterval(Duration.ofMillis(2))
          .until(() -> Files.readString(identityFile).contains("format_version=4"));
      restartPosts(List.of("osprey"));
      createWait()
          .pollInterval(Duration.ofMillis(2))
          .until(
              () ->
                  archive
                      .readOutput(cluster.processesByName.get("kestrel"))
                      .contains(", history "));
      restartPosts(UPGRADED_NAMES);

      for (String name : UPGRADED_NAMES) {
        waitUntil(() -> assertShowsEverySavedTrack(name));
      }
      cluster.startPosts(ReleaseCluster.THIS_BUILD, List.of(ABSENT_NAME));
      waitUntil(() -> assertShowsEverySavedTrack(ABSENT_NAME));
      waitUntil(() -> assertThat(resultHistoryIds).isNotEmpty());
      Set<String> historyIds = new HashSet<>(resultHistoryIds);
      for (String name : POST_NAMES) {
        historyIds.add(cluster.getStatus(name).path("history_id").asText());
      }
      assertThat(historyIds).singleElement().asString().matches("[0-9a-f]{32}");
      assertThat(loweredTrackIds).isEmpty();
      assertThat(loadTask.isDone()).as("the load has failed").isFalse();
    } finally {
      load.shutdownNow();
    }
  }

  private void restartPosts(List<String> names) throws IOException {
    cluster.killPosts(names);
    cluster.startPosts(ReleaseCluster.THIS_BUILD, names);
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
      String name = POST_NAMES.get(requestCount++ % POST_NAMES.size());
      for (JsonNode result : cluster.sendRequest(name, "POST", "/v1/reports", body)) {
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
    assertThat(ClusterProbe.isReady(cluster.getStatus(name))).as("%s is ready", name).isTrue();
    Map<String, Saved> expected = Map.copyOf(savedByTrackId);
    List<JsonNode> tracks = cluster.sendRequest(name, "GET", "/v1/tracks", "");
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
}
