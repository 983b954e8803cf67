package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

class SequencerTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long EXPIRY_MILLIS = 60_000;
  private static final Origin ORIGIN = new Origin("operator", NOW_MILLIS);
  private static final int EPOCH = 3;
  private static final int OWNER_ID = 1;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), EXPIRY_MILLIS, 2);

  private final ShardLog log = new ShardLog();
  private final Sequencer sequencer =
      new Sequencer(
          SETTINGS, log, EPOCH, OWNER_ID, () -> Integer.MAX_VALUE, new ObservationHistory());

  @Test
  void reportThatIsNotLaterIsSuperseded() {
    assertThat(submitReport("a", 0, null)).isEqualTo(createSaved(1));
    assertThat(submitReport("a", 99, null)).isEqualTo(new Result.Superseded(1, EPOCH, OWNER_ID));
    assertThat(submitReport("a", -100, null)).isEqualTo(new Result.Superseded(1, EPOCH, OWNER_ID));
    assertThat(submitReport("a", 100, null)).isEqualTo(createSaved(2));
  }

  @Test
  void timeAndSizeLimitsAreRefusedWithTheirReason() {
    assertThat(getReason(submitReport("a", 5_100, null))).isEqualTo(RefusalReason.FUTURE_TIMESTAMP);
    assertThat(getReason(submitReport("a", -EXPIRY_MILLIS - 100, null)))
        .isEqualTo(RefusalReason.TOO_OLD);
    assertThat(submitReport("a", 5_000, null)).isEqualTo(createSaved(1));
    assertThat(submitReport("b", -EXPIRY_MILLIS, null)).isEqualTo(createSaved(1));
    assertThat(getReason(submitReport("c", 0, null))).isEqualTo(RefusalReason.OVERLOADED);
  }

  @Test
  void amendmentHoldsAgainstReportsUntilItIsCleared() {
    submitReport("a", 0, "sensor");
    Observation observation = log.getTrack("a").observation();
    submitRequest(new Request.Amendment("a", 1, ORIGIN, false, null, true, "operator"));
    assertThat(log.getTrack("a").observation()).isEqualTo(observation);
    submitReport("a", 100, "renamed");
    submitReport("a", 200, null);
    assertThat(log.getTrack("a").attributes().getShownLabel()).isEqualTo("operator");
    submitRequest(
        new Request.Amendment(
            "a", 2, new Origin("operator", NOW_MILLIS + 1), false, null, true, null));
    assertThat(log.getTrack("a").attributes().getShownLabel()).isEqualTo("renamed");
  }

  @Test
  void repeatedDropDoesNotDropTheTrackAgainAtTheNextOwner() {
    submitReport("a", 0, null);
    assertThat(submitRequest(new Request.Drop("a", 7, ORIGIN, 1))).isEqualTo(createSaved(2));
    assertThat(submitReport("a", 0, null)).isInstanceOf(Result.Superseded.class);
    assertThat(submitReport("a", 100, null)).isEqualTo(createSaved(3));
    ShardLog standbyLog = ShardLog.fromSnapshot(sequencer.takeBatch());
    Sequencer next = createNextSequencer(standbyLog);
    assertThat(next.sequenceRequest(new Request.Drop("a", 7, ORIGIN, 1), NOW_MILLIS))
        .isEqualTo(new Result.Saved(2, EPOCH, OWNER_ID, 0, false, NOW_MILLIS, ""));
    assertThat(standbyLog.getTrack("a").dropped()).isFalse();
  }

  @Test
  void trackCreatedAfterItsTombstoneWasCollectedStartsAboveIt() {
    submitReport("a", 0, null);
    sequencer.expireTracks(
        NOW_MILLIS + EXPIRY_MILLIS + 100, unused -> NOW_MILLIS + EXPIRY_MILLIS + 100);
    assertThat(log.getTrack("a").dropped()).isTrue();
    sequencer.expireTracks(
        NOW_MILLIS + 2 * EXPIRY_MILLIS + 100, unused -> NOW_MILLIS + 2 * EXPIRY_MILLIS + 100);
    assertThat(log.getTrack("a")).isNull();
    assertThat(submitReport("a", 100, null)).isEqualTo(createSaved(3));
  }

  @Test
  void changeOfAnUnknownTrackIsInvalid() {
    assertThat(getReason(submitRequest(new Request.Naming("a", "", "name", NOW_MILLIS))))
        .isEqualTo(RefusalReason.INVALID);
    assertThat(getReason(submitRequest(new Request.Drop("a", 1, ORIGIN))))
        .isEqualTo(RefusalReason.INVALID);
    assertThat(sequencer.hasChanges()).isFalse();
  }

  @Test
  void supersededDropDoesNotDropTheRevivedTrackWhenItIsRepeated() {
    submitReport("a", 0, null);
    submitRequest(new Request.Drop("a", 1, ORIGIN));
    Result superseded = new Result.Superseded(2, EPOCH, OWNER_ID, NOW_MILLIS, "");
    assertThat(submitRequest(new Request.Drop("a", 2, new Origin("another", NOW_MILLIS), 1)))
        .isInstanceOf(Result.Superseded.class);
    submitReport("a", 100, null);
    assertThat(submitRequest(new Request.Drop("a", 2, ORIGIN, 1))).isEqualTo(superseded);
    assertThat(log.getTrack("a").dropped()).isFalse();
  }

  @Test
  void supersededDropIsReplicatedAndStoredForTheNextOwner() {
    submitReport("a", 0, null);
    submitRequest(new Request.Drop("a", 1, ORIGIN));
    ShardLog standbyLog = ShardLog.fromSnapshot(sequencer.takeBatch());
    Result superseded = new Result.Superseded(2, EPOCH, OWNER_ID, NOW_MILLIS, "");
    assertThat(submitRequest(new Request.Drop("a", 2, new Origin("another", NOW_MILLIS), 1)))
        .isInstanceOf(Result.Superseded.class);
    assertThat(sequencer.hasChanges()).isTrue();
    assertThat(log.getIndex()).isGreaterThan(standbyLog.getIndex());
    submitReport("a", 100, null);
    ByteWriter writer = new ByteWriter();
    sequencer.takeBatch().writeTo(writer);
    standbyLog.applyBatch(LogBatch.readFrom(new ByteReader(writer.toByteArray())));
    assertThat(
            createNextSequencer(standbyLog)
                .sequenceRequest(new Request.Drop("a", 2, ORIGIN, 1), NOW_MILLIS))
        .isEqualTo(superseded);
    assertThat(standbyLog.getTrack("a").dropped()).isFalse();
  }

  @Test
  void tooOldRefusalNamesTheValidityIfThatIsTheLimit() {
    Observation observation = new Observation((NOW_MILLIS - 100_000) / 100, 0, 0, 0, 0, 0);
    Result result =
        submitRequest(
            new Request.Report(
                "a", observation, "", Description.NONE, new Quality(Accuracy.NONE, 90, false)));
    assertThat(((Result.Refused) result).explanation().values()).contains(90_000L);
  }

  private static Sequencer createNextSequencer(ShardLog standbyLog) {
    return new Sequencer(
        SETTINGS, standbyLog, EPOCH + 1, 2, () -> Integer.MAX_VALUE, new ObservationHistory());
  }

  private Result submitReport(String trackId, long offsetMillis, String label) {
    return submitRequest(
        new Request.Report(
            trackId,
            Precision.STANDARD.roundObservation(
                NOW_MILLIS + offsetMillis, 54, 18, Double.NaN, Double.NaN, Double.NaN),
            null,
            null,
            label));
  }

  private Result submitRequest(Request request) {
    return sequencer.sequenceRequest(request, NOW_MILLIS);
  }

  private static Result createSaved(long version) {
    return new Result.Saved(version, EPOCH, OWNER_ID, 0);
  }

  private static RefusalReason getReason(Result result) {
    return ((Result.Refused) result).reason();
  }
}
