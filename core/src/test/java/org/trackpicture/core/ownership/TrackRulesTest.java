package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.track.Affiliation.FRIEND;
import static org.trackpicture.core.track.Affiliation.HOSTILE;
import static org.trackpicture.core.track.Affiliation.UNKNOWN;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

/** The owner's rules for decisions, sources and positions, on one vessel at 54 degrees north. */
class TrackRulesTest {
  private static final String ID = "a";
  private static final long EXPIRY_MILLIS = 1_800_000;
  private static final Description VESSEL = new Description(Domain.SEA, null, null, null);
  private static final Quality UNDATED = new Quality(Accuracy.NONE, 0, false, true, "");

  private static final Quality RADAR_QUALITY =
      new Quality(new Accuracy(45, Double.NaN, Double.NaN, Double.NaN), 0, false);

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
  private long operationId;

  @Test
  void laterDecisionWinsOverLaterArrival() {
    reportPosition(54);
    assertThat(amendTrack(-1_000, FRIEND, "MEDEVAC")).isInstanceOf(Result.Saved.class);
    assertThat(amendTrack(-2_000, HOSTILE, "BANDIT")).isInstanceOf(Result.Superseded.class);
    assertThat(dropTrack(-2_000)).isInstanceOf(Result.Superseded.class);
    assertThat(getAttributes().getShownAffiliation()).isEqualTo(FRIEND);
    assertThat(getAttributes().getLastAmendment()).isEqualTo(createOrigin(-1_000));
  }

  @Test
  void clearOutranksAnEarlierAmendment() {
    reportPosition(54);
    amendTrack(0, null, null);
    assertThat(amendTrack(-1, HOSTILE, "BANDIT")).isInstanceOf(Result.Superseded.class);
  }

  @Test
  void amendmentOutlivesEveryKindOfDrop() {
    reportPosition(54);
    amendTrack(0, FRIEND, "MEDEVAC");
    for (Runnable drop :
        List.<Runnable>of(
            () -> dropTrack(0),
            () -> withdrawTrack(0, true),
            () -> advanceAndExpire(EXPIRY_MILLIS + 100))) {
      drop.run();
      assertThat(log.getTrack(ID).dropped()).isTrue();
      reportIdentity("radar", HOSTILE, "a-h-S");
      assertThat(getAttributes().getShownLabel()).isEqualTo("MEDEVAC");
      assertThat(getAttributes().getShownCotType()).isEqualTo("a-f-S");
    }
  }

  @Test
  void idThatReturnsAtAnImplausiblePositionHasNoEarlierDecisions() {
    reportPosition(54);
    amendTrack(0, FRIEND, "MEDEVAC");
    dropTrack(0);
    assertThat(submitReport("tak", 60.3, VESSEL, Quality.NONE.withUnlimitedReach()))
        .isInstanceOf(Result.Saved.class);
    assertThat(amendTrack(-5_000, FRIEND, "MEDEVAC")).isInstanceOf(Result.Superseded.class);
    assertThat(getAttributes().getShownAffiliation()).isEqualTo(UNKNOWN);
    assertThat(getAttributes().getLastAmendment()).isNull();
  }

