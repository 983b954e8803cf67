package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.LegacyTracks;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** States in the forms of data formats 1 and 2, which lack some of the times that facts have. */
class LegacyTracksTest extends SequencedTrack {
  private static final int HAS_COT_TYPE_AND_SOURCES = 0x83;
  private static final int IS_WITHDRAWN = 0x20;

  private int upgradeSeconds = 600;

  /** A name from before the report and one from after it were stored alike. */
  @Test
  void reportThatReplacesAStoredLabelShowsAConflictUntilAReportAfterTheUpgrade() {
    upgradeFormat2("a-u-S", "NAMED", false, false);
    assertThat(getAttributes().getShownConflicts()).isEmpty();

    submitRequest(createReport(3, null, "REPORTED"));
    assertThat(getAttributes().label()).isEqualTo("REPORTED");
    assertThat(getAttributes().getShownConflicts())
        .containsExactly(new Conflict("", Description.ofLabel("NAMED")));

    setClusterTime(601);
    submitRequest(createReport(601, null, "REPORTED"));
    assertThat(getAttributes().getShownConflicts()).isEmpty();
  }

  @Test
  void reportFromAfterTheUpgradeReplacesAStoredLabelWithoutAConflict() {
    upgradeSeconds = 10;
    upgradeFormat2("a-u-S", "NAMED", false, false);
    submitRequest(createReport(11, null, "REPORTED"));
    assertThat(getAttributes().label()).isEqualTo("REPORTED");
    assertThat(getAttributes().getShownConflicts()).isEmpty();
  }

  @Test
  void cancellationKeepsTheTrackOfAStoredAlertAsStale() {
    upgradeFormat2("b-a-o-tbl", "", false, false);
    assertThat(getAttributes().alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
    assertThat(submitRequest(createAlert(1, SENSOR))).isNotInstanceOf(Result.Refused.class);

    submitRequest(createWithdrawal(3, SENSOR, false));
    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().isAlert()).isFalse();
    assertThat(getAttributes().isWithdrawn()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void undatedRemovalCoversALatePositionButNoAlert(boolean isDrop) {
    if (isDrop) {
      upgradeState(
          true,
          writer ->
              writer
                  .writeEnum(Domain.SEA)
                  .writeEnum(Affiliation.FRIEND)
                  .writeString("")
                  .writeBoolean(false)
                  .writeBoolean(false));
    } else {
      upgradeFormat2("a-u-S", "", true, false);
    }

    submitRequest(createReport(2));
    assertThat(isDrop ? getState().dropped() : getAttributes().isWithdrawn()).isTrue();
    submitRequest(createAlert(500, SENSOR));
    assertThat(hasAlert(getState())).isTrue();
    submitRequest(createWithdrawal(510, SENSOR, false));
    submitRequest(createReport(601));
    assertThat(getState().dropped() || getAttributes().isAlert() || getAttributes().isWithdrawn())
        .isFalse();
  }

  @Test
  void undatedCancellationLosesNoAlertFromTheTimeOfTheUpgrade() {
    upgradeFormat2("b-a-o-tbl", "", true, true);

    submitRequest(createAlert(500, SENSOR));
    assertThat(hasAlert(getState())).isTrue();
  }

  /** An alert of the second 3 is a late repetition in one history, and a new alert in another. */
  @Test
  void alertThatCanPrecedeAnUndatedCancellationIsUncertain() {
    upgradeFormat2("b-a-o-tbl", "", true, true);

    submitRequest(receiveAt(601, createAlert(1, SENSOR)));
    assertThat(hasAlert(getState())).as("copy of the stored alert").isFalse();
    submitRequest(receiveAt(602, createAlert(3, SENSOR)));
    assertThat(getAttributes().alerts()).singleElement().matches(Alert::isOrderUncertain);
    setClusterTime(610);
    submitRequest(receiveAt(610, createAlert(610, SENSOR)));
    assertThat(getAttributes().alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
  }

  /** A report after a cancellation left no trace of the alert. */
  @Test
  void alertFromBeforeTheStoredPositionIsUncertain() {
    upgradeFormat2("a-f-G", "", false, false);

    submitRequest(receiveAt(601, createAlert(0, SENSOR)));
    assertThat(getAttributes().alerts()).singleElement().matches(Alert::isOrderUncertain);
  }

  private void upgradeFormat2(
      String cotType, String label, boolean isWithdrawn, boolean isDropped) {
    upgradeState(
        isDropped,
        writer ->
            writer
                .writeByte(HAS_COT_TYPE_AND_SOURCES | (isWithdrawn ? IS_WITHDRAWN : 0))
                .writeEnum(Domain.UNKNOWN)
                .writeEnum(Affiliation.UNKNOWN)
                .writeString(label)
                .writeString(cotType)
                .writeList(List.of(SENSOR), (name, output) -> output.writeString(name))
                .writeByte(0));
  }

  private void upgradeState(boolean isDropped, Consumer<ByteWriter> attributesWriter) {
    ByteWriter writer =
        new ByteWriter().writeString(ID).writeUnsigned(2).writeUnsigned(1).writeUnsigned(1);
    createReport(1).observation().writeTo(writer);
    attributesWriter.accept(writer);
    TrackState state =
        LegacyTracks.readState(
            new ByteReader(writer.writeBoolean(isDropped).toByteArray()), SETTINGS);
    assertThat(TrackView.computeView(TrackFacts.deriveFacts(state, SETTINGS), SETTINGS))
        .isEqualTo(state.attributes().view());
    recoverFromReplica(LegacyTracks.dateState(state, SETTINGS, toMillis(upgradeSeconds)));
  }
}
