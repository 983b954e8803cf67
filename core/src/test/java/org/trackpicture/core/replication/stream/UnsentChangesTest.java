package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardPosition;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

class UnsentChangesTest {
  @Test
  void changeThatLeavesWatchedFilterIsWatched() {
    UnsentChanges unsent = new UnsentChanges(new TrackEncoder(Precision.STANDARD), shard -> true);
    unsent.setWatchedFilters(
        List.of(
            new TrackFilter(
                0, 0, 100, 100, TrackFilter.ANY_VALUE_MASK, TrackFilter.ANY_VALUE_MASK, "")),
        0);
    ReplicaEntry entry = new ReplicaEntry(0, 1, createState(1, 100), 1);
    unsent.addChange(new UnsentChanges.Change(entry, entry.getState(), null, 0));
    assertThat(unsent.takeBatch(1000, 0, 0).entries()).containsExactly(entry);

    entry.setState(createState(2, 101));
    unsent.addChange(new UnsentChanges.Change(entry, entry.getState(), createState(1, 100), 1000));
    unsent.compactIfOlder(2000);

    assertThat(unsent.getOldestMillis(Priority.WATCHED)).isEqualTo(1000);
  }

  @Test
  void initialEntriesOfSeededShardPrecedeUrgentEntriesThatAwaitTheirSeeds() {
    UnsentChanges unsent = new UnsentChanges(new TrackEncoder(Precision.STANDARD), shard -> true);
    ReplicaEntry routineEntry = addInitialEntry(unsent, 0, Domain.LAND);
    ReplicaEntry urgentEntry = addInitialEntry(unsent, 1, Domain.AIR);
    unsent.markSeeded(0);

    assertThat(unsent.takeBatch(1000, 0, 0).entries()).containsExactly(routineEntry);
    assertThat(unsent.takeBatch(1000, 0, 0).entries()).containsExactly(urgentEntry);
  }

  private static ReplicaEntry addInitialEntry(UnsentChanges unsent, int shard, Domain domain) {
    Attributes attributes = new Attributes(domain, Affiliation.UNKNOWN, "", null, null);
    TrackState state =
        new TrackState(
            "track" + shard, 1, 1, 0, new Observation(1, 0, 0, 0, 0, 0), attributes, false);
    ReplicaEntry entry = new ReplicaEntry(shard, 1, state, 1);
    unsent.addInitialEntries(
        List.of(entry), new Subscription(shard, 0, false, new ShardPosition(1, 0, 0), 0), null);
    return entry;
  }

  private static TrackState createState(long version, int latitude) {
    return new TrackState(
        "track",
        version,
        1,
        0,
        new Observation(version, latitude, 0, 0, 0, 0),
        Attributes.NONE,
        false);
  }
}
