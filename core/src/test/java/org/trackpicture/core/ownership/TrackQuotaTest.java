package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;

class TrackQuotaTest {
  private static final int POOL_SHARD_COUNT = 100;

  private final ShardLog log = new ShardLog();
  private int pictureLimit = Integer.MAX_VALUE;
  private Sequencer sequencer = createSequencer();
  private long nowMillis = 1_800_000_000_000L;
  private int trackCount;

  @Test
  void sourceWithANewIdPerReportIsThrottledUntilItStopsAndItsTracksAreDropped() {
    assertThat(createUntilRefused("faulty", 1))
        .isEqualTo(RefusalDetail.Template.SINGLE_REPORT_TRACKS);
    assertThat(trackCount).isBetween(1_000, 1_200);
    assertThat(submitReport("other", "radar")).isInstanceOf(Result.Saved.class);
    for (int index = 0; index < trackCount; index++) {
      sequencer.sequenceRequest(new Request.Withdrawal("t" + index, nowMillis, true), nowMillis);
    }
    for (int index = 0; index < 300; index++) {
      assertThat(submitReport("later" + index, "faulty")).isInstanceOf(Result.Refused.class);
    }
    nowMillis += 10_000;
    assertThat(submitReport("repaired", "faulty")).isInstanceOf(Result.Saved.class);
  }

  @Test
  void throttleOutlastsATakeoverAndSparesASourceThatRepeatsItsTracks() {
    createUntilRefused("faulty", 1);
    for (int index = 0; index < 3_000; index++) {
      submitReport("real" + index / 2, "radar");
    }
    sequencer = createSequencer();
    assertThat(submitReport("later", "faulty")).isInstanceOf(Result.Refused.class);
    assertThat(submitReport("other", "radar")).isInstanceOf(Result.Saved.class);
  }

  @Test
  void throttleOutlastsAChangeOfStandby() {
    createUntilRefused("faulty", 1);
    sequencer.setEpoch(2, ClusterVersions.NEWEST);
    assertThat(submitReport("later", "faulty")).isInstanceOf(Result.Refused.class);
  }

  @Test
  void throttledSourceStartsATrackWithItsSecondReportButNotWithARetry() {
    createUntilRefused("faulty", 1);
    assertThat(submitReport("real", "faulty")).isInstanceOf(Result.Refused.class);
    nowMillis -= 100;
    assertThat(submitReport("real", "faulty")).isInstanceOf(Result.Refused.class);
    assertThat(submitReport("real", "faulty")).isInstanceOf(Result.Saved.class);
  }

  @Test
  void massExpiryTakesSeveralCalls() {
    createUntilRefused("radar", 2);
    long expiredAtMillis = nowMillis + 1_800_100;
    assertThat(sequencer.expireTracks(expiredAtMillis, unused -> expiredAtMillis)).isFalse();
    assertThat(log.getTracks()).anyMatch(track -> !track.dropped());
    while (!sequencer.expireTracks(expiredAtMillis, unused -> expiredAtMillis)) {
      sequencer.takeBatch();
    }
    assertThat(log.getTracks()).allMatch(TrackState::dropped);
  }

  @Test
  void noSourceFillsAShard() {
    assertThat(createUntilRefused("faulty", 2)).isEqualTo(RefusalDetail.Template.SOURCE_SHARE);
    assertThat(trackCount).isBetween(8_000, 8_010);
    assertThat(submitReport("other", "radar")).isInstanceOf(Result.Saved.class);
    assertThat(submitReport("t0", "faulty")).isInstanceOf(Result.Saved.class);
  }

  @Test
  void allSourcesTogetherStayWithinThePictureLimit() {
    pictureLimit = 90_000;
    assertThat(createUntilRefused("first", 2)).isEqualTo(RefusalDetail.Template.SOURCE_SHARE);
    for (int index = 0; index < 5; index++) {
      createUntilRefused("source" + index, 2);
    }
    assertThat(createUntilRefused("last", 2)).isEqualTo(RefusalDetail.Template.PICTURE_FULL);
    assertThat(log.getTracks()).hasSize(900);
  }

