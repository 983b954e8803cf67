package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** One history removes a track, and the other saves a later report without its position. */
class RestoredRemovalTest extends SequencedTrack {
  @ParameterizedTest
  @CsvSource({
    "true, false, true",
    "true, true, true",
    "false, false, true",
    "false, true, true",
    "true, false, false"
  })
  void removalDoesNotReplaceALaterReport(boolean drops, boolean isMoved, boolean restoresRemoval) {
    submitRequest(createReport(1));
    TrackState common = getState();
    submitRequest(drops ? createDrop(10) : createWithdrawal(10, SENSOR, false));
    TrackState removed = getState();
    recoverFromReplica(common);
    if (isMoved) {
      submitRequest(createReport(2));
    }
    assertThat(submitRequest(createCoarseReport(20, Affiliation.HOSTILE)))
        .isInstanceOfSatisfying(
            Result.Saved.class, saved -> assertThat(saved.omitsPosition()).isTrue());
    Request restoration = new Request.Restoration(restoresRemoval ? removed : getState());
    recoverFromReplica(restoresRemoval ? getState() : removed);

    submitRequest(restoration);

    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().isWithdrawn()).isFalse();
    assertThat(getAttributes().affiliation()).isEqualTo(Affiliation.HOSTILE);
    assertThat(submitRequest(restoration)).isInstanceOf(Result.Superseded.class);
  }
}
