package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Requests that arrive late, again or during the steps of a merge concern the ids of their time.
 */
class MergedIdsOrderTest extends MergedIds {
  @Test
  void dropThatWasDecidedBeforeAMergeLeavesThePrimary() {
    submitRequest(createReport(primaryId, EMERGENCY.withValue(Field.LABEL, "MEDIC")));
    submitRequest(createReport(aliasId, AIRCRAFT.withValue(Field.SQUAWK, "1200")));
    Request drop = new Request.Drop(aliasId, 0, script.workload.createOrigin());
    script.runForMillis(1_000);
    mergeTracks();

    assertThat(submitRequest(drop)).isInstanceOf(Result.Saved.class);

    assertThat(getAttributes(primaryId).alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
    assertThat(getAttributes(primaryId).values())
        .isEqualTo(AIRCRAFT.withValue(Field.LABEL, "MEDIC"));
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, 2000",
    "false, true, 2000",
    "true, false, 2000",
    "true, true, 2000",
    "false, false, 200",
    "true, false, 200"
  })
  void amendmentOfTheMergedTrackThatArrivesAfterTheSeparationReachesBoth(
      boolean namesAlias, boolean isAutomatic, int delayMillis) {
    reportBoth(isAutomatic ? ADDRESSED : AIRCRAFT);
    if (isAutomatic) waitForAliases(1);
    else mergeTracks();
    Request delayed = createAmendment(namesAlias ? aliasId : primaryId, "BANDIT");
    script.runForMillis(delayMillis);
    // The distant post still shows the merge when it submits the amendment.
    submitAhead(
        isAutomatic ? createReport(aliasId, ADDRESSED, FAR_LATITUDE) : createDecision(aliasId, ""));

    assertThat(submitAt(distantPost, delayed)).isInstanceOf(Result.Saved.class);

    assertSeparated();
    assertThat(getAttributes(aliasId).operatorLabel()).isEqualTo("BANDIT");
    assertThat(getAttributes(primaryId).operatorLabel()).isEqualTo("BANDIT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationThatArrivesAfterTheSeparationEndsTheAlertOfTheAlias(boolean isCollected) {
    submitRequest(createReport(primaryId, AIRCRAFT));
    submitRequest(createReport(aliasId, AIRCRAFT));
    submitRequest(createReport(aliasId, EMERGENCY));
    mergeTracks();
    Request delayed =
        new Receipt(Receipt.Channel.COT, getTimeMillis())
            .stampRequest(
                Request.Withdrawal.createCancellation(
                    primaryId, "tak", getTimeMillis(), AlertKind.EMERGENCY));
    script.runForMillis(1_000);
    submitDecision(aliasId, "");

    submitRequest(
        isCollected
            ? new Request.Facts(primaryId, RequestFacts.createFacts(delayed, cluster.settings))
            : delayed);

    assertThat(getAttributes(aliasId).alerts()).isEmpty();
  }

  @Test
  void lateAmendmentFromBetweenTwoSeparationsLeavesTheOtherId() {
    reportBoth(AIRCRAFT);
    mergeTracks();
    submitDecision(aliasId, "");
    Request delayed = createAmendment(primaryId, "BANDIT");
    script.runForMillis(2_000);
    submitDecision(aliasId, "");

    submitRequest(delayed);

    assertThat(getAttributes(primaryId).operatorLabel()).isEqualTo("BANDIT");
    assertThat(getAttributes(aliasId).operatorLabel()).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "separation, false",
    "separation, true",
    "merge, false",
    "merge, true",
    "reuse, true"
  })
  void lateDecisionsReachTheIdsOfTheirTimeAfterAFurtherChange(String change, boolean namesAlias) {
    String namedId = namesAlias ? aliasId : primaryId;
    String otherId = namesAlias ? primaryId : aliasId;
    reportBoth(AIRCRAFT);
    submitRequest(createReport(otherId, EMERGENCY));
    mergeTracks();
    List<Request> delayed =
        List.of(
            createAmendment(namedId, "BANDIT"),
            Request.Withdrawal.createCancellation(
                namedId, "medic", getTimeMillis(), AlertKind.EMERGENCY));
    script.runForMillis(2_000);
    submitDecision(aliasId, "");
    switch (change) {
      case "separation" -> submitDecision(aliasId, "");
      case "merge" -> mergeTracks();
      default ->
          submitRequest(createReport(aliasId, AIRCRAFT).withQuality(Quality.NONE.withNewTrack()));
    }

    delayed.forEach(this::submitRequest);

    submitDecision(aliasId, "");
    assertSeparated();
    assertThat(getAttributes(otherId).operatorLabel()).isEqualTo("BANDIT");
    assertThat(getAttributes(otherId).alerts()).isEmpty();
    assertThat(getAttributes(namedId).operatorLabel())
        .isEqualTo(change.equals("reuse") ? null : "BANDIT");
  }

