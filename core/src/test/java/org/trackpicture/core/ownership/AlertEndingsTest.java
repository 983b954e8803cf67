package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.LegacyRules;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.testing.ExpectedFailure;

/** What ends an alert of a track without merges, and what does not. */
class AlertEndingsTest extends SequencedTrack {
  private static final Description BREACH = new Description(null, null, null, "b-a-g");

  @Test
  void removalWithoutAKindEndsOnlyTheAlertsOfItsSource() {
    submitRequest(createAlert(1, "beacon"));
    submitRequest(createAlert(2, SENSOR));

    submitRequest(createWithdrawal(3, "radar", false));
    assertThat(getAttributes().alerts()).extracting(Alert::source).containsExactly(SENSOR);
    submitRequest(createWithdrawal(4, SENSOR, false));

    assertThat(getAttributes().alerts()).extracting(Alert::source).containsExactly("beacon");
    assertThat(getAttributes().alerts()).extracting(Alert::detail).containsExactly(ALERT_DETAIL);
  }

  @ParameterizedTest
  @CsvSource({"10, false, true", "10, true, true", "30, false, false", "30, true, false"})
  void resultOfADropStatesWhetherItsTrackIsLive(int seconds, boolean isOfSource, boolean isLive) {
    submitRequest(createReport(1));
    submitRequest(createAlert(20, SENSOR));

    Result result =
        submitRequest(isOfSource ? createWithdrawal(seconds, SENSOR, true) : createDrop(seconds));

    assertThat(getState().dropped()).isEqualTo(!isLive);
    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Saved.class, saved -> assertThat(saved.omitsPosition()).isEqualTo(isLive));
  }

  @Test
  void removalThatIsStoredToTakeEffectLaterIsSaved() {
    submitRequest(createReport(1));
    Request cancellation = createCancellation(3, SENSOR);
    assertThat(submitRequest(cancellation)).isInstanceOf(Result.Saved.class);
    assertThat(submitRequest(cancellation)).as("repetition").isInstanceOf(Result.Superseded.class);
    submitRequest(createAlert(20, SENSOR));

    assertThat(submitRequest(createDrop(10)))
        .as("drop of every report")
        .isInstanceOf(Result.Saved.class);

    submitRequest(createCancellation(30, SENSOR));
    assertThat(getState().dropped()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropCoversALaterReportOnlyIfItsSensorsClockIsAhead(boolean isClockAhead) {
    setClusterTime(0);
    submitRequest(createReport(0));
    setClusterTime(isClockAhead ? 9 : 13);
    submitRequest(createReport(13));
    setClusterTime(14);

    submitRequest(createDrop(10));

    assertThat(getState().dropped()).isEqualTo(isClockAhead);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void withdrawalCoversALaterReportOnlyIfItsSendersClockIsSlow(int slowSeconds) {
    setClusterTime(0);
    submitRequest(createReport(0));
    setClusterTime(5);
    submitRequest(createReport(5 - slowSeconds).moveTo("b", "other"));
    setClusterTime(13);
    submitRequest(createReport(13));
    setClusterTime(14);

    submitRequest(
        new Receipt(Receipt.Channel.API, toMillis(14))
            .stampRequest(createWithdrawal(10, "other", false)));

    assertThat(getAttributes().isWithdrawn()).isEqualTo(slowSeconds > 0);
  }

  /** A sender without reports has the same bytes whether its request or its clock is late. */
  @ParameterizedTest
  @CsvSource({"4, 0, false", "0, 4, false", "4, 0, true", "0, 4, true"})
  void withdrawalOfAnUnknownClockIsRefusedIfALaterReportDependsOnThatClock(
      int delaySeconds, int slowSeconds, boolean drops) {
    reportAt(0, 13);
    TrackState reported = getState();
    int madeAtSeconds = 14 - delaySeconds;

    Result result = withdrawAt(14, Receipt.Channel.API, madeAtSeconds - slowSeconds, drops);

    assertThat(((Result.Refused) result).reason()).isEqualTo(RefusalReason.AMBIGUOUS_ORDER);
    assertThat(getState()).isEqualTo(reported);
    assertThat(withdrawAt(18, Receipt.Channel.API, 18 - slowSeconds, drops))
        .isInstanceOf(Result.Saved.class);
  }

  @Test
  @ExpectedFailure(bug = "removal-covers-later-report", message = "is withdrawn")
  void delayedWithdrawalOfAnUnknownClockLeavesALaterReport() {
    reportAt(0, 13);

    withdrawAt(14, Receipt.Channel.COT, 10, false);

    assertThat(getAttributes().isWithdrawn()).as("is withdrawn").isFalse();
  }

  @Test
  @ExpectedFailure(bug = "removal-covers-later-report", message = "is dropped")
  void delayedDropOfAnUnknownClockLeavesALaterReportOfATrackWithAnAlert() {
    setClusterTime(0);
    submitRequest(createAlert(0, "other").withQuality(Quality.NONE.withUndated()));
    reportAt(1, 13);

    withdrawAt(14, Receipt.Channel.API, 10, true);

    assertThat(getState().dropped()).as("is dropped").isFalse();
  }

  @Test
  @ExpectedFailure(bug = "removal-covers-later-report", message = "is dropped")
  void delayedDropLeavesALaterReportFromBeforeATakeover() {
    reportAt(0, 13);
    takeOverAtStandby();
    setClusterTime(14);

    submitRequest(createDrop(10));

    assertThat(getState().dropped()).as("is dropped").isFalse();
  }

  private void reportAt(int... times) {
    for (int seconds : times) {
      setClusterTime(seconds);
      submitRequest(createReport(seconds));
    }
  }

  private Result withdrawAt(
      int seconds, Receipt.Channel channel, int statedSeconds, boolean drops) {
    setClusterTime(seconds);
    return submitRequest(
        new Receipt(channel, toMillis(seconds))
            .stampRequest(createWithdrawal(statedSeconds, "other", drops)));
  }

  @Test
  void radarsEndOfTrackEndsNoAlert() {
    submitRequest(createAlert(1, SENSOR));

    submitRequest(
        new Receipt(Receipt.Channel.FEED, toMillis(2))
            .stampRequest(createWithdrawal(2, SENSOR, false)));

    assertThat(getAttributes().alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
  }

  @ParameterizedTest
  @EnumSource(names = {"API", "COT"})
  void repetitionsEvictNoAlertOfAnotherSource(Receipt.Channel channel) {
    submitRequest(createReport(1, "geofence", BREACH, Quality.NONE));
    submitRequest(createAlert(2, SENSOR));
    for (int seconds = 3; seconds < 100; seconds++) {
      submitRequest(
          new Receipt(channel, toMillis(seconds))
              .stampRequest(createReport(seconds, "beacon", BREACH, Quality.NONE)));
    }

    submitRequest(Request.Withdrawal.createCancellation(ID, "beacon", toMillis(100), null));

    assertThat(getAttributes().alerts())
        .extracting(Alert::source)
        .containsExactly(SENSOR, "geofence");
  }

  @Test
  void clientsRepetitionReplacesItsAlertAndLogsNoFacts() {
    for (int seconds = 1; seconds < 50; seconds++) {
      submitRequest(createAlert(seconds, SENSOR));
      assertThat(getSequencer().takeBatch().records())
          .noneMatch(ShardRecord.HiddenFacts.class::isInstance);
    }
    assertThat(getFacts().events()).hasSize(1);
    submitRequest(createCancellation(50, "operator"));

    Request lateRetry =
        new Receipt(Receipt.Channel.API, toMillis(60)).stampRequest(createAlert(10, SENSOR));

    assertThat(submitRequest(lateRetry)).isInstanceOf(Result.Superseded.class);
    assertThat(hasAlert(getState())).isFalse();
  }

  @Test
  void clientsNewTrackEndsTheAlertAndTheAmendmentOfARecentObjectOnce() {
    submitRequest(createReport(1, Affiliation.HOSTILE, "OLD"));
    submitRequest(createAlert(2, "beacon"));
    submitRequest(createAmendment(3, "BANDIT"));
    Request reuse = createReport(4).withQuality(Quality.NONE.withNewTrack());

    submitRequest(reuse);
    assertThat(getAttributes().getShownLabel()).isEmpty();
    assertThat(getAttributes().alerts()).isEmpty();
    submitRequest(createAlert(5, "beacon"));
    submitRequest(createAmendment(6, "NEW"));

    assertThat(submitRequest(reuse)).isInstanceOf(Result.Superseded.class);
    assertThat(getAttributes().getShownLabel()).isEqualTo("NEW");
    assertThat(hasAlert(getState())).isTrue();
  }

  @Test
  void newTrackInheritsNoClaimAndNoSeniority() {
    submitRequest(createReport(1, Affiliation.NEUTRAL, "OLD"));
    Request.Report alert = createAlert(20, "other");
    submitRequest(alert.withQuality(alert.quality().withNewTrack()));
    assertThat(getAttributes().values()).isEqualTo(Description.NONE);

    submitRequest(
        createReport(
            21, "other", new Description(null, Affiliation.HOSTILE, null, null), Quality.NONE));
    submitRequest(createReport(22, Affiliation.FRIEND, null));

    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.HOSTILE);
  }

  @Test
  void alertThatVersion7HasEndedStaysEndedInVersion8() {
    getSequencer().setEpoch(1, ClusterVersions.FIRST);
    submitRequest(createReport(1));
    submitRequest(createAlert(2, "beacon"));
    submitRequest(createWithdrawal(3, SENSOR, false));
    assertThat(getFacts().events()).extracting(Event::getReach).containsOnly(Event.Reach.LEGACY);
    assertThat(hasAlert(getState())).isFalse();

    getSequencer().setEpoch(2, ClusterVersions.V8);
    submitRequest(createReport(4, Affiliation.FRIEND, "NAME"));

    assertThat(hasAlert(getState())).isFalse();
  }

  @Test
  void requestsOfVersion7HaveNoNewComponent() {
    submitRequest(createAlert(1, SENSOR));
    Alert alert = getAttributes().alerts().get(0);
    Request.Drop drop = new Request.Drop(ID, 0, createOrigin(2));
    Request.Withdrawal withdrawal = createWithdrawal(2, SENSOR, true);

    assertThat(LegacyRules.convertRequest(drop.addShownAlerts(List.of(alert)).withAliasId("b")))
        .isEqualTo(new Request.Drop(ID, 0, createOrigin(2), 0, Set.of(alert.kind())));
    assertThat(
            LegacyRules.convertRequest(
                withdrawal.withShownAlerts(List.of(ShownAlert.fromAlert(alert)))))
        .isEqualTo(withdrawal);
  }
}
