package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.ImportedMerges;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;

/** A federate changes only its own contribution, and that equals its statement. */
@Execution(ExecutionMode.CONCURRENT)
class FederatedImportTest extends FederatedClusters {
  @Test
  void federatesDropAndDistantReturnKeepALocalEmergencyAndAmendment() {
    connectClusters(FederatedWorkload.FILTER);
    Description vessel = FRIEND.withValue(Field.DOMAIN, Domain.SEA);
    saveReport(alpha, "mmsi:1", -40, vessel);
    saveReport(bravo, "mmsi:1", 0.01, vessel);
    saveReport(bravo, "mmsi:1", 0.01, EMERGENCY);
    amendAffiliation(bravo, "mmsi:1", Affiliation.NEUTRAL);
    scheduler.runForMillis(11_000);

    dropTrack(alpha, "mmsi:1");
    saveReport(alpha, "mmsi:1", 0.01, vessel.withValue(Field.SQUAWK, "1234"));
    waitUntil(() -> getAttributes(bravo, "mmsi:1").values().getValue(Field.SQUAWK) != null);

    assertThat(showsAlert(bravo, "mmsi:1")).isTrue();
    assertThat(showsAffiliation(bravo, "mmsi:1", Affiliation.NEUTRAL)).isTrue();
  }

