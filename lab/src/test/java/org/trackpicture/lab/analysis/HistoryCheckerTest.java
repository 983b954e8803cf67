package org.trackpicture.lab.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.trackpicture.lab.analysis.HistoryFixture.KESTREL;
import static org.trackpicture.lab.analysis.HistoryFixture.MERLIN;
import static org.trackpicture.lab.analysis.HistoryFixture.OSPREY;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Observation;
import org.trackpicture.lab.analysis.HistoryFixture.Update;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.scenario.Figure;

/**
 * Each test seeds one violation into a correct history, or shows that a similar legal history
 * passes.
 */
class HistoryCheckerTest {
  private static final Update FIRST = new Update(1, 1000);
  private static final Update SECOND = new Update(2, 2000);
  private static final Update THIRD = new Update(3, 3000);
  private static final Update NORTHERN_SECOND = new Update("track", 2, 1, KESTREL, 2000, 10);
  private static final Update NORTHERN_THIRD = new Update("track", 3, 1, KESTREL, 3000, 10);

  private HistoryFixture history;

  @BeforeEach
  void createHistory(@TempDir Path directory) throws IOException {
    history = new HistoryFixture(directory);
    history.saveAndShow(FIRST);
  }

  @Test
  void acceptsCompactionRefusalsAndUnknownResults() throws IOException {
    history.submitUpdate(SECOND, Outcome.SAVED, 2000);
    history.submitUpdate(new Update(0, 2500), Outcome.REFUSED, 2500);
    history.submitUpdate(THIRD, Outcome.UNKNOWN, 3000);
    history.submitUpdate(THIRD, Outcome.REFUSED, 3100);
    history.submitUpdate(new Update(3, 2800), Outcome.SUPERSEDED, 4000);
    history.showEverywhere(THIRD, 3700);
    history.merlinConsole.reconnectStream();
    history.merlinConsole.showUpdate(THIRD, 9000);
    assertViolations();
  }

  @Test
  void detectsSavedUpdateMissingFromFinalPicture() throws IOException {
    history.submitUpdate(SECOND, Outcome.SAVED, 2000);
    assertViolations(ViolationKind.SAVED_UPDATE_LOST, ViolationKind.FINAL_PICTURE_DIFFERS);
  }

  @Test
  void detectsSavedUpdateNeverShownBeforeItsTrackExpired() throws IOException {
    addTrackThatMerlinMisses(70_000);
    assertViolations(ViolationKind.SAVED_UPDATE_LOST);
  }

  @Test
  void acceptsTrackThatAppearedAndExpiredDuringAnOutage() throws IOException {
    history.addFault(1900, "isolate merlin");
    addTrackThatMerlinMisses(70_000);
    history.addFault(80_000, "heal merlin");
    assertViolations();
  }

  @Test
  void countsUpdateThatADropReplacedAsLate() throws IOException {
    addTrackThatMerlinMisses(6000);
    assertThat(new FigureCalculator(assertViolations()).calculateFigure(Figure.LATE_FRACTION))
        .isEqualTo(0.5);
  }

  @Test
  void countsRefusedLastReportAsNeverShown() throws IOException {
    history.submitUpdate(new Update(0, 1900), Outcome.REFUSED, 1900);
    assertThat(
            new FigureCalculator(assertViolations())
                .calculateFigure(Figure.NEVER_SHOWN_REPORT_COUNT))
        .isEqualTo(1);
  }

  @Test
  void detectsSupersededReportThatWasApplied() throws IOException {
    history.submitUpdate(SECOND, Outcome.SUPERSEDED, 2000);
    history.showEverywhere(SECOND, 2700);
    assertViolations(ViolationKind.WRONG_SUPERSEDED_RESULT);
  }

  @Test
  void detectsCopyOfAReportThatIsSavedToo() throws IOException {
    history.saveAndShow(SECOND);
    history.submitUpdate(SECOND, Outcome.SAVED, 3500);
    assertViolations(ViolationKind.DUPLICATE_UPDATE);
  }

