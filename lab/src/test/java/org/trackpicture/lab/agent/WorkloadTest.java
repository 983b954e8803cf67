package org.trackpicture.lab.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.load.ReportGenerator;
import org.trackpicture.lab.scenario.Scenario;

class WorkloadTest {
  private static final String HEADER =
      "submit_ms,post,track_id,observed_ms,domain,affiliation,lat,lon,alt_m,speed_mps,course_deg,label\r\n";
  private static final Scenario SMOKE = Scenario.loadFile(Path.of("../scenarios/smoke.toml"));

  @TempDir Path directory;

  @Test
  void readsTraceWithEmptyAndQuotedCells() throws IOException {
    Workload workload =
        createWorkload(
            "0,kestrel,a,-500,air,friend,54,18,,,,\"VIPER, 1\"\r\n7999,osprey,b,7000,,,55,19,10,2,3,\r\n");
    try (Stream<LoadReport> reports = workload.openReports(postIndex -> true)) {
      assertThat(reports)
          .containsExactly(
              new LoadReport(
                  0,
                  0,
                  "a",
                  -500,
                  Domain.AIR,
                  Affiliation.FRIEND,
                  54,
                  18,
                  Double.NaN,
                  Double.NaN,
                  Double.NaN,
                  "VIPER, 1",
                  Accuracy.NONE),
              new LoadReport(
                  7999,
                  1,
                  "b",
                  7000,
                  Domain.UNKNOWN,
                  Affiliation.UNKNOWN,
                  55,
                  19,
                  10,
                  2,
                  3,
                  "",
                  Accuracy.NONE));
    }
    assertThat(workload.scenario().getLoadMillis()).isEqualTo(8000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "9,albatross,a,0,,,54,18,,,,|post is 'albatross'",
        "4,kestrel,a,0,,,54,18,,,,|in order of submit_ms",
        "9,kestrel,a,0,space,,54,18,,,,|domain is 'space'",
        "9,kestrel,a,0,,,north,18,,,,|lat is 'north'",
        "9,kestrel,a|it has 3 cells"
      })
  void namesTheRowOfAnError(String row, String expectedMessage) {
    assertThatThrownBy(() -> createWorkload("5,kestrel,a,0,,,54,18,,,,\n" + row))
        .hasMessageContaining("row 3")
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t", ", "})
  void readsTraceWithOtherSeparatorColumnOrderAndSpelling(String separator) throws IOException {
    String text =
        """
        Label|note|POST|submit_ms|track_id|observed_ms|domain|affiliation|lat|lon|alt_m|speed_mps|course_deg|
        A B|x| osprey |5|a|4|air|friend|54.5|18|10|2|3|
        |||||||||||||
        """;
    Path file = Files.writeString(directory.resolve("trace.csv"), text.replace("|", separator));
    try (Stream<LoadReport> reports =
        Workload.createFromTrace(SMOKE, file).openReports(postIndex -> true)) {
      assertThat(reports)
          .containsExactly(
              new LoadReport(
                  5,
                  1,
                  "a",
                  4,
                  Domain.AIR,
                  Affiliation.FRIEND,
                  54.5,
                  18,
                  10,
                  2,
                  3,
                  "A B",
                  Accuracy.NONE));
    }
  }

  @Test
  void readsTheAccuracyColumnsThatATraceHas() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("trace.csv"),
            "course_accuracy_deg,accuracy_m,"
                + HEADER
                + "2.5,45,0,kestrel,a,0,,,54,18,,,,\n,,1,kestrel,a,1,,,54,18,,,,\n");
    try (Stream<LoadReport> reports =
        Workload.createFromTrace(SMOKE, file).openReports(postIndex -> true)) {
      assertThat(reports.map(LoadReport::accuracy))
          .containsExactly(new Accuracy(45, Double.NaN, Double.NaN, 2.5), Accuracy.NONE);
    }
  }

  @Test
  void fitsEachFilterToItsShareOfTheTracks() {
    List<ConsolePlanner.Plan> plans =
        ConsolePlanner.planConsoles(SMOKE, new ReportGenerator(SMOKE.load()));
    Map<String, LoadReport> reportsByTrack = new HashMap<>();
    for (ReportGenerator generator = new ReportGenerator(SMOKE.load());
        generator.peekSubmitMillis() < 30_000; ) {
      LoadReport report = generator.next();
      reportsByTrack.put(report.trackId(), report);
    }
    assertThat(plans)
        .hasSize(15)
        .allSatisfy(
            plan -> {
              long matchCount =
                  reportsByTrack.values().stream()
                      .filter(
                          report ->
                              plan.filter()
                                  .matches(
                                      (int) (report.latitudeDegrees() * 1e7),
                                      (int) (report.longitudeDegrees() * 1e7),
                                      report.domain().ordinal()))
                      .count();
              assertThat((double) matchCount / reportsByTrack.size())
                  .isBetween(plan.share() - 0.01, plan.share() + 0.01);
            });
  }

  private Workload createWorkload(String rows) throws IOException {
    return Workload.createFromTrace(
        SMOKE, Files.writeString(directory.resolve("trace.csv"), HEADER + rows));
  }
}
