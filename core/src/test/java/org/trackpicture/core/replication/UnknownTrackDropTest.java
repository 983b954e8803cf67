package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

class UnknownTrackDropTest {
  @Test
  void radioLearnsTheDropOfATrackThatExistedOnlyDuringItsOutage() {
    FakeCluster cluster = FakeCluster.startWithCounts(3, 1);
    FakePost radio = cluster.getPost(3);
    cluster.isolatedIds.add(radio.id);
    cluster.runFor(10_000);
    TrackState track = cluster.saveReport("track");
    cluster.saveUpdate(
        "track",
        track.observation(),
        createTombstone(new Request.Drop("track", 0, new Origin("watch", cluster.getWallMillis()))),
        true);
    TrackState marked = cluster.saveReport("withdrawn");
    cluster.saveUpdate(
        "withdrawn",
        marked.observation(),
        createTombstone(new Request.Withdrawal("withdrawn", "tak", cluster.getWallMillis(), false)),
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

  private static Attributes createTombstone(Request removal) {
    ClusterSettings settings =
        new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 60_000, 10);
    Position position = new Position(new Observation(0, 0, 0, 0, 0, 0), Quality.NONE, "", 0, false);
    return TrackVersions.createState(
            "", RequestFacts.createFacts(removal, settings).withPosition(position), settings)
        .attributes();
  }
}
