package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;

/** One object on a meridian reports every 2 s. Consecutive position indexes are 22 m apart. */
class UndatedReportsTest {
  private static final String ID = "a";
  private static final double UNKNOWN = Double.NaN;
  private static final Quality UNDATED = new Quality(Accuracy.NONE, 0, false, true, "");
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 1_800_000, 10);

  private final ShardLog log = new ShardLog();
  private Sequencer sequencer = createSequencer(1, new ObservationHistory());
  private Description description = new Description(Domain.LAND, null, null, null);
  private long nowMillis = 1_800_000_000_000L;

  @Test
  void everyReportOfAReturnTripIsSaved() {
    assertThat(reportTrip(0, 20, 0)).isZero();
    assertThat(reportTrip(19, 0, 180)).isZero();
  }

  @Test
  void shuttleLosesAtMostTwoReportsOfEachTrip() {
    for (double course : new double[] {0, 0, UNKNOWN, UNKNOWN}) {
      assertThat(reportTrip(1, 20, course)).isLessThanOrEqualTo(2);
      assertThat(reportTrip(19, 0, course + 180)).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void delayedFeedNeverMovesTheTrackBack() {
    reportTrip(0, 20, UNKNOWN);
    assertThat(reportTrip(0, 20, UNKNOWN)).isEqualTo(21);
  }

  @Test
  void copyAfterFifteenMinutesMovesNeitherALiveNorASilentTrackBack() {
    reportTrip(0, 450, UNKNOWN);
    assertThat(submitReport(1, 11, UNKNOWN)).isInstanceOf(Result.Superseded.class);
    nowMillis += 900_000;
    assertThat(reportTrip(400, 448, UNKNOWN)).isEqualTo(49);
    assertThat(reportTrip(448, 400, UNKNOWN))
        .as("unsaved reports of a return")
        .isLessThanOrEqualTo(2);
  }

  @Test
  void copiesWithACourseAreSupersededInReverseOrder() {
    reportTrip(0, 20, 0);
    assertThat(reportTrip(20, 0, 0)).isEqualTo(21);
  }

  @Test
  void parkedVehicleWithAnAltitudeStaysFresh() {
    for (int count = 0; count < 20; count++) {
      assertThat(submitReport(0, UNKNOWN, UNKNOWN)).isInstanceOf(Result.Saved.class);
    }
  }

  @Test
  void constantReportWithASpeedNeverRefreshesItsTrack() {
    for (int count = 0; count < 1_000; count++) {
      assertThat(submitReport(0, 11, 0) instanceof Result.Saved).isEqualTo(count == 0);
    }
  }

  @Test
  void newAffiliationOrAlertIsNoCopy() {
    reportTrip(0, 5, 0);
    description = new Description(null, Affiliation.HOSTILE, null, null);
    assertThat(submitReport(5, 11, 0)).isInstanceOf(Result.Saved.class);
    description = new Description(null, null, null, "b-a-o-tbl");
    submitReport(4, 11, 0);
    assertThat(log.getTrack(ID).attributes().isAlert()).isTrue();
  }

  @Test
  void newOwnerRecognizesACopyFromTheStatesOfItsReplica() {
    reportTrip(0, 3, UNKNOWN);
    ObservationHistory history = new ObservationHistory();
    sequencer.takeBatch().states().forEach(history::addState);
    sequencer = createSequencer(2, history);
    assertThat(submitReport(1, 11, UNKNOWN)).isInstanceOf(Result.Superseded.class);
  }

  @Test
  void ownerWithoutAHistoryDoesNotMoveATrackAgainstItsCourse() {
    reportTrip(0, 3, 0);
    sequencer = createSequencer(2, new ObservationHistory());

    assertThat(submitReport(1, 11, 0)).isInstanceOf(Result.Superseded.class);
  }

  private Sequencer createSequencer(int epoch, ObservationHistory history) {
    return new Sequencer(SETTINGS, log, epoch, epoch, () -> Integer.MAX_VALUE, history);
  }

  /** Returns the number of reports that were not saved. */
  private int reportTrip(int firstIndex, int lastIndex, double course) {
    int direction = Integer.signum(lastIndex - firstIndex);
    int unsavedCount = 0;
    for (int index = firstIndex; index != lastIndex + direction; index += direction) {
      unsavedCount += submitReport(index, 11, course) instanceof Result.Saved ? 0 : 1;
    }
    return unsavedCount;
  }

  private Result submitReport(int positionIndex, double speed, double course) {
    nowMillis += 2_000;
    Observation observation =
        Precision.STANDARD.roundObservation(
            nowMillis, 54 + positionIndex / 5000.0, 18, 120, speed, course);
    return sequencer.sequenceRequest(
        new Request.Report(ID, observation, "feed", description, UNDATED), nowMillis);
  }
}