  @ParameterizedTest
  @CsvSource({"VIPER1, 0,", "VIPER2, 0, CONFLICTING_VALUES", "VIPER1, 1, UNSUBMITTED_VALUE_SHOWN"})
  void checksIdentityOfReportThatWasSavedWithoutItsPosition(
      String shownLabel, int shownVariant, @Nullable ViolationKind expectedKind)
      throws IOException {
    history.saveIdentity(new Update("track", 2, 1, KESTREL, 1000, 1, "VIPER1"), 1100);
    history.showEverywhere(
        new Update("track", 2, 1, KESTREL, 1000, shownVariant, shownLabel), 1800);
    history.saveAndShow(THIRD.withLabel("VIPER2"));
    assertViolations(Stream.ofNullable(expectedKind).toArray(ViolationKind[]::new));
  }

  @Test
  void acceptsLateIdentityWhoseVersionNoConsoleShowed() throws IOException {
    history.saveIdentity(new Update(2, 500).withLabel("VIPER1"), 1100);
    history.saveAndShow(THIRD);
    assertViolations();
  }

  @Test
  void detectsVersionThatChangesNeitherPositionNorIdentity() throws IOException {
    history.saveIdentity(new Update(2, 1000), 1100);
    history.showEverywhere(new Update(2, 1000), 1800);
    assertViolations(ViolationKind.DUPLICATE_UPDATE);
  }

  @ParameterizedTest
  @CsvSource({"4900, false", "5200, true"})
  void limitsStallAfterTheLaterOfTwoLosses(int stallMillis, boolean isViolation)
      throws IOException {
    history.addGrant(1500, 2, KESTREL, List.of(3, 4), "handoff");
    history.saveAndShow(SECOND.withOwner(2, KESTREL));
    history.addFault(10_000, "kill kestrel");
    history.submitUpdate(new Update(0, 10_000), Outcome.REFUSED, 10_000);
    history.addFault(12_000, "kill harrier");
    history.saveAndShow(new Update(3, 12_000 + stallMillis - 300).withOwner(3, 4));
    Analysis analysis =
        isViolation ? assertViolations(ViolationKind.SHARD_STALLED) : assertViolations();
    assertThat(analysis.stallSinceLossMillis()).isEqualTo(stallMillis);
  }

  @Test
  void measuresEachFaultOnTheQuorumSideOfAPartition() throws IOException {
    history.addFault(10_000, "partition harrier others");
    addStall(4000);
    history.addFault(50_000, "end-partition");
    history.saveAndShow(new Update(3, 51_000));
    assertThat(assertViolations().faultImpacts())
        .extracting(
            FaultImpact::satelliteP99Millis, FaultImpact::stallMillis, FaultImpact::failedFraction)
        .containsExactly(tuple(4403.0, 4000, 0.5), tuple(700.0, 300, 0.0));
  }

  @ParameterizedTest
  @CsvSource({"10800, 11000, 1600", "14000, 11000, 4000", "10800, 14000, 4600"})
  void measuresFailoverUntilSavesAndWatchedTracksResume(
      int shownMillis, int submitMillis, int expectedMillis) throws IOException {
    history.submitUpdate(new Update(2, 9900), Outcome.SAVED, 9900);
    history.addFault(10_000, "jam osprey");
    history.writer.addEvent(new Event.BackupBearerUsed(11_000, OSPREY));
    history.showEverywhere(new Update(2, 9900), shownMillis);
    history.submitUpdate(new Update(3, submitMillis), Outcome.SAVED, submitMillis);
    history.showEverywhere(new Update(3, submitMillis), Math.max(shownMillis, submitMillis + 700));
    history.addFault(40_000, "end-jam osprey");
    history.writer.addEvent(new Event.BackupBearerUsed(60_000, OSPREY));
    assertThat(assertViolations().failovers()).isEqualTo(new BearerFailovers(expectedMillis, 1));
  }

  @Test
  void excusesPostThatStaysDown() throws IOException {
    history.addFault(1900, "kill merlin");
    history.submitUpdate(SECOND, Outcome.SAVED, 2000);
    history.ospreyConsole.showUpdate(SECOND, 2700);
    assertViolations();
  }

  @Test
  void detectsRollbackOfSavedUpdate() throws IOException {
    history.submitUpdate(SECOND, Outcome.SAVED, 2000);
    history.submitUpdate(SECOND.withOtherValue(), Outcome.UNKNOWN, 2100);
    history.showEverywhere(SECOND.withOtherValue(), 2700);
    assertViolations(ViolationKind.CONFLICTING_VALUES);
  }