  @Test
  void secondSourceRefinesButDoesNotErase() {
    reportIdentity("radar", HOSTILE, "a-h-S-C");
    reportIdentity("other", UNKNOWN, "a-u-S");
    assertThat(getAttributes().cotType()).isEqualTo("a-h-S-C");
    reportIdentity("other", UNKNOWN, "a-u-S-C-L");
    reportIdentity("radar", HOSTILE, "a-h-S-C");
    assertThat(getAttributes().cotType()).isEqualTo("a-h-S-C-L");
    assertThat(getAttributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(getAttributes().view().conflicts()).isEmpty();
    reportIdentity("radar", UNKNOWN, "a-u-S-C");
    assertThat(getAttributes().cotType()).isEqualTo("a-u-S-C-L");
  }

  @Test
  void contradictionIsAConflictUntilTheSourcesAgreeOrAnOperatorDecides() {
    reportIdentity("radar", HOSTILE, "a-h-S");
    reportIdentity("other", FRIEND, "a-f-S");
    reportIdentity("radar", HOSTILE, "a-h-S");
    assertThat(getAttributes().affiliation()).isEqualTo(HOSTILE);
    assertThat(getAttributes().getShownConflicts())
        .containsExactly(new Conflict("other", new Description(null, FRIEND, null, null)));
    amendTrack(0, HOSTILE, null);
    assertThat(getAttributes().getShownConflicts()).isEmpty();
    reportIdentity("radar", FRIEND, "a-f-S");
    assertThat(getAttributes().view().conflicts()).isEmpty();
  }

  @Test
  void contradictionReplacesTheValueOfASilentSource() {
    for (int count = 0; count < 100; count++) {
      reportIdentity("radar", HOSTILE, "a-h-U");
      reportIdentity("other", FRIEND, "a-f-S");
    }
    assertThat(getAttributes().cotType()).isEqualTo("a-h-U");
    nowMillis += EXPIRY_MILLIS / 3;
    reportIdentity("other", null, null);
    assertThat(getAttributes().cotType()).isEqualTo("a-f-S");
    assertThat(getAttributes().view().conflicts()).isEmpty();
  }

  @Test
  void implausiblePositionNeedsThreeConsecutiveReports() {
    for (int count = 0; count < 3; count++) {
      assertThat(reportPosition(54)).isInstanceOf(Result.Saved.class);
      assertThat(List.of(reportPosition(60.3), reportPosition(60.3)))
          .allMatch(result -> ((Result.Refused) result).reason() == RefusalReason.IMPLAUSIBLE);
    }
    assertThat(reportPosition(60.3)).isInstanceOf(Result.Saved.class);
    assertThat(List.of(reportPosition(10), reportPosition(20), reportPosition(30)))
        .allMatch(Result.Refused.class::isInstance);
  }

  @Test
  void unknownDomainCanMoveAnyDistance() {
    submitReport("radar", 54, Description.NONE, Quality.NONE);
    assertThat(submitReport("radar", -54, Description.NONE, Quality.NONE))
        .isInstanceOf(Result.Saved.class);
  }

  @Test
  void coarsePositionReplacesOnlyAnOldOrDistantOne() {
    Quality coarse = new Quality(new Accuracy(100, Double.NaN, Double.NaN, Double.NaN), 0, false);
    reportPosition(54);
    assertThat(submitReport("radar", 54.001, VESSEL, coarse)).isInstanceOf(Result.Superseded.class);
    assertThat(submitReport("radar", 54.01, VESSEL, coarse)).isInstanceOf(Result.Saved.class);
    reportPosition(54);
    nowMillis += 180_000;
    assertThat(submitReport("radar", 54.001, VESSEL, coarse)).isInstanceOf(Result.Saved.class);
  }

  @Test
  void firstPositionIsExactAndLaterOnesMoveInStepsOfTheirAccuracy() {
    submitReport("radar", 54.0001, VESSEL, RADAR_QUALITY);
    assertThat(log.getTrack(ID).observation().latitude()).isEqualTo(540_001);
    submitReport("radar", 54.0010, VESSEL, RADAR_QUALITY);
    assertThat(log.getTrack(ID).observation().latitude()).isEqualTo(540_009);
    reportPosition(54.0012);
    assertThat(log.getTrack(ID).observation().latitude()).isEqualTo(540_012);
  }

  @Test
  void coarseManualPositionAndAlertAreShownExactly() {
    Quality coarse = new Quality(new Accuracy(9_000, Double.NaN, Double.NaN, Double.NaN), 0, false);
    reportPosition(54);
    submitReport("watch", 54.018, VESSEL, coarse.withUnlimitedReach());
    assertThat(log.getTrack(ID).observation().latitude()).isEqualTo(540_180);
    submitReport("tak", 54.045, new Description(null, null, null, "b-a-o-tbl"), coarse);
    assertThat(log.getTrack(ID).observation().latitude()).isEqualTo(540_450);
  }

  @Test
  void delayedCopyOfARoundedUndatedReportIsSuperseded() {
    Quality undated = new Quality(RADAR_QUALITY.accuracy(), 0, false, true, "");
    for (double latitude : new double[] {54, 54.0009, 54.0019}) {
      assertThat(submitReport("ais", latitude, VESSEL, undated)).isInstanceOf(Result.Saved.class);
    }
    assertThat(submitReport("ais", 54.0009, VESSEL, undated)).isInstanceOf(Result.Superseded.class);
  }

  @Test
  void retryIsCreditedWithTheRoundedStateOnlyForTheReportThatMadeIt() {
    reportPosition(54);
    sequencer.takeBatch();
    List<Request> reports =
        Stream.of(54.0009, 54.0007)
            .map(
                latitude ->
                    Precision.STANDARD.roundObservation(nowMillis + 100, latitude, 18, 0, 0, 0))
            .<Request>map(
                observation -> new Request.Report(ID, observation, "radar", VESSEL, RADAR_QUALITY))
            .toList();
    reports.forEach(report -> sequencer.sequenceRequest(report, nowMillis));
    RecentUpdates updates = new RecentUpdates(0);
    List<TrackState> replacedStates = sequencer.getReplacedStates();
    updates.addBatch(sequencer.takeBatch(), replacedStates, List.of(7), 0);
    assertThat(updates.findResults(new ShardRequests(0, reports, 7, true), Precision.STANDARD))
        .containsOnlyKeys(reports.get(0));
  }

  @Test
  void withdrawalMarksTheTrackStaleUntilItsNextReportAndAnOldOneDoesNothing() {
    reportPosition(54);
    assertThat(withdrawTrack(-60_000, true)).isInstanceOf(Result.Superseded.class);
    assertThat(dropTrack(-60_000)).isInstanceOf(Result.Superseded.class);
    withdrawTrack(0, false);
    assertThat(log.getTrack(ID).dropped()).isFalse();
    assertThat(getAttributes().isWithdrawn()).isTrue();
    reportPosition(54);
    assertThat(getAttributes().isWithdrawn()).isFalse();
  }

  @Test
  void trackDoesNotExpireWhileItIsValid() {
    submitReport("tak", 54, VESSEL, new Quality(Accuracy.NONE, 86_400, false));
    advanceAndExpire(86_400_000);
    assertThat(log.getTrack(ID).dropped()).isFalse();
    advanceAndExpire(100);
    advanceAndExpire(EXPIRY_MILLIS - 100);
    assertThat(log.getTrack(ID).dropped()).isTrue();
  }

  @Test
  void restorationKeepsTheLaterPositionAndTheLaterDecisions() {
    reportPosition(54);
    TrackState recovered = log.getTrack(ID);
    amendTrack(0, FRIEND, "MEDEVAC");
    dropTrack(0);
    Request restoration = new Request.Restoration(log.getTrack(ID));

    rollBackTo(recovered);
    sequencer.sequenceRequest(restoration, nowMillis);
    assertThat(log.getTrack(ID).dropped()).isTrue();

    rollBackTo(recovered);
    reportPosition(54.001);
    sequencer.sequenceRequest(
        new Request.Amendment(ID, ++operationId, createOrigin(0), false, null, true, "LATER"),
        nowMillis);
    sequencer.sequenceRequest(restoration, nowMillis);
    assertThat(log.getTrack(ID).dropped()).isFalse();
    assertThat(log.getTrack(ID).observation().latitude()).isEqualTo(540_010);
    assertThat(getAttributes().getShownAffiliation()).isEqualTo(FRIEND);
    assertThat(getAttributes().getShownLabel()).isEqualTo("LATER");
    assertThat(sequencer.sequenceRequest(restoration, nowMillis))
        .isInstanceOf(Result.Superseded.class);
  }

  @Test
  void restoredAmendmentFollowsAMovedMarkerButNotAnIdThatReturnsFarAway() {
    reportPosition(54);
    TrackState recovered = log.getTrack(ID);
    amendTrack(0, FRIEND, "MEDEVAC");
    Request liveRestoration = new Request.Restoration(log.getTrack(ID));
    dropTrack(0);
    Request droppedRestoration = new Request.Restoration(log.getTrack(ID));

    rollBackTo(recovered);
    submitReport("tak", 20, VESSEL, Quality.NONE.withUnlimitedReach());
    sequencer.sequenceRequest(droppedRestoration, nowMillis);
    assertThat(getAttributes().getShownLabel()).isEmpty();
    sequencer.sequenceRequest(liveRestoration, nowMillis);
    assertThat(getAttributes().getShownLabel()).isEqualTo("MEDEVAC");

    rollBackTo(recovered);
    dropTrack(0);
    reportPosition(20);
    sequencer.sequenceRequest(liveRestoration, nowMillis);
    assertThat(getAttributes().getShownLabel()).isEmpty();
  }

  @Test
  void restorationAppliesToAnOldTrackThatIsStillValid() {
    submitReport("tak", 54, VESSEL, new Quality(Accuracy.NONE, 86_400, false));
    TrackState recovered = log.getTrack(ID);
    nowMillis += 4 * EXPIRY_MILLIS;
    amendTrack(0, FRIEND, null);
    sequencer.sequenceRequest(new Request.Naming(ID, "ais", "AURORA", nowMillis), nowMillis);
    Request restoration = new Request.Restoration(log.getTrack(ID));
    rollBackTo(recovered);
    sequencer.sequenceRequest(restoration, nowMillis);
    assertThat(getAttributes().getShownAffiliation()).isEqualTo(FRIEND);
    assertThat(getAttributes().getShownLabel()).isEqualTo("AURORA");
  }

  @Test
  void coarseReportsKeepAnAircraftFreshAndUpdateAnAlert() {
    Quality coarse = new Quality(new Accuracy(200, Double.NaN, Double.NaN, Double.NaN), 0, false);
    submitReport("radar", 54, new Description(Domain.AIR, FRIEND, null, "a-f-A"), Quality.NONE);
    assertThat(submitReport("other", 54, Description.NONE, coarse))
        .isInstanceOf(Result.Saved.class);
    Description alert = new Description(Domain.LAND, null, null, "b-r-f-h-c");
    submitReport("tak", 54, alert, new Quality(Accuracy.NONE, 86_400, false));
    assertThat(getAttributes().isAlert()).isTrue();
    assertThat(submitReport("tak", 54, alert, coarse)).isInstanceOf(Result.Saved.class);
  }

  @Test
  void copiesOfOneUndatedMessageDoNotRelocateATrackButAPersonDoes() {
    reportPosition(54);
    for (int count = 0; count < 3; count++) {
      nowMillis -= 9_500;
      assertThat(submitReport("receiver" + count, 60.3, VESSEL, UNDATED))
          .isInstanceOf(Result.Refused.class);
    }
    assertThat(
            submitReport(
                "radar", 10, new Description(Domain.UNKNOWN, null, null, null), Quality.NONE))
        .isInstanceOf(Result.Refused.class);
    assertThat(submitReport("tak", 20, VESSEL, Quality.NONE.withUnlimitedReach()))
        .isInstanceOf(Result.Saved.class);
  }

  @Test
  void undatedVesselCanReturnToItsBerth() {
    for (double latitude : new double[] {54, 54.002, 54.0015, 54.0005, 54}) {
      assertThat(submitReport("ais", latitude, VESSEL, UNDATED)).isInstanceOf(Result.Saved.class);
    }
  }

  private Attributes getAttributes() {
    return log.getTrack(ID).attributes();
  }

  private void advanceAndExpire(long durationMillis) {
    nowMillis += durationMillis;
    sequencer.expireTracks(nowMillis, unused -> nowMillis);
  }

  private Result reportPosition(double latitude) {
    return submitReport("radar", latitude, VESSEL, Quality.NONE);
  }

  private void reportIdentity(String source, Affiliation affiliation, String cotType) {
    submitReport(source, 54, new Description(Domain.SEA, affiliation, null, cotType), Quality.NONE);
  }

  /** Advances the time by 10 s first. */
  private Result submitReport(
      String source, double latitude, Description description, Quality quality) {
    nowMillis += 10_000;
    Observation observation =
        Precision.STANDARD.roundObservation(
            nowMillis, latitude, 18, Double.NaN, Double.NaN, Double.NaN);
    return sequencer.sequenceRequest(
        new Request.Report(ID, observation, source, description, quality), nowMillis);
  }

  private Origin createOrigin(long offsetMillis) {
    return new Origin("watch", nowMillis + offsetMillis);
  }

  private Result amendTrack(long offsetMillis, Affiliation affiliation, String label) {
    return sequencer.sequenceRequest(
        new Request.Amendment(
            ID, ++operationId, createOrigin(offsetMillis), true, affiliation, true, label),
        nowMillis);
  }

  private Result dropTrack(long offsetMillis) {
    return sequencer.sequenceRequest(
        new Request.Drop(ID, ++operationId, createOrigin(offsetMillis)), nowMillis);
  }

  private Result withdrawTrack(long offsetMillis, boolean drops) {
    return sequencer.sequenceRequest(
        new Request.Withdrawal(ID, nowMillis + offsetMillis, drops), nowMillis);
  }

  /** Continues from {@code state} alone, as after a forced recovery. */
  private void rollBackTo(TrackState state) {
    sequencer.takeBatch();
    log.getMemberState().removeTrack(ID);
    log.appendState(state);
  }
}
