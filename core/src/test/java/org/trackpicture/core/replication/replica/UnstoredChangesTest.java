package org.trackpicture.core.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

class UnstoredChangesTest {
  private static final TrackState PREVIOUS =
      new TrackState("track", 1, 1, 0, new Observation(10, 1, 2, 3, 4, 5), Attributes.NONE, false);

  private static byte[] encodeMove(long version) {
    TrackState state = PREVIOUS.withObservation(version, new Observation(11, 2, 2, 3, 4, 5));
    UnstoredChanges changes = new UnstoredChanges();
    changes.addChange(new ReplicaEntry(0, 0, 1, state, 1), state, PREVIOUS);
    return changes.takeBytes();
  }

  @Test
  void eachSkippedVersionIsAMoveWithoutDifferences() {
    assertThat(encodeMove(3)).containsExactly(2, 2, 2, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0);
  }

  @Test
  void sizeDoesNotGrowWithManySkippedVersions() {
    assertThat(encodeMove(10_000)).hasSameSizeAs(encodeMove(1_000));
  }
}