  @Test
  void detectsTwoValuesOfOneVersion() throws IOException {
    history.submitUpdate(SECOND, Outcome.UNKNOWN, 2000);
    history.submitUpdate(SECOND.withOtherValue(), Outcome.UNKNOWN, 2000);
    history.ospreyConsole.showUpdate(SECOND, 2700);
    history.merlinConsole.showUpdate(SECOND.withOtherValue(), 2700);
    assertViolations(ViolationKind.CONFLICTING_VALUES);
  }

  @Test
  void detectsResultSupersededByEarlierObservation() throws IOException {
    history.submitUpdate(new Update(1, 2000), Outcome.SUPERSEDED, 2000);
    assertViolations(ViolationKind.WRONG_SUPERSEDED_RESULT);
  }

  @Test
  void detectsValueThatNoSensorSent() throws IOException {
    history.showEverywhere(SECOND, 2700);
    assertViolations(ViolationKind.UNSUBMITTED_VALUE_SHOWN);
  }

  @Test
  void detectsOlderVersionAfterReconnection() throws IOException {
    history.saveAndShow(SECOND);
    history.merlinConsole.reconnectStream();
    history.merlinConsole.showUpdate(FIRST, 3000);
    history.merlinConsole.showUpdate(SECOND, 3100);
    assertViolations(ViolationKind.VERSION_WENT_BACK, ViolationKind.OBSERVATION_WENT_BACK);
  }

  @Test
  void detectsEarlierObservationInLaterVersion() throws IOException {
    history.submitUpdate(new Update(2, 500), Outcome.SAVED, 2000);
    history.submitUpdate(THIRD, Outcome.SAVED, 3000);
    history.showEverywhere(THIRD, 3700);
    assertViolations(ViolationKind.OBSERVATION_WENT_BACK);
  }

  @ParameterizedTest
  @CsvSource({
    "4000, 1000, 0",
    // The alias is still merged.
    ", 1000, 1",
    // It returns only at a later separation.
    "20000, 1000, 1",
    // The track has shown a later position of its own id.
    "4000, 500, 1"
  })
  void acceptsEarlierObservationOnlyAtASeparation(
      @Nullable Integer returnMillis, int ownMillis, int expectedCount, @TempDir Path directory)
      throws IOException {
    history = new HistoryFixture(directory, 1);
    history.writer.addEvent(new Event.MergeSeen(3000, "twin", "track"));
    history.saveAndShow(new Update(1, 500));
    history.saveAndShow(new Update(2, 1000));
    history.saveAndShow(new Update(1, 2000).withTrack("twin"));
    history.showEverywhere(new Update(3, 2000), 3000);
    for (HistoryFixture.Console console : List.of(history.ospreyConsole, history.merlinConsole)) {
      console.showDrop(new Update(2, 0).withTrack("twin"), 3000);
      if (returnMillis != null)
        console.showUpdate(new Update(3, 2000).withTrack("twin"), 0, false, returnMillis);
    }

    history.showEverywhere(new Update(4, ownMillis), 4000);

    assertViolations(
        Collections.nCopies(expectedCount, ViolationKind.OBSERVATION_WENT_BACK)
            .toArray(ViolationKind[]::new));
  }

  @Test
  void detectsVersionShownTwice() throws IOException {
    history.merlinConsole.showUpdate(FIRST, 1800);
    assertViolations(ViolationKind.DUPLICATE_UPDATE);
  }

  @Test
  void detectsReportSequencedTwice() throws IOException {
    history.showEverywhere(new Update(2, 1000), 1800);
    assertViolations(ViolationKind.DUPLICATE_UPDATE);
  }

  @Test
  void detectsGapWithoutCompactedFlag() throws IOException {
    history.submitUpdate(THIRD, Outcome.SAVED, 3000);
    history.ospreyConsole.showUpdate(THIRD, 3700);
    history.merlinConsole.showUpdate(THIRD, 1, false, 3700);
    assertViolations(ViolationKind.UNMARKED_GAP);
  }

  @Test
  void detectsStepFromVersionThatConsoleLacks() throws IOException {
    history.submitUpdate(THIRD, Outcome.SAVED, 3000);
    history.ospreyConsole.showUpdate(THIRD, 3700);
    history.merlinConsole.showUpdate(THIRD, 2, true, 3700);
    assertViolations(ViolationKind.UNMARKED_GAP);
  }

