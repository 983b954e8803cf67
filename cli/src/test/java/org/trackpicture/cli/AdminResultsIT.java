package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.cli.InstalledArchive.Outcome;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.config.ClusterFile;

/** An administrator's command exits with 0 exactly if it has done its work. */
class AdminResultsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private InstalledArchive archive;

  @BeforeEach
  void unpackArchive() throws Exception {
    archive = new InstalledArchive(directory);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    archive.close();
  }

  @Test
  void firstPostIsRetiredThroughAnotherPost() throws Exception {
    new InstalledCluster(archive, directory, Map.of());
    archive.runSuccessfully("admin revoke token viewer");
    assertFailure("admin issue-token viewer --role viewer", "is revoked");
    assertFailure("admin retire-post kestrel --post kestrel", "for itself");
    archive.runSuccessfully("admin retire-post kestrel");
    assertThat(directory.resolve("brigade/posts/osprey/cluster.toml"))
        .content()
        .contains("retired = true");
    waitUntil(
        () ->
            archive.runSuccessfully(
                "admin add-post harrier --host 127.0.0.1 --non-voter --peer-port "
                    + archive.allocatePort()));
    assertThat(directory.resolve("brigade/posts/harrier/post.toml"))
        .content()
        .as("the default port after those of two members")
        .contains(":8445");
  }

  @Test
  void commandsFailAtAPostThatIsNotCurrent() throws Exception {
    InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
    cluster.killPost("osprey");
    cluster.killPost("merlin");
    waitUntil(() -> assertThat(archive.runSuccessfully("status")).startsWith("kestrel is cut_off"));
    for (String command :
        List.of("drop-source radar", "update-bundles", "force-recover --dry-run")) {
      assertFailure("admin " + command, "kestrel is cut_off");
    }
  }

  @Test
  void mistakenForcedRosterIsUndone() throws Exception {
    InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
    String majorityPids =
        cluster.postsByName.get("kestrel").pid() + " " + cluster.postsByName.get("osprey").pid();
    archive.awaitOutcome(archive.startProcess(List.of("sh", "-c", "kill -STOP " + majorityPids)));
    waitUntil(() -> archive.runSuccessfully("admin force-roster kestrel osprey --post merlin"));
    archive.awaitOutcome(archive.startProcess(List.of("sh", "-c", "kill -CONT " + majorityPids)));
    Files.copy(directory.resolve("brigade/ca.pem"), directory.resolve("remote-ca.pem"));
    String remoteStatus =
        "status --ca-file remote-ca.pem --token-file brigade/clients/viewer.token --url "
            + cluster.getUrl("kestrel");
    waitUntil(() -> assertThat(archive.runSuccessfully(remoteStatus)).contains("ALARM retired"));
    cluster.killPost("merlin");
    assertFailure("status --post kestrel", "revoked");

    archive.runSuccessfully("admin update-bundles --undo-force-roster kestrel,osprey");

    waitUntil(() -> archive.runSuccessfully("admin retire-post merlin"));
    assertThat(
            ClusterFile.loadFile(directory.resolve("brigade/posts/osprey/cluster.toml"))
                .roster()
                .posts())
        .extracting(RosterPost::retired)
        .containsExactly(false, false, true);
    cluster.killPost("osprey");
    cluster.startPost("osprey");
    waitUntil(
        () ->
            assertThat(archive.runSuccessfully("status --post osprey"))
                .startsWith("osprey is connected"));
    assertFailure("admin update-bundles --undo-force-roster kestrel", "no forced roster");
  }

  @ParameterizedTest
  @ValueSource(strings = {"post.key", "transport.key"})
  void checkRefusesAnotherPostsKey(String fileName) throws Exception {
    archive.runSuccessfully("init --dir brigade --post kestrel --post osprey");
    Files.copy(
        directory.resolve("brigade/posts/osprey/" + fileName),
        directory.resolve("brigade/posts/kestrel/" + fileName),
        StandardCopyOption.REPLACE_EXISTING);
    assertFailure("post --check --config brigade/posts/kestrel/post.toml", fileName);
  }

  private void assertFailure(String command, String expectedMessage) throws Exception {
    Outcome outcome = archive.runCommand(command);
    assertThat(outcome.output()).contains(expectedMessage);
    assertThat(outcome.exitStatus()).isOne();
  }
}
