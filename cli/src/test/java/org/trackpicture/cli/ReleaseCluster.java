package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.trackpicture.lab.cluster.ClusterProbe;

/** Posts on loopback that a release has set up, and that run either it or the installed archive. */
final class ReleaseCluster {
  static final String THIS_BUILD = "bin/trackpicture";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The release's launcher. */
  final String release;

  final Map<String, Process> processesByName = new HashMap<>();

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Integer> httpPortsByName = new HashMap<>();
  private final InstalledArchive archive;
  private final Path directory;
  private final String clusterName;

  /** Takes the installed archive as the release. */
  ReleaseCluster(InstalledArchive archive, Path directory, String clusterName) {
    this(archive, directory, clusterName, directory.resolve(THIS_BUILD));
  }

  ReleaseCluster(InstalledArchive archive, Path directory, String clusterName, String commit)
      throws Exception {
    this(archive, directory, clusterName, buildRelease(archive, commit));
  }

  private ReleaseCluster(
      InstalledArchive archive, Path directory, String clusterName, Path launcher) {
    this.archive = archive;
    this.directory = directory;
    this.clusterName = clusterName;
    release = launcher.toString();
  }

  /** Builds {@code commit} from the repository's history, and keeps it in {@code target}. */
  private static Path buildRelease(InstalledArchive archive, String commit) throws Exception {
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
    return target.resolve("bin/trackpicture");
  }

  /** Runs the release's {@code init} and starts its posts. */
  void startRelease(List<String> names, List<String> radioNames) throws Exception {
    StringBuilder roster = new StringBuilder("tls = false\n");
    for (String name : names) {
      httpPortsByName.put(name, archive.allocatePort());
      roster.append(
          "[[post]]\nname = '%s'\nhost = '127.0.0.1'\nlink_kbps = %d\npeer_port = %d\nhttp_port = %d\ncot_port = %d\n"
              .formatted(
                  name,
                  radioNames.contains(name) ? 512 : 1_000_000,
                  archive.allocatePort(),
                  httpPortsByName.get(name),
                  archive.allocatePort()));
    }
    Files.writeString(directory.resolve("roster.toml"), roster);
    runRelease("init --dir " + clusterName + " --roster roster.toml");
    startPosts(release, names);
  }

  void runRelease(String arguments) throws Exception {
    Process command =
        archive.startProcess(
            Stream.concat(Stream.of(release), Stream.of(arguments.split(" "))).toList());
    assertThat(command.waitFor()).as(archive.readOutput(command)).isZero();
  }

  void waitUntilReady(List<String> names) {
    for (String name : names) {
      waitUntil(() -> assertThat(ClusterProbe.isReady(getStatus(name))).as(name).isTrue());
    }
  }

  void startPosts(String launcher, List<String> names) throws IOException {
    for (String name : names) {
      String configFile = clusterName + "/posts/" + name + "/post.toml";
      processesByName.put(
          name,
          archive.startProcess(
              List.of(directory.resolve(launcher).toString(), "post", "--config", configFile)));
    }
  }

  void stopPosts(List<String> names) throws InterruptedException {
    names.forEach(name -> processesByName.get(name).destroy());
    for (String name : names) {
      assertThat(processesByName.get(name).waitFor(60, TimeUnit.SECONDS)).isTrue();
    }
  }

  void killPosts(List<String> names) {
    names.forEach(name -> processesByName.get(name).destroyForcibly());
    names.forEach(name -> processesByName.get(name).onExit().join());
  }

  void signalPosts(String signal, List<String> names) throws Exception {
    for (String name : names) {
      String command = "kill -" + signal + " " + processesByName.get(name).pid();
      assertThat(archive.startProcess(List.of("bash", "-c", command)).waitFor()).isZero();
    }
  }

  JsonNode getStatus(String name) throws IOException {
    return sendRequest(name, "GET", "/v1/status", "").get(0);
  }

  /** Sends as an operator, and returns the values of the answer. */
  List<JsonNode> sendRequest(String name, String method, String path, String body)
      throws IOException {
    return sendRequest("operator", name, method, path, body);
  }

  List<JsonNode> sendRequest(String role, String name, String method, String path, String body)
      throws IOException {
    return MAPPER
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(readAnswer(role, name, method, path, body))
        .readAll(new ArrayList<>());
  }

  String readMetrics(String name) throws IOException {
    return readAnswer("operator", name, "GET", "/metrics", "");
  }

  /** Throws an {@code IOException} unless the post answers with a success. */
  private String readAnswer(String role, String name, String method, String path, String body)
      throws IOException {
    String token = Files.readString(directory.resolve(clusterName + "/clients/" + role + ".token"));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + httpPortsByName.get(name) + path))
            .header("Authorization", "Bearer " + token.strip())
            .header(
                "Content-Type",
                path.equals("/v1/reports") ? "application/x-ndjson" : "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .timeout(Duration.ofSeconds(10))
            .build();
    try {
      HttpResponse<String> response =
          httpClient.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() / 100 != 2) {
        throw new IOException("status " + response.statusCode() + ": " + response.body());
      }
      return response.body();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException(exception);
    }
  }
}