  @Test
  void lateDropOfAnAliasLeavesItsReportThatFollowedTheDrop() {
    reportBoth(AIRCRAFT);
    mergeTracks();
    script.runForMillis(6_000);
    Request drop = new Request.Drop(aliasId, 0, script.workload.createOrigin());
    script.runForMillis(2_000);
    submitRequest(createReport(aliasId, AIRCRAFT));

    submitRequest(drop);

    assertThat(getTrack(primaryId).dropped()).isFalse();
  }

  @Test
  void repeatedLateAmendmentChangesNoAliasThatHasReturned() {
    reportBoth(AIRCRAFT);
    mergeTracks();
    Request delayed = createAmendment(primaryId, "BANDIT");
    script.runForMillis(2_000);
    submitDecision(aliasId, "");
    submitRequest(new Request.Drop(aliasId, 0, script.workload.createOrigin()));
    submitRequest(delayed);
    script.runForMillis(6_000);
    submitRequest(createReport(aliasId, AIRCRAFT));
    String label = getAttributes(aliasId).operatorLabel();
    assertThat(label).isEqualTo("BANDIT");

    submitRequest(delayed);

    assertThat(getAttributes(aliasId).operatorLabel()).as("after the repetition").isEqualTo(label);
  }

  @Test
  void repetitionOfTheNewTrackThatCreatedAnIdEndsNothing() {
    submitRequest(createReport(primaryId, AIRCRAFT));
    Request.Report delayed = createReport(aliasId, EMERGENCY);
    script.runForMillis(1_000);
    Request first = createReport(aliasId, AIRCRAFT).withQuality(Quality.NONE.withNewTrack());
    submitRequest(first);
    submitRequest(delayed);
    mergeTracks();

    submitRequest(first);

    script.runForMillis(3_000);
    assertThat(getAttributes(primaryId).getMergedIds()).containsExactly(aliasId);
    assertThat(getAttributes(primaryId).alerts()).hasSize(1);
  }

