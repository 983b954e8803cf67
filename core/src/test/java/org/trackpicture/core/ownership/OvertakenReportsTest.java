package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.ownership.SequencedTrack.ID;
import static org.trackpicture.core.ownership.SequencedTrack.SENSOR;
import static org.trackpicture.core.track.Affiliation.FRIEND;
import static org.trackpicture.core.track.Affiliation.HOSTILE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** Reports of which only the description can be used. */
class OvertakenReportsTest {
  private final SequencedTrack track = new SequencedTrack();

  @Test
  void laterIdentityOfOneTimeUnitWinsOverARetryOfTheEarlier() {
    assertThat(submitIdentity(1, 10, FRIEND)).isEqualTo(new Result.Saved(1, 1, 1, 0));
    assertThat(submitIdentity(1, 50, HOSTILE)).isInstanceOf(Result.Saved.class);
    assertThat(submitIdentity(1, 10, FRIEND)).isInstanceOf(Result.Superseded.class);
    track.replaceOwner();
    assertThat(submitIdentity(1, 10, FRIEND)).isInstanceOf(Result.Superseded.class);
    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
  }

  @Test
  void slowerSensorChangesItsIdentityButNotThePosition() {
    submitIdentity(1, 0, FRIEND);
    Observation latest = submitPosition(5);
    assertSavedWithoutPosition(submitIdentity(3, 0, HOSTILE));
    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(track.getState().observation()).isEqualTo(latest);
  }

  @Test
  void identityNeverReversesALaterReportOfItsSourceThatChangedNothing() {
    submitIdentity(1, 0, HOSTILE);
    submitPosition(5);
    submitIdentity(4, 0, HOSTILE);
    assertThat(submitIdentity(2, 0, FRIEND)).isInstanceOf(Result.Superseded.class);
    track.replaceOwner();
    assertThat(submitIdentity(3, 0, FRIEND)).isInstanceOf(Result.Superseded.class);
  }

  @Test
  void slowerSensorWithRoundedTimesIdentifiesATrackButAnEchoOfAnAmendmentDoesNot() {
    submitPosition(1);
    track.submitRequest(track.createAmendment(2, "AMENDED"));
    submitPosition(30);
    Description echo = new Description(Domain.LAND, Affiliation.UNKNOWN, "AMENDED", "a-u-G");
    assertThat(
            track.submitRequest(
                SequencedTrack.receiveAt(
                    31, track.createReport(28, "gateway", echo, Quality.NONE))))
        .isInstanceOf(Result.Superseded.class);
    Description identity = new Description(null, HOSTILE, null, "a-h-S-C");
    assertSavedWithoutPosition(
        track.submitRequest(
            SequencedTrack.receiveAt(
                31, track.createReport(28, "slower", identity, Quality.NONE))));
    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
  }

  @Test
  void slowerSensorChangesItsIdentityAfterATakeover() {
    submitIdentity(1, 0, FRIEND);
    submitPosition(5);
    track.replaceOwner();
    submitIdentity(3, 0, HOSTILE);
    assertThat(track.getAttributes().affiliation())
        .as("affiliation after the takeover")
        .isEqualTo(HOSTILE);
  }

  @Test
  void laterReportOfAnotherSourceRefinesAnIdentity() {
    submitIdentity(1, 0, HOSTILE);
    submitIdentity(3, 0, Affiliation.UNKNOWN);
    submitRadarIdentity(5, HOSTILE);
    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
  }

  @Test
  void delayedReportKeepsAnIdentityThatAnotherSourceStatedLater() {
    submitIdentity(1, 0, HOSTILE);
    submitRadarIdentity(5, HOSTILE);
    submitIdentity(3, 0, Affiliation.UNKNOWN);
    assertThat(track.getAttributes().affiliation())
        .as("affiliation after the delayed report")
        .isEqualTo(HOSTILE);
    assertThat(submitIdentity(3, 0, Affiliation.UNKNOWN)).isInstanceOf(Result.Superseded.class);
  }

  @Test
  void delayedChangeConflictsWithAnotherSourcesLaterIdentity() {
    submitIdentity(1, 0, FRIEND);
    submitRadarIdentity(5, FRIEND);
    submitIdentity(3, 0, HOSTILE);
    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(track.getAttributes().view().conflicts()).as("conflict of the sources").isNotEmpty();
  }

  @Test
  void delayedReportKeepsAnotherSourcesLaterIdentityBeforeAThirdSourcesReport() {
    submitIdentity(1, 0, HOSTILE);
    submitRadarIdentity(5, HOSTILE);
    track.submitRequest(track.createReport(6, "third", Description.ofLabel("X"), Quality.NONE));
    submitIdentity(3, 0, Affiliation.UNKNOWN);
    assertThat(track.getAttributes().affiliation())
        .as("affiliation after the delayed report")
        .isEqualTo(HOSTILE);
  }

  @Test
  void firstReportOfASlowerSensorIdentifiesATrackAtANewOwner() {
    submitPosition(5);
    track.replaceOwner();

    assertSavedWithoutPosition(submitIdentity(3, 0, HOSTILE));
    assertThat(submitIdentity(2, 0, FRIEND)).isInstanceOf(Result.Superseded.class);
  }

