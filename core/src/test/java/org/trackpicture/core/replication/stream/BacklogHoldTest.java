package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

class BacklogHoldTest {
  private static final long NOW_MILLIS = 100_000;

  private final Backlog backlog = new Backlog();
  private int slotCount;

  @BeforeEach
  void allowHolding() {
    backlog.setMaxHoldMillis(10_000);
  }

  private ReplicaEntry addChange(Priority priority, int intervalMillis, long ageMillis) {
    int slot = slotCount++;
    TrackState state =
        new TrackState(
            "track" + slot, 2, 1, 0, new Observation(0, 0, 0, 0, 0, 0), Attributes.NONE, false);
    ReplicaEntry entry = new ReplicaEntry(0, slot, slot, state, 0);
    entry.intervalMillis = intervalMillis;
    backlog.addEntry(entry, slot, priority, NOW_MILLIS - ageMillis);
    return entry;
  }

  private List<ReplicaEntry> takeFrame() {
    TextBudget textBudget = new TextBudget(new TrackEncoder(Precision.STANDARD), 1_000);
    return backlog.takeEntries(1_000, textBudget, 0, NOW_MILLIS).entries();
  }

  @Test
  void longBacklogHoldsOnlyRecentChangesOfFrequentTracks() {
    ReplicaEntry frequent = addChange(Priority.ROUTINE, 2_000, 100);
    ReplicaEntry rare = addChange(Priority.ROUTINE, 10_000, 100);
    ReplicaEntry oldest = addChange(Priority.ROUTINE, 2_000, 5_000);

    assertThat(takeFrame()).containsExactly(rare, oldest);
    assertThat(takeFrame()).as("frame of an otherwise idle link").containsExactly(frequent);
  }

  @Test
  void shortBacklogHoldsNothing() {
    addChange(Priority.ROUTINE, 100, 50);
    addChange(Priority.ROUTINE, 100, 1_000);

    assertThat(takeFrame()).hasSize(2);
  }

  @Test
  void linkWithoutLastingOverloadHoldsNothing() {
    backlog.setMaxHoldMillis(0);
    addChange(Priority.ROUTINE, 2_000, 100);
    addChange(Priority.ROUTINE, 2_000, 5_000);

    assertThat(takeFrame()).hasSize(2);
  }

  @Test
  void catchUpHoldsNothing() {
    addChange(Priority.CATCH_UP, 2_000, 100);
    addChange(Priority.CATCH_UP, 2_000, 5_000);

    assertThat(takeFrame()).hasSize(2);
  }
}
