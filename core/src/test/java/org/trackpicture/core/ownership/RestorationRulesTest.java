package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

class RestorationRulesTest {
  private static final String ID = "a";
  private static final long EXPIRY_MILLIS = 1_800_000;
  private static final Quality VALID_FOR_A_DAY = new Quality(Accuracy.NONE, 86_400, false);

  private final ShardLog log = new ShardLog();
  private final Sequencer sequencer =
      new Sequencer(
          new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), EXPIRY_MILLIS, 10),
          log,
          1,
          1,
          () -> Integer.MAX_VALUE,
          new ObservationHistory());
  private long nowMillis = 1_800_000_000_000L;

  @Test
  void tombstoneOutlastsEarlierStateWithLongerValidity() {
    submitReport(Description.NONE, VALID_FOR_A_DAY);
    submitReport(Description.NONE, Quality.NONE);
    submitReport(Description.NONE, Quality.NONE);
    advanceAndExpire(3 * EXPIRY_MILLIS);
    submitReport(Description.NONE, Quality.NONE);
    advanceAndExpire(3 * EXPIRY_MILLIS);
    advanceAndExpire(3 * EXPIRY_MILLIS);
    assertThat(log.getTrack(ID).dropped()).isTrue();

    advanceAndExpire(86_400_000);
    assertThat(log.getTrack(ID)).isNull();
  }

  @Test
  void tombstoneOutlastsItsLatestWithdrawal() {
    submitReport(Description.NONE, Quality.NONE);
    advanceAndExpire(2 * EXPIRY_MILLIS - 1_000);
    assertThat(
            sequencer.sequenceRequest(
                new Request.Withdrawal(ID, "radar", nowMillis, false), nowMillis))
        .isInstanceOf(Result.Superseded.class);

    advanceAndExpire(10_000);
    assertThat(log.getTrack(ID)).isNotNull();

    advanceAndExpire(EXPIRY_MILLIS);
    assertThat(log.getTrack(ID)).isNull();
  }

  @Test
  void expiredStateIsRestoredAsTombstoneWhileAnEarlierOneIsValid() {
    TrackState first = submitReport(Description.NONE, VALID_FOR_A_DAY);
    TrackState last = submitReport(Description.NONE, Quality.NONE);
    log.collectTombstone(last);
    nowMillis += 3 * EXPIRY_MILLIS;

    assertThat(restoreOnce(new Request.Restoration(last)).dropped()).isTrue();
    assertThat(sequencer.sequenceRequest(new Request.Restoration(first), nowMillis))
        .isInstanceOf(Result.Superseded.class);
  }

  @Test
  void expiredLaterStateEndsRecoveredStateWithLongerValidity() {
    TrackState recovered = submitReport(Description.NONE, VALID_FOR_A_DAY);
    TrackState lost = submitReport(Description.NONE, Quality.NONE);
    rollBackTo(recovered);
    nowMillis += 3 * EXPIRY_MILLIS;

    assertThat(restoreOnce(new Request.Restoration(lost)).dropped()).isTrue();
  }

  @Test
  void restoredPositionKeepsEachValueThatWasChangedLater() {
    TrackState common =
        submitReport(
            new Description(Domain.SEA, Affiliation.FRIEND, "ALPHA", "a-f-S"), Quality.NONE);
    TrackState saved =
        submitReport(new Description(null, Affiliation.HOSTILE, null, null), Quality.NONE);
    rollBackTo(common);
    TrackState lost = submitReport(Description.ofLabel("BRAVO"), Quality.NONE);
    rollBackTo(saved);

    TrackState merged = restoreOnce(new Request.Restoration(lost));

    assertThat(merged.observation()).isEqualTo(lost.observation());
    assertThat(merged.attributes().affiliation()).isEqualTo(Affiliation.HOSTILE);
    assertThat(merged.attributes().cotType()).isEqualTo("a-h-S");
    assertThat(merged.attributes().label()).isEqualTo("BRAVO");
  }

  @Test
  void restoredPositionKeepsLaterLabelAndAlert() {
    TrackState common =
        submitReport(
            new Description(Domain.LAND, Affiliation.FRIEND, "ALPHA", "a-f-G"), Quality.NONE);
    TrackState saved =
        submitReport(new Description(null, null, "BRAVO", "b-a-o-tbl"), Quality.NONE);
    rollBackTo(common);
    TrackState lost = submitReport(Description.NONE, Quality.NONE);
    rollBackTo(saved);

    TrackState merged = restoreOnce(new Request.Restoration(lost));

    assertThat(merged.attributes().isAlert()).isTrue();
    assertThat(merged.attributes().label()).isEqualTo("BRAVO");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropWinsOverEarlierObservationOfTheOtherHistory(boolean isDropLost) {
    TrackState common = submitReport(Description.NONE, Quality.NONE);
    TrackState moved = submitReport(Description.NONE, Quality.NONE);
    rollBackTo(common);
    nowMillis += 7_000;
    sequencer.sequenceRequest(new Request.Drop(ID, 1, new Origin("watch", nowMillis)), nowMillis);
    TrackState dropped = log.getTrack(ID);
    rollBackTo(isDropLost ? moved : dropped);

    TrackState merged = restoreOnce(new Request.Restoration(isDropLost ? dropped : moved));

    assertThat(merged.dropped()).isTrue();
    assertThat(merged.observation()).isEqualTo(moved.observation());
  }

  @Test
  void lostNameReplacesEarlierLabel() {
    TrackState common = submitReport(Description.ofLabel("ALPHA"), Quality.NONE);
    nowMillis += 7_000;
    sequencer.sequenceRequest(new Request.Naming(ID, "radar", "BRAVO", nowMillis), nowMillis);
    TrackState named = log.getTrack(ID);
    rollBackTo(common);

    assertThat(restoreOnce(new Request.Restoration(named)).attributes().label()).isEqualTo("BRAVO");
    assertThat(sequencer.sequenceRequest(new Request.Restoration(common), nowMillis))
        .isInstanceOf(Result.Superseded.class);
  }

  @Test
  void lostNameKeepsLaterNameThatRestatesTheLabel() {
    TrackState common = submitReport(Description.ofLabel("ALPHA"), Quality.NONE);
    submitReport(Description.NONE, Quality.NONE);
    nowMillis += 7_000;
    sequencer.sequenceRequest(new Request.Naming(ID, "radar", "BRAVO", nowMillis), nowMillis);
    TrackState lost = log.getTrack(ID);
    rollBackTo(common);
    nowMillis += 7_000;
    sequencer.sequenceRequest(
        new Request.Naming(ID, 1, new Origin("radar", nowMillis), 0, "ALPHA"), nowMillis);

    assertThat(restoreOnce(new Request.Restoration(lost)).attributes().label()).isEqualTo("ALPHA");
  }

  @Test
  void lostAlertIsRaisedAtLaterPosition() {
    TrackState common =
        submitReport(new Description(Domain.LAND, Affiliation.FRIEND, null, "a-f-G"), Quality.NONE);
    TrackState alerted = submitReport(new Description(null, null, null, "b-a-o-tbl"), Quality.NONE);
    rollBackTo(common);
    submitReport(Description.NONE, Quality.NONE);

    assertThat(restoreOnce(new Request.Restoration(alerted)).attributes().isAlert()).isTrue();
  }

  @Test
  void spuriousTombstoneIsReplacedAtHigherVersion() {
    TrackState live = submitReport(Description.NONE, Quality.NONE);

    TrackState repaired =
        restoreOnce(new Request.Restoration(Replica.createTombstone(live, 44), true));

    assertThat(repaired).isEqualTo(live.withObservation(45, live.observation()));
  }

  @Test
  void spuriousTrackIsDroppedAtHigherVersionAndTrueStateIsKept() {
    TrackState live = submitReport(Description.NONE, Quality.NONE);
    TrackState spurious =
        new TrackState("other", 7, 1, 1, live.observation(), live.attributes(), false);

    assertThat(restoreOnce(new Request.Restoration(spurious, true)))
        .matches(state -> state.dropped() && state.version() == 8);
    assertThat(sequencer.sequenceRequest(new Request.Restoration(live, true), nowMillis))
        .isInstanceOf(Result.Superseded.class);
  }

  /** Also requires that a repetition changes nothing. */
  private TrackState restoreOnce(Request.Restoration restoration) {
    assertThat(sequencer.sequenceRequest(restoration, nowMillis)).isInstanceOf(Result.Saved.class);
    assertThat(sequencer.sequenceRequest(restoration, nowMillis))
        .isInstanceOf(Result.Superseded.class);
    return log.getTrack(restoration.trackId());
  }

  private void advanceAndExpire(long durationMillis) {
    nowMillis += durationMillis;
    sequencer.expireTracks(nowMillis, state -> nowMillis);
  }

  /** Advances the time by 10 s first. */
  private TrackState submitReport(Description description, Quality quality) {
    nowMillis += 10_000;
    Request report =
        new Request.Report(
            ID,
            Precision.STANDARD.roundObservation(
                nowMillis, 54, 18, Double.NaN, Double.NaN, Double.NaN),
            "radar",
            description,
            quality);
    assertThat(sequencer.sequenceRequest(report, nowMillis)).isInstanceOf(Result.Saved.class);
    return log.getTrack(ID);
  }

  /** Continues from {@code state} alone, as after a forced recovery. */
  private void rollBackTo(TrackState state) {
    sequencer.takeBatch();
    log.getMemberState().removeTrack(ID);
    log.appendState(state);
  }
}
