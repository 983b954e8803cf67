package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

class BacklogOrderTest {
  private static final long NOW_MILLIS = 100_000;
  private static final int HOME_SHARD = 0;
  private static final int DISTANT_SHARD = 1;
  private static final int SWEEP_INTERVAL_MILLIS = 500;

  private final Backlog backlog = new Backlog();
  private int entryCount;

  @BeforeEach
  void setDistantShard() {
    BitSet shards = new BitSet();
    shards.set(DISTANT_SHARD);
    backlog.setDistantShards(shards);
  }

  private void addEntry(String trackId, int shard, int slot, long ageMillis) {
    addEntry(trackId, shard, slot, Priority.ROUTINE, ageMillis);
  }

  private void addEntry(String trackId, int shard, int slot, Priority priority, long ageMillis) {
    TrackState state =
        new TrackState(trackId, 2, 1, 0, new Observation(0, 0, 0, 0, 0, 0), Attributes.NONE, false);
    ReplicaEntry entry = new ReplicaEntry(shard, entryCount, entryCount++, state, 0);
    backlog.addEntry(entry, slot, priority, NOW_MILLIS - ageMillis);
  }

  private List<String> takeIds(int budgetBytes) {
    TextBudget textBudget = new TextBudget(new TrackEncoder(Precision.STANDARD), 1_000);
    Backlog.Selection selection =
        backlog.takeEntries(budgetBytes, textBudget, SWEEP_INTERVAL_MILLIS, NOW_MILLIS);
    return selection == null
        ? List.of()
        : selection.entries().stream().map(entry -> entry.id).toList();
  }

  @Test
  void distantShardIsSweptAfterHalfOfTheInterval() {
    addEntry("home", HOME_SHARD, 0, 499);
    addEntry("distant", DISTANT_SHARD, 1, 250);

    assertThat(takeIds(1_000)).containsExactly("distant");
    assertThat(takeIds(1_000)).isEmpty();
  }

  @Test
  void distantShardLeadsALongBacklogOnlyByOneHop() {
    addEntry("home", HOME_SHARD, 0, 5_301);
    addEntry("distant", DISTANT_SHARD, 1, 5_000);

    assertThat(takeIds(1_000)).containsExactly("home");
    assertThat(takeIds(1_000)).containsExactly("distant");
  }

  @Test
  void reservedShareServesTheOlderWatchedTracksFirst() {
    addEntry("routine", HOME_SHARD, 0, 9_000);
    addEntry("home", HOME_SHARD, 1, Priority.NARROW, 800);
    addEntry("distant", DISTANT_SHARD, 2, Priority.NARROW, 900);

    assertThat(takeIds(1_000)).containsExactly("distant");
    assertThat(takeIds(1_000)).containsExactly("home");
  }

  @Test
  void olderHalfOfALongQueueOfCreationsGoesInTheOrderOfIdsAndKeepsItsOldestTime() {
    addEntry("d", HOME_SHARD, -1, 8_000);
    addEntry("b", HOME_SHARD, -1, 6_000);
    addEntry("c", HOME_SHARD, -1, 4_000);
    addEntry("a", HOME_SHARD, -1, 2_000);

    assertThat(takeIds(1)).containsExactly("b");
    assertThat(backlog.getOldestMillis(priority -> true)).isEqualTo(NOW_MILLIS - 8_000);
    assertThat(takeIds(1_000)).containsExactly("c", "d", "a");
  }

  @Test
  void shortQueueOfCreationsKeepsItsOrder() {
    addEntry("b", HOME_SHARD, -1, 2_000);
    addEntry("a", HOME_SHARD, -1, 1_900);

    assertThat(takeIds(1_000)).containsExactly("b", "a");
  }
}
