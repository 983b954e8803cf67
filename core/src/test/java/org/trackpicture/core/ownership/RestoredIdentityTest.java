package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/** A cut-off pair changes a track, and the next generation moves it before that pair returns. */
class RestoredIdentityTest extends SequencedTrack {
  private static final String OTHER_SENSOR = "sensor2";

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
  void sensorChangeIsRestoredAfterAReportWithoutAnIdentity() {
    mergeHistories(
        createReport(0, Affiliation.FRIEND, null),
        createReport(10, Affiliation.HOSTILE, null),
        createReport(20));

    assertThat(getAttributes().affiliation())
        .as("restored affiliation")
        .isEqualTo(Affiliation.HOSTILE);
  }

  @Test
  void nameIsRestoredAfterAnEarlierReport() {
    mergeHistories(
        createReport(0, null, "OLD"), createName(20, "NEW"), createReport(10, null, "OLD"));

    assertThat(getAttributes().label()).as("restored label").isEqualTo("NEW");
  }

  @Test
  void restoredNameDoesNotReverseALaterReport() {
    mergeHistories(
        createReport(0, null, "OLD"), createName(20, "NEW"), createReport(30, null, "OLD"));

    assertThat(getAttributes().label()).isEqualTo("OLD");
  }

  @Test
  void changeOfACoarseReportIsRestoredAfterAnEarlierReport() {
    mergeHistories(
        createReport(0, Affiliation.FRIEND, null),
        createCoarseReport(20, Affiliation.HOSTILE),
        createReport(10, Affiliation.FRIEND, null));

    assertThat(getAttributes().affiliation())
        .as("restored affiliation")
        .isEqualTo(Affiliation.HOSTILE);
  }

  @Test
  void restoredCoarseReportDoesNotReverseALaterReport() {
    mergeHistories(
        createReport(0, Affiliation.FRIEND, null),
        createCoarseReport(20, Affiliation.HOSTILE),
        createReport(30, Affiliation.FRIEND, null));

    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.FRIEND);
  }

  @Test
  void restoredCancellationDoesNotReverseAChangeOfTheType() {
    submitRequest(createReport(0));
    TrackState commonState = getState();
    submitRequest(createAlert(5, SENSOR));
    submitRequest(createWithdrawal(20, SENSOR, false));
    Request restoration = createRestoration();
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
  void restatedValueIsRestoredAfterAnEarlierChange() {
    mergeHistories(
        createReport(0, Affiliation.HOSTILE, null),
        createReport(20, Affiliation.HOSTILE, null),
        createReport(10, Affiliation.FRIEND, null));

    assertThat(getAttributes().affiliation())
        .as("restated affiliation")
        .isEqualTo(Affiliation.HOSTILE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delayedReportAfterANameOrACoarseReportDoesNotReverseALaterChange(boolean isName) {
    mergeHistories(
        createReport(0, Affiliation.NEUTRAL, null),
        List.of(
            isName
                ? createName(30, "NAME")
                : createCoarseReportOfOtherSensor(30, new Description(null, null, "NAME", null)),
            createReport(10, Affiliation.FRIEND, null)),
        createReport(20, Affiliation.HOSTILE, null));

    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.HOSTILE);
  }

  @ParameterizedTest
  @CsvSource({"OLD, OLD", ", SECOND"})
  void restoredNameOfAnotherSourceDoesNotReplaceALabel(String commonLabel, String restoredLabel) {
    mergeHistories(
        createReport(0, null, commonLabel),
        createNameOfOtherSensor(20, restoredLabel),
        createReport(10, null, "NEW"));

    assertThat(getAttributes().label()).isEqualTo("NEW");
  }

  @Test
  void restoredNameOfAnotherSourceShowsAConflict() {
    mergeHistories(
        createReport(0), createNameOfOtherSensor(20, "SECOND"), createReport(10, null, "FIRST"));

    assertThat(getAttributes().view().conflicts()).as("label conflict").isNotEmpty();
  }

  @Test
  void restoredCoarseReportOfAnotherSourceDoesNotReplaceADomain() {
    mergeHistories(
        createReport(0, SENSOR, Description.NONE, Quality.NONE),
        createCoarseReportOfOtherSensor(20, new Description(Domain.SEA, null, null, null)),
        createReport(10, SENSOR, new Description(Domain.AIR, null, null, null), Quality.NONE));

    assertThat(getAttributes().domain()).isEqualTo(Domain.AIR);
  }

  private void mergeHistories(Request common, Request lost, Request... presentRequests) {
    mergeHistories(common, List.of(lost), presentRequests);
  }

  private void mergeHistories(
      Request common, List<Request> lostRequests, Request... presentRequests) {
    submitRequest(common);
    TrackState commonState = getState();
    lostRequests.forEach(this::submitRequest);
    Request restoration = createRestoration();
    recoverFromReplica(commonState);
    List.of(presentRequests).forEach(this::submitRequest);
    submitRequest(restoration);
  }

  private static Request createNameOfOtherSensor(int seconds, String label) {
    Origin origin = new Origin(OTHER_SENSOR, toMillis(seconds));
    return new Request.Naming(ID, Request.NO_OPERATION_ID, origin, 0, label);
  }

  private Request createCoarseReportOfOtherSensor(int seconds, Description description) {
    return createReport(
        seconds, OTHER_SENSOR, description, createCoarseReport(seconds, null).quality());
  }

  private Request createEntry(int seconds, Affiliation affiliation) {
    Description description = new Description(null, affiliation, null, null);
    return new Request.ManualEntry(
        seconds + 1,
        createOrigin(seconds),
        0,
        createReport(
            seconds, TrackFacts.MANUAL_ENTRY, description, Quality.NONE.withUnlimitedReach()));
  }
}
