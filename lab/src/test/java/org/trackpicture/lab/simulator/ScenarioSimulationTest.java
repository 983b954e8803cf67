package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.lab.agent.Workload;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.report.RunResult;
import org.trackpicture.lab.scenario.Figure;
import org.trackpicture.lab.scenario.Scenario;

class ScenarioSimulationTest {
  private static final String SCENARIO =
      """
      warmup_s = 5
      duration_s = 25
      [[posts]]
      count = 5
      link_kbps = 10000
      delay_ms = 100
      [[posts]]
      names = ["wren"]
      link_kbps = 256
      delay_ms = 25
      loss_percent = 1
      max_loss_percent = 3
      [load]
      mix = "field"
      track_count = 1500
      reports_per_second = 500
      [[faults]]
      at_s = 2
      duration_s = 8
      """;

  @TempDir Path directory;

  @Test
  void lossOfAPostGivesTheSameFiguresOnAnyNumberOfThreads() throws IOException {
    RunResult result = runScenario("kill most:roles", Double.POSITIVE_INFINITY, 1);
    String figures = Files.readString(directory.resolve("result.json"));
    runScenario("kill most:roles", Double.POSITIVE_INFINITY, 3);
    assertThat(directory.resolve("result.json")).hasContent(figures);
    assertThat(result.hasViolations()).as(result.formatSummary()).isFalse();
    assertThat(result.getFigure(Figure.TAKEOVER_MAX_MS)).isBetween(400.0, 5000.0);
    assertThat(result.getFigure(Figure.ROLE_MOVE_COUNT)).isPositive();
    assertThat(result.getFigure(Figure.SATELLITE_UPLINK_USE_MAX)).isStrictlyBetween(0.0, 1.0);
    assertThat(result.getFigure(Figure.SATELLITE_SUBMIT_TO_SHOWN_P99_FLOOR_MS))
        .as("three hops")
        .isEqualTo(600);
    assertThat(result.getFigure(Figure.RADIO_SAVED_TO_SHOWN_P99_FLOOR_MS)).isEqualTo(325);
  }

  @Test
  void sensorsSendUnansweredReportsAgainAtAnotherPost() throws IOException {
    RunResult result = runScenario("kill kestrel", Double.POSITIVE_INFINITY, 1);
    var submissions =
        History.loadHistory(List.of(directory.resolve("history")), List.of()).tracks().stream()
            .flatMap(track -> track.submissions().stream())
            .toList();
    assertThat(submissions)
        .filteredOn(submission -> submission.outcome() == Outcome.UNANSWERED)
        .isNotEmpty()
        .allSatisfy(
            first ->
                assertThat(submissions)
                    .anyMatch(
                        retry ->
                            retry.isRetry()
                                && retry.postIndex() != first.postIndex()
                                && retry.observation().equals(first.observation())
                                && retry.scheduledMillis() == first.scheduledMillis()
                                && retry.sentMillis() == first.resultMillis() + 200));
    assertThat(result.getFigure(Figure.REPORT_COUNT))
        .isEqualTo(
            (double) submissions.stream().filter(submission -> !submission.isRetry()).count());
  }

  @Test
  void alertsAndDecisionsFailOnlyWithoutAQuorum() throws IOException {
    String targets = "\n[targets]\nurgent_failed_fraction = 0";
    RunResult connected =
        runFile(SCENARIO + "action = 'isolate wren'" + targets, Double.POSITIVE_INFINITY, 1);
    assertThat(connected.hasViolations()).as(connected.formatSummary()).isFalse();
    assertThat(connected.getFigure(Figure.URGENT_FAILED_FRACTION)).isZero();
    assertThat(connected.getFigure(Figure.URGENT_SUBMIT_TO_SAVED_P99_MS)).isBetween(400.0, 5000.0);

    RunResult divided =
        runFile(
            SCENARIO + "action = 'isolate kestrel,osprey,merlin'" + targets,
            Double.POSITIVE_INFINITY,
            1);
    assertThat(divided.getFigure(Figure.URGENT_FAILED_FRACTION)).isBetween(0.05, 0.4);
  }

  @Test
  void limitedProcessorTimeDelaysReports() throws IOException {
    Figure latency = Figure.SATELLITE_SUBMIT_TO_SHOWN_P50_MS;
    assertThat(runScenario("relocate wren", 0.005, 1).getFigure(latency))
        .isGreaterThan(runScenario("relocate wren", 1, 1).getFigure(latency) + 50);
  }

  @Test
  void mergesReduceTheSymbolsOfSeveralSensorsDespiteALostPost() throws IOException {
    String scenario =
        """
        warmup_s = 90
        duration_s = 20
        auto_merge = %s
        [[posts]]
        count = 4
        [load]
        mix = "multi_sensor"
        track_count = 150
        [[faults]]
        at_s = 2
        duration_s = 8
        action = "kill most:roles"
        """;

    RunResult byAddress = runFile(scenario.formatted(false), Double.POSITIVE_INFINITY, 1);
    RunResult byMotion = runFile(scenario.formatted(true), Double.POSITIVE_INFINITY, 1);

    for (RunResult result : List.of(byAddress, byMotion)) {
      assertThat(result.hasViolations()).as(result.formatSummary()).isFalse();
      assertThat(result.getFigure(Figure.BACKWARD_STEP_FRACTION)).isLessThan(0.005);
      assertThat(result.getFigure(Figure.POSITION_ERROR_RATIO)).isLessThan(1);
      assertThat(result.getFigure(Figure.MIXED_SYMBOL_FRACTION)).isZero();
    }
    assertThat(byAddress.getFigure(Figure.SYMBOLS_PER_OBJECT)).isBetween(1.4, 2.0);
    assertThat(byMotion.getFigure(Figure.SYMBOLS_PER_OBJECT))
        .isBetween(1.0, byAddress.getFigure(Figure.SYMBOLS_PER_OBJECT) - 0.1);
  }

  private RunResult runScenario(String action, double coresPerPost, int threadCount)
      throws IOException {
    return runFile(SCENARIO + "action = '" + action + "'", coresPerPost, threadCount);
  }

  private RunResult runFile(String contents, double coresPerPost, int threadCount)
      throws IOException {
    Path file = Files.writeString(directory.resolve("test.toml"), contents);
    ForkJoinPool pool = new ForkJoinPool(threadCount);
    try {
      return pool.submit(
              () ->
                  ScenarioSimulation.runScenario(
                      Workload.createSynthetic(Scenario.loadFile(file)),
                      coresPerPost,
                      directory,
                      line -> {}))
          .join();
    } finally {
      pool.shutdown();
    }
  }
}
