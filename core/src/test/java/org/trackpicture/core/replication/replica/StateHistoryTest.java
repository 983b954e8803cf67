package org.trackpicture.core.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;

class StateHistoryTest {
  private final StateHistory history = new StateHistory();
  private final ReplicaEntry entry = new ReplicaEntry(0, 0, 1, createState(1, 1, 0), 1);

  private static TrackState createState(long version, int epoch, int altitude) {
    return new TrackState(
        "track",
        version,
        epoch,
        0,
        new Observation(version * 10, (int) -version, 5, altitude, Observation.UNKNOWN, 7),
        Attributes.NONE,
        false);
  }

  private void applyState(TrackState state, long nowMillis) {
    history.addStep(entry, entry.getState(), state, nowMillis);
    entry.setState(state);
  }

  private TrackState findState(long version) {
    return history.findNewestState(entry, state -> state.version() == version);
  }

  private List<Long> getVersions() {
    List<Long> versions = new ArrayList<>();
    history.findNewestState(entry, state -> !versions.add(state.version()));
    return versions;
  }

  @Test
  void everyRecordedStateIsRestored() {
    Random random = new Random(1);
    List<TrackState> states = new ArrayList<>(List.of(entry.getState()));
    for (int count = 0; count < 2_500; count++) {
      int altitude = random.nextInt(20) == 0 ? Observation.UNKNOWN : random.nextInt(35_000);
      long version = entry.getVersion() + (random.nextInt(20) == 0 ? 3 : 1);
      states.add(0, createState(version, 1 + count / 100, altitude));
      applyState(states.get(0), 0);
    }

    assertThat(getVersions()).isEqualTo(states.stream().map(TrackState::version).toList());
    assertThat(states).allMatch(state -> state.equals(findState(state.version())));
    assertThat(findState(entry.getVersion() + 1)).isNull();
  }

  @Test
  void statesPastRetentionAreDiscarded() {
    for (int millis = 2; millis < 3 * StateHistory.RETENTION_MILLIS; millis++) {
      applyState(createState(millis, 1, 0), millis);
    }

    assertThat((long) getVersions().size())
        .isBetween(StateHistory.RETENTION_MILLIS, StateHistory.RETENTION_MILLIS + 2_100);
    assertThat(findState(5)).isNull();
  }

  @Test
  void movesThatSkipVersionsAreNotIrregular() {
    int stepCount = StateHistory.MAX_IRREGULAR_STATE_COUNT * 2;
    for (int step = 1; step <= stepCount; step++) {
      applyState(createState(1 + 3L * step, 1, 0), 0);
    }

    assertThat(findState(1)).isEqualTo(createState(1, 1, 0));
  }

  @Test
  void excessOfReplacedAttributesDiscardsTheOldestSteps() {
    int lastVersion = StateHistory.MAX_IRREGULAR_STATE_COUNT;
    for (int version = 2; version <= lastVersion; version++) {
      Attributes amended =
          new Attributes(Domain.LAND, Affiliation.FRIEND, "label" + version, null, "amended");
      applyState(createState(version, 1, 0).withAttributes(amended), 0);
    }

    int maxCount =
        StateHistory.MAX_REPLACED_BYTES / TrackWeight.computeCopyBytes(entry.getAttributes());
    assertThat(getVersions()).hasSizeBetween(maxCount - 2_000, maxCount + 2_000);
  }

  @Test
  void excessOfIrregularStepsDiscardsTheOldestOnes() {
    int lastVersion = StateHistory.MAX_IRREGULAR_STATE_COUNT * 2;
    for (int version = 2; version <= lastVersion; version++) {
      applyState(createState(version, version, 0), 0);
    }

    assertThat(getVersions())
        .startsWith((long) lastVersion, lastVersion - 1L)
        .hasSizeBetween(lastVersion / 2 - 2_000, lastVersion / 2 + 2_000);
  }
}
