package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

class SnapshotReferenceTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 60_000, 10);
  private static final TrackState LIVE = createState("live", 0, false);
  private static final TrackState TOMBSTONE = createState("dropped", 0, true);
  private static final TrackState OLD_TOMBSTONE = createState("old", 200_000, true);

  private final SnapshotReference reference =
      SnapshotReference.fromSnapshot(
          new LogBatch(9, 1, List.of(LIVE, TOMBSTONE, OLD_TOMBSTONE), List.of(), List.of()),
          new LogPosition(1, 9),
          SETTINGS,
          NOW_MILLIS);

  @Test
  void receiverMayHaveCollectedOtherTombstones() {
    ShardLog log =
        reference.createLog(
            List.of(TOMBSTONE, createState("collected", 300_000, true), LIVE), SETTINGS);
    assertThat(log.getTracks()).containsExactlyInAnyOrder(LIVE, TOMBSTONE, OLD_TOMBSTONE);
    assertThat(log.getIndex()).isEqualTo(9);
    assertThat(log.getVersionFloor()).isEqualTo(1);
  }

  @Test
  void missingTombstoneIsRejected() {
    assertThat(reference.createLog(List.of(LIVE), SETTINGS)).isNull();
  }

  @Test
  void differentLineageIsRejected() {
    TrackState changed =
        LIVE.withContents(LIVE.observation(), LIVE.attributes().withEarlierExpiry(1), false);
    assertThat(reference.createLog(List.of(changed, TOMBSTONE), SETTINGS)).isNull();
  }

  private static TrackState createState(String id, long ageMillis, boolean dropped) {
    return new TrackState(
        id,
        2,
        1,
        0,
        new Observation((NOW_MILLIS - ageMillis) / 100, 0, 0, 0, 0, 0),
        Attributes.NONE,
        dropped);
  }
}
