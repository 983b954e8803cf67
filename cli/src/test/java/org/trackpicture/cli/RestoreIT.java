package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbooks of docs/operations.md for a restore and for {@code history_mismatch}. */
class RestoreIT {
  private static final List<String> VOTER_NAMES = List.of("kestrel", "osprey", "merlin");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void backupsWaitForTheCommandAndLaterDataIsSetAside() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      archive.runSuccessfully(
          "admin add-post harrier --non-voter --host 127.0.0.1 --peer-port %d --http-port %d --cot-port %d"
              .formatted(archive.allocatePort(), archive.allocatePort(), archive.allocatePort()));
      cluster.startPost("harrier");
      cluster.waitUntilReady();
      String firstId = getHistoryId(cluster, "kestrel");
      saveTrack(archive, "before");
      for (String name : VOTER_NAMES) {
        cluster.killPost(name);
        runShell(archive, "cp -a brigade/posts/%s/data %s.backup".formatted(name, name));
      }
      for (String name : VOTER_NAMES) {
        cluster.startPost(name);
      }
      cluster.waitUntilReady();
      saveTrack(archive, "after");
      // A clean stop stores the picture and the log's position.
      cluster.postsByName.values().forEach(Process::destroy);
      cluster.postsByName.values().forEach(process -> process.onExit().join());

      for (String name : VOTER_NAMES) {
        runShell(
            archive,
            "rm -r brigade/posts/%s/data && mv %s.backup brigade/posts/%s/data"
                .formatted(name, name, name));
        cluster.startPost(name);
      }
      waitUntil(
          () -> assertThat(archive.runSuccessfully("status")).contains("run `admin restore`"));
      assertThat(archive.runCommand("admin bootstrap").output())
          .contains("has been started before");
      assertThat(archive.runSuccessfully("admin restore")).contains("Of harrier,");
      assertThat(getHistoryId(cluster, "kestrel")).hasSize(32).isNotEqualTo(firstId);

      cluster.startPost("harrier");
      waitUntil(
          () ->
              assertThat(archive.runSuccessfully("status --post harrier"))
                  .contains("history_mismatch", "run `admin set-aside-data harrier`"));
      assertThat(getHistoryId(cluster, "harrier")).isEqualTo(firstId);
      archive.runSuccessfully("admin set-aside-data harrier");
      waitUntil(
          () ->
              assertThat(getHistoryId(cluster, "harrier"))
                  .isEqualTo(getHistoryId(cluster, "kestrel")));
      cluster.waitUntilReady();

      assertThat(archive.runSuccessfully("watch --once --post harrier"))
          .contains("before")
          .doesNotContain("after");
      assertThat(archive.runCommand("admin set-aside-data kestrel").output())
          .contains("hears no post of another history");
      try (Stream<Path> files = Files.list(directory.resolve("brigade/posts/harrier/data"))) {
        assertThat(files.filter(file -> file.getFileName().toString().startsWith("set-aside-")))
            .singleElement()
            .satisfies(setAside -> assertThat(setAside.resolve("state")).isNotEmptyDirectory());
      }
    }
  }

  private static String getHistoryId(InstalledCluster cluster, String name) throws Exception {
    return cluster.createClient(name).getStatus().path("history_id").asText();
  }

  private void saveTrack(InstalledArchive archive, String trackId) throws Exception {
    Files.writeString(
        directory.resolve("report.ndjson"),
        "{\"track_id\":\"%s\",\"observed_at\":%d,\"lat\":54,\"lon\":18}\n"
            .formatted(trackId, System.currentTimeMillis()));
    archive.runSuccessfully("feed report.ndjson");
  }

  private static void runShell(InstalledArchive archive, String script) throws Exception {
    assertThat(archive.startProcess(List.of("bash", "-c", script)).waitFor()).isZero();
  }
}