  @Test
  void detectsTrackOutsideFilter() throws IOException {
    history.northernConsole.showUpdate(FIRST, 1700);
    assertViolations(ViolationKind.FILTER_MISMATCH);
  }

  @Test
  void detectsMatchingTrackMissingFromFilteredConsole() throws IOException {
    history.saveAndShow(new Update("track", 2, 1, KESTREL, 2000, 10));
    assertViolations(ViolationKind.FINAL_PICTURE_DIFFERS);
  }

  @Test
  void acceptsFilteredConsoleThatSkippedTrackWhichEnteredAndLeft() throws IOException {
    history.saveAndShow(NORTHERN_SECOND);
    history.saveAndShow(THIRD);
    assertViolations();
  }

  @Test
  void detectsTrackKeptAfterItLeftFilter() throws IOException {
    history.saveAndShow(NORTHERN_SECOND);
    history.northernConsole.showUpdate(NORTHERN_SECOND, 2700);
    history.saveAndShow(THIRD);
    assertViolations(ViolationKind.FINAL_PICTURE_DIFFERS);
  }

  @Test
  void detectsOutdatedTrackOnFilteredConsole() throws IOException {
    history.saveAndShow(NORTHERN_SECOND);
    history.northernConsole.showUpdate(NORTHERN_SECOND, 2700);
    history.saveAndShow(NORTHERN_THIRD);
    assertViolations(ViolationKind.FINAL_PICTURE_DIFFERS);
  }

  @Test
  void detectsLeaveOfTrackThatMatchesFilter() throws IOException {
    history.saveAndShow(NORTHERN_SECOND);
    history.northernConsole.showUpdate(NORTHERN_SECOND, 2700);
    history.saveAndShow(NORTHERN_THIRD);
    history.northernConsole.showLeave(NORTHERN_THIRD, 3700);
    assertViolations(ViolationKind.FINAL_PICTURE_DIFFERS);
  }

  @Test
  void detectsMalformedStream() throws IOException {
    history.merlinConsole.receiveMessage(Unpooled.buffer().writeByte(2).writeIntLE(99), 2000);
    assertViolations(ViolationKind.MALFORMED_RESPONSE);
  }

  @Test
  void detectsTwoOwnersInOneEpoch() throws IOException {
    history.saveAndShow(new Update(1, 2000).withTrack("other-track").withOwner(1, MERLIN));
    assertViolations(ViolationKind.TWO_OWNERS_IN_EPOCH);
  }

  @Test
  void detectsSaveInFencedEpoch() throws IOException {
    history.saveAndShow(new Update(1, 2000).withTrack("other-track").withOwner(2, OSPREY));
    history.saveAndShow(new Update(2, 5000));
    assertViolations(ViolationKind.STALE_EPOCH_ACCEPTED);
  }

  @Test
  void detectsRefusedReportOnConsole() throws IOException {
    history.submitUpdate(SECOND, Outcome.REFUSED, 2000);
    history.showEverywhere(SECOND, 2700);
    assertViolations(ViolationKind.REFUSED_REPORT_APPLIED);
  }

  @Test
  void detectsSaveByIsolatedOwner() throws IOException {
    history.addFault(1800, "isolate kestrel");
    history.saveAndShow(SECOND);
    history.addFault(4000, "heal");
    assertViolations(ViolationKind.SAVED_BY_UNREACHABLE_OWNER);
  }

  @Test
  void detectsMissingResultFromRunningPost() throws IOException {
    history.submitUpdate(SECOND, Outcome.UNANSWERED, 2000);
    assertViolations(ViolationKind.MISSING_RESULT);
  }

  @Test
  void detectsMissingResultUnderProcessorLimit() throws IOException {
    history.addFault(1800, "limit-cpu osprey 5");
    history.submitUpdate(SECOND, Outcome.UNANSWERED, 2000);
    assertViolations(ViolationKind.MISSING_RESULT);
  }

  @Test
  void detectsResultAfterFiveSeconds() throws IOException {
    history.setResultDelayMillis(5001);
    history.submitUpdate(SECOND, Outcome.UNKNOWN, 2000);
    assertViolations(ViolationKind.SHARD_STALLED, ViolationKind.MISSING_RESULT);
  }

