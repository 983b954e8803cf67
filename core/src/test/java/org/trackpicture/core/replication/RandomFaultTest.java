package org.trackpicture.core.replication;

import static org.trackpicture.core.replication.FakeCluster.SATELLITE_KBPS;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.TrackState;

class RandomFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("picture.seedCount", 4);
  private static final int FIRST_SEED = Integer.getInteger("picture.firstSeed", 0);
  private static final int POST_COUNT = 7;

  @Test
  void postsConvergeAfterRandomFaults() {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        runSeed(new Random(seed));
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed + " failed", failure);
      }
    }
  }

  private static void runSeed(Random random) {
    FakeCluster cluster =
        FakeCluster.startWithPair(
            SATELLITE_KBPS, SATELLITE_KBPS, SATELLITE_KBPS, SATELLITE_KBPS, SATELLITE_KBPS, 16, 16);
    List<List<byte[]>> oldDisks =
        new ArrayList<>(cluster.posts.stream().map(FakePost::createCheckpoint).toList());
    cluster.load = () -> saveRandomUpdate(cluster, random);
    for (int step = 0; step < 40; step++) {
      applyRandomFault(cluster, random, oldDisks);
      cluster.runFor(random.nextInt(10) == 0 ? 50_000 : random.nextInt(5_000));
      cluster.shards.forEach(cluster::collectTombstones);
    }
    cluster.isolatedIds.clear();
    cluster.cutPaths.clear();

    cluster.stopLoadAndConverge(60_000);
  }

  /** Updates a window of ids that moves with time, so that most dropped tracks stay dropped. */
  private static void saveRandomUpdate(FakeCluster cluster, Random random) {
    String trackId =
        "track"
            + (random.nextInt(50) == 0
                ? random.nextInt(400)
                : cluster.nowMillis / 1_000 + random.nextInt(60));
    TrackState saved = cluster.getShardOf(trackId).tracks.get(trackId);
    if (saved != null && !saved.dropped() && random.nextInt(3) == 0) {
      cluster.saveDrop(trackId);
    } else {
      cluster.saveReport(trackId);
    }
  }

  private static void applyRandomFault(
      FakeCluster cluster, Random random, List<List<byte[]>> oldDisks) {
    int postId = random.nextInt(POST_COUNT);
    int otherId = (postId + 1 + random.nextInt(POST_COUNT - 1)) % POST_COUNT;
    switch (random.nextInt(8)) {
      case 0 -> cluster.isolatedIds.add(postId);
      case 1 -> cluster.cutPaths.add(Set.of(postId, otherId));
      case 2 -> {
        cluster.isolatedIds.clear();
        cluster.cutPaths.clear();
      }
      case 3 -> oldDisks.set(postId, cluster.getPost(postId).createCheckpoint());
      case 4 -> {
        cluster.restartPost(postId, random.nextInt(4) == 0 ? List.of() : oldDisks.get(postId));
        cluster.shards.stream()
            .filter(shard -> shard.grant.standby().postId() == postId)
            .forEach(shard -> cluster.assignPair(shard.shard, postId, otherId));
      }
      case 5 ->
          cluster.getPost(postId).linkKbps =
              cluster.getPost(postId).linkKbps == 16 ? SATELLITE_KBPS : 16;
      default -> cluster.assignPair(random.nextInt(FakeCluster.SHARD_COUNT), postId, otherId);
    }
  }
}