  @Test
  void lateNewTrackOfAnAliasLeavesTheAlertOfItsNewObject() {
    reportBoth(AIRCRAFT);
    submitRequest(createReport(aliasId, AIRCRAFT.withValue(Field.COT_TYPE, "b-a-g")));
    mergeTracks();
    Request first = createReport(aliasId, AIRCRAFT).withQuality(Quality.NONE.withNewTrack());
    script.runForMillis(1_000);
    submitRequest(createReport(aliasId, EMERGENCY));

    submitRequest(first);

    assertSeparated();
    assertThat(getAttributes(aliasId).alerts())
        .singleElement()
        .matches(alert -> alert.kind() == AlertKind.EMERGENCY && !alert.isOrderUncertain());
    assertThat(getAttributes(primaryId).alerts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateStaleMarkEndsItsSensorsAlertAtASeparatedAlias(boolean isCollected) {
    reportBoth(AIRCRAFT);
    Request.Report alert = createReport(aliasId, EMERGENCY);
    submitRequest(alert);
    mergeTracks();
    Request delayed = new Request.Withdrawal(primaryId, alert.source(), getTimeMillis(), false);
    script.runForMillis(1_000);
    submitDecision(aliasId, "");

    submitRequest(
        isCollected
            ? new Request.Facts(primaryId, RequestFacts.createFacts(delayed, cluster.settings))
            : delayed);

    assertThat(getAttributes(aliasId).alerts()).isEmpty();
    assertThat(getAttributes(aliasId).isWithdrawn()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"drop", "cancellation", "amendment"})
  void decisionAboutAnAliasThatIsStillMergingReachesThePrimary(String kind) {
    submitRequest(createReport(primaryId, kind.equals("cancellation") ? EMERGENCY : AIRCRAFT));
    submitRequest(createReport(aliasId, AIRCRAFT));
    Machine aliasOwner = cluster.getMachine(cluster.getGrant(2).owner().postId());
    aliasOwner
        .getProcess()
        .submitRequests(List.of(createDecision(aliasId, primaryId)), results -> {});
    script.runUntil(
        "the merge starts",
        () ->
            !aliasOwner.getProcess().getPicture().get(aliasId).attributes().getMerges().isEmpty());

    Result result =
        submitAt(
            aliasOwner,
            switch (kind) {
              case "drop" -> new Request.Drop(aliasId, 0, script.workload.createOrigin());
              case "amendment" -> createAmendment(aliasId, "BANDIT");
              default ->
                  Request.Withdrawal.createCancellation(
                      aliasId, "medic", getTimeMillis(), AlertKind.EMERGENCY);
            });

    assertThat(result.primaryId()).as("the alias has taken the request").isEmpty();
    script.runForMillis(3_000);
    submitDecision(aliasId, "");
    TrackState primary = getTrack(primaryId);
    assertThat(primary.attributes().alerts()).isEmpty();
    if (kind.equals("drop")) assertThat(primary.dropped()).isTrue();
    if (kind.equals("amendment"))
      assertThat(primary.attributes().operatorLabel()).isEqualTo("BANDIT");
  }

  @Test
  void decisionAboutThePrimaryAfterASavedSeparationLeavesTheAlias() {
    aliasId = addId(script.workload.getTrackId(3, 100));
    reportBoth(AIRCRAFT);
    mergeTracks();
    Machine aliasOwner = cluster.getMachine(cluster.getGrant(3).owner().postId());
    assertThat(aliasOwner).isEqualTo(distantPost);
    Machine primaryOwner = cluster.getMachine(cluster.getGrant(1).owner().postId());

    assertThat(submitAt(aliasOwner, createDecision(aliasId, ""))).isInstanceOf(Result.Saved.class);
    submitAt(primaryOwner, createAmendment(primaryId, "BANDIT"));

    assertSeparated();
    assertThat(getAttributes(aliasId).operatorLabel()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropThatCoversALeadingClockLeavesAnIdThatIsMergedSoonAfterwards(boolean dropsAlias) {
    String droppedId = dropsAlias ? aliasId : primaryId;
    String otherId = dropsAlias ? primaryId : aliasId;
    Machine post = cluster.getMachine(0);
    submitRequest(createReport(otherId, AIRCRAFT.withValue(Field.LABEL, "TARGET")));
    submitAt(
        post,
        createReport(droppedId, AIRCRAFT.withValue(Field.SQUAWK, "1200"))
            .withTime(getTimeMillis() + 4_500, cluster.settings.precision()));
    submitAt(post, new Request.Drop(droppedId, 0, script.workload.createOrigin()));
    submitAt(post, createSkewedReport(droppedId, 4_800));
    script.runForMillis(1_000);

    mergeTracks();

    assertThat(getAttributes(primaryId).values())
        .isEqualTo(AIRCRAFT.withValue(Field.LABEL, "TARGET"));
    submitDecision(aliasId, "");
    assertSeparated();
    assertThat(getAttributes(otherId).label()).isEqualTo("TARGET");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6_000})
  void cancellationReachesASeparatedAliasOnlyIfItIsLateAndNotItsClock(int slowMillis) {
    Request.Report own = createSkewedReport(primaryId, -slowMillis);
    submitAll(List.of(own, createReport(aliasId, AIRCRAFT)));
    submitRequest(createReport(aliasId, EMERGENCY));
    mergeTracks();
    script.runForMillis(6_000);
    submitDecision(aliasId, "");
    Request cancellation =
        Request.Withdrawal.createCancellation(
            primaryId, own.source(), getTimeMillis() - 6_000, AlertKind.EMERGENCY);

    submitRequest(cancellation);

    assertThat(getAttributes(aliasId).isAlert()).isEqualTo(slowMillis > 0);
  }

  @Test
  void decisionAboutAReusedPrimaryLeavesAnAliasThatLearnsOfTheReuseLater() {
    aliasId = addId(script.workload.getTrackId(3, 100));
    reportBoth(AIRCRAFT);
    mergeTracks();
    script.runForMillis(2_000);
    Machine primaryOwner = cluster.getMachine(cluster.getGrant(1).owner().postId());
    primaryOwner
        .getProcess()
        .submitRequests(
            List.of(createReport(primaryId, AIRCRAFT).withQuality(Quality.NONE.withNewTrack())),
            results -> {});
    script.runForMillis(150);

    assertThat(submitAt(primaryOwner, createAmendment(primaryId, "BANDIT")))
        .isInstanceOf(Result.Saved.class);

    assertSeparated();
    assertThat(getAttributes(primaryId).operatorLabel()).isEqualTo("BANDIT");
    assertThat(getAttributes(aliasId).operatorLabel()).isNull();
  }

  @Test
  void repeatedCancellationLeavesALaterAlertOfASeparatedAliasCertain() {
    reportBoth(AIRCRAFT);
    mergeTracks();
    Request first = createCancellation(AlertKind.EMERGENCY, "medic");
    submitRequest(first);
    submitRequest(createCancellation(AlertKind.EMERGENCY, "medic"));
    submitDecision(aliasId, "");
    submitRequest(createReport(aliasId, EMERGENCY));

    submitRequest(first);

    assertThat(getAttributes(aliasId).alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
  }

  @Test
  void repeatedCancellationLeavesALaterAlertCertainAfterManyOtherEvents() {
    submitRequest(createReport(primaryId, AIRCRAFT));
    Request first = createCancellation(AlertKind.EMERGENCY, "medic");
    submitRequest(first);
    submitManyCancellations();
    submitRequest(createReport(primaryId, EMERGENCY));

    submitRequest(first);

    assertThat(getAttributes(primaryId).alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
  }
}
