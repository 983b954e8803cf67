package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

class SnapshotBackpressureTest {
  @Test
  void chunksWaitWhileLinkQueueIsFull() {
    ScriptedShard shard = new ScriptedShard(/* deliversPicture= */ false);
    List<Result> results = new ArrayList<>();
    shard.owner.links.queuedBytes = 16 << 20;
    shard.isolateMember(shard.standby);
    shard.runUntil(() -> shard.owner.ownership.getSequencingEpoch(0) == 2);
    Request report =
        new Request.Report(
            "track", shard.owner.createObservation(), Domain.UNKNOWN, Affiliation.UNKNOWN, "");
    shard.owner.ownership.submitRequests(
        new ShardRequests(0, List.of(report), 1, false), results::addAll);

    shard.runForMillis(3_000);
    assertThat(results).as("results before the new standby has every chunk").isEmpty();

    shard.owner.links.queuedBytes = 0;
    shard.runForMillis(200);

    assertThat(results).singleElement().isInstanceOf(Result.Saved.class);
  }
}
