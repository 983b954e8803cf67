package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.scenario.Figure;
import org.trackpicture.lab.scenario.Scenario;
import org.trackpicture.lab.scenario.ScheduledFault;

/** Continues the partition that passes in {@link RadioBrigadeTest} beyond its end. */
class RadioBrigadeReturnTest {
  private static final int WARMUP_MILLIS = 25_000;
  private static final int PARTITION_DELAY_MILLIS = 1_000;
  private static final long PARTITION_MILLIS = 8_000;
  private static final long RETURN_MILLIS = 18_000;

  @Test
  void shardsContinueInTimeWhenTheFastPostsReturn(@TempDir Path directory)
      throws IOException, InterruptedException {
    Scenario brigade = Scenario.loadFile(Path.of("../scenarios/radio-brigade.toml"), 2L);
    ScheduledFault partition = brigade.faults().get(1);
    assertThat(partition.fault().toString()).startsWith("partition");
    Scenario scenario =
        new Scenario(
            brigade.name(),
            brigade.lab(),
            brigade.coresPerPost(),
            brigade.load(),
            WARMUP_MILLIS,
            PARTITION_DELAY_MILLIS + PARTITION_MILLIS + RETURN_MILLIS,
            brigade.historySampling(),
            List.of(),
            List.of(
                new ScheduledFault(PARTITION_DELAY_MILLIS, partition.fault(), PARTITION_MILLIS)),
            0,
            Map.of(),
            brigade.scale());

    RunResult result =
        ScenarioSimulation.runScenario(
            Workload.createSynthetic(scenario),
            SimulatedProcessor.UNLIMITED,
            directory,
            line -> {});

    assertThat(result.getFigure(Figure.SHARD_STALL_MAX_MS))
        .as("stall in ms")
        .isLessThanOrEqualTo(Limits.TAKEOVER_MILLIS);
  }
}
