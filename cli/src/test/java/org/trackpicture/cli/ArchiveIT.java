package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.cli.InstalledArchive.Outcome;
import org.trackpicture.client.Filter;
import org.trackpicture.client.Report;
import org.trackpicture.client.SubmitResult;
import org.trackpicture.client.Track;
import org.trackpicture.client.TrackPictureClient;

/** Follows docs/operations.md with the release archive and real post processes. */
class ArchiveIT {
  private static final int TRACKS_PER_PREFIX = 20;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private InstalledArchive archive;
  private InstalledCluster cluster;

  @BeforeEach
  void unpackArchive() throws Exception {
    archive = new InstalledArchive(directory);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    archive.close();
  }

  @Test
  void archiveHasOperationsFilesAndReportsErrorsInOneLine() throws Exception {
    assertThat(
            List.of(
                "LICENSE",
                "NOTICE",
                "CHANGELOG.md",
                "docs/operations.md",
                "share/systemd/trackpicture.service",
                "share/prometheus/alerts.yml"))
        .allSatisfy(name -> assertThat(directory.resolve(name)).isNotEmptyFile());
    assertThat(directory.resolve("share/completion/trackpicture.bash"))
        .content()
        .contains("drain-post");
    archive.runSuccessfully("init --dir brigade --roster share/roster.example.toml");
    archive.runSuccessfully("post --check --config brigade/posts/merlin/post.toml");
    assertThat(archive.runCommand("post --config absent.toml"))
        .isEqualTo(new Outcome(2, "trackpicture post: absent.toml: no such file or directory\n"));
  }

  @Test
  void everyRelativeLinkOfTheManualHasItsTarget() throws IOException {
    Pattern link = Pattern.compile("\\]\\((?!\\w+:|#)([^)#]+)");
    try (Stream<Path> pages = Files.list(directory.resolve("docs"))) {
      for (Path page :
          Stream.concat(Stream.of(directory.resolve("README.md")), pages)
              .filter(file -> file.toString().endsWith(".md"))
              .toList()) {
        assertThat(
                link.matcher(Files.readString(page))
                    .results()
                    .map(match -> page.resolveSibling(match.group(1))))
            .allSatisfy(target -> assertThat(target).exists());
      }
    }
  }

  @Test
  void sigtermDuringTheStartIsACleanStop() throws Exception {
    archive.runSuccessfully("init --dir brigade --post kestrel --post osprey");
    Path configFile = directory.resolve("brigade/posts/kestrel/blocking.toml");
    archive.awaitOutcome(archive.startProcess(List.of("mkfifo", configFile.toString())));
    Process post = archive.startCommand("post --config " + configFile);

    // Opening a FIFO blocks until the post opens it too, and the post then waits for its content.
    try (OutputStream unused = Files.newOutputStream(configFile)) {
      post.destroy();
      assertThat(archive.awaitOutcome(post).exitStatus()).isZero();
    }
  }

  @Test
  void expiredCertificateFailsTheCheck() throws Exception {
    archive.runSuccessfully("init --dir brigade --post kestrel --post osprey");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    for (String action :
        List.of(
            "-genkeypair -keyalg EC -dname CN=kestrel -startdate -10d -validity 5",
            "-exportcert -rfc -file brigade/posts/kestrel/post.pem")) {
      String arguments = action + " -keystore expired.p12 -storepass password";
      archive.awaitOutcome(
          archive.startProcess(
              Stream.concat(Stream.of(keytool), Stream.of(arguments.split(" "))).toList()));
    }
    Outcome outcome = archive.runCommand("post --check --config brigade/posts/kestrel/post.toml");
    assertThat(outcome.output()).contains("post.pem expired at");
    assertThat(outcome.exitStatus()).isOne();
  }

  @Test
  void savedTracksSurviveAKillACleanStopAndTheLossOfEveryProcess() throws Exception {
    startCluster();
    long observedAt = System.currentTimeMillis() / 1000 * 1000 - 10_000;
    saveTracks("osprey", observedAt);
    assertThat(archive.runCommand("post --config brigade/posts/kestrel/post.toml").output())
        .contains("is locked");

    cluster.killPost("kestrel");
    saveTracks("osprey", observedAt + 1000);
    cluster.startPost("kestrel");
    waitUntilShown("kestrel", observedAt + 1000);
    cluster.waitUntilReady();

    cluster.postsByName.get("merlin").destroy();
    Outcome cleanStop = archive.awaitOutcome(cluster.postsByName.get("merlin"));
    assertThat(cleanStop.exitStatus()).isZero();
    assertThat(cleanStop.output()).contains("the post holds no role");
    saveTracks("kestrel", observedAt + 2000);

    cluster.postsByName.values().forEach(Process::destroyForcibly);
    for (String name : List.copyOf(cluster.postsByName.keySet())) {
      cluster.killPost(name);
      cluster.startPost(name);
    }
    for (String name : cluster.postsByName.keySet()) {
      waitUntilShown(name, observedAt + 2000);
    }
  }

  @Test
  void administratorReplacesAPostAndRevokesAToken() throws Exception {
    startCluster();
    long observedAt = System.currentTimeMillis() / 1000 * 1000;
    saveTracks("kestrel", observedAt);

    archive.runSuccessfully(
        "admin add-post harrier --host 127.0.0.1 --cot-port 0 --peer-port "
            + archive.allocatePort()
            + " --http-port "
            + archive.allocatePort());
    cluster.startPost("harrier");
    waitUntilShown("harrier", observedAt);
    assertThat(archive.runSuccessfully("admin drain-post merlin")).contains("holds no role");
    archive.runSuccessfully("admin retire-post merlin");
    waitUntil(
        () ->
            assertThat(archive.runSuccessfully("status --shards"))
                .contains("harrier")
                .doesNotContain("merlin is"));
    saveTracks("harrier", observedAt + 1000);

    archive.runSuccessfully("admin issue-token visitor --role viewer");
    String statusAsVisitor = "status --post osprey --token-file brigade/clients/visitor.token";
    assertThat(archive.runSuccessfully(statusAsVisitor)).startsWith("osprey is connected");
    archive.runSuccessfully("admin revoke token visitor");
    waitUntil(() -> assertThat(archive.runCommand(statusAsVisitor).output()).contains("revoked"));
  }

