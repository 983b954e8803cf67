package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.testing.ExpectedFailure;

/** Data format 2 stores no time of a name, so both tests upgrade the same state. */
class UndatedNameTest extends SequencedTrack {
  @Test
  void lateReportReplacesAnEarlierName() {
    upgradeNamedTrack(2);
    submitRequest(createReport(3, null, "REPORTED"));
    assertThat(getAttributes().label()).isEqualTo("REPORTED");
  }

  @Test
  @ExpectedFailure(bug = "undated-name-of-release", message = "label after the late report")
  void lateReportKeepsALaterName() {
    upgradeNamedTrack(10);
    submitRequest(createReport(3, null, "REPORTED"));
    assertThat(getAttributes().label()).as("label after the late report").isEqualTo("NAMED");
  }

  private void upgradeNamedTrack(double nameSeconds) {
    submitRequest(createReport(1, null, "FIRST"));
    submitRequest(createName(nameSeconds, "NAMED"));
    recoverFromReplica(getState().withAttributes(getAttributes().withTimes(RequestTimes.NONE)));
    assignRemovalTimes();
    assertThat(getAttributes().label()).isEqualTo("NAMED");
  }
}