  @Test
  void dropDuringAnOutageEndsNoEmergencyThatHadNotArrived() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, EMERGENCY);
    waitUntil(() -> showsAlert(bravo, "alpha:unit"));
    federation.separatedClusters.add(alpha);
    cancelAlert(alpha, "unit", AlertKind.EMERGENCY);
    scheduler.runForMillis(1_000);
    saveReport(alpha, "unit", 0, EMERGENCY);
    scheduler.runForMillis(6_000);
    dropTrack(bravo, "alpha:unit");
    waitUntil(() -> !isShown(bravo, "alpha:unit"));

    federation.separatedClusters.clear();

    waitUntil(() -> showsAlert(bravo, "alpha:unit"));
  }

  @Test
  void droppedEmergencyStaysEndedWhenANewStreamRestatesIt() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, EMERGENCY);
    waitUntil(() -> showsAlert(bravo, "alpha:unit"));
    scheduler.runForMillis(1_000);
    dropTrack(bravo, "alpha:unit");

    bravo.getMachine(getStatus(bravo).gatewayId()).crashProcess();
    scheduler.runForMillis(6_000);
    saveReport(alpha, "unit", 0, FRIEND);

    waitUntil(() -> isShown(bravo, "alpha:unit"));
    assertThat(showsAlert(bravo, "alpha:unit")).isFalse();
  }

  @Test
  void cancellationInTheImportingClusterEndsTheAlertInBothForGood() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, FRIEND);
    saveReport(alpha, "unit", 0, EMERGENCY);
    waitUntil(() -> showsAlert(bravo, "alpha:unit"));

    cancelAlert(bravo, "alpha:unit", AlertKind.EMERGENCY);

    waitUntil(() -> !showsAlert(bravo, "alpha:unit") && !showsAlert(alpha, "unit"));
    alpha.executeAdminCommand(alpha.getMachine(2), new AdminCommand.RevokeFederate("bravo"));
    scheduler.runForMillis(5_000);
    assertThat(showsAlert(alpha, "unit")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distantImportNeitherReplacesNorRefutesALocalRadar(boolean isExercise) {
    connectClusters(TrackFilter.ALL);
    for (int second = 0; second < 40; second++) {
      if (second % 5 == 0 && second != 15)
        assertThat(saveReport(bravo, "icao:1", 0, FRIEND)).isInstanceOf(Result.Saved.class);
      if (second > 5) saveReport(alpha, "icao:1", 3, FRIEND.withValue(Field.EXERCISE, isExercise));
      scheduler.runForMillis(900);
      assertThat(getLatitude(bravo, "icao:1")).isZero();
    }
  }

  @Test
  void localRadarTakesOverFromADistantImport() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "icao:1", 3, FRIEND);
    waitUntil(() -> isShown(bravo, "icao:1"));

    assertThat(saveReport(bravo, "icao:1", 0, FRIEND)).isInstanceOf(Result.Saved.class);
  }

  @Test
  void localSensorWithLatencyMovesItsTrack() {
    connectClusters(TrackFilter.ALL);
    for (int second = 0; second < 20; second++) {
      submitReport(alpha, "icao:1", FRIEND);
      Request.Report report = workload.createReport(bravo, "icao:1", true, FRIEND);
      submitRequest(
          bravo,
          report.withTime(scheduler.getTrueWallMillis() - 3_000, bravo.settings.precision()));
      scheduler.runForMillis(1_000);
      if (second >= 8) assertThat(getAttributes(bravo, "icao:1").source()).isEqualTo("sensor");
    }
  }

  @Test
  void importThatReturnsToTheFilterElsewhereKeepsItsAmendment() {
    connectClusters(FederatedWorkload.FILTER);
    saveReport(alpha, "unit", 0.01, FRIEND);
    amendAffiliation(alpha, "unit", Affiliation.HOSTILE);
    waitUntil(() -> showsAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE));
    saveReport(alpha, "unit", -0.01, FRIEND);
    waitUntil(() -> !isShown(bravo, "alpha:unit"));

    for (int count = 0; count < 3; count++) submitPosition("unit", 5, Quality.NONE);

    waitUntil(() -> isShown(bravo, "alpha:unit"));
    assertThat(showsAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void federatesAmendmentOutlivesADropInEitherCluster(boolean isDroppedAtOrigin) {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    amendAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE);
    waitUntil(() -> showsAffiliation(alpha, "unit", Affiliation.HOSTILE));
    if (isDroppedAtOrigin) dropTrack(alpha, "unit");
    else dropTrack(bravo, "alpha:unit");
    scheduler.runForMillis(6_000);
    federation.separatedClusters.add(alpha);

    saveReport(alpha, "unit", 0, FRIEND);
    scheduler.runForMillis(1_000);

    assertThat(showsAffiliation(alpha, "unit", Affiliation.HOSTILE)).isTrue();
  }

  @Test
  void federatesAmendmentReplacesAnEarlierLocalClearing() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    amendAffiliation(alpha, "unit", null);
    scheduler.runForMillis(1_000);

    amendAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE);

    waitUntil(() -> showsAffiliation(alpha, "unit", Affiliation.HOSTILE));
    amendAffiliation(alpha, "unit", null);
    waitUntil(() -> showsAffiliation(alpha, "unit", Affiliation.FRIEND));
  }

  @Test
  void amendmentOfAHashedIdReturnsToItsOrigin() {
    connectClusters(TrackFilter.ALL);
    String longId = "x".repeat(124);
    saveReport(alpha, longId, 0, FRIEND);
    waitUntil(() -> !getShownIds(bravo).isEmpty());

    amendAffiliation(bravo, getShownIds(bravo).get(0), Affiliation.HOSTILE);

    waitUntil(() -> showsAffiliation(alpha, longId, Affiliation.HOSTILE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationBeforeAMergeEndsNoAlertOfTheOtherId(boolean isImportTheAlias) {
    // The smaller id becomes the primary.
    String otherId = isImportTheAlias ? "a" : "q";
    String primaryId = isImportTheAlias ? otherId : "icao:1";
    connectClusters(TrackFilter.ALL);
    saveReport(bravo, "icao:1", 0, FRIEND);
    saveReport(bravo, "icao:1", 0, EMERGENCY);
    waitUntil(() -> showsAlert(alpha, "icao:1"));
    scheduler.runForMillis(1_000);
    saveReport(alpha, "icao:1", 0, FRIEND);
    saveReport(alpha, otherId, 0, FRIEND);
    saveReport(alpha, otherId, 0, EMERGENCY);
    cancelAlert(alpha, otherId, AlertKind.EMERGENCY);
    scheduler.runForMillis(2_000);

    mergeTracks(alpha, isImportTheAlias ? "icao:1" : otherId, primaryId);

    assertThat(showsAlert(bravo, "icao:1")).isTrue();
    assertThat(showsAlert(alpha, primaryId)).isTrue();
    cancelAlert(alpha, primaryId, AlertKind.EMERGENCY);
    waitUntil(() -> !showsAlert(bravo, "icao:1"));
  }

  @Test
  void droppedAlertStaysEndedWhenItsOriginMergesTheTrack() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, EMERGENCY);
    waitUntil(() -> showsAlert(bravo, "alpha:q"));
    scheduler.runForMillis(1_000);
    dropTrack(bravo, "alpha:q");
    waitUntil(() -> !isShown(bravo, "alpha:q"));

    mergeTracks(alpha, "q", "p");

    assertThat(showsAlert(bravo, "alpha:p")).as("alert is shown").isFalse();
  }

  @Test
  void unexportedAmendmentRemainsWhenItsOriginMergesTheTrack() {
    connectClusters(null);
    setFilter(TrackFilter.ALL, List.of());
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:q"));
    amendAffiliation(bravo, "alpha:q", Affiliation.HOSTILE);
    waitUntil(() -> showsAffiliation(bravo, "alpha:q", Affiliation.HOSTILE));

    mergeTracks(alpha, "q", "p");

    assertThat(getAttributes(bravo, "alpha:p").getShownAffiliation())
        .as("shown affiliation")
        .isEqualTo(Affiliation.HOSTILE);
  }

  @Test
  void unexportedDecisionsAboutAMergedImportFollowItsSeparation() {
    connectClusters(null);
    setFilter(TrackFilter.ALL, List.of());
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, FRIEND);
    saveReport(alpha, "q", 0, EMERGENCY);
    mergeTracks(alpha, "q", "p");
    waitUntil(() -> showsAlert(bravo, "alpha:p"));
    amendAffiliation(bravo, "alpha:p", Affiliation.HOSTILE);
    cancelAlert(bravo, "alpha:p", AlertKind.EMERGENCY);
    scheduler.runForMillis(1_000);

    mergeTracks(alpha, "q", "");

    assertThat(showsAlert(alpha, "q")).isTrue();
    assertThat(showsAffiliation(bravo, "alpha:q", Affiliation.HOSTILE)).isTrue();
    assertThat(showsAlert(bravo, "alpha:q")).isFalse();
    saveReport(alpha, "q", 0, EMERGENCY);
    waitUntil(() -> showsAlert(bravo, "alpha:q"));
  }

  @Test
  void primaryLosesAnAliasesEarlierAmendmentWithTheSeparation() {
    unexportedAmendmentRemainsWhenItsOriginMergesTheTrack();

    mergeTracks(alpha, "q", "");

    assertThat(showsAffiliation(bravo, "alpha:p", Affiliation.FRIEND)).isTrue();
    assertThat(showsAffiliation(bravo, "alpha:q", Affiliation.HOSTILE)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, NEUTRAL", "true,", "false, NEUTRAL", "false,"})
  void laterDecisionAboutAMergedImportOutlastsItsSeparation(boolean exports, Affiliation later) {
    connectClusters(exports ? TrackFilter.ALL : null);
    setFilter(TrackFilter.ALL, List.of());
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:q"));
    amendAffiliation(bravo, "alpha:p", Affiliation.UNKNOWN);
    scheduler.runForMillis(2_000);
    amendAffiliation(bravo, "alpha:q", Affiliation.HOSTILE);
    scheduler.runForMillis(2_000);
    mergeTracks(alpha, "q", "p");
    assertThat(showsAffiliation(bravo, "alpha:p", Affiliation.HOSTILE)).isTrue();
    amendAffiliation(bravo, "alpha:p", later);
    scheduler.runForMillis(2_000);

    mergeTracks(alpha, "q", "");

    for (String id : List.of("alpha:p", "alpha:q"))
      assertThat(getAttributes(bravo, id).getShownAffiliation())
          .as(id)
          .isEqualTo(later == null ? Affiliation.FRIEND : later);
  }

  @Test
  void liveAlertFollowsAMergeAndASeparationAtItsOrigin() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, EMERGENCY);
    waitUntil(() -> showsAlert(bravo, "alpha:q"));

    mergeTracks(alpha, "q", "p");
    scheduler.runForMillis(15_000);
    assertThat(showsAlert(bravo, "alpha:p")).isTrue();
    mergeTracks(alpha, "q", "");
    scheduler.runForMillis(15_000);

    assertThat(showsAlert(bravo, "alpha:q")).isTrue();
    assertThat(showsAlert(bravo, "alpha:p")).isFalse();
  }

  @Test
  void overtakenCancellationLeavesTheLaterAlertCertain() {
    connectClusters(TrackFilter.ALL);
    long cancelledAtMillis = scheduler.getTrueWallMillis();
    scheduler.runForMillis(1_000);
    saveReport(alpha, "p", 0, EMERGENCY);
    scheduler.runForMillis(1_000);
    saveRequest(
        alpha,
        Request.Withdrawal.createCancellation("p", "sensor", cancelledAtMillis, AlertKind.EMERGENCY)
            .withReceipt(new Receipt(Receipt.Channel.API, scheduler.getTrueWallMillis())));
    scheduler.runForMillis(3_000);

    assertThat(getAttributes(bravo, "alpha:p").alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
  }

  @Test
  void decisionsAboutAnImportThatIsAnAliasReachItsOrigin() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, FRIEND);
    saveReport(alpha, "q", 0, EMERGENCY);
    waitUntil(() -> showsAlert(bravo, "alpha:q"));
    amendAffiliation(bravo, "alpha:q", Affiliation.HOSTILE);
    mergeTracks(bravo, "alpha:q", "alpha:p");
    assertThat(showsAffiliation(alpha, "q", Affiliation.HOSTILE)).isTrue();

    amendAffiliation(bravo, "alpha:p", Affiliation.NEUTRAL);
    cancelAlert(bravo, "alpha:p", AlertKind.EMERGENCY);

    waitUntil(() -> showsAffiliation(alpha, "q", Affiliation.NEUTRAL) && !showsAlert(alpha, "q"));
    assertThat(getShownIds(alpha)).containsExactlyInAnyOrder("p", "q");
  }

  @Test
  void staleMarkOfAnAliasCrosses() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, FRIEND);
    mergeTracks(alpha, "q", "p");

    saveRequest(alpha, workload.createWithdrawal("q", false));

    waitUntil(() -> getAttributes(bravo, "alpha:p").isWithdrawn());
  }

  @Test
  void importersStaleMarkLeavesTheOriginsPositionCurrent() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    saveRequest(bravo, workload.createWithdrawal("alpha:unit", false));

    amendAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE);

    waitUntil(() -> showsAffiliation(alpha, "unit", Affiliation.HOSTILE));
    assertThat(getAttributes(alpha, "unit").isWithdrawn()).isFalse();
  }

  @Test
  void separatedAliasTakesItsEmergencyFromAPrimaryWithALaterCancelledOne() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, EMERGENCY);
    saveReport(alpha, "p", 0, EMERGENCY);
    cancelAlert(alpha, "p", AlertKind.EMERGENCY);
    mergeTracks(alpha, "q", "p");
    waitUntil(() -> showsAlert(bravo, "alpha:p"));

    mergeTracks(alpha, "q", "");

    waitUntil(() -> showsAlert(bravo, "alpha:q") && !showsAlert(bravo, "alpha:p"));
  }

  @Test
  void primaryReturnsToItsOwnPositionAfterASeparationThatNoStreamHasSent() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    scheduler.runForMillis(16_000);
    saveReport(alpha, "q", 0.05, FRIEND);
    mergeTracks(alpha, "q", "p");
    saveReport(alpha, "q", 0.05, FRIEND);
    waitUntil(() -> getLatitude(bravo, "alpha:p") == 0.05);
    setFilter(null, List.of());
    mergeTracks(alpha, "q", "");

    setFilter(TrackFilter.ALL, List.of());

    waitUntil(() -> isShown(bravo, "alpha:p") && getLatitude(bravo, "alpha:p") == 0);
    assertThat(getAttributes(bravo, "alpha:p").quality().isUndated()).isFalse();
    assertThat(getPicture(bravo).get("alpha:p").observation().time())
        .as("imported time")
        .isEqualTo(getPicture(alpha).get("p").observation().time());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.05})
  void primaryReturnsToItsOwnTimeAtEachSeparation(double aliasLatitude) {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    scheduler.runForMillis(31_000);
    saveReport(alpha, "q", aliasLatitude, FRIEND);
    Observation own = getPicture(bravo).get("alpha:p").observation();
    for (int count = 0; count < 2; count++) {
      mergeTracks(alpha, "q", "p");
      assertThat(getPicture(bravo).get("alpha:p").observation()).isNotEqualTo(own);
      assertThat(getAttributes(bravo, "alpha:q").getImportedPrimaryId()).isEqualTo("alpha:p");

      mergeTracks(alpha, "q", "");

      assertThat(getPicture(bravo).get("alpha:p").observation()).isEqualTo(own);
      assertThat(getAttributes(bravo, "alpha:q").getImportedPrimaryId()).isEmpty();
    }
  }

  @Test
  void stepBackWithoutItsOriginViolatesTheInvariant() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:p"));
    TrackFacts earlier = TrackFacts.deriveFacts(getPicture(bravo).get("alpha:p"), bravo.settings);
    submitPosition("p", 0.01, Quality.NONE);
    TrackFacts facts =
        ImportedMerges.NONE.withSteppedBackAt(1).addTo(earlier, earlier.sources().get(0).scope());

    submitRequest(bravo, new Request.Facts("alpha:p", facts));

    assertThatThrownBy(() -> scheduler.runForMillis(2_000))
        .hasMessageContaining("ImportsStepBackWithOrigin");
  }

  @Test
  void moveThatHasOvertakenTheEndOfARetractionIsRepeated() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:p"));
    TrackFacts held = TrackFacts.deriveFacts(getPicture(bravo).get("alpha:p"), bravo.settings);
    SourceFacts source = held.sources().get(0);
    long retractedAtMillis = scheduler.getTrueWallMillis() + 2_000;
    Drop retraction = new Drop(source.scope(), false, retractedAtMillis, Origin.NONE);
    saveRequest(bravo, new Request.Facts("alpha:p", TrackFacts.NONE.joinDrop(retraction)));
    submitPosition("p", 0.01, Quality.NONE);
    List<Claim> claims =
        source.claims().stream()
            .map(claim -> Claim.createClaim(claim.field(), claim.value(), retractedAtMillis + 1))
            .toList();
    SourceFacts restated =
        new SourceFacts(source.scope(), source.source(), source.lastReportAtMillis(), claims);

    saveRequest(bravo, new Request.Facts("alpha:p", held.withSources(List.of(restated))));

    waitUntil(() -> isShown(bravo, "alpha:p"));
    assertThat(getLatitude(bravo, "alpha:p")).isZero();
    waitUntil(() -> getLatitude(bravo, "alpha:p") == 0.01);
  }

  @Test
  void clearingOfADroppedImportCrossesInANewStream() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:q"));
    amendAffiliation(bravo, "alpha:q", Affiliation.HOSTILE);
    waitUntil(() -> showsAffiliation(alpha, "q", Affiliation.HOSTILE));
    federation.separatedClusters.add(alpha);
    alpha.getMachine(getStatus(alpha).gatewayId()).crashProcess();
    amendAffiliation(bravo, "alpha:q", null);
    scheduler.runForMillis(6_000);
    dropTrack(bravo, "alpha:q");
    mergeTracks(alpha, "q", "p");

    federation.separatedClusters.clear();

    waitUntil(() -> showsAffiliation(alpha, "p", Affiliation.FRIEND));
  }

  @Test
  void trackCrossesWhileItsSensorsAndItsClustersLeadsExceedTheLimit() {
    alpha.getMachines().forEach(machine -> machine.wallOffsetMillis = 4_000);
    connectClusters(TrackFilter.ALL);

    for (int step = 0; step < 20; step++) {
      Request.Report report = workload.createReport(alpha, "unit", true, FRIEND);
      submitRequest(
          alpha,
          report.withTime(scheduler.getTrueWallMillis() + 8_000, alpha.settings.precision()));
      scheduler.runForMillis(500);
    }

    assertThat(isShown(bravo, "alpha:unit")).isTrue();
  }
}
