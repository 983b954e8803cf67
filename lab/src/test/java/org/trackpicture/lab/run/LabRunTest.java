package org.trackpicture.lab.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.lab.agent.Agent;
import org.trackpicture.lab.agent.AgentSettings;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.cluster.LabBuilds;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabJson;
import org.trackpicture.lab.cluster.LoopbackPorts;
import org.trackpicture.lab.cluster.Prerequisites;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.scenario.Scenario;

/** Runs real post processes. */
class LabRunTest {
  @TempDir Path directory;

  @Test
  void smokeScenarioHasNoViolationAndLeavesNoProcess() throws Exception {
    try {
      Prerequisites.requireNamespaces();
    } catch (LabException exception) {
      System.out.println("Skipping the smoke scenario: " + exception.getMessage());
      Assumptions.abort(exception.getMessage());
    }
    Scenario smoke = Scenario.loadFile(Path.of("../scenarios/smoke.toml"));
    RunResult result =
        new ScenarioRunner(Workload.createSynthetic(smoke), directory, System.out::println)
            .runScenario(LabBuilds.THIS_BUILD);

    assertThat(result.hasViolations()).as(result.formatSummary()).isFalse();
    JsonNode figures = LabJson.readFile(directory.resolve("result.json"), JsonNode.class);
    assertThat(figures.path("saved_fraction").asDouble()).isGreaterThan(0.5);
    for (String key :
        List.of(
            "refused_fraction",
            "takeover_max_ms",
            "fault_1_satellite_p99_ms",
            "fault_1_stall_max_ms",
            "satellite_converge_max_ms",
            "radio_saved_to_shown_p99_ms",
            "radio_wire_bits_per_update",
            "post_rss_mib_max")) {
      assertThat(figures.path(key).asDouble()).as(key).isPositive();
    }
    assertThat(figures.path("empty_disk_converge_max_ms").isNull()).isTrue();
    assertThat(directory.resolve("report.html")).content().contains("<svg", "isolate kestrel");
    assertThat(directory.resolve("time.md"))
        .content()
        .containsPattern("Submit to shown, fast posts \\| \\d+ / \\d+( \\| \\d+){4}")
        .containsPattern("Protocol thread computes, % \\| \\d");
    assertThat(ProcessHandle.current().children()).isEmpty();
  }

  @Test
  void mergesDownloadedHistoriesOfTwoAgents() throws Exception {
    Scenario scenario =
        Scenario.loadFile(
            Files.writeString(
                directory.resolve("small.toml"),
                "tls = true\nwarmup_s = 1\nduration_s = 3\n[[posts]]\ncount = 3\n[load]\ntrack_count = 200\nreports_per_second = 200\n"));
    Lab lab = Lab.startLab(directory.resolve("lab"), scenario.lab());
    ExecutorService executor = Executors.newFixedThreadPool(3);
    try {
      assertThatThrownBy(() -> Lab.startLab(directory.resolve("lab"), scenario.lab()))
          .hasMessageContaining("already up");
      // The first agent chooses the start once it is connected, however long that takes.
      Agent firstAgent = createAgent(scenario, lab, Set.of(0), 0, "first");
      long startMillis = firstAgent.getRun().startMillis();
      Future<Path> first = executor.submit(() -> runAgent(firstAgent, "first"));
      Future<Path> second =
          executor.submit(
              () ->
                  runAgent(
                      createAgent(scenario, lab, Set.of(1, 2), startMillis, "second"), "second"));
      // The merge begins before its first history is served.
      LoopbackPorts ports = new LoopbackPorts(directory);
      int port = ports.allocatePort();
      Future<RunResult> merged =
          executor.submit(
              () ->
                  new HistoryMerger(directory, Duration.ofMinutes(3))
                      .mergeHistories(
                          List.of(
                              "http://127.0.0.1:" + port, directory.resolve("second").toString()),
                          null,
                          0));
      second.get();
      try (HistoryServer unused =
          new HistoryServer(
              first.get(), new InetSocketAddress(InetAddress.getLoopbackAddress(), port))) {
        RunResult result = merged.get();
        assertThat(result.hasViolations()).as(result.formatSummary()).isFalse();
      } finally {
        ports.releasePorts();
      }
    } finally {
      executor.shutdownNow();
      Lab.openLab(directory.resolve("lab")).stopLab();
    }
    JsonNode figures = LabJson.readFile(directory.resolve("result.json"), JsonNode.class);
    assertThat(figures.path("agent_count").asInt()).isEqualTo(2);
    assertThat(figures.path("console_count").asInt()).isEqualTo(3);
    assertThat(figures.path("saved_fraction").asDouble()).isPositive();
    assertThat(figures.path("console_delay_max_ms").isNumber()).isTrue();
    assertThat(figures.path("clock_error_ms").asInt()).isPositive();
  }

  @Test
  void comparesFilteredConsolesWithWholePictureOfTheirPost() throws Exception {
    Scenario scenario =
        Scenario.loadFile(
            Files.writeString(
                directory.resolve("filtered.toml"),
                """
                warmup_s = 1
                duration_s = 3
                [[posts]]
                count = 3
                [load]
                track_count = 200
                reports_per_second = 200
                [[consoles]]
                count = 1
                on = "osprey"
                min_share = 0.1
                measured = true
                """));
    Lab lab = Lab.startLab(directory.resolve("lab"), scenario.lab());
    try {
      runAgent(createAgent(scenario, lab, Set.of(0, 1, 2), 0, "history"), "history");
    } finally {
      lab.stopLab();
    }
    List<Event.ConsoleSummary> summaries =
        History.loadHistory(List.of(directory.resolve("history")), List.of())
            .getEvents(Event.ConsoleSummary.class);
    assertThat(summaries).hasSize(1);
    assertThat(summaries.get(0).difference()).isNull();
    // The share is about 1 if the reference has only the tracks that the console received.
    assertThat(summaries.get(0).trackShare()).isBetween(0.01, 0.5);
  }

  private Agent createAgent(
      Scenario scenario, Lab lab, Set<Integer> posts, long startMillis, String directoryName)
      throws IOException {
    return new Agent(
        new AgentSettings(
            Workload.createSynthetic(scenario),
            lab.getDescriptor(),
            posts,
            posts,
            List.of(),
            startMillis,
            directory.resolve(directoryName)));
  }

  private Path runAgent(Agent agent, String directoryName)
      throws IOException, InterruptedException {
    try (agent) {
      agent.runLoad();
      agent.finishRecording();
    }
    return directory.resolve(directoryName);
  }
}