  @Test
  void acceptsTakeoverWithinLimit() throws IOException {
    addTakeover(4900);
    assertThat(assertViolations().takeovers())
        .singleElement()
        .extracting(Takeover::durationMillis)
        .isEqualTo(4900);
  }

  @Test
  void measuresTakeoverWhenOldEpochsUpdateIsFirstShownAfterTheFault() throws IOException {
    Update lateUpdate = new Update(1, 9000).withTrack("other-track");
    history.submitUpdate(lateUpdate, Outcome.UNKNOWN, 9000);
    addTakeover(4900);
    history.addFault(20_000, "restart kestrel");
    history.showEverywhere(lateUpdate, 21_000);
    assertThat(assertViolations().takeovers())
        .singleElement()
        .extracting(Takeover::durationMillis)
        .isEqualTo(4900);
  }

  @Test
  void detectsSlowTakeover() throws IOException {
    addTakeover(5100);
    assertViolations(ViolationKind.SLOW_TAKEOVER, ViolationKind.SHARD_STALLED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "flap kestrel 1000|true",
        "reach-only-radios kestrel|true",
        "limit-cpu kestrel 5|true",
        "flap falcon 1000|true",
        "partition kestrel,falcon others|true",
        "partition kestrel,osprey others|false",
        "receive-only kestrel,harrier,falcon|false",
        "flap osprey 1000|false"
      })
  void detectsStallOnlyWithHealthyMemberQuorumAndIngress(String fault, boolean isViolation)
      throws IOException {
    history.addFault(10_000, fault);
    addStall(5100);
    history.addFault(40_000, "heal");
    assertThat(history.analyzeHistory().violations().getCountsByKind())
        .isEqualTo(isViolation ? Map.of(ViolationKind.SHARD_STALLED, 1L) : Map.of());
  }

  /** Only osprey submits. It does not count as healthy from the cut until 10 s after its end. */
  @Test
  void acceptsShardThatKeepsSavingWhileItsOnlyIngressIsUnhealthy() throws IOException {
    history.submitUpdate(new Update(0, 10_000), Outcome.REFUSED, 10_000);
    history.addFault(10_990, "cut merlin osprey --one-way");
    history.addFault(25_990, "end-cut merlin osprey --one-way");
    for (int version = 2; version <= 27; version++) {
      history.saveAndShow(new Update(version, 9000 + 1000 * version));
    }
    assertViolations();
  }

  @Test
  void findsStallOfAHealthyIngressWhileAnotherPostHasAFault() throws IOException {
    history.addFault(10_990, "cut merlin falcon --one-way");
    addStall(9000);
    assertViolations(ViolationKind.SHARD_STALLED);
  }

  @Test
  void findsStallOfAnIntactGroupWithoutAQuorum() throws IOException {
    for (String name : List.of("merlin", "harrier", "falcon")) {
      history.addFault(9000, "flap " + name + " 1000");
    }
    addStall(9000);
    assertViolations(ViolationKind.SHARD_STALLED);
  }

