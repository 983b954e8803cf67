package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Sources;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.testing.ExpectedFailure;

/** A cut-off pair changes a track, and the next generation moves it before that pair returns. */
class RestoredIdentityTest extends SequencedTrack {
  @ParameterizedTest
  @CsvSource({", FRIEND", "HOSTILE, HOSTILE"})
  void manualCorrectionIsRestoredUnlessALaterEntryRestatesTheValue(
      Affiliation restated, Affiliation expected) {
    mergeHistories(
        createEntry(0, Affiliation.HOSTILE),
        createEntry(10, Affiliation.FRIEND),
        createEntry(20, restated));

    assertThat(getAttributes().affiliation()).isEqualTo(expected);
  }

  @Test
  @ExpectedFailure(bug = "later-report-hides-restored-change", message = "restored affiliation")
  void sensorChangeIsRestoredAfterAReportWithoutAnIdentity() {
    mergeHistories(
        createReport(0, Affiliation.FRIEND, null),
        createReport(10, Affiliation.HOSTILE, null),
        createReport(20));

    assertThat(getAttributes().affiliation())
        .as("restored affiliation")
        .isEqualTo(Affiliation.HOSTILE);
  }

  @ParameterizedTest
  @CsvSource({"10, NEW", "30, OLD"})
  void nameIsRestoredUnlessALaterReportCanHaveRestatedTheLabel(int reportSeconds, String expected) {
    mergeHistories(
        createReport(0, null, "OLD"),
        createName(20, "NEW"),
        createReport(reportSeconds, null, "OLD"));

    assertThat(getAttributes().label()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"10, HOSTILE", "30, FRIEND"})
  void changeOfACoarseReportIsRestoredUnlessALaterReportCanHaveRestatedTheValue(
      int reportSeconds, Affiliation expected) {
    mergeHistories(
        createReport(0, Affiliation.FRIEND, null),
        createCoarseReport(20, Affiliation.HOSTILE),
        createReport(reportSeconds, Affiliation.FRIEND, null));

    assertThat(getAttributes().affiliation()).isEqualTo(expected);
  }

  @Test
  void restoredCancellationDoesNotReverseAChangeOfTheType() {
    submitRequest(createReport(0));
    TrackState commonState = getState();
    submitRequest(createAlert(5, SENSOR));
    submitRequest(createWithdrawal(20, SENSOR, false));
    Request restoration = new Request.Restoration(getState());
    recoverFromReplica(commonState);
    submitRequest(
        createReport(10, SENSOR, new Description(Domain.SEA, null, null, "a-u-S-X"), Quality.NONE));

    submitRequest(restoration);

    assertThat(getAttributes().cotType()).isEqualTo("a-u-S-X");
  }

  @Test
  void restoredChangeDoesNotReverseALaterCoarseReport() {
    mergeHistories(
        createReport(0, Affiliation.FRIEND, null),
        createCoarseReport(20, Affiliation.HOSTILE),
        createReport(10),
        createCoarseReport(30, Affiliation.FRIEND));

    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.FRIEND);
  }

  @Test
  @ExpectedFailure(bug = "later-report-hides-restored-change", message = "restated affiliation")
  void restatedValueIsRestoredAfterAnEarlierChange() {
    mergeHistories(
        createReport(0, Affiliation.HOSTILE, null),
        createReport(20, Affiliation.HOSTILE, null),
        createReport(10, Affiliation.FRIEND, null));

    assertThat(getAttributes().affiliation())
        .as("restated affiliation")
        .isEqualTo(Affiliation.HOSTILE);
  }

  private void mergeHistories(Request common, Request lost, Request... presentRequests) {
    submitRequest(common);
    TrackState commonState = getState();
    submitRequest(lost);
    Request restoration = new Request.Restoration(getState());
    recoverFromReplica(commonState);
    List.of(presentRequests).forEach(this::submitRequest);
    submitRequest(restoration);
  }

  private Request createEntry(int seconds, Affiliation affiliation) {
    Description description = new Description(null, affiliation, null, null);
    return new Request.ManualEntry(
        seconds + 1,
        createOrigin(seconds),
        0,
        createReport(
            seconds, Sources.MANUAL_ENTRY, description, Quality.NONE.withUnlimitedReach()));
  }
}
