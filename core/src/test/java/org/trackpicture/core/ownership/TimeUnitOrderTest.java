package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** The order of requests within one time unit. */
class TimeUnitOrderTest extends SequencedTrack {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsAndWithdrawalsAreOrderedByTheMillisecond(boolean drops) {
    assertSaved(createReport(1), true);
    assertSaved(createWithdrawal(2.05, SENSOR, drops), true);
    assertSaved(addOffset(createReport(2), 10), !drops);
    assertThat(drops ? getState().dropped() : getAttributes().isWithdrawn()).isTrue();
    assertSaved(addOffset(createReport(2), 90), true);
    assertSaved(createWithdrawal(2.07, SENSOR, drops), false);
    assertSaved(createWithdrawal(2.095, SENSOR, drops), true);
  }

  @Test
  void alertsAndCancellationsAreOrderedByTheMillisecond() {
    assertSaved(addOffset(createAlert(2, SENSOR), 10), true);
    assertSaved(createWithdrawal(2.05, SENSOR, false), true);
    assertSaved(addOffset(createAlert(2, SENSOR), 20), false);
    Request.Report alert = addOffset(createAlert(2, SENSOR), 90);
    assertSaved(alert, true);
    assertThat(getSequencer().repeatsChange(alert)).isTrue();
    assertSaved(createWithdrawal(2.07, SENSOR, false), false);
  }

  @Test
  void alertThatANameOvertookKeepsItsMilliseconds() {
    assertSaved(createReport(1), true);
    assertSaved(createName(3, "NAME"), true);
    assertSaved(addOffset(createAlert(2, SENSOR), 90), true);
    assertSaved(createWithdrawal(2.07, SENSOR, false), false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newOwnerSavesALaterWithdrawalInTheUnitOfTheLastReport(boolean drops) {
    assertSaved(addOffset(createReport(2), 10), true);
    replaceOwner();
    assertSaved(createWithdrawal(2.05, SENSOR, drops), true);
  }

  @Test
  void laterEntryCorrectsOneWithTheSameObservationTime() {
    assertSaved(createLabelledEntry(10, "WRONG"), true);
    assertSaved(createLabelledEntry(11, "RIGHT"), true);
    assertSaved(createLabelledEntry(10.5, "WRONG"), false);
    assertSaved(createDrop(12), true);
    assertSaved(createLabelledEntry(11.5, "RIGHT"), false);
    assertSaved(createLabelledEntry(13, "RIGHT"), true);
    assertSaved(createLabelledEntry(14, "OTHER"), true);
  }

  private Request.ManualEntry createLabelledEntry(double seconds, String label) {
    return new Request.ManualEntry(
        toMillis(seconds),
        createOrigin(seconds),
        0,
        createReport(
            1, "manual entry", Description.ofLabel(label), Quality.NONE.withUnlimitedReach()));
  }

  private static Request.Report addOffset(Request.Report report, int offsetMillis) {
    return new Request.Report(
        ID, report.observation(), SENSOR, report.description(), report.quality(), offsetMillis);
  }

  private void assertSaved(Request request, boolean expected) {
    assertThat(submitRequest(request))
        .as("%s", request)
        .isInstanceOf(expected ? Result.Saved.class : Result.Superseded.class);
  }
}
