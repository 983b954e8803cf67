package org.trackpicture.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.placement.Candidate.Health;
import org.trackpicture.core.placement.PlannedCluster.Post;
import org.trackpicture.core.placement.PlannedCluster.Shard;

/** The placement rules for sites and backup bearers. */
class SitePlacementTest {
  private static List<Post> getMembers(PlannedCluster cluster, Shard shard) {
    return Stream.of(shard.ownerId, shard.standbyId, shard.secondStandbyId)
        .filter(postId -> postId != Plan.NO_POST)
        .map(cluster.posts::get)
        .toList();
  }

  private static void applyUntilStable(PlannedCluster cluster) {
    for (int round = 0; round < 3; round++) {
      cluster.applyPlan();
    }
    assertThat(cluster.applyPlan()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void homeGroupsAreInsideTheirSitesAndPoolGroupsSpanSites(int standbyCount) {
    PlannedCluster cluster = PlannedCluster.createField(1);
    cluster.standbyCount = standbyCount;
    cluster.posts.forEach(post -> post.site = "site" + post.id % 6);
    applyUntilStable(cluster);

    for (Shard shard : cluster.shards) {
      List<Post> members = getMembers(cluster, shard);
      assertThat(members).hasSize(1 + standbyCount);
      assertThat(members.stream().map(post -> post.site).distinct().count() == 1)
          .isEqualTo(shard.homeId != Plan.NO_POST);
    }
    for (Post radio : cluster.posts.subList(18, 24)) {
      assertThat(cluster.posts.get(radio.relayId).site).isEqualTo(radio.site);
    }
  }

  @Test
  void poolGroupLeavesTheSiteOfTheNearestPosts() {
    PlannedCluster cluster = new PlannedCluster();
    cluster.standbyCount = 2;
    cluster
        .addFastPosts(4, PlannedCluster.LINE_OF_SIGHT_MILLIS)
        .forEach(post -> post.site = "north");
    Post distant = cluster.addFastPost(PlannedCluster.GEOSTATIONARY_MILLIS);
    Shard pool = cluster.addPoolShard(100);
    applyUntilStable(cluster);

    assertThat(getMembers(cluster, pool)).contains(distant);
  }

  @Test
  void lastPostOfASiteDoesNotWaitForOneThatCatchesUp() {
    PlannedCluster cluster = new PlannedCluster();
    cluster.standbyCount = 2;
    List<Post> posts = cluster.addFastPosts(4, 150);
    posts.subList(0, 2).forEach(post -> post.site = "north");
    posts.get(1).health = Health.CATCHING_UP;
    Shard home = cluster.addHomeShard(posts.get(0), 100);
    applyUntilStable(cluster);
    assertThat(getMembers(cluster, home)).map(post -> post.id).containsExactly(0, 2, 3);

    posts.get(1).health = Health.STABLE;
    applyUntilStable(cluster);
    assertThat(getMembers(cluster, home)).map(post -> post.id).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachGroupHasAPostWithABackupBearer(int standbyCount) {
    PlannedCluster cluster = PlannedCluster.createField(1);
    cluster.standbyCount = standbyCount;
    cluster.posts.subList(0, 8).forEach(post -> post.hasBackupBearer = true);
    applyUntilStable(cluster);

    for (Shard shard : cluster.shards) {
      assertThat(getMembers(cluster, shard))
          .anyMatch(post -> post.hasBackupBearer || post.isRadio());
    }
  }
}
