package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.replication.FakeShard;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

class TombstoneTest {
  private final FakeCluster cluster = FakeCluster.startWithCounts(5, 1);
  private final FakeShard shard = cluster.getShardOf("dropped");
  private final FakePost absent = cluster.getPost(2);

  private void dropAndCollectWhileIsolated(int... postIds) {
    cluster.saveReports("kept", 20);
    cluster.saveReport("dropped");
    cluster.runFor(6_000);
    Arrays.stream(postIds).forEach(cluster.isolatedIds::add);
    cluster.saveDrop("dropped");
    // These updates displace the drop from the log.
    IntStream.range(0, 50).forEach(unused -> cluster.saveReports("kept", 20));
    collectAfterRetention();
    assertThat(cluster.getPost(3).dissemination.getTracks(shard.shard))
        .noneMatch(TrackState::dropped);
  }

  @Test
  void trackCollectedDuringAnOutageIsDroppedByTheSameSource() {
    dropAndCollectWhileIsolated(absent.id, 5);

    cluster.isolatedIds.clear();

    cluster.runUntilConverged(2_000);
  }

  @Test
  void trackCollectedDuringAnOutageIsDroppedByAReplacingSnapshot() {
    dropAndCollectWhileIsolated(absent.id);
    cluster.getPost(1).isRunning = false;
    cluster.shards.forEach(moved -> cluster.assignPair(moved.shard, 0, 3));

    cluster.isolatedIds.clear();

    cluster.runUntilConverged(2_000);
    assertThat(absent.getCount("picture_replacing_snapshots")).isEqualTo(1);
    assertThat(absent.shownById.get("dropped").version()).isEqualTo(shard.versionFloor);
    cluster.saveReport("dropped");
    cluster.runUntilConverged(2_000);
  }

  @Test
  void idThatReturnsTwiceDuringAnOutageStaysLiveAtARadio() {
    FakePost radio = cluster.getPost(5);
    cluster.saveReport("dropped");
    cluster.runFor(6_000);
    cluster.isolatedIds.add(radio.id);
    cluster.runFor(5_000);
    for (int count = 0; count < 2; count++) {
      cluster.saveDrop("dropped");
      collectAfterRetention();
      cluster.saveReport("dropped");
      cluster.runFor(1_000);
    }
    String otherId =
        IntStream.range(0, 100)
            .mapToObj(index -> "other" + index)
            .filter(id -> cluster.getShardOf(id).equals(shard))
            .findFirst()
            .orElseThrow();
    cluster.saveReport(otherId);
    cluster.saveDrop(otherId);
    collectAfterRetention();

    cluster.isolatedIds.clear();
    cluster.runFor(5_000);

    assertThat(radio.getLiveTracks()).isEqualTo(cluster.getSavedTracks()).containsKey("dropped");
  }

  private void collectAfterRetention() {
    cluster.runFor(cluster.getTombstoneRetentionMillis() + 1_000);
    cluster.collectTombstones(shard);
    cluster.runFor(7_000);
  }

  @Test
  void installationDropsACollectedTrack() {
    dropAndCollectWhileIsolated(absent.id);

    cluster.assignPair(shard.shard, 0, absent.id);

    assertThat(absent.shownById.get("dropped").dropped()).isTrue();
  }

  @Test
  void latePositionOfAStreamDoesNotMarkAStandbyAsLackingTombstones() {
    Replica replica = absent.createEmptyReplica();
    replica.completeInstallation(shard.shard, 10, 0, Set.of());
    replica.setPublishingEpoch(shard.shard, 2);

    replica.completeReplacement(shard.shard, Set.of(), 5, 0, ReplicaEntry.UNBOUNDED);

    assertThat(replica.getShard(shard.shard).lacksRetainedTombstones()).isFalse();
  }

