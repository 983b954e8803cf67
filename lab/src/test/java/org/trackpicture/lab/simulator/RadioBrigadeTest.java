package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.scenario.Figure;
import org.trackpicture.lab.scenario.Scenario;
import org.trackpicture.lab.scenario.ScheduledFault;

/** The partition of {@code radio-brigade} under its load, with the lab's checker. */
@Execution(ExecutionMode.CONCURRENT)
class RadioBrigadeTest {
  private static final int WARMUP_MILLIS = 25_000;
  private static final int PARTITION_DELAY_MILLIS = 1_000;
  private static final long PARTITION_MILLIS = 8_000;

  @TempDir Path directory;

  @Test
  void partitionViolatesNoPromiseIfNoHubBecomesAStandby() throws IOException, InterruptedException {
    assertThat(runPartition(2).getViolationKinds()).isEmpty();
  }

  @Test
  void radiosContinueInTimeWithoutTheFastPosts() throws IOException, InterruptedException {
    for (long seed = 7; seed <= 12; seed++) {
      assertThat(runPartition(seed).getFigure(Figure.SHARD_STALL_MAX_MS))
          .as("stall in ms with seed %d", seed)
          .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
    }
  }

  private RunResult runPartition(long seed) throws IOException, InterruptedException {
    Scenario brigade = Scenario.loadFile(Path.of("../scenarios/radio-brigade.toml"), seed);
    ScheduledFault partition = brigade.faults().get(1);
    assertThat(partition.fault().toString()).startsWith("partition");
    Scenario scenario =
        new Scenario(
            brigade.name(),
            brigade.lab(),
            brigade.coresPerPost(),
            brigade.load(),
            WARMUP_MILLIS,
            PARTITION_DELAY_MILLIS + PARTITION_MILLIS,
            brigade.historySampling(),
            List.of(),
            List.of(
                new ScheduledFault(PARTITION_DELAY_MILLIS, partition.fault(), PARTITION_MILLIS)),
            0,
            Map.of(),
            brigade.scale());
    return ScenarioSimulation.runScenario(
        Workload.createSynthetic(scenario), SimulatedProcessor.UNLIMITED, directory, line -> {});
  }
}
