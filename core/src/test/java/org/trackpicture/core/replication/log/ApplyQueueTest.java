package org.trackpicture.core.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.replication.FakeCluster;
import org.trackpicture.core.replication.FakePost;
import org.trackpicture.core.track.ShardMap;

class ApplyQueueTest {
  @Test
  void backlogIsAppliedInTimeSlicesAndNotWhileMessagesAreReceived() {
    FakeCluster cluster =
        new FakeCluster(new ShardMap(List.of(), 0, 32), FakeCluster.createLinkRates(6, 0));
    cluster.shards.forEach(shard -> cluster.assignPair(shard.shard, 0, 1));
    FakePost follower = cluster.getPost(5);
    AtomicInteger parallelRoundCount = new AtomicInteger();
    follower
        .dissemination
        .getLogs()
        .setWorkers(
            tasks -> {
              parallelRoundCount.incrementAndGet();
              tasks.parallelStream().forEach(Runnable::run);
            });
    cluster.runFor(1_000);
    follower.onShown = () -> cluster.nowMillis += follower.shownById.size() % 100 == 0 ? 1 : 0;
    cluster.saveReports("track", 10_000);
    for (int step = 0; step < 50; step++) {
      cluster.nowMillis += 10;
      cluster.posts.forEach(post -> post.links.deliverMessages());
      cluster.posts.subList(0, follower.id).forEach(FakePost::runDueTasks);
    }
    assertThat(cluster.getPost(4).shownById).hasSize(10_000);
    assertThat(follower.shownById).isEmpty();

    follower.runDueTasks();

    assertThat(follower.shownById.size()).isBetween(1_500, 3_000);
    assertThat(parallelRoundCount).hasPositiveValue();
    cluster.stopLoadAndConverge(1_000);
  }
}
