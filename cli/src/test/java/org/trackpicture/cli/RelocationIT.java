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
import org.trackpicture.client.TrackPictureClient;

/** Moves real posts to other ports, as docs/operations.md describes for other addresses. */
class RelocationIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void postsBundlesAndUrlsFollowRelocations() throws Exception {
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      InstalledCluster cluster = new InstalledCluster(archive, directory, Map.of());

      // All move at once, so that none knows a current address.
      for (String name : List.of("kestrel", "osprey", "merlin")) {
        cluster.killPost(name);
      }
      changeAddress(archive, "kestrel", "peer_bind_address");
      String ospreyAddress = changeAddress(archive, "osprey", "peer_bind_address");
      String merlinAddress = changeAddress(archive, "merlin", "peer_bind_address");
      for (String name : List.of("kestrel", "osprey", "merlin")) {
        cluster.startPost(name);
      }
      TrackPictureClient kestrel = cluster.createClient("kestrel");
      waitUntil(
          () -> assertThat(kestrel.getStatus().path("state").asText()).isEqualTo("recovering"));
      assertThat(
              archive.runSuccessfully(
                  "admin set-address osprey " + ospreyAddress + " --post kestrel"))
          .contains("the roster is unchanged");
      archive.runSuccessfully("admin set-address merlin " + merlinAddress + " --post kestrel");
      cluster.waitUntilReady();

      // The added post has only its bundle, and no post is at its roster address.
      archive.runSuccessfully(
          "admin add-post harrier --host 127.0.0.1 --cot-port 0 --peer-port %d --http-port %d"
              .formatted(archive.allocatePort(), archive.allocatePort()));
      String harrierUrl = "https://" + changeAddress(archive, "harrier", "http_address");
      String harrierAddress = changeAddress(archive, "harrier", "peer_bind_address");
      cluster.startPost("harrier");
      waitUntil(
          () ->
              assertThat(kestrel.getStatus().path("posts").findValuesAsText("url"))
                  .contains(harrierUrl));
      waitUntil(
          () ->
              assertThat(kestrel.getStatus().path("posts"))
                  .allMatch(post -> post.path("ready").asBoolean()));
      archive.runSuccessfully("admin update-bundles --post kestrel");
      assertThat(cluster.getUrl("harrier")).hasToString(harrierUrl);
      assertThat(directory.resolve("brigade/posts/merlin/cluster.toml"))
          .content()
          .contains(harrierAddress);

      assertThat(archive.runSuccessfully("admin set-address harrier " + harrierAddress))
          .contains("every post");
      assertThat(kestrel.getStatus().path("posts").findValuesAsText("build"))
          .containsOnly(archive.runSuccessfully("--version").replace("trackpicture", "").strip());
    }
  }

  /** Sets {@code key} in the post's configuration to a new address, and returns that. */
  private String changeAddress(InstalledArchive archive, String postName, String key)
      throws IOException {
    String address = "127.0.0.1:" + archive.allocatePort();
    Path file = directory.resolve("brigade/posts/" + postName + "/post.toml");
    Files.writeString(
        file, Files.readString(file).replaceFirst(key + " = .*", key + " = '" + address + "'"));
    return address;
  }
}
