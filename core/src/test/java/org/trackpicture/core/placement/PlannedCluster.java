package org.trackpicture.core.placement;

import static org.trackpicture.core.placement.Plan.NO_POST;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.trackpicture.core.placement.Candidate.Health;

/** A mutable {@link ClusterState} that carries out its plans. */
final class PlannedCluster {
  static final int GEOSTATIONARY_MILLIS = 275;
  static final int LINE_OF_SIGHT_MILLIS = 30;

  final class Post {
    final int id = posts.size();
    Health health = Health.STABLE;
    int linkKbps = 10_000;
    int delayMillis;
    int lossPercent;
    String failureDomain = "domain" + id;
    Set<Integer> preferredIds = Set.of();
    int relayId = NO_POST;
    String site = "";
    boolean hasBackupBearer;

    boolean isRadio() {
      return linkKbps < 1_000;
    }
  }

  static final class Shard {
    int homeId = NO_POST;
    int ownerId = NO_POST;
    int standbyId = NO_POST;
    int secondStandbyId = NO_POST;
    int updatesPerSecond;

    List<Integer> getPair() {
      return List.of(ownerId, standbyId);
    }
  }

  final List<Post> posts = new ArrayList<>();
  final List<Shard> shards = new ArrayList<>();
  int standbyCount = 1;

  /** Posts 0 to 12 are geostationary, 13 to 17 have a line of sight, and 18 to 23 are radios. */
  static PlannedCluster createField(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    PlannedCluster cluster = new PlannedCluster();
    random.ints(13, 250, 301).forEach(cluster::addFastPost);
    random.ints(5, 15, 51).forEach(cluster::addFastPost);
    int busiestId = random.nextInt(18);
    for (int id = 0; id < 24; id++) {
      Post post = id < 18 ? cluster.posts.get(id) : cluster.addRadio();
      int rate =
          id < 18 ? (int) (1_000 / Math.pow(1 + Math.floorMod(7 * (id - busiestId), 18), 0.6)) : 66;
      cluster.addHomeShard(post, rate);
      cluster.addHomeShard(post, rate);
    }
    random.ints(36, 150, 230).forEach(cluster::addPoolShard);
    cluster.applyPlan();
    return cluster;
  }

  Post addFastPost(int delayMillis) {
    Post post = new Post();
    post.delayMillis = delayMillis;
    posts.add(post);
    return post;
  }

  List<Post> addFastPosts(int postCount, int delayMillis) {
    return IntStream.range(0, postCount).mapToObj(unused -> addFastPost(delayMillis)).toList();
  }

  Post addRadio() {
    Post post = addFastPost(80);
    post.linkKbps = 256;
    return post;
  }

  Shard addPoolShard(int updatesPerSecond) {
    Shard shard = new Shard();
    shard.updatesPerSecond = updatesPerSecond;
    shards.add(shard);
    return shard;
  }

  Shard addHomeShard(Post home, int updatesPerSecond) {
    Shard shard = addPoolShard(updatesPerSecond);
    shard.homeId = home.id;
    return shard;
  }

  /** Leaves each shard of {@code post} with its other member as the owner. */
  void losePost(Post post) {
    post.health = Health.UNAVAILABLE;
    for (Shard shard : getShardsOf(post)) {
      shard.ownerId = shard.ownerId == post.id ? shard.standbyId : shard.ownerId;
      shard.standbyId = NO_POST;
    }
  }

  List<Shard> getShardsOf(Post post) {
    return shards.stream().filter(shard -> shard.getPair().contains(post.id)).toList();
  }

  double getInterruptedShare(Post post) {
    return getShardsOf(post).stream().mapToDouble(shard -> shard.updatesPerSecond).sum()
        / shards.stream().mapToDouble(shard -> shard.updatesPerSecond).sum();
  }

  Plan computePlan() {
    return PlacementPolicy.computePlan(
        new ClusterState(
            posts.stream()
                .map(
                    post ->
                        new Candidate(
                            post.health,
                            post.isRadio(),
                            post.linkKbps,
                            post.delayMillis,
                            post.lossPercent,
                            post.failureDomain,
                            post.preferredIds,
                            post.relayId,
                            post.site,
                            post.hasBackupBearer))
                .toList(),
            shards.stream()
                .map(
                    shard ->
                        new ShardDemand(
                            shard.homeId,
                            shard.ownerId,
                            shard.standbyId,
                            shard.secondStandbyId,
                            shard.updatesPerSecond,
                            shard.ownerId != NO_POST && shard.standbyId == NO_POST))
                .toList(),
            2 * posts.stream().filter(Post::isRadio).count() > posts.size(),
            standbyCount,
            Set.of()));
  }

  /** Returns the number of groups and relays that changed. */
  int applyPlan() {
    Plan plan = computePlan();
    int moveCount = 0;
    for (int index = 0; index < shards.size(); index++) {
      Shard shard = shards.get(index);
      List<Integer> previousPair = shard.getPair();
      int previousSecondId = shard.secondStandbyId;
      shard.ownerId = plan.ownerIds().get(index);
      shard.standbyId = plan.standbyIds().get(index);
      shard.secondStandbyId = plan.secondStandbyIds().get(index);
      moveCount +=
          shard.getPair().equals(previousPair) && shard.secondStandbyId == previousSecondId ? 0 : 1;
    }
    for (Post post : posts) {
      int relayId =
          plan.relayRankings().getOrDefault(post.id, List.of()).stream()
              .findFirst()
              .orElse(NO_POST);
      moveCount += relayId == post.relayId ? 0 : 1;
      post.relayId = relayId;
    }
    return moveCount;
  }
}
