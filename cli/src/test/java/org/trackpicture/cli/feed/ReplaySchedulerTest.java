package org.trackpicture.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Description;
import org.trackpicture.server.report.SensorReport;

class ReplaySchedulerTest {
  @Test
  void fastReplayEndsWithTheLastReportAndGivesEachItsOwnTimeUnit() {
    List<SensorReport> reports = new ArrayList<>();
    List<Long> timeUnits = new ArrayList<>();
    AtomicLong mergedCount = new AtomicLong();
    ReplayScheduler scheduler =
        new ReplayScheduler(
            new ReplayClock(10_000, 1),
            (report, observedAtMillis) -> {
              reports.add(report);
              timeUnits.add(observedAtMillis / 100);
            },
            mergedCount::incrementAndGet);
    for (int second = 0; second <= 3_000; second++) {
      scheduler.addReport(
          new SensorReport(
              "a",
              second * 1000L,
              second / 100.0,
              18,
              0,
              0,
              0,
              null,
              null,
              second == 1 ? "NAME" : null),
          second * 1000L);
    }
    scheduler.flushAll();

    assertThat(timeUnits).hasSize(4).isSorted().doesNotHaveDuplicates();
    assertThat(reports.size() + mergedCount.get()).isEqualTo(3_001);
    assertThat(reports).extracting(SensorReport::label).containsOnlyOnce("NAME");
    assertThat(reports).extracting(SensorReport::latitudeDegrees).endsWith(30.0);
  }

  @Test
  void deleteThatIsOlderThanThePositionKeepsItsAgeAtAnySpeed() {
    List<Long> times = new ArrayList<>();
    ReplayScheduler scheduler =
        new ReplayScheduler(
            new ReplayClock(10_000, 1), (report, millis) -> times.add(millis), () -> {});
    scheduler.addReport(createReport(100_000), 100_000);

    assertThat(scheduler.scheduleDelete("a", 40_000)).isEqualTo(times.get(0) - 60_000);
    assertThat(scheduler.scheduleDelete("a", 160_000)).isEqualTo(times.get(0) + 6);
  }

  @Test
  void repeatedPositionKeepsItsAge() {
    List<Long> times = new ArrayList<>();
    ReplayScheduler scheduler =
        new ReplayScheduler(new ReplayClock(1, 1), (report, millis) -> times.add(millis), () -> {});
    long startMillis = System.currentTimeMillis();
    scheduler.addReport(createReport(100_000), 400_000);
    scheduler.flushAll();

    assertThat(times.get(0) + 300_000).isBetween(startMillis, System.currentTimeMillis());
  }

  @Test
  void alertIsNotMergedWithPositions() {
    List<String> types = List.of("a-f-G", "b-a-o-tbl", "a-f-G");
    List<String> submittedTypes = new ArrayList<>();
    ReplayScheduler scheduler =
        new ReplayScheduler(
            new ReplayClock(10_000, 1),
            (report, millis) -> submittedTypes.add(report.description().cotType()),
            () -> {});

    for (int index = 0; index < types.size(); index++) {
      scheduler.addReport(
          new SensorReport(
              "a",
              index,
              54,
              18,
              0,
              0,
              0,
              new Description(null, null, null, types.get(index)),
              createReport(0).quality()),
          index);
    }
    scheduler.flushAll();

    assertThat(submittedTypes).isEqualTo(types);
  }

  @Test
  void lateCancellationStaysAfterItsAlertAtAnySpeed() {
    List<Long> times = new ArrayList<>();
    ReplayScheduler scheduler =
        new ReplayScheduler(
            new ReplayClock(1_000, 1), (report, millis) -> times.add(millis), () -> {});
    scheduler.addReport(
        new SensorReport(
            "a",
            1_000,
            54,
            18,
            0,
            0,
            0,
            new Description(null, null, null, "b-a-o-tbl"),
            createReport(0).quality()),
        1_000);
    scheduler.addReport(createReport(12_000), 12_000);

    assertThat(scheduler.scheduleDelete("a", 10_000)).isStrictlyBetween(times.get(0), times.get(1));
  }

  private static SensorReport createReport(long observedAtMillis) {
    return new SensorReport("a", observedAtMillis, 54, 18, 0, 0, 0, null, null, null);
  }
}