  @Test
  void commandsRefuseARevokedPostThatStillRuns() throws Exception {
    startCluster();
    Files.copy(directory.resolve("brigade/ca.pem"), directory.resolve("remote-ca.pem"));
    Path bundledRoster = directory.resolve("brigade/posts/kestrel/cluster.toml");
    byte[] rosterAtCapture = Files.readAllBytes(bundledRoster);
    cluster.killPost("kestrel");
    archive.runSuccessfully("admin revoke post kestrel");
    Files.write(bundledRoster, rosterAtCapture);
    cluster.startPost("kestrel");

    String remoteStatus =
        "status --ca-file remote-ca.pem --token-file brigade/clients/viewer.token --url ";
    String otherAddress = "https://localhost:" + cluster.getUrl("kestrel").getPort();
    waitUntil(
        () ->
            assertThat(archive.runSuccessfully(remoteStatus + otherAddress))
                .contains("ALARM retired"));
    archive.runSuccessfully(remoteStatus + cluster.getUrl("osprey"));
    for (String command :
        List.of(
            remoteStatus + otherAddress, "watch --once --post kestrel", "watch --post kestrel")) {
      Outcome outcome = archive.runCommand(command);
      assertThat(outcome.output()).contains("is post kestrel, which is revoked");
      assertThat(outcome.exitStatus()).isOne();
    }
  }

  @Test
  void restartedSurvivorContinuesAfterAForcedRoster() throws Exception {
    startCluster();
    long observedAt = System.currentTimeMillis() / 1000 * 1000;
    saveTracks("kestrel", observedAt);
    cluster.killPost("kestrel");
    cluster.killPost("osprey");
    cluster.startPost("osprey");
    waitUntil(
        () ->
            assertThat(archive.runSuccessfully("admin force-roster kestrel --dry-run"))
                .contains("would fence kestrel", "may be lost"));
    assertThat(archive.runSuccessfully("admin force-roster kestrel --post osprey"))
        .contains("Every shard has an owner");
    waitUntilShown("osprey", observedAt);
    saveTracks("merlin", observedAt + 1000);
    assertThat(archive.runCommand("admin force-roster").output()).contains("a quorum of 2 voters");
    assertThat(directory.resolve("brigade/posts/osprey/data/audit.log"))
        .content()
        .contains("force-roster", "It fences kestrel");
  }

  @Test
  void demoShowsTracksSurvivesASilencedPostAndStopsEveryProcess() throws Exception {
    Process demo = archive.startCommand("demo --tracks 100 --dir demo");
    waitUntil(() -> assertThat(archive.readOutput(demo)).contains("Ctrl-C"));
    Matcher link = Pattern.compile("(http://\\S+)/#token=(\\S+)").matcher(archive.readOutput(demo));
    assertThat(link.find()).isTrue();
    TrackPictureClient client =
        TrackPictureClient.builder()
            .urls(List.of(URI.create(link.group(1))))
            .token(link.group(2))
            .build();
    waitUntil(
        () ->
            assertThat(client.getTracks(Filter.ALL)).extracting(Track::owner).contains("kestrel"));

    HttpRequest silence =
        HttpRequest.newBuilder(URI.create(link.group(1) + "/v1/demo/silence"))
            .header("Authorization", "Bearer " + link.group(2))
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    assertThat(
            HttpClient.newHttpClient()
                .send(silence, HttpResponse.BodyHandlers.discarding())
                .statusCode())
        .isEqualTo(200);
    waitUntil(
        () ->
            assertThat(client.getTracks(Filter.ALL))
                .anyMatch(
                    track ->
                        track.trackId().startsWith("kestrel/")
                            && !track.owner().equals("kestrel")));

    List<ProcessHandle> posts = demo.descendants().toList();
    assertThat(posts).hasSize(5);
    demo.destroy();
    archive.awaitOutcome(demo);
    waitUntil(() -> assertThat(posts).noneMatch(ProcessHandle::isAlive));
  }

  private void startCluster() throws Exception {
    cluster = new InstalledCluster(archive, directory, Map.of());
  }

  /** Submits tracks of every home and of the pool until none is refused or unknown. */
  private void saveTracks(String postName, long observedAt) throws IOException {
    List<Report> reports =
        Stream.of("kestrel/", "osprey/", "merlin/", "icao:")
            .flatMap(
                prefix ->
                    IntStream.range(0, TRACKS_PER_PREFIX)
                        .mapToObj(index -> new Report(prefix + index, observedAt, 54, 18)))
            .toList();
    TrackPictureClient client = cluster.createClient(postName);
    waitUntil(
        () ->
            assertThat(client.submitReports(reports))
                .extracting(SubmitResult::status)
                .isSubsetOf(SubmitResult.Status.SAVED, SubmitResult.Status.SUPERSEDED));
  }

  private void waitUntilShown(String postName, long observedAt) throws IOException {
    TrackPictureClient client = cluster.createClient(postName);
    waitUntil(
        () ->
            assertThat(client.getTracks(Filter.ALL))
                .hasSize(4 * TRACKS_PER_PREFIX)
                .extracting(Track::observedAt)
                .containsOnly(observedAt));
  }
}
