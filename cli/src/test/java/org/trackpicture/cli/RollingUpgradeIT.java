package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;
import static org.trackpicture.cli.ReleaseCluster.THIS_BUILD;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a loaded cluster of 0.4.0 one post at a time, as docs/operations.md describes. One post
 * goes back once. Its federate stays on 0.4.0.
 */
class RollingUpgradeIT {
  private static final String RELEASE = "cff2d20a";
  private static final List<String> POST_NAMES = List.of("kestrel", "osprey", "merlin", "harrier");
  private static final List<String> FEDERATE_NAMES = List.of("hobby", "falcon");
  private static final List<String> SHOWN_MEMBERS =
      List.of(
          "version", "observed_at", "lat", "lon", "affiliation", "label", "alerts", "merged_ids");

  /** By id, the affiliation, alert and aliases that every post must show from now on. */
  private final Map<String, String> expectedTracks = new TreeMap<>();

  private ReleaseCluster cluster;
  private ReleaseCluster federate;
  private int stepCount;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void everyStepKeepsDecisionsAlertsMergesOutboxEntriesHistoryAndImports() throws Exception {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      startClusters(archive);
      MixedRequests load = new MixedRequests(cluster, POST_NAMES);
      Future<?> loadTask =
          executor.scheduleWithFixedDelay(load::sendRequest, 0, 5, TimeUnit.MILLISECONDS);
      changeAndCheckTracks("kestrel");

      replaceBuildWithWaitingEntry("kestrel", THIS_BUILD);
      replaceBuild("osprey", THIS_BUILD);
      replaceBuildWithWaitingEntry("kestrel", cluster.release);
      for (String name : List.of("harrier", "kestrel", "merlin")) {
        replaceBuild(name, THIS_BUILD);
      }
      assertThat(cluster.getStatus("osprey").path("cluster_version").asInt()).isEqualTo(7);
      checkCancellationOfAnotherSource("version7", "");
      waitUntil(() -> archive.runSuccessfully("admin finalize-upgrade"));
      for (String name : POST_NAMES) {
        waitUntil(
            () -> assertThat(cluster.getStatus(name).path("cluster_version").asInt()).isEqualTo(8));
      }
      changeAndCheckTracks("merlin");
      checkCancellationOfAnotherSource("version8", "emergency");

      stopPost("osprey");
      cluster.startPosts(cluster.release, List.of("osprey"));
      InstalledArchive.Outcome refusal =
          archive.awaitOutcome(cluster.processesByName.get("osprey"));
      assertThat(refusal.exitStatus()).as(refusal.output()).isEqualTo(2);
      cluster.startPosts(THIS_BUILD, List.of("osprey"));
      changeAndCheckTracks("osprey");

      assertThat(loadTask.isDone()).as("the load has failed").isFalse();
      loadTask.cancel(false);
      assertThat(load.getSavedCount()).isGreaterThan(100);
      waitUntil(this::assertEqualPictures);
      for (String name : POST_NAMES) {
        assertNoDigestMismatch(name);
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private void startClusters(InstalledArchive archive) throws Exception {
    cluster = new ReleaseCluster(archive, directory, "brigade", RELEASE);
    federate = new ReleaseCluster(archive, directory, "south", RELEASE);
    cluster.startRelease(POST_NAMES, List.of("harrier"));
    federate.startRelease(FEDERATE_NAMES, List.of());
    cluster.runRelease("admin bootstrap --cluster brigade");
    federate.runRelease("admin bootstrap --cluster south");
    cluster.waitUntilReady(POST_NAMES);
    federate.waitUntilReady(FEDERATE_NAMES);
    cluster.runRelease("admin federate south/federation.toml --cluster brigade --all");
    federate.runRelease("admin federate brigade/federation.toml --cluster south --all");
  }

  private void replaceBuild(String name, String launcher) throws Exception {
    stopPost(name);
    cluster.startPosts(launcher, List.of(name));
    changeAndCheckTracks(name);
  }

  private void stopPost(String name) throws Exception {
    assertNoDigestMismatch(name);
    cluster.stopPosts(List.of(name));
  }

  /** The post cannot submit the entry, because its peers are paused until it has stopped. */
  private void replaceBuildWithWaitingEntry(String name, String launcher) throws Exception {
    List<String> peerNames = new ArrayList<>(POST_NAMES);
    peerNames.remove(name);
    assertNoDigestMismatch(name);
    cluster.signalPosts("STOP", peerNames);
    waitUntil(
        () -> assertThat(cluster.getStatus(name).path("state").asText()).isEqualTo("cut_off"));
    String id = "entry" + stepCount;
    cluster.sendRequest(name, "PUT", "/v1/outbox/" + id, "{" + createValues("b-a-o-tbl"));
    expectedTracks.put(id, "unknown emergency []");
    cluster.killPosts(List.of(name));
    cluster.signalPosts("CONT", peerNames);
    cluster.startPosts(launcher, List.of(name));
    changeAndCheckTracks(name);
  }

  /** Each step also changes tracks of the previous step, which another build has stored. */
  private void changeAndCheckTracks(String name) throws Exception {
    cluster.waitUntilReady(POST_NAMES);
    String prefix = "step" + stepCount + "-";
    String previous = "step" + (stepCount - 1) + "-";
    for (String id : List.of("a", "b", "c", "d")) {
      saveRequest(name, "POST", "/v1/reports", createReport(prefix + id, "a-u-G"));
      saveRequest(name, "POST", "/v1/reports", createReport(prefix + id, "b-a-o-tbl"));
    }
    saveRequest(name, "PATCH", "/v1/tracks/" + prefix + "a", "{\"affiliation\":\"hostile\"}");
    saveRequest(name, "PUT", "/v1/merges/" + prefix + "c", "{\"with\":\"" + prefix + "b\"}");
    expectedTracks.put(prefix + "a", "hostile emergency []");
    expectedTracks.put(prefix + "b", "unknown emergency [\"" + prefix + "c\"]");
    expectedTracks.put(prefix + "d", "unknown emergency []");
    if (stepCount > 0) {
      String cancellation =
          "{\"cancel\":\"emergency\",\"withdrawn_at\":" + System.currentTimeMillis() + "}";
      saveRequest(name, "PUT", "/v1/withdrawals/" + previous + "a", cancellation);
      saveRequest(name, "DELETE", "/v1/merges/" + previous + "c", "");
      saveRequest(name, "DELETE", "/v1/tracks/" + previous + "d", "");
      expectedTracks.put(previous + "a", "hostile  []");
      expectedTracks.put(previous + "b", "unknown emergency []");
      expectedTracks.put(previous + "c", "unknown emergency []");
      expectedTracks.remove(previous + "d");
    }
    federate.sendRequest("hobby", "POST", "/v1/reports", createReport(prefix + "e", "b-a-o-tbl"));
    expectedTracks.put("south:" + prefix + "e", "unknown emergency []");
    stepCount++;

    for (String postName : POST_NAMES) {
      waitUntil(() -> assertThat(describeTracks(cluster, postName)).isEqualTo(expectedTracks));
    }
    Map<String, String> exported = new TreeMap<>();
    expectedTracks.forEach(
        (id, text) ->
            exported.put(
                id.startsWith("south:") ? id.substring("south:".length()) : "brigade:" + id,
                text.replaceAll("\\[.*", "[]")));
    waitUntil(() -> assertThat(describeTracks(federate, "falcon")).isEqualTo(exported));
    waitUntil(
        () ->
            assertThat(cluster.sendRequest(name, "GET", "/v1/history/step0-a?since=0", ""))
                .anyMatch(version -> version.path("alert").asBoolean()));
  }

  /** From cluster version 8, a sensor's removal without a kind ends only its own alerts. */
  private void checkCancellationOfAnotherSource(String id, String expectedAlertKind) {
    saveRequest("osprey", "POST", "/v1/reports", createReport(id, "a-u-G"));
    saveRequest("osprey", "POST", "/v1/reports", createReport(id, "b-a-o-tbl"));
    String cancellation =
        "{\"cancel\":\"any\",\"withdrawn_at\":" + System.currentTimeMillis() + "}";
    saveRequest("sensor", "osprey", "PUT", "/v1/withdrawals/" + id, cancellation);
    // A picture that has this later amendment also has the cancellation.
    saveRequest("osprey", "PATCH", "/v1/tracks/" + id, "{\"affiliation\":\"hostile\"}");
    expectedTracks.put(id, "hostile " + expectedAlertKind + " []");
    waitUntil(() -> assertThat(describeTracks(cluster, "osprey")).isEqualTo(expectedTracks));
  }

  private void saveRequest(String name, String method, String path, String body) {
    saveRequest("operator", name, method, path, body);
  }

  /** A request whose result is unknown is repeated, and is then superseded. */
  private void saveRequest(String role, String name, String method, String path, String body) {
    waitUntil(
        () ->
            assertThat(cluster.sendRequest(role, name, method, path, body))
                .as("%s %s at %s", method, path, name)
                .singleElement()
                .matches(result -> result.path("status").asText().matches("saved|superseded")));
  }

  private static String createReport(String id, String cotType) {
    return "{\"track_id\":\"" + id + "\"," + createValues(cotType);
  }

  private static String createValues(String cotType) {
    return "\"observed_at\":%d,\"lat\":54,\"lon\":18,\"valid_s\":3600,\"cot_type\":\"%s\"}"
        .formatted(System.currentTimeMillis(), cotType);
  }

  private static Map<String, String> describeTracks(ReleaseCluster source, String name)
      throws IOException {
    Map<String, String> descriptions = new TreeMap<>();
    for (JsonNode track : source.sendRequest(name, "GET", "/v1/tracks", "")) {
      descriptions.put(
          track.path("track_id").asText(),
          String.join(
              " ",
              track.path("affiliation").asText(),
              track.at("/alerts/0/kind").asText(),
              track.has("merged_ids") ? track.path("merged_ids").toString() : "[]"));
    }
    descriptions.keySet().removeIf(id -> id.contains("mixed"));
    return descriptions;
  }

  private void assertEqualPictures() throws IOException {
    List<Map<String, List<JsonNode>>> pictures = new ArrayList<>();
    for (String name : POST_NAMES) {
      Map<String, List<JsonNode>> picture = new TreeMap<>();
      for (JsonNode track : cluster.sendRequest(name, "GET", "/v1/tracks", "")) {
        picture.put(
            track.path("track_id").asText(), SHOWN_MEMBERS.stream().map(track::path).toList());
      }
      pictures.add(picture);
    }
    assertThat(pictures).containsOnly(pictures.get(0));
  }

  private void assertNoDigestMismatch(String name) throws IOException {
    assertThat(cluster.readMetrics(name))
        .as("metrics of %s", name)
        .contains("trackpicture_picture_digest_mismatches")
        .doesNotContainPattern(
            "(?m)^trackpicture_(malformed_messages|picture_digest_mismatches)\\S* [1-9]");
  }
}
