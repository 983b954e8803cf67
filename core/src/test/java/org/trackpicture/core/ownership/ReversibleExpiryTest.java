package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.LegacyTracks;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** An amended track expires at a cold start whose cluster time is {@link #START_SECONDS}. */
class ReversibleExpiryTest extends SequencedTrack {
  private static final int START_SECONDS = 100_000;

  @BeforeEach
  void expireTrack() {
    submitRequest(createReport(1, null, "SENSOR"));
    submitRequest(createAmendment(2, "OPERATOR"));
    recoverFromDisksAt(START_SECONDS);
    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void reportAfterTheCorrectionFindsTheWholeTrack() {
    setClusterTime(700);

    assertThat(submitRequest(createReport(700))).isInstanceOf(Result.Saved.class);

    assertThat(getAttributes().label()).isEqualTo("SENSOR");
    assertThat(getAttributes().operatorLabel()).isEqualTo("OPERATOR");
  }

  @Test
  void reusedIdInheritsNoAmendmentAfterALongOutage() {
    submitRequest(createReport(START_SECONDS));

    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().operatorLabel()).isNull();
  }

  @Test
  void restorationAfterTheCorrectionUndoesTheExpiry() {
    TrackState expired = getState();
    recoverFromReplica(
        new TrackState("other", 1, 1, 0, expired.observation(), Attributes.NONE, false));
    setClusterTime(700);
    submitRequest(new Request.Restoration(expired));
    assertThat(getState().dropped()).isFalse();
    assertThat(getAttributes().operatorLabel()).isEqualTo("OPERATOR");
  }

  @Test
  void ownersOwnExpiryAfterAColdStartIsUndoneToo() {
    expireTracksAt(700);
    long version = Generations.moveToGeneration(getState().version(), 1);
    recoverFromReplica(
        new TrackState(ID, version, 1, 0, getState().observation(), getAttributes(), false));
    expireTracksAt(START_SECONDS);
    assertThat(getState().dropped()).isTrue();
    expireTracksAt(700);
    assertThat(getState().dropped()).isFalse();
  }

  @Test
  void dropMakesTheExpiryFinal() {
    assertThat(submitRequest(createDrop(START_SECONDS))).isInstanceOf(Result.Saved.class);

    expireTracksAt(700);

    assertThat(getState().dropped()).isTrue();
  }

  @Test
  void clocksThatPrecedeTheObservationNeitherReviveNorCollectTheTrack() {
    expireTracksAt(-50_000);
    assertThat(getState().dropped()).isTrue();

    expireTracksAt(700);
    assertThat(getState().dropped()).isFalse();
  }

  @Test
  void tombstoneLastsForOneLifetimeAfterAPartialCorrection() {
    expireTracksAt(10_000);
    expireTracksAt(11_790);
    assertThat(getState().dropped()).isTrue();

    expireTracksAt(11_810);
    assertThat(getState()).isNull();
  }

  @Test
  void expiryIsNotDatedAsARemovalOfAnEarlierRelease() {
    recoverFromReplica(LegacyTracks.dateState(getState(), SETTINGS, toMillis(700)));
    setClusterTime(700);
    assertThat(submitRequest(createReport(690))).isInstanceOf(Result.Saved.class);
    assertThat(getState().dropped()).isFalse();
  }
}
