package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.track.TrackState;

class HeldUpdatesTest {
  @Test
  void backupReleasesOnlyTheStatesThatItsDictionaryHas() {
    FakeCluster cluster = FakeCluster.startWithCounts(3, 0);
    TrackState older = cluster.saveReport("kept");
    TrackState newer = cluster.saveReport("kept");
    HeldUpdates held = new HeldUpdates();
    List<TrackState> appliedStates = new ArrayList<>();
    for (TrackState state : List.of(older, newer, cluster.saveReport("freed"))) {
      held.addState(1, state, () -> appliedStates.add(state));
    }

    held.changeSource(Set.of("kept"));
    held.releaseFrames(0);

    assertThat(appliedStates).containsExactly(newer);
  }
}
