package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.ownership.SequencedTrack.SETTINGS;

import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.facts.ShardRecords;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** Several receivers report each aircraft of one shard every second, in batches of 20 ms. */
class FactRecordSizeTest {
  private static final int AIRCRAFT_COUNT = 500;
  private static final int BATCHES_PER_SECOND = 50;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6})
  void reportThatMakesNoVersionCostsAStandbyAFewBytes(int receiverCount) {
    ClusterSettings settings =
        new ClusterSettings(SETTINGS.precision(), SETTINGS.shardMap(), 1_800_000, 10_000);
    ShardLog log = new ShardLog();
    ShardLog standbyLog = new ShardLog();
    Sequencer sequencer =
        new Sequencer(settings, log, 1, 1, () -> Integer.MAX_VALUE, new ObservationHistory());
    int[] phases =
        new SplittableRandom(1)
            .ints((long) AIRCRAFT_COUNT * receiverCount, 0, BATCHES_PER_SECOND)
            .toArray();
    long byteCount = 0;
    long reportCount = 0;
    for (int step = 0; step < 30 * BATCHES_PER_SECOND; step++) {
      boolean isMeasured = step >= 10 * BATCHES_PER_SECOND;
      long nowMillis = SequencedTrack.toMillis((double) step / BATCHES_PER_SECOND);
      for (int index = 0; index < phases.length; index++) {
        if (phases[index] == step % BATCHES_PER_SECOND) {
          sequencer.sequenceRequest(
              createReport(index / receiverCount, index % receiverCount, step, nowMillis),
              nowMillis);
          reportCount += isMeasured ? 1 : 0;
        }
      }
      LogBatch batch = sequencer.takeBatch();
      byte[] records = ShardRecords.writeRecords(batch.records(), new ByteWriter()).toByteArray();
      byteCount += isMeasured ? records.length : 0;
      standbyLog.applyBatch(
          new LogBatch(
              batch.index(),
              batch.versionFloor(),
              batch.states(),
              ShardRecords.readRecords(new ByteReader(records)),
              batch.collectedIds()));
    }

    for (TrackState state : log.getTracks()) {
      assertThat(standbyLog.getMemberState().getFacts(state, settings.precision()))
          .isEqualTo(log.getMemberState().getFacts(state, settings.precision()));
    }
    assertThat(8.0 * byteCount / reportCount).as("record bits per report").isLessThan(50);
  }

  private static Request createReport(int aircraft, int receiver, int step, long timeMillis) {
    return new Request.Report(
        // The ids of the first two aircraft have the same hash code.
        aircraft < 2
            ? (aircraft == 0 ? "icao:Aa" : "icao:BB")
            : String.format(Locale.ROOT, "icao:%06X", 7_919 * aircraft),
        SETTINGS.precision().roundObservation(timeMillis, 54 + step * 4e-5, 18, 9_000, 222, 0),
        "receiver" + receiver,
        new Description(Domain.AIR, null, "FLIGHT" + aircraft, null),
        Quality.NONE);
  }
}
