package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.Restorations;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/** The owner's rules for the source that stands for a federate. */
class FederateSourceTest extends SequencedTrack {
  private static final String FEDERATE = "federate:north";
  private static final Scope SCOPE = Scope.ofSource(FEDERATE);
  private static final Description HOSTILE =
      new Description(Domain.SEA, Affiliation.HOSTILE, "N1", null);

  @Test
  void importedMoveCarriesNoNewFacts() {
    submitRequest(createImport(1));
    Attributes first = getAttributes();
    submitRequest(createImport(2));
    assertThat(getState().version()).isEqualTo(2);
    assertThat(getAttributes()).isSameAs(first);
    assertThat(first.facts().facts().findSource(FEDERATE).scope().cluster()).isEqualTo("north");
  }

  @Test
  void retractionSuspendsValuesAndAmendmentsUntilALaterClaim() {
    submitRequest(createImport(1));
    Decisions renamed = Decisions.fromAmendment(createAmendment(2, "RENAMED"));
    submitFacts(TrackFacts.NONE.withAmendments(List.of(new Amendments(SCOPE, renamed))));
    assertThat(getAttributes().getShownLabel()).isEqualTo("RENAMED");
    submitFacts(createRetraction(3));
    assertThat(getState().dropped()).isTrue();
    submitRequest(createReport(4));
    assertThat(getAttributes().getShownLabel()).isEmpty();
    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.UNKNOWN);
    submitRequest(createImport(5));
    assertThat(getAttributes().getShownLabel()).isEqualTo("RENAMED");
    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.HOSTILE);
  }

  @Test
  void localSourceTakesOverAtOnceAndYieldsOnceItIsOverdue() {
    submitRequest(createImport(1));
    submitRequest(createImport(2));
    for (int second = 3; second < 8; second++) {
      submitRequest(createReport(second));
      submitRequest(createImport(second + 0.5));
      assertThat(getAttributes().source()).isEqualTo(SENSOR);
    }
    submitRequest(createImport(8.4));
    assertThat(getAttributes().source()).isEqualTo(SENSOR);
    submitRequest(createImport(8.6));
    assertThat(getAttributes().source()).isEqualTo(FEDERATE);
  }

  @Test
  void localSourceBehindTheCourseTakesOverWithItsNextReport() {
    double lastLatitude = 0;
    for (int step = 2; step < 12; step++) {
      boolean isImport = step % 2 == 0;
      double latitude = 54 + step * 0.0002 - (isImport ? 0 : 0.0003);
      submitRequest(
          new Request.Report(
              ID,
              SETTINGS
                  .precision()
                  .roundObservation(toMillis(step), latitude, 18, Double.NaN, 22, 0),
              isImport ? FEDERATE : SENSOR,
              HOSTILE,
              Quality.NONE));
      assertThat((double) getState().observation().latitude()).isGreaterThanOrEqualTo(lastLatitude);
      lastLatitude = getState().observation().latitude();
    }
    assertThat(getAttributes().source()).isEqualTo(SENSOR);
  }

  @Test
  void versionShowsALocalRetractionThatAFederatesClaimHides() {
    submitRequest(createImport(1));
    submitRequest(createReport(2, Affiliation.HOSTILE, null));
    submitRequest(createReport(3, Affiliation.UNKNOWN, null));
    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.HOSTILE);
    TrackFacts own =
        FederatedFacts.selectOwnFacts(TrackFacts.deriveFacts(getState(), SETTINGS), "north");
    assertThat(TrackView.computeView(own, SETTINGS).values().affiliation()).isNull();
  }

  @Test
  void statementThatArrivesAfterALaterOneChangesNothing() {
    submitFacts(createStatement(createImport(2), 20));

    submitFacts(createStatement(createAlert(1, FEDERATE), 10));

    assertThat(getAttributes().isAlert()).isFalse();
  }

  @Test
  void recoveryRestoresNoStatementThatALaterOneHasReplaced() {
    submitFacts(createStatement(createAlert(1, FEDERATE), 10));
    Request.Restoration earlier = createRestoration();
    submitFacts(createStatement(createImport(2), 20));

    submitRequest(earlier);

    assertThat(getAttributes().isAlert()).isFalse();
    assertThat(Restorations.carriesOtherFacts(earlier.state(), getState(), SETTINGS)).isFalse();
  }

  @Test
  void recoveredStatementReplacesAnEarlierOne() {
    submitFacts(createStatement(createAlert(1, FEDERATE), 10));
    TrackState earlier = getState();
    submitFacts(createStatement(createImport(2), 20));
    Request.Restoration lost = createRestoration();
    recoverFromReplica(earlier);

    submitRequest(lost);

    assertThat(getAttributes().isAlert()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationOfVersion7EndsAnotherClustersAlertByAMark(boolean isAlertImported) {
    getSequencer().setEpoch(1, ClusterVersions.FIRST);
    submitRequest(createReport(1));
    TrackFacts statement = createStatement(createAlert(2, FEDERATE), 10);
    if (isAlertImported) submitFacts(statement);
    else submitRequest(createAlert(2, SENSOR));
    List<Event> alerts = getFacts().events();
    Request cancellation = createCancellation(3, isAlertImported ? SENSOR : FEDERATE);

    if (isAlertImported) submitRequest(cancellation);
    else
      submitFacts(statement.withEvents(RequestFacts.createFacts(cancellation, SETTINGS).events()));

    assertThat(getAttributes().isAlert()).isFalse();
    assertThat(getFacts().selectEvents(Event::isAlert).events())
        .containsExactly(alerts.get(0).toExpired());
    // Release 0.4.0 shows the alert for these facts.
    TrackFacts unmarked =
        getFacts().selectEvents(event -> !event.isAlert()).joinEvent(alerts.get(0));
    assertThat(TrackView.computeView(unmarked, SETTINGS).alerts()).hasSize(1);
  }

  @Test
  void localClearingOutranksAFederatesLaterAmendmentUntilVersion8() {
    getSequencer().setEpoch(1, ClusterVersions.FIRST);
    submitRequest(createImport(1));
    submitRequest(createAmendment(3, null));
    Decisions renamed = Decisions.fromAmendment(createAmendment(4, "RENAMED"));
    List<Amendments> amendments = List.of(new Amendments(SCOPE, renamed));
    submitFacts(createStatement(createImport(4), 10).withAmendments(amendments));
    assertThat(getAttributes().getShownLabel()).isEmpty();
    assertThat(getFacts().amendments())
        .extracting(Amendments::scope)
        .containsExactlyInAnyOrder(Scope.OWN, SCOPE);

    getSequencer().setEpoch(2, ClusterVersions.V8);
    submitRequest(createReport(5));
    assertThat(getAttributes().getShownLabel()).isEqualTo("RENAMED");

    recoverFromReplica(getState());
    submitRequest(createAmendment(2, "BEFORE THE CLEARING"));
    assertThat(getAttributes().getShownLabel()).isEqualTo("RENAMED");
  }

  private static TrackFacts createStatement(Request.Report report, double seconds) {
    TrackFacts facts = RequestFacts.createFacts(report, SETTINGS);
    Claim claim = Claim.createClaim(Field.DOMAIN, Domain.SEA, toMillis(seconds));
    return facts.withSources(
        List.of(new SourceFacts(SCOPE, FEDERATE, facts.getLastReportMillis(), List.of(claim))));
  }

  private Request.Report createImport(double seconds) {
    return createReport(seconds, FEDERATE, HOSTILE, Quality.NONE);
  }

  private static TrackFacts createRetraction(double seconds) {
    return TrackFacts.NONE.withDrops(
        List.of(new Drop(SCOPE, false, toMillis(seconds), Origin.NONE)));
  }

  private void submitFacts(TrackFacts facts) {
    submitRequest(new Request.Facts(ID, facts));
  }
}
