package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.lab.agent.FederatedWorkloads;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.cluster.LabJson;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.scenario.FederationSettings;
import org.trackpicture.lab.scenario.Scenario;

class FederatedScenarioTest {
  @TempDir Path directory;

  @Test
  void ringOfThreeIsCheckedAndMeasured() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("ring.toml"),
            """
            warmup_s = 10
            duration_s = 40
            federation = {cluster_count = 3, separation_at_s = 15, separation_s = 5}
            posts = [{count = 3, link_kbps = 10000, delay_ms = 20}]
            load = {track_count = 300, reports_per_second = 300}
            consoles = [{count_per_post = 1, measured = true}]
            faults = [{at_s = 2, action = "kill kestrel", duration_s = 5}]
            """);
    List<Workload> loads =
        LongStream.range(0, 3)
            .mapToObj(seed -> Workload.createSynthetic(Scenario.loadFile(file, seed)))
            .toList();

    boolean hasViolations =
        FederatedScenarioSimulation.runScenario(
            FederatedWorkloads.create(FederationSettings.loadFile(file), loads),
            Double.POSITIVE_INFINITY,
            directory,
            line -> {});

    assertThat(hasViolations).isFalse();
    JsonNode result = LabJson.MAPPER.readTree(directory.resolve("result.json").toFile());
    assertThat(result.path("gateway_failover_max_ms").asInt()).isBetween(1, Limits.TAKEOVER_MILLIS);
    assertThat(result.path("federated_converge_max_ms").asInt())
        .isBetween(1, Limits.CONVERGENCE_MILLIS);
    assertThat(result.path("federated_submit_to_shown_max_ms").asInt())
        .as("a report that is never shown counts as over a minute")
        .isBetween(1, Limits.CONVERGENCE_MILLIS);
  }
}