  @Test
  void alertsCountByTheirTexts() {
    pictureLimit = 90_000;
    while (submitAlert("t" + trackCount) instanceof Result.Saved) {
      trackCount++;
    }
    assertThat(trackCount).isPositive();
    // A detail takes 4,080 bytes, its alert and event 1,060, and the rest of a track 1,912.
    int idCharacterCount = log.getTracks().stream().mapToInt(track -> track.id().length()).sum();
    assertThat(log.getWeight("beacon")).isEqualTo(7_052L * trackCount + 4L * idCharacterCount);
  }

  @Test
  void textsOfExistingTrackCannotGrowInFullPicture() {
    submitReport("t", "beacon");
    pictureLimit = 0;
    assertThat(submitLongLabel("t")).isInstanceOf(Result.Refused.class);
    assertThat(submitReport("t", "beacon")).isInstanceOf(Result.Saved.class);
  }

  @Test
  void textsCannotGrowBeyondTheSourcesShare() {
    pictureLimit = 90_000;
    assertThat(createUntilRefused("beacon", 2)).isEqualTo(RefusalDetail.Template.SOURCE_SHARE);
    assertThat(submitLongLabel("t0")).isInstanceOf(Result.Refused.class);
    assertThat(submitReport("t0", "beacon")).isInstanceOf(Result.Saved.class);
    assertThat(submitAlert("t0")).isInstanceOf(Result.Saved.class);
  }

  @Test
  void alertsPassAFullPictureUntilTheirReserveIsUsed() {
    submitReport("t", "beacon");
    submitReport("other", "beacon");
    pictureLimit = 0;
    assertThat(submitAlert("t")).isInstanceOf(Result.Saved.class);
    assertThat(submitAlert("new")).isInstanceOf(Result.Saved.class);
    pictureLimit = -16_384;
    assertThat(submitAlert("other")).isInstanceOf(Result.Refused.class);
    assertThat(submitAlert("later")).isInstanceOf(Result.Refused.class);
    assertThat(sequencer.sequenceRequest(new Request.Withdrawal("t", ++nowMillis, true), nowMillis))
        .isInstanceOf(Result.Saved.class);
  }

  @Test
  void furtherSourceCountsAndCannotJoinInFullPicture() {
    submitReport("t", "first");
    nowMillis -= 1_000;
    submitReport("t", "second");
    sequencer.takeBatch();
    assertThat(log.getMemberState().getHiddenWeight()).isEqualTo(552);
    pictureLimit = 0;
    assertThat(submitReport("t", "third")).isInstanceOf(Result.Refused.class);
    assertThat(submitReport("t", "second")).isNotInstanceOf(Result.Refused.class);
    log.collectTombstone(log.getTrack("t"));
    assertThat(log.getMemberState().getHiddenWeight()).isZero();
  }

  @Test
  void changedValuesAndADropAddNoWeight() {
    submitValues("t", "beacon", createValues("UNIT-1"));
    long weight = computeTotalWeight();

    submitValues("t", "beacon", createValues("TEAM-1"));
    assertThat(log.getTrack("t").attributes().facts().stated()).isNull();
    assertThat(computeTotalWeight()).isEqualTo(weight);
    submitReport("t", "beacon");
    assertThat(computeTotalWeight()).as("with hidden facts").isGreaterThan(weight);
    sequencer.sequenceRequest(new Request.Withdrawal("t", ++nowMillis, true), nowMillis);
    assertThat(log.getTrack("t").dropped()).isTrue();
    assertThat(computeTotalWeight()).isLessThanOrEqualTo(weight);
  }

  @Test
  void furtherValueCountsAndPassesAFullPictureUntilItsReserveIsUsed() {
    submitValues("t", "beacon", createValues("UNIT-1"));
    submitValues("other", "beacon", createValues("UNIT-2"));
    long weight = computeTotalWeight();
    Description marked = createValues("UNIT-3").withValue(Field.MARKING, "RESTRICTED");

    pictureLimit = 0;
    assertThat(submitValues("t", "beacon", marked)).isInstanceOf(Result.Saved.class);
    assertThat(computeTotalWeight()).isGreaterThan(weight);
    pictureLimit = -8_192;
    assertThat(submitValues("other", "beacon", marked)).isInstanceOf(Result.Refused.class);
    assertThat(submitValues("other", "beacon", createValues("TEAM-2")))
        .isInstanceOf(Result.Saved.class);
    assertThat(submitAlert("other")).isInstanceOf(Result.Saved.class);
  }

