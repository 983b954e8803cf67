package org.trackpicture.lab.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.analysis.HistoryFixture.KESTREL;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.lab.analysis.HistoryFixture.Update;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.ViolationKind;

/** With {@code auto_merge} any id can be an alias, but that alone excuses nothing. */
class MergeCheckerTest {
  private static final int DROP_MILLIS = 20_400;

  private HistoryFixture history;

  @BeforeEach
  void createHistory(@TempDir Path directory) throws IOException {
    history = new HistoryFixture(directory, 1, true);
    history.saveAndShow(createTwin(1, 20_000));
  }

  @ParameterizedTest
  @CsvSource({"21000, 0", "1000, 1"})
  void acceptsEarlyDropOnlyIfAResultOfThatTimeNamesAPrimary(int resultMillis, int expectedCount)
      throws IOException {
    history.writer.addEvent(new Event.MergeSeen(resultMillis, "twin", "track"));
    dropTrack("twin");

    assertViolationCount(ViolationKind.UNEXPLAINED_DROP, expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "track, 0, 20300, false, 0",
    // A report explains the neighbor's version.
    "track, 0, 20300, true, 1",
    // The greater id cannot be the primary.
    "yankee, 0, 20300, false, 1",
    // The other track is one degree away.
    "track, 1, 20300, false, 1",
    "track, 0, 40000, false, 1"
  })
  void acceptsEarlyDropOnlyBesideAMergeStepOfANeighbor(
      String neighborId, int variant, int shownMillis, boolean isReported, int expectedCount)
      throws IOException {
    history.saveAndShow(new Update(neighborId, 1, 1, KESTREL, 19_000, variant));
    Update step = new Update(neighborId, 2, 1, KESTREL, isReported ? 19_500 : 19_000, variant);
    if (isReported) history.submitUpdate(step, Outcome.SAVED, 19_500);
    history.showEverywhere(step, shownMillis);
    dropTrack("twin");

    assertViolationCount(ViolationKind.UNEXPLAINED_DROP, expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void acceptsSupersededPositionOnlyAfterTheTombstoneOfAMerge(boolean isMerged, int expectedCount)
      throws IOException {
    history.submitUpdate(createTwin(2, 20_100), Outcome.SUPERSEDED, 20_100);
    if (isMerged) history.writer.addEvent(new Event.MergeSeen(21_000, "twin", "track"));
    dropTrack("twin");
    restoreTwin(20_100, 25_000);

    assertViolationCount(ViolationKind.WRONG_SUPERSEDED_RESULT, expectedCount);
  }

  /** The first merge explains three versions, and the separation two more. */
  @ParameterizedTest
  @CsvSource({"25000, 2, 0", "25000, 3, 1", "60000, 2, 2"})
  void acceptsUnchangedVersionsOnlyAroundASeparation(
      int shownMillis, int versionCount, int expectedCount) throws IOException {
    history.writer.addEvent(new Event.MergeSeen(21_000, "twin", "track"));
    history.saveAndShow(new Update(1, 1_000));
    for (int version = 2; version <= 4 + versionCount; version++) {
      history.showEverywhere(new Update(version, 1_000), version <= 4 ? 10_000 : shownMillis);
    }
    dropTrack("twin");
    restoreTwin(22_000, 25_000);

    assertViolationCount(ViolationKind.DUPLICATE_UPDATE, expectedCount);
  }

  /**
   * The history omits the tracks of alerts and decisions, so each console checks them. The
   * fixture's expiry time is below the allowance for clocks, so an early drop needs a future date.
   */
  @ParameterizedTest
  @CsvSource({"40000, 2", "20000, 0"})
  void acceptsDropOfAnAlertOnlyAtItsExpiry(int observedMillis, int expectedCount)
      throws IOException {
    history.showEverywhere(new Update(1, observedMillis).withTrack("urgent-1"), DROP_MILLIS);
    dropTrack("urgent-1");

    assertViolationCount(ViolationKind.UNEXPLAINED_DROP, expectedCount);
  }

  private static Update createTwin(long version, int observedMillis) {
    return new Update(version, observedMillis).withTrack("twin");
  }

  private List<HistoryFixture.Console> getConsoles() {
    return List.of(history.ospreyConsole, history.merlinConsole);
  }

  private void dropTrack(String trackId) {
    Update drop = new Update(2, 0).withTrack(trackId);
    getConsoles().forEach(console -> console.showDrop(drop, DROP_MILLIS));
  }

  private void restoreTwin(int observedMillis, int shownMillis) {
    Update update = createTwin(3, observedMillis);
    getConsoles().forEach(console -> console.showUpdate(update, 0, false, shownMillis));
  }

  private void assertViolationCount(ViolationKind kind, int expectedCount) throws IOException {
    assertThat(history.analyzeHistory().violations().getCountsByKind().getOrDefault(kind, 0L))
        .isEqualTo(expectedCount);
  }
}