  @ParameterizedTest
  @CsvSource({"sensor, true", "other, true", "other, false", "'', true"})
  void removalThatIsDatedBeforeAnEmergencyNeverEndsIt(String source, boolean drops) {
    track.submitRequest(track.createAlert(14, SENSOR));
    track.replaceOwner();
    track.submitRequest(SequencedTrack.receiveAt(20, track.createWithdrawal(10, source, drops)));
    track.submitRequest(track.createDrop(10));

    assertThat(SequencedTrack.hasAlert(track.getState())).isTrue();
  }

  @Test
  void identityIsSavedAfterALaterReportOfItsSourceThatOmitsIt() {
    submitIdentity(20, 0, null);

    assertSavedWithoutPosition(submitIdentity(10, 0, HOSTILE));
    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
  }

  @Test
  void retractionLeavesTheSameValueOfAnotherSource() {
    submitIdentity(1, 0, HOSTILE);
    submitRadarIdentity(2, HOSTILE);
    submitIdentity(3, 0, Affiliation.UNKNOWN);

    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
  }

  @Test
  void slowerSensorIdentifiesATrackWithMoreSourcesThanItKeeps() {
    submitIdentity(1, 0, FRIEND);
    for (int index = 0; index < 50; index++) {
      track.submitRequest(
          track.createReportWithCourse(10 + index, "receiver" + index, Description.NONE));
    }
    assertThat(track.getFacts().sources()).hasSize(32);
    assertThat(track.getAttributes().affiliation()).isEqualTo(FRIEND);

    assertSavedWithoutPosition(submitIdentity(5, 0, HOSTILE));
    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wholeSecondReportAfterAnAmendmentIsNoEcho(boolean isFromCotFeed) {
    submitPosition(1);
    track.submitRequest(track.createAmendment(2, "AMENDED"));
    submitPosition(5);
    Request report =
        track.createReport(
            4, "slower", new Description(null, HOSTILE, null, "a-h-S"), Quality.NONE);

    assertSavedWithoutPosition(
        track.submitRequest(isFromCotFeed ? SequencedTrack.receiveAt(5, report) : report));
  }

  @Test
  void identityAtTheTracksOwnTimeAndPositionIsSavedAndSharesTheTrack() {
    track.submitRequest(track.createReport(5, "radar", Description.NONE, Quality.NONE));
    Description identity = new Description(Domain.AIR, HOSTILE, null, "a-h-A");
    track.submitRequest(track.createReport(5, "identification", identity, Quality.NONE));
    assertThat(track.getAttributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(track.getAttributes().belongsOnlyTo("identification")).isFalse();
  }

  @Test
  void echoOfAGatewaySetsNoValue() {
    track.submitRequest(
        track.createReport(
            5, "radar", new Description(Domain.LAND, HOSTILE, null, null), Quality.NONE));
    Description generic = new Description(Domain.LAND, HOSTILE, null, "a-h-G");
    assertThat(
            track.submitRequest(
                SequencedTrack.receiveAt(
                    6, track.createReport(5, "gateway", generic, Quality.NONE))))
        .isInstanceOf(Result.Superseded.class);
  }

  @Test
  void resultOfACoarseReportSaysThatItsPositionWasNotApplied() {
    submitIdentity(1, 0, FRIEND);
    assertSavedWithoutPosition(track.submitRequest(track.createCoarseReport(2, HOSTILE)));
  }

  @ParameterizedTest
  @CsvSource({"UNKNOWN, 0", "LAND, 0", "LAND, 100000"})
  void alertWithoutAUsablePositionIsRaisedAtTheLastOne(Domain domain, int latitude) {
    track.submitRequest(
        track.createReport(1, SENSOR, new Description(domain, null, null, null), Quality.NONE));
    Observation last = track.getState().observation();
    Request.Report alert = track.createAlert(2, SENSOR);
    Observation unusable = new Observation(alert.observation().time(), latitude, 0, 0, 0, 0);
    assertSavedWithoutPosition(
        track.submitRequest(
            new Request.Report(ID, unusable, SENSOR, alert.description(), alert.quality())));
    assertThat(track.getAttributes().isAlert()).isTrue();
    assertThat(track.getState().observation()).isEqualTo(last);
  }

  private static void assertSavedWithoutPosition(Result result) {
    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Saved.class, saved -> assertThat(saved.omitsPosition()).isTrue());
  }

  private Observation submitPosition(int seconds) {
    track.submitRequest(track.createReportWithCourse(seconds, "faster", Description.NONE));
    return track.getState().observation();
  }

  @Test
  void slowerSourceKeepsItsIdentityAcrossAnUnknownValue() {
    submitIdentity(1, 0, FRIEND);
    submitRadarIdentity(5, HOSTILE);
    submitIdentity(2, 0, Affiliation.UNKNOWN);
    submitIdentity(3, 0, FRIEND);
    assertThat(track.getAttributes().affiliation()).isEqualTo(FRIEND);
  }

  private void submitRadarIdentity(int seconds, Affiliation affiliation) {
    Description description = new Description(null, affiliation, null, null);
    track.submitRequest(track.createReport(seconds, "radar", description, Quality.NONE));
  }

  private Result submitIdentity(int seconds, int offsetMillis, Affiliation affiliation) {
    Request.Report report = track.createReport(seconds + offsetMillis / 1000.0, affiliation, null);
    return track.submitRequest(
        new Request.Report(
            ID, report.observation(), SENSOR, report.description(), Quality.NONE, offsetMillis));
  }
}