  /** Osprey's report fails before its fault, and merlin's after it. Each part is under 5 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsTheStallsOfTwoIngressesUnlessTheShardSavedBetweenThem(boolean savesBetween)
      throws IOException {
    history.addGrant(0, 2, KESTREL, 3, "planned");
    history.submitUpdate(new Update(0, 10_000), Outcome.REFUSED, 10_000);
    history.addFault(12_000, "flap osprey 1000");
    if (savesBetween) history.saveAndShow(new Update(2, 12_500).withOwner(2, KESTREL));
    history.setIngressIndex(MERLIN);
    history.submitUpdate(new Update(0, 14_000), Outcome.REFUSED, 14_000);
    history.saveAndShow(new Update(3, 18_000).withOwner(2, KESTREL));
    assertViolations(
        Collections.nCopies(savesBetween ? 0 : 1, ViolationKind.SHARD_STALLED)
            .toArray(ViolationKind[]::new));
  }

  @Test
  void namesWhyAStallIsNoViolation() throws IOException {
    for (String name : List.of("kestrel", "harrier", "falcon")) {
      history.addFault(9000, "flap " + name + " 1000");
    }
    addStall(9000);
    assertThat(assertViolations().violations().getExcusedStalls())
        .containsExactly(
            "shard 0 saved no report of a healthy post from 10000 ms to 19000 ms: no quorum was healthy"
                + " to replace an unhealthy member of kestrel/osprey");
  }

  @Test
  void latencyInAPartitionOmitsTheOutageOfThePostThatIsCutOffNext() throws IOException {
    history.addFault(10_000, "partition harrier others");
    history.saveAndShow(new Update(2, 25_000));
    Update last = new Update(3, 39_300);
    history.submitUpdate(last, Outcome.SAVED, 39_300);
    history.ospreyConsole.showUpdate(last, 40_100);
    history.addFault(40_000, "end-partition");
    history.addFault(40_050, "partition merlin others");
    history.addFault(75_000, "end-partition");
    history.merlinConsole.showUpdate(last, 76_000);

    assertThat(
            new FigureCalculator(assertViolations())
                .calculateFigure(Figure.PARTITION_SUBMIT_TO_SHOWN_P99_MS))
        .isEqualTo(800);
  }

  @Test
  void latencyInAPartitionCountsTheWaitBeforeTheNextOutage() throws IOException {
    history.addFault(10_000, "partition harrier others");
    history.saveAndShow(new Update(2, 22_000));
    Update delayed = new Update(3, 38_500);
    history.submitUpdate(delayed, Outcome.SAVED, 38_500);
    history.ospreyConsole.showUpdate(delayed, 39_300);
    history.addFault(40_000, "end-partition");
    history.addFault(40_050, "partition merlin others");
    history.addFault(75_000, "end-partition");
    history.merlinConsole.showUpdate(delayed, 76_000);

    assertThat(
            new FigureCalculator(assertViolations())
                .calculateFigure(Figure.PARTITION_SUBMIT_TO_SHOWN_P99_MS))
        .isEqualTo(1_550);
  }

  @Test
  void findsDropBeforeTheExpiry() throws IOException {
    Update update = new Update(1, 2000).withTrack("dropped");
    history.saveAndShow(update);
    Update drop = new Update(2, 2000).withTrack("dropped");
    history.ospreyConsole.showDrop(drop, 2000 + HistoryFixture.EXPIRY_MILLIS - 50);
    history.merlinConsole.showDrop(drop, 3000);
    assertViolations(ViolationKind.UNEXPLAINED_DROP);
  }

  @Test
  void measuresStallWithinLimit() throws IOException {
    history.addFault(10_000, "flap kestrel 1000");
    addStall(4900);
    FigureCalculator figures = new FigureCalculator(assertViolations());
    assertThat(figures.calculateFigure(Figure.SHARD_STALL_MAX_MS)).isEqualTo(4900);
    assertThat(figures.calculateFigure(Figure.HEALTHY_FAILED_FRACTION)).isEqualTo(1 / 3.0);
  }

  /** At latitude 54 a unit is 11.1 m northwards and 6.5 m eastwards. */
  @ParameterizedTest
  @CsvSource({
    "NaN, 1, 0, 0, false",
    "45, 2, 3, 0, true",
    "45, 3, 0, 0, false",
    "45, 0, 5, 0, false",
    "45, 0, 0, 1, false",
    "5, 1, 0, 0, false"
  })
  void acceptsRoundingOnlyWithinHalfOfTheStatedDeviation(
      double accuracyMetres,
      int latitudeError,
      int longitudeError,
      int courseError,
      boolean isAccepted)
      throws IOException {
    Observation shown = SECOND.getObservation();
    history.submitUpdate(
        SECOND,
        new Observation(
            shown.time(),
            shown.latitude() + latitudeError,
            shown.longitude() - longitudeError,
            shown.altitude(),
            shown.speed(),
            shown.course() + courseError),
        new Accuracy(accuracyMetres, Double.NaN, Double.NaN, Double.NaN),
        Outcome.SAVED,
        2000);
    history.showEverywhere(SECOND, 2700);
    assertThat(history.analyzeHistory().violations().getCountsByKind())
        .isEqualTo(isAccepted ? Map.of() : Map.of(ViolationKind.CONFLICTING_VALUES, 1L));
  }

