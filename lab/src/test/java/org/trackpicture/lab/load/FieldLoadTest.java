package org.trackpicture.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.trackpicture.core.track.Accuracy;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FieldLoadTest {
  private static final double SCALE = 0.25;

  /** Late reports need 8 s to reach their rate, and the slowest tracks 14 s to appear. */
  private static final int START_MILLIS = 15_000;

  private static final int SECONDS = 30;

  private final LoadSettings settings = LoadSettings.createField(7, LoadMix.FIELD).scaleBy(SCALE);
  private final List<LoadReport> allReports =
      collectReports(new ReportGenerator(settings), START_MILLIS + SECONDS * 1000);
  private final List<LoadReport> reports =
      allReports.stream().filter(report -> report.submitMillis() >= START_MILLIS).toList();
  private final Map<String, List<LoadReport>> reportsByTrack =
      reports.stream().collect(Collectors.groupingBy(LoadReport::trackId));

  @Test
  void hasTheStatedRateFromTheStart() {
    assertThat(reports.size() / SCALE / SECONDS).isCloseTo(20_000, within(300.0));
    assertThat(allReports.stream().filter(report -> report.observedMillis() < 1000).count() / SCALE)
        .isCloseTo(20_000, within(1000.0));
  }

  @Test
  void hasTheStatedMixOfReports() {
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Long> newestMillisByTrack = new HashMap<>();
    for (LoadReport report : allReports) {
      boolean isRedundant =
          report.observedMillis() <= newestMillisByTrack.getOrDefault(report.trackId(), -1L);
      newestMillisByTrack.merge(report.trackId(), report.observedMillis(), Math::max);
      if (report.submitMillis() >= START_MILLIS) {
        counts.merge(isRedundant ? "redundant" : getKind(report), 1, Integer::sum);
      }
    }
    Map.of("radar", 0.45, "high-rate", 0.3, "transponder", 0.15, "redundant", 0.1)
        .forEach(
            (kind, share) ->
                assertThat((double) counts.getOrDefault(kind, 0) / reports.size())
                    .as(kind)
                    .isCloseTo(share, within(0.01)));
  }

  @Test
  void radarsStateAccuracyInTheStatedRangesAndSomeDeliverInBursts() {
    assertThat(
            reports.stream()
                .filter(report -> getKind(report).equals("radar"))
                .map(LoadReport::accuracy)
                .distinct())
        .hasSizeGreaterThan(50)
        .allSatisfy(
            accuracy -> {
              assertThat(accuracy.horizontalMetres()).isBetween(10.0, 45.0);
              assertThat(accuracy.speedMetresPerSecond()).isBetween(1.0, 3.0);
              assertThat(accuracy.courseDegrees()).isBetween(1.0, 6.0);
            });
    assertThat(
            reports.stream()
                .collect(Collectors.groupingBy(LoadReport::submitMillis, Collectors.counting()))
                .values())
        .filteredOn(count -> count > 30)
        .hasSizeGreaterThanOrEqualTo(SECONDS);
  }

  @Test
  void hasTheStatedTracksAndChurn() {
    long earlyTrackCount =
        allReports.stream()
            .filter(report -> report.submitMillis() < START_MILLIS)
            .map(LoadReport::trackId)
            .distinct()
            .count();
    double churnPerSecond =
        (allReports.stream().map(LoadReport::trackId).distinct().count() - earlyTrackCount)
            / SCALE
            / SECONDS;
    assertThat(churnPerSecond).isBetween(100.0, 150.0);
    assertThat(earlyTrackCount / SCALE)
        .isBetween(60_000.0, 60_000 + churnPerSecond * START_MILLIS / 1000);
    assertThat(
            reportsByTrack.values().stream()
                .map(track -> track.get(0))
                .filter(report -> !report.label().isEmpty())
                .mapToInt(report -> report.trackId().length() == 36 ? 1 : 0)
                .average())
        .as("UUIDs")
        .hasValueCloseTo(0.2, within(0.01));
  }

  @Test
  void busiestPostHasItsShareAndAFifthOfTheTracksHaveTwoPosts() {
    assertThat(
            (double)
                    Collections.max(
                        reports.stream()
                            .collect(
                                Collectors.groupingBy(LoadReport::postIndex, Collectors.counting()))
                            .values())
                / reports.size())
        .isCloseTo(0.15, within(0.01));
    assertThat(
            reportsByTrack.values().stream()
                .filter(track -> track.size() >= 8 && track.get(0).trackId().contains("/"))
                .mapToLong(track -> track.stream().map(LoadReport::postIndex).distinct().count())
                .average())
        .hasValueCloseTo(1.2, within(0.03));
  }

  @Test
  void generatorsForDisjointPostsGiveTheSameReports() {
    Set<LoadReport> parts =
        new HashSet<>(collectReports(new ReportGenerator(settings, post -> post % 2 == 0), 5000));
    parts.addAll(collectReports(new ReportGenerator(settings, post -> post % 2 == 1), 5000));
    assertThat(parts)
        .isEqualTo(
            allReports.stream()
                .filter(report -> report.submitMillis() < 5000)
                .collect(Collectors.toSet()));
  }

  @Test
  void loadWithoutAccuracyHasTheSameObservations() {
    List<LoadReport> others =
        collectReports(
            new ReportGenerator(
                LoadSettings.createField(7, LoadMix.FIELD_NO_ACCURACY).scaleBy(SCALE)),
            2000);
    assertThat(others).allMatch(report -> report.accuracy().equals(Accuracy.NONE));
    assertThat(others.stream().map(LoadReport::latitudeDegrees).toList())
        .isEqualTo(
            allReports.stream()
                .filter(report -> report.submitMillis() < 2000)
                .map(LoadReport::latitudeDegrees)
                .toList());
  }

  private String getKind(LoadReport report) {
    if (report.accuracy().horizontalMetres() >= 10) {
      return "radar";
    }
    return reportsByTrack.getOrDefault(report.trackId(), List.of()).size() >= 10 * SECONDS
        ? "high-rate"
        : "transponder";
  }

  private static List<LoadReport> collectReports(ReportGenerator generator, int endMillis) {
    return Stream.generate(generator::next)
        .takeWhile(report -> report.submitMillis() < endMillis)
        .toList();
  }
}
