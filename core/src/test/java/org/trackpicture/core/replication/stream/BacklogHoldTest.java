package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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

  /** Lets the link send its last frame {@code ageMillis} ago. */
  private void recordFrame(long ageMillis) {
    backlog.isOverloaded = false;
    TextBudget textBudget = new TextBudget(new TrackEncoder(Precision.STANDARD), 1_000);
    backlog.takeEntries(1_000, textBudget, 0, NOW_MILLIS - ageMillis);
  }

  /** Starts a catch-up after an outage, and sends its changes. */
  private void finishCatchUp() {
    recordFrame(40_000);
    addChange(Priority.ROUTINE, 39_000);
    recordFrame(4_900);
  }

  private void keepLinkIdle() {
    for (long ageMillis = 12_000; ageMillis >= 4_900; ageMillis -= 100) {
      recordFrame(ageMillis);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WIDE", "ROUTINE"})
  void backlogOfACatchUpFollowsTheTimelyChangesAndStillCountsAsUnsent(Priority priority) {
    finishCatchUp();
    ReplicaEntry overdue = addChange(priority, 4_500);
    ReplicaEntry timely = addChange(priority, 1_400);

    assertThat(takeFrame()).containsExactly(timely);
    assertThat(backlog.getOldestMillis(unused -> true)).isEqualTo(NOW_MILLIS - 4_500);
    assertThat(backlog.containsEntry(overdue, overdue.index)).isTrue();
    assertThat(takeFrame()).containsExactly(overdue);
  }

  @Test
  void nextChangeOfADeferredTrackIsTimely() {
    finishCatchUp();
    ReplicaEntry overdue = addChange(Priority.ROUTINE, 4_500);
    addChange(Priority.ROUTINE, 4_500);
    addChange(Priority.ROUTINE, 1_400);
    takeFrame();

    backlog.addEntry(overdue, overdue.index, Priority.ROUTINE, NOW_MILLIS - 1_400);

    assertThat(takeFrame()).containsExactly(overdue);
  }

  @Test
  void changesOfTheOutageItselfAreNotDeferred() {
    recordFrame(40_000);
    addChange(Priority.ROUTINE, 39_000);
    addChange(Priority.ROUTINE, 1_400);

    assertThat(takeFrame()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"WIDE", "ROUTINE"})
  void backlogOfAShortInterruptionIsNotDeferred(Priority priority) {
    keepLinkIdle();
    addChange(priority, 4_500);
    addChange(priority, 1_400);

    assertThat(takeFrame()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"WIDE", "ROUTINE"})
  void linkThatIsNeverIdleDefersNothingWithoutACatchUp(Priority priority) {
    for (long ageMillis = 20_000; ageMillis >= 4_900; ageMillis -= 100) {
      addChange(priority, ageMillis + 50);
      recordFrame(ageMillis);
    }
    addChange(priority, 4_500);
    addChange(priority, 1_400);

    assertThat(takeFrame()).hasSize(2);
  }

  @Test
  void startOfASubscriberIsACatchUp() {
    keepLinkIdle();
    backlog.extendCatchUp(NOW_MILLIS - 4_800);
    addChange(Priority.ROUTINE, 4_500);
    ReplicaEntry timely = addChange(Priority.ROUTINE, 1_400);

    assertThat(takeFrame()).containsExactly(timely);
  }

  @ParameterizedTest
  @CsvSource({"6000, 2", "30000, 1"})
  void backupCatchesUpOnlyIfTheRelaySentNothingForLong(long silenceMillis, int expectedCount) {
    Backlog relayBacklog = new Backlog();
    TextBudget textBudget = new TextBudget(new TrackEncoder(Precision.STANDARD), 1_000);
    relayBacklog.addEntry(addChange(Priority.ROUTINE, 4_900), 0, Priority.ROUTINE, 500);
    Backlog.Group group = relayBacklog.takeEntries(1_000, textBudget, 0, 600).group();

    // The relay sent that frame silenceMillis before the backup's present time.
    long clusterMillis = 1_800_000_000_000L;
    backlog.setCursor(
        relayBacklog.getCursor(group, clusterMillis - silenceMillis - 600),
        clusterMillis - NOW_MILLIS);
    recordFrame(4_900);
    addChange(Priority.ROUTINE, 4_500);
    addChange(Priority.ROUTINE, 1_400);

    assertThat(takeFrame()).hasSize(expectedCount);
  }

  @Test
  void narrowChangeIsNeverDeferred() {
    finishCatchUp();
    addChange(Priority.NARROW, 4_500);
    addChange(Priority.NARROW, 1_400);

    assertThat(takeFrame()).hasSize(2);
  }

  @Test
  void deferredChangeReturnsToTheSweepOfALinkThatStaysBusy() {
    finishCatchUp();
    ReplicaEntry overdue = addChange(Priority.ROUTINE, 4_500);
    for (long elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis += 1_000) {
      addChange(Priority.ROUTINE, 1_400 - elapsedMillis);
      recordFrame(-elapsedMillis);
    }
    addChange(Priority.WIDE, 100 - 10_000);
    assertThat(backlog.containsEntry(overdue, overdue.index)).isTrue();

    recordFrame(-10_000);

    assertThat(backlog.containsEntry(overdue, overdue.index)).isFalse();
  }
}
