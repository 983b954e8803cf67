package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.MergeChecks;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.testing.ExpectedFailure;

/** No value leaves without its markings, and none of a third cluster. */
@Execution(ExecutionMode.CONCURRENT)
class FederatedExportTest extends FederatedClusters {
  @Test
  void realSourcesEmergencyOnAnExerciseCrossesAsReal() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", "simulator", 0, FRIEND.withValue(Field.EXERCISE, true), Quality.NONE);
    saveReport(alpha, "p", 0, EMERGENCY.withValue(Field.EXERCISE, false));
    waitUntil(() -> showsAlert(bravo, "alpha:p"));
    assertThat(Markings.fromAttributes(getAttributes(bravo, "alpha:p")).isExercise()).isFalse();

    cancelAlert(alpha, "p", AlertKind.EMERGENCY);

    waitUntil(() -> Markings.fromAttributes(getAttributes(bravo, "alpha:p")).isExercise());
  }

  @Test
  @ExpectedFailure(bug = "motion-merges-close-objects", message = "mark of the import")
  void mergeByMotionCrossesWithItsMark() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", "east", 0, FRIEND, Quality.NONE);
    saveReport(alpha, "q", "west", 0, FRIEND, Quality.NONE);
    waitUntil(() -> isShown(bravo, "alpha:p") && isShown(bravo, "alpha:q"));

    saveRequest(alpha, Request.Merge.createAutomatic("q", "p", scheduler.getTrueWallMillis()));
    waitUntil(() -> !isShown(bravo, "alpha:q"));

    assertThat(isMergeUncertain(getAttributes(alpha, "p"))).isTrue();
    assertThat(isMergeUncertain(getAttributes(bravo, "alpha:p"))).as("mark of the import").isTrue();
  }

  private static boolean isMergeUncertain(Attributes attributes) {
    return MergeChecks.hasUncertainMerge(attributes.facts().explicitFacts());
  }

  @Test
  void positionOfAMarkedAliasStaysAfterTheSeparation() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", "sensor", 0, FRIEND, createQuality(500));
    saveSecretReport();
    mergeTracks(alpha, "q", "p");
    for (int count = 0; count < 3; count++) {
      saveReport(alpha, "p", "sensor", 0, FRIEND, createQuality(500));
      scheduler.runForMillis(1_000);
      saveSecretReport();
      scheduler.runForMillis(1_000);
    }
    assertThat(getLatitude(alpha, "p")).isEqualTo(0.05);

    mergeTracks(alpha, "q", "");

    waitUntil(() -> isShown(bravo, "alpha:p"));
    assertThat(getLatitude(bravo, "alpha:p")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "SECRET"})
  void positionThatAReusedAliasLeavesKeepsItsMarking(String marking) {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "p", 0, FRIEND);
    saveReport(alpha, "q", 0.05, FRIEND.withValue(Field.MARKING, marking));
    mergeTracks(alpha, "q", "p");
    scheduler.runForMillis(16_000);
    setFilter(null, List.of());
    saveReport(alpha, "q", 0.06, FRIEND);
    submitPosition("q", 5, Quality.NONE.withNewTrack());
    scheduler.runForMillis(5_000);

    setFilter(TrackFilter.ALL, List.of());
    waitUntil(() -> isShown(bravo, "alpha:q") && getLatitude(bravo, "alpha:q") == 5);
    scheduler.runForMillis(2_000);

    assertThat(getLatitude(alpha, "p")).isEqualTo(0.06);
    assertThat(Markings.fromAttributes(getAttributes(alpha, "p")).formatMarkings())
        .isEqualTo(marking);
    assertThat(isShown(bravo, "alpha:p") && getLatitude(bravo, "alpha:p") == 0.06)
        .isEqualTo(marking.isEmpty());
    saveReport(alpha, "p", 0.07, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:p") && getLatitude(bravo, "alpha:p") == 0.07);
  }

  private void saveSecretReport() {
    saveReport(
        alpha,
        "q",
        "secret radar",
        0.05,
        FRIEND.withValue(Field.MARKING, "SECRET"),
        createQuality(5));
  }

  private static Quality createQuality(double accuracyMetres) {
    return Quality.NONE.withAccuracy(
        new Accuracy(accuracyMetres, Double.NaN, Double.NaN, Double.NaN));
  }

  @Test
  void cancelledAlertPassesNoImportedPositionOn() {
    SimulatedCluster charlie = addCluster("charlie");
    connectClusters(TrackFilter.ALL);
    saveReport(bravo, "icao:1", 0, FRIEND);
    saveReport(bravo, "icao:1", 0, EMERGENCY);
    cancelAlert(bravo, "icao:1", AlertKind.EMERGENCY);
    scheduler.runForMillis(16_000);
    saveReport(alpha, "icao:1", 0.05, FRIEND);
    waitUntil(() -> getLatitude(bravo, "icao:1") == 0.05);

    federateClusters(bravo, charlie, TrackFilter.ALL, Federate.Quota.DEFAULT);

    assertThat(getStatus(charlie).isConnected()).isTrue();
    assertThat(getShownIds(charlie)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveAlertCrossesWithItsOwnPositionWhileAFederateMovesTheTrack(boolean hasFix) {
    SimulatedCluster charlie = addCluster("charlie");
    connectClusters(TrackFilter.ALL);
    Observation observation =
        bravo
            .settings
            .precision()
            .roundObservation(
                scheduler.getTrueWallMillis(),
                hasFix ? 0.01 : 0,
                hasFix ? 1 : 0,
                Double.NaN,
                Double.NaN,
                Double.NaN);
    saveRequest(
        bravo, new Request.Report("icao:1", observation, "sensor", EMERGENCY, Quality.NONE));
    scheduler.runForMillis(16_000);
    saveReport(alpha, "icao:1", 0.05, FRIEND);
    waitUntil(() -> getLatitude(bravo, "icao:1") == 0.05);

    federateClusters(bravo, charlie, TrackFilter.ALL, Federate.Quota.DEFAULT);

    assertThat(showsAlert(charlie, "icao:1")).isTrue();
    assertThat(getLatitude(charlie, "icao:1")).isEqualTo(hasFix ? 0.01 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amendmentOfAMarkedImportStaysAfterItsOriginHasDroppedIt(boolean isAmendedAtOrigin) {
    SimulatedCluster charlie = addCluster("charlie");
    connectClusters(TrackFilter.ALL);
    setFilter(TrackFilter.ALL, List.of("SECRET"));
    federateClusters(bravo, charlie, TrackFilter.ALL, Federate.Quota.DEFAULT);
    saveReport(charlie, "icao:1", 0, FRIEND);
    saveReport(alpha, "icao:1", 0, FRIEND.withValue(Field.MARKING, "SECRET"));
    waitUntil(
        () ->
            isShown(bravo, "icao:1") && getAttributes(bravo, "icao:1").values().marking() != null);
    amendAffiliation(bravo, "icao:1", Affiliation.HOSTILE);
    if (isAmendedAtOrigin) amendAffiliation(alpha, "icao:1", Affiliation.SUSPECT);
    scheduler.runForMillis(1_000);

    dropTrack(alpha, "icao:1");
    scheduler.runForMillis(5_000);

    assertThat(showsAffiliation(charlie, "icao:1", Affiliation.FRIEND)).isTrue();
  }

  @Test
  void labelStaysAfterItsSourceHasRetractedItsMarking() {
    connectClusters(TrackFilter.ALL);
    saveReport(
        alpha, "unit", 0, FRIEND.withValue(Field.MARKING, "SECRET").withValue(Field.LABEL, "HQ"));
    scheduler.runForMillis(1_000);

    saveReport(alpha, "unit", 0, Description.NONE.withValue(Field.MARKING, ""));

    waitUntil(() -> isShown(bravo, "alpha:unit"));
    assertThat(getAttributes(bravo, "alpha:unit").label()).isEmpty();
  }

  @Test
  void labelIsWithheldAfterItsSourceHasChangedToAListedMarking() {
    connectClusters(TrackFilter.ALL);
    setFilter(TrackFilter.ALL, List.of("releasable"));
    saveReport(
        alpha, "unit", 0, FRIEND.withValue(Field.MARKING, "SECRET").withValue(Field.LABEL, "HQ"));
    scheduler.runForMillis(1_000);

    saveReport(alpha, "unit", 0, Description.NONE.withValue(Field.MARKING, "releasable"));

    waitUntil(() -> isShown(bravo, "alpha:unit"));
    assertThat(getAttributes(bravo, "alpha:unit").label()).as("imported label").isEmpty();
  }

  @Test
  void alertIsWithheldAfterItsSourceHasRetractedItsMarking() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, EMERGENCY.withValue(Field.MARKING, "SECRET"));
    scheduler.runForMillis(1_000);

    saveReport(alpha, "unit", 0, FRIEND.withValue(Field.MARKING, ""));

    waitUntil(() -> isShown(bravo, "alpha:unit"));
    assertThat(getAttributes(bravo, "alpha:unit").alerts()).as("imported alerts").isEmpty();
  }

  @Test
  void valuesCrossOnceTheirSourceRepeatsThemUnderAListedMarking() {
    labelIsWithheldAfterItsSourceHasChangedToAListedMarking();
    Description released = FRIEND.withValue(Field.MARKING, "releasable");

    saveReport(alpha, "unit", 0, EMERGENCY.withValue(Field.MARKING, "releasable"));
    scheduler.runForMillis(1_000);
    saveReport(alpha, "unit", 0, released);
    waitUntil(() -> showsAlert(bravo, "alpha:unit"));
    assertThat(getAttributes(bravo, "alpha:unit").label()).isEmpty();
    scheduler.runForMillis(1_000);
    saveReport(alpha, "unit", 0, released.withValue(Field.LABEL, "HQ"));

    waitUntil(() -> getAttributes(bravo, "alpha:unit").label().equals("HQ"));
  }

  @Test
  void alertOfAListedPeriodCrossesAgainAfterAnUnlistedOne() {
    labelIsWithheldAfterItsSourceHasChangedToAListedMarking();
    saveReport(alpha, "unit", 0, EMERGENCY.withValue(Field.MARKING, "releasable"));

    for (int round = 0; round < 20; round++) {
      for (String marking : List.of("SECRET", "releasable")) {
        scheduler.runForMillis(500);
        saveReport(alpha, "unit", 0, FRIEND.withValue(Field.MARKING, marking));
      }
    }
    scheduler.runForMillis(3_000);

    assertThat(showsAlert(bravo, "alpha:unit")).isTrue();
    assertThat(getAttributes(bravo, "alpha:unit").label()).isEmpty();
    assertThat(getAttributes(alpha, "unit").facts().facts().sources()).hasSizeLessThan(7);
  }

  @Test
  void lateNameFromAnUnlistedPeriodIsWithheld() {
    connectClusters(TrackFilter.ALL);
    saveReport(
        alpha, "unit", 0, FRIEND.withValue(Field.MARKING, "SECRET").withValue(Field.LABEL, null));
    scheduler.runForMillis(1_000);
    Origin origin = new Origin("sensor", scheduler.getTrueWallMillis());
    scheduler.runForMillis(1_000);
    saveReport(alpha, "unit", 0, FRIEND.withValue(Field.MARKING, "").withValue(Field.LABEL, null));

    saveRequest(alpha, new Request.Naming("unit", 0, origin, 0, "HQ"));
    scheduler.runForMillis(3_000);

    assertThat(getAttributes(alpha, "unit").label()).isEqualTo("HQ");
    assertThat(getAttributes(bravo, "alpha:unit").label()).isEmpty();
  }

  @Test
  void positionFromAnUnlistedPeriodIsWithheld() {
    connectClusters(TrackFilter.ALL);
    saveReport(
        alpha,
        "unit",
        "sensor",
        0.5,
        FRIEND.withValue(Field.MARKING, "SECRET"),
        Quality.NONE.withAccuracy(new Accuracy(5, Float.NaN, Float.NaN, Float.NaN)));
    scheduler.runForMillis(1_000);
    Quality coarse =
        Quality.NONE.withAccuracy(new Accuracy(3_000, Float.NaN, Float.NaN, Float.NaN));

    saveReport(alpha, "unit", "sensor", 0.51, FRIEND.withValue(Field.MARKING, ""), coarse);
    scheduler.runForMillis(3_000);

    assertThat(getLatitude(alpha, "unit")).isEqualTo(0.5);
    assertThat(isShown(bravo, "alpha:unit")).isFalse();
    saveReport(alpha, "unit", 0.5001, FRIEND.withValue(Field.MARKING, ""));
    waitUntil(() -> isShown(bravo, "alpha:unit"));
  }

  @Test
  void repeatedNameIsReleasedButStaysSuperseded() {
    labelIsWithheldAfterItsSourceHasChangedToAListedMarking();
    Origin origin = new Origin("sensor", scheduler.getTrueWallMillis());

    assertThat(saveRequest(alpha, new Request.Naming("unit", 0, origin, 0, "HQ")))
        .isInstanceOf(Result.Superseded.class);

    waitUntil(() -> getAttributes(bravo, "alpha:unit").label().equals("HQ"));
  }

  @Test
  void alertOfAnEarlierListedMarkingStillCrosses() {
    connectClusters(TrackFilter.ALL);
    setFilter(TrackFilter.ALL, List.of("SECRET", "releasable"));
    saveReport(alpha, "unit", 0, EMERGENCY.withValue(Field.MARKING, "SECRET"));
    scheduler.runForMillis(1_000);

    saveReport(alpha, "unit", 0, FRIEND.withValue(Field.MARKING, "releasable"));
    scheduler.runForMillis(3_000);

    assertThat(showsAlert(bravo, "alpha:unit")).isTrue();
    assertThat(getAttributes(bravo, "alpha:unit").values().marking()).isEqualTo("releasable");
  }

  @Test
  void trackCrossesWithMarkingsThatTogetherExceedTheLimitOfOne() {
    List<String> markings =
        List.of("SECRET REL TO " + "A".repeat(100), "RESTRICTED REL TO " + "B".repeat(100));
    connectClusters(TrackFilter.ALL);
    setFilter(TrackFilter.ALL, markings);
    saveReport(alpha, "p", 0, FRIEND.withValue(Field.MARKING, markings.get(0)));
    saveReport(alpha, "q", 0, FRIEND.withValue(Field.MARKING, markings.get(1)));

    mergeTracks(alpha, "q", "p");

    waitUntil(
        () ->
            isShown(bravo, "alpha:p")
                && String.join(" + ", markings)
                    .equals(getAttributes(bravo, "alpha:p").values().marking()));
  }

  @Test
  void trackWithTwoListedMarkingsCarriesBothAndCanBeAmended() {
    connectClusters(TrackFilter.ALL);
    List<String> markings = List.of("releasable", "SECRET");
    setFilter(TrackFilter.ALL, markings);
    federation.setFederate(
        bravo,
        federation.createFederate(bravo, alpha, TrackFilter.ALL, markings, Federate.Quota.DEFAULT));
    for (String marking : markings)
      saveReport(alpha, "unit", marking, 0, FRIEND.withValue(Field.MARKING, marking), Quality.NONE);
    scheduler.runForMillis(6_000);

    assertThat(getAttributes(bravo, "alpha:unit").values().getValue(Field.MARKING))
        .isEqualTo("SECRET + releasable");
    amendAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE);
    waitUntil(() -> showsAffiliation(alpha, "unit", Affiliation.HOSTILE));
  }

  @Test
  void manualEntryForAnImportKeepsItsExerciseAndMarkingInAThirdCluster() {
    SimulatedCluster charlie = addCluster("charlie");
    connectClusters(TrackFilter.ALL);
    List<String> markings = List.of("releasable");
    setFilter(TrackFilter.ALL, markings);
    federateClusters(bravo, charlie, TrackFilter.ALL, Federate.Quota.DEFAULT);
    federation.setFederate(
        bravo,
        federation.createFederate(
            bravo, charlie, TrackFilter.ALL, markings, Federate.Quota.DEFAULT));
    saveReport(
        alpha,
        "icao:1",
        0,
        FRIEND.withValue(Field.EXERCISE, true).withValue(Field.MARKING, "releasable"));
    waitUntil(() -> isShown(bravo, "icao:1"));

    Request.Report report = workload.createReport(bravo, "icao:1", true, EMERGENCY);
    saveRequest(
        bravo,
        new Request.ManualEntry(
            0,
            createOrigin(),
            0,
            new Request.Report(
                "icao:1",
                report.observation(),
                TrackFacts.MANUAL_ENTRY,
                EMERGENCY,
                Quality.NONE.withUnlimitedReach())));

    waitUntil(() -> showsAlert(charlie, "icao:1"));
    assertThat(getAttributes(charlie, "icao:1").isExercise()).isTrue();
    assertThat(Markings.fromAttributes(getAttributes(charlie, "icao:1")).isExercise()).isTrue();
    assertThat(getAttributes(charlie, "icao:1").values().getValue(Field.MARKING))
        .isEqualTo("releasable");
  }

  @Test
  void simulatedSourcesAlertIsAnExerciseAlthoughAnotherSourceIsSenior() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", "radar", 0, FRIEND.withValue(Field.EXERCISE, false), Quality.NONE);

    saveReport(alpha, "unit", 0, EMERGENCY.withValue(Field.EXERCISE, true));

    waitUntil(() -> showsAlert(bravo, "alpha:unit"));
    assertThat(getAttributes(bravo, "alpha:unit").isExercise()).isTrue();
  }

  @Test
  void reusedIdCrossesAlthoughItsEarlierObjectWasMarked() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, FRIEND.withValue(Field.MARKING, "SECRET"));
    scheduler.runForMillis(2_000);

    submitPosition("unit", 2, Quality.NONE.withNewTrack());

    waitUntil(() -> isShown(bravo, "alpha:unit"));
    assertThat(getLatitude(bravo, "alpha:unit")).isEqualTo(2);
  }
}
