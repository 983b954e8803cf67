package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands of docs/operations.md as they are written there, on real posts. */
@Execution(ExecutionMode.CONCURRENT)
class RunbookIT {
  private static final List<String> POST_NAMES = List.of("kestrel", "osprey", "merlin");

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

  /** {@link InstalledCluster} makes the first boot. The installation needs root and systemd. */
  @Test
  void everySectionWithACommandIsCovered() throws IOException {
    Map<String, List<String>> commandsByHeading = Runbook.readCommands();
    assertThat(commandsByHeading.get("First boot"))
        .containsExactly("admin bootstrap --cluster brigade");
    assertThat(commandsByHeading.get("federate_lost")).containsExactly("admin federate");
    assertThat(commandsByHeading.get("protocol_mismatch"))
        .containsExactly("admin set-aside-data NAME");
    assertThat(commandsByHeading)
        .containsOnlyKeys(
            "Install",
            "First boot",
            "Administration",
            "Stop and relocate",
            "Upgrade",
            "Back up and restore",
            "Restore a cluster",
            "Recover from a lost majority",
            "Runbook",
            "recovering",
            "pair_unreachable",
            "retired",
            "certificate_expiring",
            "protocol_mismatch",
            "source_throttled",
            "history_mismatch",
            "federate_lost",
            "bearer_silent");
  }

  @Test
  void routineCommandsKeepThePicture() throws Exception {
    startCluster();
    try (Runbook runbook = new Runbook(archive, "Upgrade")) {
      runbook.runCommand();
      runbook.runCommand();
    }
    try (Runbook runbook = new Runbook(archive, "bearer_silent")) {
      runbook.runCommand();
    }
    try (Runbook runbook = new Runbook(archive, "source_throttled")) {
      archive.runSuccessfully(
          writeReport("clutter") + " --token-file brigade/clients/sensor.token");
      waitUntilShown("clutter", POST_NAMES);
      runbook.runUntilOutputContains("still shows 0", "sensor");
    }
    try (Runbook runbook = new Runbook(archive, "certificate_expiring")) {
      runbook.runCommand("osprey");
    }
    try (Runbook runbook = new Runbook(archive, "Stop and relocate")) {
      runbook.runCommand("osprey");
      stopPost("osprey");
      runbook.runCommand("osprey", "osprey.invalid");
      cluster.startPost("osprey");
      cluster.waitUntilReady();
      runbook.runCommand();
      runbook.runCommand("osprey", readAddress("osprey"));
      cluster.killPost("merlin");
      runbook.runUntilOutputContains("current roster");
      removeData("merlin");
      cluster.startPost("merlin");
      cluster.waitUntilReady();
    }
    try (Runbook runbook = new Runbook(archive, "Back up and restore")) {
      runShell("mkdir recovered && cp -a brigade/authority recovered/");
      runbook.runCommand("recovered");
      archive.runSuccessfully("status --cluster recovered");
    }
    try (Runbook runbook = new Runbook(archive, "Administration")) {
      runbook.runCommand();
      runbook.runCommand();
      runbook.runCommand();
      // The posts would send to the manual's example address.
      archive.runSuccessfully(
          runbook.takeCommand().replace("192.0.2.4", "127.0.0.1") + formatPortOptions());
      cluster.startPost("harrier");
      cluster.waitUntilReady();
      runbook.runCommand();
    }
    assertSaves(List.of("kestrel", "osprey", "harrier"));
    assertThat(archive.runSuccessfully("watch --once")).doesNotContain("clutter");
  }

  @Test
  void survivorOfALostMajorityContinues() throws Exception {
    startCluster();
    cluster.killPost("kestrel");
    cluster.killPost("osprey");
    try (Runbook runbook = new Runbook(archive, "recovering")) {
      runbook.runUntilOutputContains("unreachable", "merlin");
    }
    try (Runbook runbook = new Runbook(archive, "Recover from a lost majority")) {
      runbook.runUntilOutputContains("kestrel, osprey", "merlin");
      runbook.runCommand("kestrel osprey", "merlin");
    }
    addPost("harrier", "");
    assertSaves(List.of("merlin", "harrier"));
  }

