package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** Removals whose tombstone is collected early, or whose track is unknown. */
class LastingRemovalsTest extends SequencedTrack {
  @Test
  void dropOfASourceOutlastsItsTombstonesAndLaterDecisions() {
    submitRequest(createLongLivedReport(1));
    Request restoration = new Request.Restoration(getState());
    submitRequest(createWithdrawal(2, "", true));
    expireTracksAt(4_000);
    for (int count = 0; count < 5_000; count++) {
      submitRequest(createEntry(3_000 + count / 10.0));
    }
    expireTracksAt(9_000);
    expireTracksAt(9_001);
    replaceOwner();
    assertThat(getState()).isNull();

    assertThat(submitRequest(createLongLivedReport(1)))
        .isInstanceOfSatisfying(
            Result.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.TOO_OLD));
    submitRequest(restoration);
    assertThat(getState().dropped()).isTrue();
    assertThat(submitRequest(createLongLivedReport(3))).isInstanceOf(Result.Saved.class);
  }

  @Test
  void trackIsSharedFromAnotherSourcesPositionUntilItsDrop() {
    submitRequest(createReport(1));
    submitRequest(createReport(2));
    assertThat(!getFacts().belongsOnlyTo(SENSOR)).isFalse();
    submitRequest(createReport(3, "other", createReport(3).description(), Quality.NONE));
    submitRequest(createAlert(4, SENSOR));
    submitRequest(createReport(5, null, "NAME"));
    replaceOwner();
    assertThat(!getFacts().belongsOnlyTo(SENSOR)).isTrue();
    submitRequest(createDrop(6));
    submitRequest(createReport(7));
    assertThat(!getFacts().belongsOnlyTo(SENSOR)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void feedsRemovalOfAnUnknownIdCoversOnlyEarlierReports(boolean drops) {
    assertThat(submitRequest(createWithdrawal(20, SENSOR, drops)))
        .isInstanceOf(Result.Refused.class);
    submitRequest(receiveAt(20, createWithdrawal(20, SENSOR, drops)));
    expireTracksAt(700);
    replaceOwner();
    submitRequest(createReport(19));
    assertThat(drops ? getState().dropped() : getAttributes().isWithdrawn()).isTrue();
    submitRequest(createAlert(19, SENSOR));
    assertThat(hasAlert(getState())).isFalse();
    assertThat(submitRequest(createAlert(21, SENSOR))).isInstanceOf(Result.Saved.class);
    assertThat(getState().observation()).isEqualTo(createAlert(21, SENSOR).observation());
  }

  @Test
  void alertWithoutAFixIsRaisedAfterTheRemovalOfAnUnknownId() {
    submitRequest(receiveAt(20, createWithdrawal(20, SENSOR, false)));
    Request.Report alert = createAlert(21, SENSOR);
    Observation withoutFix =
        Precision.STANDARD.roundObservation(toMillis(21), 0, 0, Double.NaN, Double.NaN, Double.NaN);

    Result result =
        submitRequest(
            new Request.Report(ID, withoutFix, SENSOR, alert.description(), alert.quality()));
    expireTracksAt(700);

    assertThat(result).isInstanceOf(Result.Saved.class);
    assertThat(getState().dropped()).isFalse();
    assertThat(getState().observation()).isEqualTo(withoutFix);
  }

  @Test
  void removalOfAnUnknownIdLeavesATombstoneAtItsReceiptIfItsTimeIsImpossible() {
    submitRequest(receiveAt(20, createWithdrawal(3_620, SENSOR, true)));

    assertThat(submitRequest(createReport(19))).isInstanceOf(Result.Superseded.class);
  }

  @Test
  void cancellationThatOvertookItsAlertOutlastsATakeover() {
    submitRequest(createReport(10));
    assertThat(submitRequest(createCancellation(9, SENSOR))).isInstanceOf(Result.Saved.class);
    replaceOwner();
    assertThat(submitRequest(createAlert(2, "other"))).isInstanceOf(Result.Superseded.class);
    assertThat(submitRequest(createAlert(8, SENSOR))).isInstanceOf(Result.Superseded.class);
    assertThat(submitRequest(createAlert(9.5, SENSOR))).isInstanceOf(Result.Saved.class);
  }

  private Request.Report createLongLivedReport(double seconds) {
    return createReport(
        seconds, SENSOR, Description.NONE, new Quality(Accuracy.NONE, 86_400, false));
  }
}