  @ParameterizedTest
  @CsvSource({"50, true", "49, false", "NaN, false"})
  void acceptsSupersededLaterReportOnlyIfItIsMuchCoarser(double accuracyMetres, boolean isAccepted)
      throws IOException {
    Update later = new Update(1, 2000);
    history.submitUpdate(
        later,
        later.getObservation(),
        new Accuracy(accuracyMetres, Double.NaN, Double.NaN, Double.NaN),
        Outcome.SUPERSEDED,
        2000);
    assertThat(history.analyzeHistory().violations().getCountsByKind())
        .isEqualTo(isAccepted ? Map.of() : Map.of(ViolationKind.WRONG_SUPERSEDED_RESULT, 1L));
  }

  @Test
  void countsEpochChangeWithoutFault() throws IOException {
    history.addGrant(5000, 2, OSPREY, MERLIN, "takeover");
    history.addGrant(9000, 3, KESTREL, OSPREY, "handoff");
    assertThat(assertViolations().falseTakeovers())
        .singleElement()
        .asString()
        .contains("epoch 2 osprey/merlin");
  }

  @Test
  void acceptsConvergenceWithinLimit() throws IOException {
    addOutageOfMerlin(59_000);
    FigureCalculator figures = new FigureCalculator(assertViolations());
    assertThat(figures.calculateFigure(Figure.RADIO_CONVERGE_MAX_MS)).isEqualTo(59_000);
    assertThat(figures.calculateFigure(Figure.RADIO_SAVED_TO_SHOWN_P99_MS))
        .as("the outage is exempt")
        .isEqualTo(400);
  }

  @Test
  void detectsSlowConvergence() throws IOException {
    addOutageOfMerlin(61_000);
    assertViolations(ViolationKind.SLOW_CONVERGENCE);
  }

  @Test
  void detectsLagThatStatusHides() throws IOException {
    addLagOfMerlin("\"connected\":true,\"lag_ms\":400");
    assertViolations(ViolationKind.UNREPORTED_LAG);
  }

  @Test
  void detectsLagThatIsStatedOneSecondTooLow() throws IOException {
    addLagOfMerlin("\"connected\":true,\"lag_ms\":7000");
    assertViolations(ViolationKind.UNREPORTED_LAG);
  }

  @Test
  void acceptsLagThatStatusStates() throws IOException {
    addLagOfMerlin("\"connected\":true,\"lag_ms\":7500");
    assertThat(new FigureCalculator(assertViolations()).calculateFigure(Figure.LATE_FRACTION))
        .isEqualTo(0.5);
  }

  @Test
  void stopsClockOfRefusedAndCompactedReportsAtLaterObservation() throws IOException {
    history.submitUpdate(new Update(0, 1900), Outcome.REFUSED, 1900);
    history.submitUpdate(SECOND, Outcome.SAVED, 2000);
    history.ospreyConsole.showUpdate(SECOND, 2700);
    history.saveAndShow(THIRD);
    FigureCalculator figures = new FigureCalculator(assertViolations());
    assertThat(figures.calculateFigure(Figure.SATELLITE_SUBMIT_TO_SHOWN_MAX_MS)).isEqualTo(800);
    assertThat(figures.calculateFigure(Figure.RADIO_SUBMIT_TO_SHOWN_MAX_MS)).isEqualTo(1800);
    assertThat(
            Stream.of(
                    Figure.RADIO_SLOWEST_SEND_MS,
                    Figure.RADIO_SLOWEST_RESEND_MS,
                    Figure.RADIO_SLOWEST_SAVE_MS,
                    Figure.RADIO_SLOWEST_SHOW_MS)
                .map(figures::calculateFigure))
        .containsExactly(0.0, 100.0, 300.0, 1400.0);
    assertThat(figures.calculateFigure(Figure.RADIO_SAVED_TO_SHOWN_P99_MS)).isEqualTo(1400);
    assertThat(figures.calculateFigure(Figure.RADIO_COMPACTED_FRACTION)).isEqualTo(1 / 3.0);
    assertThat(figures.calculateFigure(Figure.SATELLITE_COMPACTED_FRACTION)).isZero();
    assertThat(figures.calculateFigure(Figure.REFUSED_FRACTION)).isEqualTo(0.25);
    assertThat(figures.calculateFigure(Figure.TAKEOVER_MAX_MS)).isNaN();
  }

