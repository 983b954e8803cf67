package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;

class UnknownTrackDropTest {
  @Test
  void radioLearnsTheDropOfATrackThatExistedOnlyDuringItsOutage() {
    FakeCluster cluster = FakeCluster.startWithCounts(3, 1);
    FakePost radio = cluster.getPost(3);
    cluster.isolatedIds.add(radio.id);
    cluster.runFor(10_000);
    TrackState track = cluster.saveReport("track");
    Decisions drop = Decisions.NONE.withDropOrigin(new Origin("watch", cluster.getWallMillis()));
    cluster.saveUpdate("track", track.observation(), track.attributes().withDecisions(drop), true);
    TrackState marked = cluster.saveReport("withdrawn");
    cluster.saveUpdate(
        "withdrawn",
        marked.observation(),
        marked.attributes().withQuality(marked.attributes().quality(), true),
        true);
    cluster.saveReport("expired");
    cluster.saveDrop("expired");
    cluster.runFor(1_000);
    cluster.isolatedIds.clear();
    cluster.runFor(10_000);

    assertThat(radio.shownById).isEmpty();
    assertThat(radio.unknownDroppedIds)
        .as("reported drops")
        .containsExactlyInAnyOrder("track", "withdrawn");
  }
}