  @Test
  void shardOfADestroyedGroupIsRecovered() throws Exception {
    startCluster();
    List<String> lostNames = List.of("harrier", "falcon");
    for (String name : lostNames) {
      addPost(name, " --non-voter");
    }
    for (String name : POST_NAMES) {
      archive.runSuccessfully("admin drain-post " + name);
    }
    signalPosts("KILL", lostNames);
    for (String name : POST_NAMES) {
      archive.runSuccessfully("admin drain-post --cancel " + name);
    }
    try (Runbook runbook = new Runbook(archive, "pair_unreachable")) {
      runbook.runUntilOutputContains("harrier");
      runbook.runCommand();
      runbook.runCommand("harrier");
    }
    assertSaves(POST_NAMES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mistakenForcedRosterIsUndone(boolean areBothForced) throws Exception {
    startCluster();
    if (areBothForced) {
      addPost("harrier", "");
      cluster.waitUntilReady();
    }
    List<String> forcedNames = areBothForced ? List.of("kestrel", "harrier") : List.of("kestrel");
    List<String> fencedNames = List.of("osprey", "merlin");
    signalPosts("STOP", fencedNames);
    forceRosterElsewhere("kestrel");
    if (areBothForced) {
      signalPosts("KILL", fencedNames);
      signalPosts("STOP", forcedNames);
      for (String name : fencedNames) {
        cluster.postsByName.get(name).waitFor();
        cluster.startPost(name);
      }
      forceRosterElsewhere("osprey");
    }
    signalPosts("CONT", areBothForced ? forcedNames : fencedNames);

    try (Runbook runbook = new Runbook(archive, "retired")) {
      runbook.runUntilOutputContains("current roster", "kestrel");
      runbook.runCommand("osprey,merlin");
      for (String name : forcedNames) {
        assertThat(archive.awaitOutcome(cluster.postsByName.get(name)).exitStatus()).isEqualTo(4);
      }
      runbook.runUntilOutputContains("2 voters", "kestrel");
      assertThat(archive.runCommand(runbook.takeCommand()).output())
          .containsAnyOf("have new owners", "every shard has a live owner");
    }
    assertSaves(fencedNames);
  }

  @Test
  void mistakenBootstrapIsReplacedByARestore() throws Exception {
    startCluster();
    archive.runSuccessfully("admin revoke token viewer");
    reinstallPosts(InstalledCluster.FIRST_ROSTER_NAME);
    assertThat(archive.runCommand("admin bootstrap").output()).contains("has been started before");
    archive.runSuccessfully("admin bootstrap" + formatRemoteOptions("kestrel"));
    assertThat(archive.runCommand("admin update-bundles").output()).contains("history_mismatch");

    reinstallPosts("brigade/cluster.toml");
    try (Runbook runbook = new Runbook(archive, "history_mismatch")) {
      // RestoreIT runs it at a post that has missed a restore.
      assertThat(runbook.takeCommand("harrier")).isEqualTo("admin set-aside-data harrier");
      runbook.runUntilOutputContains("Every shard has an owner", "osprey");
    }
    archive.runSuccessfully(writeReport("first"));
    try (Runbook runbook = new Runbook(archive, "Restore a cluster")) {
      assertThat(runbook.runCommand()).contains("kestrel, osprey, merlin");
      runbook.runCommand();
    }
    assertSaves(POST_NAMES);
    assertThat(archive.runCommand("status --token-file brigade/clients/viewer.token").output())
        .contains("revoked");
  }

  private void startCluster() throws Exception {
    cluster = new InstalledCluster(archive, directory, Map.of());
    archive.runSuccessfully(writeReport("first"));
    waitUntilShown("first", POST_NAMES);
  }

  /** Checks that a report is saved, and that {@code postNames} show it and the first one. */
  private void assertSaves(List<String> postNames) throws Exception {
    waitUntil(() -> archive.runSuccessfully(writeReport("last") + " --post " + postNames.get(0)));
    waitUntilShown("last", postNames);
    waitUntilShown("first", postNames);
  }

  private void waitUntilShown(String trackId, List<String> postNames) {
    for (String name : postNames) {
      waitUntil(() -> assertThat(cluster.createClient(name).findTrack(trackId)).isPresent());
    }
  }

  /** Returns the command that submits the report. */
  private String writeReport(String trackId) throws IOException {
    Files.writeString(
        directory.resolve("report.ndjson"),
        "{\"track_id\":\"%s\",\"observed_at\":%d,\"lat\":54,\"lon\":18,\"valid_s\":900}\n"
            .formatted(trackId, System.currentTimeMillis()));
    return "feed report.ndjson";
  }

  private void addPost(String name, String options) throws Exception {
    archive.runSuccessfully(
        "admin add-post " + name + " --host 127.0.0.1" + formatPortOptions() + options);
    cluster.startPost(name);
  }

  private String formatPortOptions() throws IOException {
    return " --link-kbps 1000000 --cot-port 0 --peer-port %d --http-port %d"
        .formatted(archive.allocatePort(), archive.allocatePort());
  }

  /** Returns the options of an administrator's machine without the directory of {@code init}. */
  private String formatRemoteOptions(String postName) throws Exception {
    String copyName = "machine-" + postName;
    runShell(
        "mkdir -p %s && cp brigade/ca.pem brigade/cluster.toml %s/".formatted(copyName, copyName));
    return " --cluster %s --post %s --token-file brigade/clients/administrator.token"
        .formatted(copyName, postName);
  }

  private void forceRosterElsewhere(String postName) throws Exception {
    String command = "admin force-roster" + formatRemoteOptions(postName);
    waitUntil(() -> archive.runSuccessfully(command));
  }

  private String readAddress(String postName) throws IOException {
    return cluster
        .createClient("kestrel")
        .getStatus()
        .path("posts")
        .valueStream()
        .filter(post -> post.path("name").asText().equals(postName))
        .map(post -> post.path("address").asText())
        .findFirst()
        .orElseThrow();
  }

  /** Starts every post without data, with the roster of {@code rosterFile}. */
  private void reinstallPosts(String rosterFile) throws Exception {
    for (String name : POST_NAMES) {
      cluster.killPost(name);
    }
    for (String name : POST_NAMES) {
      removeData(name);
      runShell("cp %s brigade/posts/%s/cluster.toml".formatted(rosterFile, name));
      cluster.startPost(name);
    }
  }

  private void removeData(String name) throws Exception {
    runShell("cd brigade/posts/%s && rm -rf data %s.*".formatted(name, name));
  }

  private void stopPost(String name) throws InterruptedException {
    cluster.postsByName.get(name).destroy();
    cluster.postsByName.get(name).waitFor();
  }

  private void signalPosts(String signal, List<String> postNames) throws Exception {
    runShell(
        postNames.stream()
            .map(name -> String.valueOf(cluster.postsByName.get(name).pid()))
            .collect(Collectors.joining(" ", "kill -" + signal + " ", "")));
  }

  private void runShell(String script) throws Exception {
    InstalledArchive.Outcome outcome =
        archive.awaitOutcome(archive.startProcess(List.of("bash", "-c", script)));
    assertThat(outcome.exitStatus()).as(outcome.output()).isZero();
  }
}
