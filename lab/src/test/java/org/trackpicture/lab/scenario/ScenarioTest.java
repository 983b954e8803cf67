package org.trackpicture.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.lab.cluster.Fault;

class ScenarioTest {
  private static final Path SCENARIO_DIRECTORY = Path.of("../scenarios");

  @Test
  void loadsEveryReferenceScenario() throws IOException {
    try (Stream<Path> files = Files.list(SCENARIO_DIRECTORY)) {
      assertThat(files.map(Scenario::loadFile))
          .hasSizeGreaterThan(8)
          .allSatisfy(
              scenario -> {
                assertThat(scenario.lab().getPostNames().get(0)).isEqualTo("kestrel");
                assertThat(scenario.targets()).containsEntry("violation_count", 0.0);
              });
    }
  }

  @Test
  void drawsLinksAndFaultValuesFromTheSeed() {
    Path file = SCENARIO_DIRECTORY.resolve("gray-failures.toml");
    Scenario scenario = Scenario.loadFile(file, 2L);
    assertThat(scenario).isEqualTo(Scenario.loadFile(file, 2L));
    assertThat(scenario.lab()).isNotEqualTo(Scenario.loadFile(file, 3L).lab());
    assertThat(scenario.faults()).isNotEqualTo(Scenario.loadFile(file, 3L).faults());
    assertThat(scenario.faults().get(0).fault().amount()).isBetween(500L, 5000L);
    assertThat(
            scenario.lab().posts().stream()
                .limit(13)
                .map(post -> Objects.requireNonNull(post.link())))
        .doesNotHaveDuplicates()
        .allMatch(
            link ->
                link.kbps() == 10_000
                    && link.delayMillis() >= 250
                    && link.delayMillis() <= 300
                    && link.lossPercent() >= 0.1
                    && link.lossPercent() <= 0.5);
  }

  @Test
  void killsTwoMembersInTurnAndWipesBoth() {
    FaultSchedule schedule =
        new FaultSchedule(Scenario.loadFile(SCENARIO_DIRECTORY.resolve("double-loss.toml"), 7L));
    FaultSchedule.RoleResolver roles =
        (target, random) ->
            target.equals("two:members") ? List.of("tern", "kite") : List.of(target);
    for (int index = 0; index < 4; index++) {
      long firstKillMillis = schedule.getNextMillis();
      assertThat(schedule.removeNext(roles)).hasToString("kill tern");
      assertThat(schedule.getNextMillis() - firstKillMillis).isBetween(0L, 5000L);
      assertThat(schedule.removeNext(roles)).hasToString("kill kite");
      assertThat(schedule.removeNext(roles)).hasToString("wipe-restart tern");
      assertThat(schedule.removeNext(roles)).hasToString("wipe-restart kite");
    }
    assertThat(schedule.hasNext()).isFalse();
  }

  @Test
  void movesTheJammerWithoutAPause() {
    Scenario scenario = Scenario.loadFile(SCENARIO_DIRECTORY.resolve("area-jamming.toml"), 1L);
    long endMillis = 0;
    for (ScheduledFault jamming : scenario.faults()) {
      assertThat(jamming.atMillis()).isEqualTo(endMillis);
      assertThat(jamming.durationMillis()).isBetween(30_000L, 60_000L);
      assertThat(jamming.fault().groups().get(0)).hasSize(4).doesNotHaveDuplicates();
      endMillis += Objects.requireNonNull(jamming.durationMillis());
    }
    assertThat(endMillis).isGreaterThanOrEqualTo(scenario.durationMillis());
    assertThat(scenario.faults())
        .extracting(ScheduledFault::fault)
        .doesNotHaveDuplicates()
        .extracting(Fault::action)
        .contains(Fault.Action.PARTITION, Fault.Action.ISOLATE);
  }

  @Test
  void compressesFaultScheduleForShorterRun() {
    Scenario scenario =
        Scenario.loadFile(SCENARIO_DIRECTORY.resolve("brigade.toml")).withTimes(0, 30_000);
    assertThat(scenario.createSchedule())
        .containsExactly(new ScheduledFault(12_000, Fault.parse("kill kestrel"), 6000L));
  }

  @Test
  void drawsEveryKindOfChaosFaultFromTheSeed() {
    Path file = SCENARIO_DIRECTORY.resolve("chaos.toml");
    for (long seed = 1; seed <= 50; seed++) {
      Scenario chaos = Scenario.loadFile(file, seed);
      List<ScheduledFault> schedule = chaos.createSchedule();
      assertThat(schedule)
          .hasSizeGreaterThan(20)
          .isEqualTo(Scenario.loadFile(file, seed).createSchedule())
          .isNotEqualTo(Scenario.loadFile(file, seed + 1L).createSchedule());
      assertThat(
              schedule.stream()
                  .map(step -> step.fault().resolvePosts(chaos.lab()).action().getKeyword()))
          .as("seed %d", seed)
          .contains(
              "kill",
              "restart",
              "wipe-restart",
              "pause",
              "old-disk-restart",
              "torn-log-restart",
              "corrupt-checkpoint-restart",
              "skew-clock",
              "isolate",
              "partition",
              "cut",
              "set-link",
              "relocate",
              "flap",
              "reach-only-radios",
              "receive-only",
              "degrade-link",
              "limit-cpu");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[[faults]];action = 'kill albatross'|faults[1].action",
        "[[faults]];action = 'isolate kestrel'|needs a lab with links",
        "[[faults]];action = 'restart kestrel';duration_s = 3|restart has no duration",
        "[[faults]];action = 'kill any:4'|cannot draw 4 of",
        "[[faults]];action = 'kill kestrel';repeat = true|needs a duration_s",
        "[[consoles]];on = 'radio';count = 1|matches no post",
        "[targets];takeover_ms = 1|unknown key",
        "[[posts]];names = ['kestrel']|must be unique"
      })
  void namesTheKeyOfAnError(String lines, String expectedMessage, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("bad.toml"), "[[posts]]\ncount = 3\n" + lines.replace(';', '\n'));
    assertThatThrownBy(() -> Scenario.loadFile(file))
        .hasMessageContaining("bad.toml")
        .hasMessageContaining(expectedMessage);
  }
}