  @Test
  void radioThatBecomesStandbyFromItsOwnLogCompletesAReturningPost() {
    FakeCluster radios = FakeCluster.startWithCounts(0, 3);
    FakeShard moved = radios.getShardOf("dropped");
    radios.saveReport("dropped");
    radios.runFor(6_000);
    radios.isolatedIds.add(2);
    radios.saveDrop("dropped");
    radios.runFor(radios.getTombstoneRetentionMillis() + 1_000);
    radios.collectTombstones(moved);
    radios.runFor(7_000);
    // As the owner, post 1 follows a stream that omits these tombstones.
    radios.assignPair(moved.shard, 1, 0);
    radios.saveReports("brief", 20);
    IntStream.range(0, 20).forEach(index -> radios.saveDrop("brief" + index));
    radios.runFor(7_000);
    radios.assignPair(moved.shard, 0, 1);

    radios.restartPost(2, radios.getPost(2).createCheckpoint());
    radios.isolatedIds.clear();

    radios.runUntil(() -> radios.getPost(2).dissemination.isCaughtUp(), 3_000);
    assertThat(radios.getPost(2).getLiveTracks()).isEmpty();
  }

  @Test
  void sourceThatIsBehindDoesNotReviveACollectedTrack() {
    Replica replica = absent.createEmptyReplica();
    TrackState live = cluster.saveReport("dropped");
    replica.advancePosition(shard.shard, 10, live.version() + 1);

    replica.applyState(shard.shard, null, live, 1);
    replica.completeReplacement(shard.shard, Set.of("dropped"), 1, 0, 0);

    assertThat(replica.getShard(shard.shard).getStates()).isEmpty();
    assertThat(replica.getShard(shard.shard).getWatermark()).isEqualTo(10);
  }

  @Test
  void replacingSnapshotOfASourceThatIsBehindKeepsLaterTracks() {
    Replica replica = absent.createEmptyReplica();
    shard.sequenceUpdate("earlier", new Observation(0, 0, 0, 0, 0, 0), Attributes.NONE, true);
    TrackState later = cluster.saveReport("dropped");
    replica.applyState(shard.shard, null, later, shard.index);

    replica.completeReplacement(shard.shard, Set.of(), 1, 1, 1);

    assertThat(replica.getShard(shard.shard).getStates()).containsExactly(later);
  }

  @Test
  void earlierTombstoneOfTheSourceDoesNotKeepARecreatedTrack() {
    cluster.saveReport("dropped");
    TrackState earlierTombstone = cluster.saveDrop("dropped");
    TrackState recreated = cluster.saveReport("dropped");
    Replica replica = absent.createEmptyReplica();
    replica.applyState(shard.shard, null, recreated, 3);
    RecordApplier applier =
        new RecordApplier(cluster, new Counters(), cluster.settings, absent, replica);
    byte[] encodedStates =
        new TrackEncoder(Precision.STANDARD).encodeFrame(List.of(earlierTombstone));
    Frame.Progress progress =
        new Frame.Progress(
            List.of(new Frame.Position(shard.shard, 4, recreated.version() + 1, false, 0, 4)), 0);

    applier.setRequest(shard.shard, new RecordApplier.Request(1, false));
    applier.onBegin(new StreamMessage.Begin(1, List.of(shard.shard)));
    applier.onFrame(
        new FrameFormat(FakeCluster.SHARD_COUNT)
            .writeFrame(new Frame(progress, progress, Frame.NO_PREVIEW, encodedStates)),
        true);

    assertThat(replica.getShard(shard.shard).getStates())
        .singleElement()
        .matches(TrackState::dropped);
  }

  @Test
  void turnoverDuringAnOutageDoesNotGrowTheBacklogWithoutBound() {
    cluster.isolatedIds.add(absent.id);
    for (int index = 0; index < 5_000; index++) {
      cluster.saveReport("transient" + index);
      cluster.saveDrop("transient" + index);
    }
    cluster.runFor(cluster.getTombstoneRetentionMillis() + 1_000);
    cluster.shards.forEach(cluster::collectTombstones);
    cluster.saveReports("kept", 20);
    cluster.runFor(3_000);

    cluster.isolatedIds.clear();

    cluster.runUntilConverged(2_000);
    assertThat(absent.getCount("picture_states_received")).isLessThan(1_000);
  }
}
