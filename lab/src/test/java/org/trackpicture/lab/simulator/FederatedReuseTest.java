package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.track.Affiliation.HOSTILE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackFilter;

/** An importer's amendment stays with its object when one of the exporter's ids ends. */
@Execution(ExecutionMode.CONCURRENT)
class FederatedReuseTest extends FederatedClusters {
  private static final long EXPIRY_MILLIS = 90_000;

  @Override
  ClusterLayout createLayout() {
    return createLanLayout(EXPIRY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reuseOfARegularlyReportedIdEndsTheAmendmentOnce(boolean isTwoWay) {
    createImports(isTwoWay);
    amendImport("q");
    submitPosition("q", 0.01, Quality.NONE);

    reuseId("q", 0.01);

    assertImportAffiliation("q", Affiliation.FRIEND);
    amendImport("q");
    submitPosition("q", 0.01, Quality.NONE);
    assertImportAffiliation("q", HOSTILE);
  }

  @ParameterizedTest
  @CsvSource({
    "q, false, false",
    "q, true, false",
    "q, false, true",
    "p, false, false",
    "p, true, false",
    "p, true, true",
    "p, false, true"
  })
  void otherIdKeepsTheAmendmentOfAReusedOne(
      String reusedId, boolean isAmendedWhileMerged, boolean hasOutage) {
    createImports(false);
    if (!isAmendedWhileMerged) amendImport(reusedId);
    mergeTracks(alpha, "q", "p");
    if (isAmendedWhileMerged) amendImport("p");
    String otherId = reusedId.equals("p") ? "q" : "p";

    if (hasOutage) startOutage();
    reuseId(reusedId, 1);
    submitPosition(otherId, 0.01, Quality.NONE);
    endOutage();

    assertImportAffiliation(otherId, HOSTILE);
    assertImportAffiliation(reusedId, Affiliation.FRIEND);
    if (!isAmendedWhileMerged && !hasOutage) {
      reportUntilOthersAreCollected(otherId);
      assertImportAffiliation(otherId, HOSTILE);
    }
  }

  @Test
  void primaryKeepsTheAmendmentOfAnExpiredAlias() {
    createImports(false);
    amendImport("q");
    mergeTracks(alpha, "q", "p");

    reportUntilOthersAreCollected("p");

    assertThat(getAttributes(alpha, "p").getMergedIds()).isEmpty();
    assertImportAffiliation("p", HOSTILE);
  }

  @Test
  void earlierReuseKeepsNoAmendmentOfASeparatedAlias() {
    createImports(false);
    saveReport(alpha, "r", 0.01, FRIEND);
    mergeTracks(alpha, "q", "p");
    amendImport("r");
    reuseId("q", 1);
    mergeTracks(alpha, "r", "p");
    assertImportAffiliation("p", HOSTILE);

    mergeTracks(alpha, "r", "");

    assertImportAffiliation("p", Affiliation.FRIEND);
  }

  @Test
  void primaryLosesTheAmendmentOfAnAliasThatContradictsIt() {
    createImports(false);
    saveReport(alpha, "r", "radar", 0.01, FRIEND, Quality.NONE);
    waitUntil(() -> isShown(bravo, "alpha:r"));
    amendImport("r");
    saveRequest(alpha, Request.Merge.createAutomatic("p", "r", scheduler.getTrueWallMillis()));
    scheduler.runForMillis(3_000);
    assertImportAffiliation("p", HOSTILE);

    for (int count = 0; count < 4; count++) {
      submitPosition("p", 0.01, Quality.NONE);
      saveReport(alpha, "r", "radar", 1, FRIEND, Quality.NONE);
    }
    scheduler.runForMillis(3_000);

    assertThat(getAttributes(alpha, "p").getMergedIds()).isEmpty();
    assertImportAffiliation("p", Affiliation.FRIEND);
  }

  @Test
  void reusedPrimaryLosesWhatItHasInherited() {
    createImports(false);
    amendImport("q");
    mergeTracks(alpha, "q", "p");

    reuseId("p", 1);
    submitPosition("q", 0.01, Quality.NONE);

    assertImportAffiliation("p", Affiliation.FRIEND);
    assertImportAffiliation("q", HOSTILE);
  }

  @Test
  void separatedAliasKeepsTheAmendmentOfADroppedPrimary() {
    separateAmendedImportInOutage();
    dropTrack(alpha, "p");
    submitPosition("q", 0.01, Quality.NONE);
    endOutage();

    assertImportAffiliation("q", HOSTILE);
  }

  @ParameterizedTest
  @CsvSource({"marking, false", "marking, true", "area, true"})
  void separatedAliasKeepsTheAmendmentOfAPrimaryThatIsNoLongerShared(
      String cause, boolean restartsGateways) {
    separateAmendedImportInOutage();
    if (cause.equals("marking")) {
      saveReport(alpha, "p", 0.01, FRIEND.withValue(Field.MARKING, "secret"));
    } else {
      setFilter(FederatedWorkload.FILTER, List.of());
      saveReport(alpha, "p", -0.001, FRIEND);
    }
    submitPosition("q", 0.01, Quality.NONE);
    if (restartsGateways) restartGateways();
    endOutage();

    assertThat(isShown(bravo, "alpha:p")).isFalse();
    assertImportAffiliation("q", HOSTILE);
  }

  @Test
  void aliasThatCrossesAfterItsPrimarysReuseKeepsTheAmendment() {
    createImports(false);
    mergeTracks(alpha, "q", "p");
    amendImport("p");
    startOutage();
    reuseId("p", 1);
    saveReport(alpha, "q", 0.01, FRIEND.withValue(Field.MARKING, "secret"));
    endOutage();
    assertImportAffiliation("p", Affiliation.FRIEND);
    restartGateways();

    setFilter(TrackFilter.ALL, List.of("secret"));
    scheduler.runForMillis(10_000);

    assertImportAffiliation("q", HOSTILE);
  }

  @ParameterizedTest
  @CsvSource({"q, p, false", "q, p, true", "p, q, true"})
  void mergeAndReuseInOneOutagePassOnOnlyTheMergedObjectsAmendment(
      String reusedId, String otherId, boolean isReusedBeforeMerge) {
    createImports(false);
    amendImport(reusedId);
    startOutage();
    if (isReusedBeforeMerge) reuseId(reusedId, 0.01);
    mergeTracks(alpha, "q", "p");
    reuseId(reusedId, 1);
    submitPosition(otherId, 0.01, Quality.NONE);
    endOutage();

    assertImportAffiliation(otherId, isReusedBeforeMerge ? Affiliation.FRIEND : HOSTILE);
    assertImportAffiliation(reusedId, Affiliation.FRIEND);
  }

  @ParameterizedTest
  @CsvSource({"q, p", "p, q"})
  void emergencyThatAFeedsReuseHasPassedOnOutlastsTheDropOfTheReusedId(
      String reusedId, String heirId) {
    createImports(false);
    saveReport(alpha, reusedId, 0.01, EMERGENCY);
    mergeTracks(alpha, "q", "p");
    scheduler.runForMillis(11_000);
    Request.Report start =
        workload
            .createReport(alpha, reusedId, true, FRIEND)
            .withQuality(Quality.NONE.withNewTrack());
    saveRequest(
        alpha, new Receipt(Receipt.Channel.COT, scheduler.getTrueWallMillis()).stampRequest(start));
    scheduler.runForMillis(3_000);

    saveRequest(alpha, workload.createWithdrawal(reusedId, true));
    scheduler.runForMillis(15_000);

    assertThat(showsAlert(alpha, heirId)).as("the origin's alert").isTrue();
    assertThat(showsAlert(bravo, "alpha:" + heirId)).as("the import's alert").isTrue();
  }

  @Test
  void separationOfAThirdIdLeavesTheAmendmentOfAnEndedAlias() {
    createImports(false);
    saveReport(alpha, "r", 0.01, FRIEND);
    amendImport("q");
    mergeTracks(alpha, "q", "p");
    reuseId("q", 1);
    mergeTracks(alpha, "r", "p");

    mergeTracks(alpha, "r", "");

    assertImportAffiliation("p", HOSTILE);
    assertImportAffiliation("r", Affiliation.FRIEND);
  }

  @Test
  void separatedAliasTakesItsAmendmentFromATrackThatHasAnotherAlias() {
    createImports(false);
    saveReport(alpha, "r", 0.01, FRIEND);
    amendImport("q");
    mergeTracks(alpha, "q", "p");
    mergeTracks(alpha, "r", "p");

    mergeTracks(alpha, "q", "");

    assertImportAffiliation("p", Affiliation.FRIEND);
    assertImportAffiliation("q", HOSTILE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectThatWasObservedBeforeTheLastPositionOfItsIdEndsTheAmendment(boolean isInNewStream) {
    createImports(false);
    amendImport("p");
    Request.Report first = workload.createReport(alpha, "p", true, FRIEND);
    scheduler.runForMillis(2_000);
    submitPosition("p", 1, Quality.NONE);
    scheduler.runForMillis(2_000);
    if (isInNewStream) {
      startOutage();
      restartGateways();
    }

    saveRequest(
        alpha,
        new Request.Report(
            "p", first.observation(), "sensor", FRIEND, Quality.NONE.withNewTrack()));
    endOutage();

    assertThat(getPicture(bravo).get("alpha:p").observation()).isEqualTo(first.observation());
    assertImportAffiliation("p", Affiliation.FRIEND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amendmentOfAFormerObjectReachesNoLaterPrimary(boolean isTwoWay) {
    createImports(isTwoWay);
    amendImport("q");
    startOutage();
    reuseId("q", 0.01);
    mergeTracks(alpha, "q", "p");
    submitPosition("p", 0.01, Quality.NONE);
    endOutage();

    assertAffiliationInBothClusters("p", Affiliation.FRIEND);
  }

  private void createImports(boolean isTwoWay) {
    connectClusters(isTwoWay ? TrackFilter.ALL : null);
    setFilter(TrackFilter.ALL, List.of());
    saveReport(alpha, "p", 0.01, FRIEND);
    saveReport(alpha, "q", 0.01, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:p") && isShown(bravo, "alpha:q"));
  }

  private void separateAmendedImportInOutage() {
    createImports(false);
    mergeTracks(alpha, "q", "p");
    amendImport("p");
    startOutage();
    mergeTracks(alpha, "q", "");
  }

  private void amendImport(String trackId) {
    amendAffiliation(bravo, "alpha:" + trackId, HOSTILE);
    scheduler.runForMillis(2_000);
    assertImportAffiliation(trackId, HOSTILE);
  }

  private void reuseId(String trackId, double latitude) {
    submitPosition(trackId, latitude, Quality.NONE.withNewTrack());
  }

  private void startOutage() {
    federation.separatedClusters.add(alpha);
    scheduler.runForMillis(10_000);
  }

  private void restartGateways() {
    for (int postId = 0; postId < 2; postId++) {
      bravo.getMachine(postId).crashProcess();
      bravo.getMachine(postId).startProcess();
      scheduler.runForMillis(5_000);
    }
  }

  private void endOutage() {
    federation.separatedClusters.clear();
    scheduler.runForMillis(15_000);
  }

  /** Each report has a new label, so that the exporter computes its statement again. */
  private void reportUntilOthersAreCollected(String trackId) {
    for (int count = 0; count < 8; count++) {
      scheduler.runForMillis(EXPIRY_MILLIS / 3);
      saveReport(alpha, trackId, 0.01, FRIEND.withValue(Field.LABEL, "L" + count));
    }
    scheduler.runForMillis(2_000);
  }

  private void assertImportAffiliation(String trackId, Affiliation expected) {
    assertThat(isShown(bravo, "alpha:" + trackId)).as("%s is shown", trackId).isTrue();
    assertThat(getAttributes(bravo, "alpha:" + trackId).getShownAffiliation())
        .as("affiliation of %s", trackId)
        .isEqualTo(expected);
  }
}