  /** The capacity is that of a heap of 1 GiB, and one source reports every track's position. */
  @Test
  void brigadeWithFourSensorsAndEveryValueFitsAGibibyte() {
    for (int round = 0; round < 2; round++) {
      for (String source : List.of("first", "second", "third", "fourth")) {
        submitValues("track-12345", source, createAllValues("UNIT-1234" + round));
      }
    }
    submitValues("track-12345", "first", createAllValues("UNIT-12341"));
    nowMillis -= 100;
    submitValues("track-12345", "second", createAllValues("UNIT-12341"));
    TrackState track = log.getTrack("track-12345");
    assertThat(track.attributes().facts().explicitFacts().sources()).hasSize(4);
    long freeWeight =
        (long) TrackWeight.computeCapacity(1L << 30) * TrackWeight.BYTES_PER_UNIT
            - 60_000 * computeTotalWeight();

    assertThat(log.getMemberState().getHiddenWeight()).isPositive();
    assertThat(60_000L * TrackWeight.computeWeight(track)).isLessThan(8 * freeWeight);
  }

  @Test
  void agreeingClaimsShareOneText() {
    submitValues("t", "first", createValues(new String("UNIT-1".toCharArray())));
    submitValues("t", "second", createValues(new String("UNIT-1".toCharArray())));

    Attributes attributes = log.getTrack("t").attributes();
    assertThat(attributes.facts().explicitFacts().sources())
        .hasSize(2)
        .allSatisfy(
            source ->
                assertThat(source.findClaim(Field.LABEL).value()).isSameAs(attributes.label()));
  }

  private long computeTotalWeight() {
    sequencer.takeBatch();
    return log.getTracks().stream().mapToLong(TrackWeight::computeWeight).sum()
        + log.getMemberState().getHiddenWeight();
  }

  private static Description createValues(String label) {
    return new Description(Domain.LAND, Affiliation.FRIEND, label, "a-f-G-U-C");
  }

  private static Description createAllValues(String label) {
    return createValues(label)
        .withValue(Field.EXERCISE, false)
        .withValue(Field.MARKING, "RESTRICTED")
        .withValue(Field.SQUAWK, "1200")
        .withValue(Field.ICAO_ADDRESS, "4B1908")
        .withValue(Field.TEAM, "Cyan")
        .withValue(Field.ROLE, "Team Member");
  }

  private Result submitLongLabel(String trackId) {
    nowMillis += 100;
    return sequencer.sequenceRequest(
        new Request.Report(
            trackId,
            new Observation(nowMillis / 100, 0, 0, 0, 0, 0),
            "beacon",
            Description.ofLabel("x".repeat(128)),
            Quality.NONE),
        nowMillis);
  }

  private Sequencer createSequencer() {
    return new Sequencer(
        new ClusterSettings(
            Precision.STANDARD, new ShardMap(List.of(), 1, POOL_SHARD_COUNT), 1_800_000, 9_000),
        log,
        1,
        1,
        () -> pictureLimit - POOL_SHARD_COUNT * log.getTracks().size(),
        new ObservationHistory());
  }

  private Result submitAlert(String trackId) {
    nowMillis += 100;
    return sequencer.sequenceRequest(
        new Request.Report(
            trackId,
            new Observation(nowMillis / 100, 0, 0, 0, 0, 0),
            "beacon",
            new Description(null, null, null, "b-r-f-h-c"),
            new Quality(Accuracy.NONE, 0, false, false, "x".repeat(1_000), 1)),
        nowMillis);
  }

  private RefusalDetail.Template createUntilRefused(String source, int reportsPerTrack) {
    for (; ; trackCount++) {
      for (int count = 0; count < reportsPerTrack; count++) {
        if (submitReport("t" + trackCount, source) instanceof Result.Refused refused) {
          return refused.explanation().template();
        }
      }
    }
  }

  private Result submitReport(String trackId, String source) {
    return submitValues(trackId, source, Description.NONE);
  }

  private Result submitValues(String trackId, String source, Description values) {
    nowMillis += 100;
    return sequencer.sequenceRequest(
        new Request.Report(
            trackId, new Observation(nowMillis / 100, 0, 0, 0, 0, 0), source, values, Quality.NONE),
        nowMillis);
  }
}
