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
    backlog.isOverloaded = true;
  }

  private ReplicaEntry addChange(Priority priority, long ageMillis) {
    int slot = slotCount++;
    TrackState state =
        new TrackState(
            "track" + slot, 2, 1, 0, new Observation(0, 0, 0, 0, 0, 0), Attributes.NONE, false);
    ReplicaEntry entry = new ReplicaEntry(0, slot, slot, state, 0);
    backlog.addEntry(entry, slot, priority, NOW_MILLIS - ageMillis);
    return entry;
  }

  private List<ReplicaEntry> takeFrame() {
    TextBudget textBudget = new TextBudget(new TrackEncoder(Precision.STANDARD), 1_000);
    return backlog.takeEntries(1_000, textBudget, 0, NOW_MILLIS).entries();
  }

  @Test
  void longBacklogHoldsRecentChanges() {
    ReplicaEntry recent = addChange(Priority.ROUTINE, 100);
    ReplicaEntry old = addChange(Priority.ROUTINE, 3_600);
    ReplicaEntry oldest = addChange(Priority.ROUTINE, 5_000);

    assertThat(takeFrame()).containsExactly(old, oldest);
    assertThat(takeFrame()).as("frame of an otherwise idle link").containsExactly(recent);
  }

  @Test
  void shortBacklogHoldsNothing() {
    addChange(Priority.ROUTINE, 50);
    addChange(Priority.ROUTINE, 1_000);

    assertThat(takeFrame()).hasSize(2);
  }

  @Test
  void linkWithoutLastingOverloadHoldsNothing() {
    backlog.isOverloaded = false;
    addChange(Priority.ROUTINE, 100);
    addChange(Priority.ROUTINE, 5_000);

    assertThat(takeFrame()).hasSize(2);
  }

  @Test
  void catchUpHoldsNothing() {
    addChange(Priority.CATCH_UP, 100);
    addChange(Priority.CATCH_UP, 5_000);

    assertThat(takeFrame()).hasSize(2);
  }

  private void recordIdleLink(long ageMillis) {
    backlog.isOverloaded = false;
    TextBudget textBudget = new TextBudget(new TrackEncoder(Precision.STANDARD), 1_000);
    assertThat(backlog.takeEntries(1_000, textBudget, 0, NOW_MILLIS - ageMillis)).isNull();
  }

  @Test
  void overdueChangeOfAFaultFollowsTheTimelyOnesAndStillCountsAsUnsent() {
    recordIdleLink(5_000);
    ReplicaEntry overdue = addChange(Priority.ROUTINE, 3_000);
    ReplicaEntry timely = addChange(Priority.ROUTINE, 1_400);

    assertThat(takeFrame()).containsExactly(timely);
    assertThat(backlog.getOldestMillis(priority -> true)).isEqualTo(NOW_MILLIS - 3_000);
    assertThat(backlog.containsEntry(overdue, 0)).isTrue();
    assertThat(takeFrame()).containsExactly(overdue);
  }

  @Test
  void nextChangeOfADeferredTrackIsTimely() {
    recordIdleLink(5_000);
    ReplicaEntry overdue = addChange(Priority.ROUTINE, 3_000);
    addChange(Priority.ROUTINE, 3_000);
    addChange(Priority.ROUTINE, 1_400);
    takeFrame();

    backlog.addEntry(overdue, 0, Priority.ROUTINE, NOW_MILLIS - 1_400);

    assertThat(takeFrame()).containsExactly(overdue);
  }

  @Test
  void backupDefersIfTheLostRelayKeptUp() {
    Backlog relayBacklog = new Backlog();
    TextBudget textBudget = new TextBudget(new TrackEncoder(Precision.STANDARD), 1_000);
    relayBacklog.takeEntries(1_000, textBudget, 0, 500);
    relayBacklog.addEntry(addChange(Priority.ROUTINE, 3_000), 0, Priority.ROUTINE, 500);
    Backlog.Group group = relayBacklog.takeEntries(1_000, textBudget, 0, 600).group();
    ReplicaEntry timely = addChange(Priority.ROUTINE, 1_400);

    // The relay was idle 5 s before the backup's present time.
    long clusterMillis = 1_800_000_000_000L;
    backlog.setCursor(
        relayBacklog.getCursor(group, clusterMillis - 5_500), clusterMillis - NOW_MILLIS);

    assertThat(takeFrame()).containsExactly(timely);
  }

  @Test
  void watchedChangeIsNeverDeferred() {
    recordIdleLink(5_000);
    addChange(Priority.WIDE, 3_000);
    addChange(Priority.WIDE, 1_400);

    assertThat(takeFrame()).hasSize(2);
  }

  @Test
  void linkThatStaysBusyDefersNothing() {
    recordIdleLink(11_000);
    addChange(Priority.ROUTINE, 3_000);
    addChange(Priority.ROUTINE, 1_400);

    assertThat(takeFrame()).hasSize(2);
  }
}
