package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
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

  private void mergeHistories(Request common, Request lost, Request later) {
    submitRequest(common);
    TrackState commonState = getState();
    submitRequest(lost);
    Request restoration = new Request.Restoration(getState());
    recoverFromReplica(commonState);
    submitRequest(later);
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
