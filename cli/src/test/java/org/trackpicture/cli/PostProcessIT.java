package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.client.TrackPictureClient;

/** Faults of a real post's process and machine. */
class PostProcessIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void revocationOutlastsDataDirectoryWithoutAnyPeer() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      Path bundle = directory.resolve("brigade/posts/kestrel");
      String installedRoster = Files.readString(bundle.resolve("cluster.toml"));
      archive.runSuccessfully("admin revoke token operator --post kestrel");
      cluster.killPost("osprey");
      cluster.killPost("merlin");
      Process kestrel = cluster.postsByName.get("kestrel");
      kestrel.destroy();
      archive.awaitOutcome(kestrel);
      Files.writeString(bundle.resolve("cluster.toml"), installedRoster);
      Files.move(bundle.resolve("data"), directory.resolve("removed-data"));

      cluster.startPost("kestrel");

      TrackPictureClient client = cluster.createClient("kestrel");
      waitUntil(
          () -> assertThatThrownBy(client::getStatus).hasMessageContaining("unknown or revoked"));
    }
  }

  @Test
  void revocationOutlastsADiskThatCanCreateNoFile() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      Path bundle = directory.resolve("brigade/posts/kestrel");
      String installedRoster = Files.readString(bundle.resolve("cluster.toml"));
      // As on a full disk, no temporary file can be written, and the log lacks the decision.
      Files.createDirectory(bundle.resolve("kestrel.roster.tmp"));
      Files.createDirectory(bundle.resolve("data/kestrel.roster.tmp"));
      archive.runSuccessfully("admin revoke token operator --post kestrel");
      cluster.killPost("osprey");
      cluster.killPost("merlin");
      Process kestrel = cluster.postsByName.get("kestrel");
      kestrel.destroy();
      archive.awaitOutcome(kestrel);
      Files.writeString(bundle.resolve("cluster.toml"), installedRoster);
      Files.move(bundle.resolve("data/state"), directory.resolve("removed-state"));

      cluster.startPost("kestrel");

      TrackPictureClient client = cluster.createClient("kestrel");
      waitUntil(
          () -> assertThatThrownBy(client::getStatus).hasMessageContaining("unknown or revoked"));
    }
  }

  @Test
  void postThatMissedARevocationTakesItFromTheAdministrator() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      Path rosterFile = directory.resolve("brigade/posts/merlin/cluster.toml");
      String installedRoster = Files.readString(rosterFile);
      cluster.killPost("merlin");
      waitUntil(() -> archive.runSuccessfully("admin revoke token operator --post kestrel"));
      cluster.killPost("kestrel");
      cluster.killPost("osprey");
      Files.writeString(rosterFile, installedRoster);
      cluster.startPost("merlin");
      waitUntil(() -> archive.runSuccessfully("status --post merlin"));
      archive.runSuccessfully("status --post merlin --token-file brigade/clients/operator.token");

      assertThat(archive.runSuccessfully("admin revoke token operator --post merlin"))
          .contains("operator is revoked at this post and at every post that it reaches");

      assertTokenIsRefused(archive, "merlin", "operator");
      cluster.killPost("merlin");
      cluster.startPost("merlin");
      waitUntil(() -> archive.runSuccessfully("status --post merlin"));
      assertTokenIsRefused(archive, "merlin", "operator");
    }
  }

  private static void assertTokenIsRefused(
      InstalledArchive archive, String postName, String tokenName) throws Exception {
    assertThat(
            archive
                .runCommand(
                    "status --post %s --token-file brigade/clients/%s.token"
                        .formatted(postName, tokenName))
                .output())
        .as("the answer of %s to the revoked token %s", postName, tokenName)
        .contains("unknown or revoked");
  }

  @Test
  void postThatMissedAnAdditionLearnsTheRosterFromTheAddedPost() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      Path rosterFile = directory.resolve("brigade/posts/merlin/cluster.toml");
      String installedRoster = Files.readString(rosterFile);
      cluster.killPost("merlin");
      String addition =
          "admin add-post harrier --non-voter --host 127.0.0.1 --peer-port %d --http-port %d --cot-port 0 --post kestrel"
              .formatted(archive.allocatePort(), archive.allocatePort());
      waitUntil(() -> archive.runSuccessfully(addition));
      waitUntil(() -> archive.runSuccessfully("admin revoke token operator --post kestrel"));
      cluster.killPost("kestrel");
      cluster.killPost("osprey");
      Files.writeString(rosterFile, installedRoster);

      cluster.startPost("merlin");
      cluster.startPost("harrier");

      TrackPictureClient client = cluster.createClient("merlin");
      waitUntil(
          () -> assertThatThrownBy(client::getStatus).hasMessageContaining("unknown or revoked"));
      assertThat(archive.runSuccessfully("status --post merlin")).contains("harrier");
    }
  }

  @Test
  void misspelledJvmOptionIsRefused() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledArchive.Outcome outcome =
          archive.awaitOutcome(
              archive.startProcess(
                  List.of(
                      "env",
                      "TRACKPICTURE_JAVA_OPTS=-XX:MaxHeapSze=8g",
                      "bin/trackpicture",
                      "post",
                      "--help")));

      assertThat(outcome.output()).contains("MaxHeapSze");
      assertThat(outcome.exitStatus()).isEqualTo(2);
    }
  }

  @Test
  void startThatFailsWithAnUncheckedErrorExitsWithStatusOne() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      Files.writeString(
          directory.resolve("roster.toml"),
          "[[post]]\nname = 'kestrel'\nhost = '127.0.0.1'\npeer_port = %d\nhttp_port = %d\n"
                  .formatted(archive.allocatePort(), archive.allocatePort())
              + "[[post]]\nname = 'osprey'\nhost = '127.0.0.1'\npeer_port = %d\nhttp_port = %d\n"
                  .formatted(archive.allocatePort(), archive.allocatePort()));
      archive.runSuccessfully("init --dir brigade --roster roster.toml");
      // A damaged copy of the revocations is ignored, and does not end the start.
      Files.writeString(directory.resolve("brigade/posts/kestrel/kestrel.revocations"), "null");

      InstalledArchive.Outcome outcome =
          archive.awaitOutcome(
              archive.startProcess(
                  List.of(
                      "env",
                      "TRACKPICTURE_JAVA_OPTS=-Djava.nio.channels.spi.SelectorProvider=Missing",
                      "bin/trackpicture",
                      "post",
                      "--config",
                      "brigade/posts/kestrel/post.toml")));

      assertThat(outcome.output()).contains("internal error", "Missing");
      assertThat(outcome.exitStatus()).isEqualTo(1);
    }
  }

  @Test
  void postIgnoresSighup() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());
      Process kestrel = cluster.postsByName.get("kestrel");

      archive.awaitOutcome(
          archive.startProcess(List.of("bash", "-c", "kill -HUP " + kestrel.pid())));

      assertThat(kestrel.waitFor(2, TimeUnit.SECONDS)).isFalse();
      assertThat(archive.readOutput(kestrel)).doesNotContain("shutting down");
    }
  }
}
