package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ConditionFactory;
import org.awaitility.core.ThrowingRunnable;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.lab.cluster.ClusterProbe;
import org.trackpicture.server.config.ClusterFile;

/** Three posts of an installed archive on loopback, set up as docs/operations.md describes. */
final class InstalledCluster {
  /** The name of a copy of {@code cluster.toml} from before the bootstrap. */
  static final String FIRST_ROSTER_NAME = "first-cluster.toml";

  final Map<String, Process> postsByName = new LinkedHashMap<>();
  final Map<String, Integer> cotPortsByPost = new LinkedHashMap<>();

  private final InstalledArchive archive;
  private final Path clusterDirectory;

  /**
   * Returns once every post is ready. {@code extraConfigByPost} is appended to the posts' files.
   */
  InstalledCluster(InstalledArchive archive, Path directory, Map<String, String> extraConfigByPost)
      throws Exception {
    this.archive = archive;
    clusterDirectory = directory.resolve("brigade");
    StringBuilder roster = new StringBuilder("tls = true\n");
    for (String name : List.of("kestrel", "osprey", "merlin")) {
      cotPortsByPost.put(name, archive.allocatePort());
      roster.append(
          "[[post]]\nname = '%s'\nhost = '127.0.0.1'\nlink_kbps = 1000000\npeer_port = %d\nhttp_port = %d\ncot_port = %d\n"
              .formatted(
                  name, archive.allocatePort(), archive.allocatePort(), cotPortsByPost.get(name)));
    }
    Files.writeString(directory.resolve("roster.toml"), roster);
    archive.runSuccessfully("init --dir brigade --roster roster.toml");
    Files.copy(clusterDirectory.resolve("cluster.toml"), directory.resolve(FIRST_ROSTER_NAME));
    for (String name : cotPortsByPost.keySet()) {
      Files.writeString(
          clusterDirectory.resolve("posts/" + name + "/post.toml"),
          extraConfigByPost.getOrDefault(name, ""),
          StandardOpenOption.APPEND);
      startPost(name);
    }
    archive.runSuccessfully("admin bootstrap --cluster brigade");
    waitUntilReady();
  }

  static ConditionFactory createWait() {
    return await().atMost(Duration.ofSeconds(60)).ignoreExceptionsInstanceOf(IOException.class);
  }

  static void waitUntil(ThrowingRunnable assertion) {
    createWait().untilAsserted(assertion);
  }

  void startPost(String name) throws IOException {
    postsByName.put(
        name, archive.startCommand("post --config brigade/posts/" + name + "/post.toml"));
  }

  void killPost(String name) throws InterruptedException {
    postsByName.get(name).destroyForcibly().waitFor();
  }

  void waitUntilReady() throws IOException {
    for (String name : postsByName.keySet()) {
      TrackPictureClient client = createClient(name);
      waitUntil(
          () -> {
            JsonNode status = client.getStatus();
            assertThat(status.path("posts")).allMatch(post -> post.path("ready").asBoolean());
            assertThat(ClusterProbe.isReady(status)).as("%s", status).isTrue();
          });
    }
  }

  URI getUrl(String postName) {
    return URI.create(
        ClusterFile.loadFile(clusterDirectory.resolve("cluster.toml"))
            .urlsByPostName()
            .get(postName));
  }

  TrackPictureClient createClient(String postName) throws IOException {
    return createClient(List.of(getUrl(postName)));
  }

  TrackPictureClient createClient(List<URI> urls) throws IOException {
    return TrackPictureClient.builder()
        .urls(urls)
        .caFile(clusterDirectory.resolve("ca.pem"))
        .token(Files.readString(clusterDirectory.resolve("clients/operator.token")))
        .build();
  }
}