  private void addTrackThatMerlinMisses(int dropMillis) {
    Update update = new Update(1, 2000).withTrack("expiring");
    history.submitUpdate(update, Outcome.SAVED, 2000);
    history.ospreyConsole.showUpdate(update, 2700);
    history.ospreyConsole.showDrop(new Update(2, 2000).withTrack("expiring"), dropMillis);
  }

  private void addTakeover(int durationMillis) {
    history.addFault(10_000, "kill kestrel");
    for (int atMillis = 10_000; atMillis < 14_000; atMillis += 200) {
      history.submitUpdate(new Update(0, atMillis), Outcome.REFUSED, atMillis);
    }
    history.addGrant(14_000, 2, OSPREY, MERLIN, "takeover");
    history.saveAndShow(new Update(2, 10_000 + durationMillis - 300).withOwner(2, OSPREY));
  }

  private void addStall(int durationMillis) {
    history.submitUpdate(new Update(0, 10_000), Outcome.REFUSED, 10_000);
    history.saveAndShow(new Update(2, 10_000 + durationMillis - 300));
  }

  private void addOutageOfMerlin(int convergenceMillis) {
    history.addFault(1900, "isolate merlin");
    history.submitUpdate(SECOND, Outcome.SAVED, 2000);
    history.ospreyConsole.showUpdate(SECOND, 2700);
    history.merlinConsole.showStatus("\"connected\":false,\"lag_ms\":0", 9000);
    history.addFault(10_000, "heal merlin");
    history.merlinConsole.showUpdate(SECOND, 10_000 + convergenceMillis);
  }

  @ParameterizedTest
  @CsvSource({
    // The drop can have been saved before the status.
    "true, 2000, 9000, 0",
    // The alias was still updated after the status.
    "true, 8500, 9000, 1",
    // No post delays a drop for so long.
    "true, 2000, 13100, 1",
    // Only an alias's drop is delayed.
    "false, 2000, 9000, 1"
  })
  void checksLagOfConsoleThatNeverShowedAlias(
      boolean isAlias, int updateMillis, int dropMillis, int expectedCount, @TempDir Path directory)
      throws IOException {
    history = new HistoryFixture(directory, 1);
    if (isAlias) history.writer.addEvent(new Event.MergeSeen(dropMillis, "track", "primary"));
    for (Update update : List.of(FIRST, new Update(2, updateMillis))) {
      history.submitUpdate(update, Outcome.SAVED, update.observedMillis());
      history.ospreyConsole.showUpdate(update, update.observedMillis() + 400);
    }
    history.ospreyConsole.showDrop(THIRD, dropMillis);
    history.merlinConsole.showStatus("\"connected\":true,\"lag_ms\":500", 8000);
    assertViolations(
        Collections.nCopies(expectedCount, ViolationKind.UNREPORTED_LAG)
            .toArray(ViolationKind[]::new));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsImportAbsentAfterOutageOnlyWithoutLaterVersion(boolean hasLaterVersion)
      throws IOException {
    history.recorder.setHasBorders(true);
    history.merlinConsole.showUpdate(FIRST.withTrack("border-1"), 1700);
    history.merlinConsole.reconnectStream();
    history.merlinConsole.showUpdate(FIRST, 9000);
    history.merlinConsole.showSynced(9000);
    if (hasLaterVersion) {
      history.ospreyConsole.showUpdate(SECOND.withTrack("border-1"), 9500);
      assertViolations(ViolationKind.FINAL_PICTURE_DIFFERS);
    } else {
      assertViolations();
    }
  }

  private void addLagOfMerlin(String statusFields) {
    history.submitUpdate(SECOND, Outcome.SAVED, 2000);
    history.ospreyConsole.showUpdate(SECOND, 2700);
    history.merlinConsole.showStatus(statusFields, 10_000);
    history.merlinConsole.showUpdate(SECOND, 11_000);
  }

  private Analysis assertViolations(ViolationKind... expectedKinds) throws IOException {
    Analysis analysis = history.analyzeHistory();
    assertThat(analysis.violations().getCountsByKind().keySet())
        .as("%s", analysis.violations().getExamples())
        .containsExactlyInAnyOrder(expectedKinds);
    return analysis;
  }
}
