package org.trackpicture.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.placement.PlannedCluster.Post;
import org.trackpicture.core.placement.PlannedCluster.Shard;

class SecondStandbyTest {
  private static List<Integer> getGroup(Shard shard) {
    return List.of(shard.ownerId, shard.standbyId, shard.secondStandbyId);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void fieldGetsFastSecondStandbysThatThenStay(long seed) {
    PlannedCluster cluster = PlannedCluster.createField(seed);
    cluster.standbyCount = 2;
    cluster.applyPlan();
    cluster.applyPlan();

    assertThat(cluster.applyPlan()).isZero();
    for (Shard shard : cluster.shards) {
      assertThat(getGroup(shard)).doesNotHaveDuplicates().doesNotContain(Plan.NO_POST);
      assertThat(cluster.posts.get(shard.secondStandbyId).isRadio()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nearPostsShareTheGroupsEvenly(long seed) {
    PlannedCluster cluster = PlannedCluster.createField(seed);
    cluster.standbyCount = 2;
    cluster.applyPlan();

    double totalRate = cluster.shards.stream().mapToDouble(shard -> shard.updatesPerSecond).sum();
    for (Post post : cluster.posts.subList(13, 18)) {
      double rate =
          cluster.shards.stream()
              .filter(shard -> getGroup(shard).contains(post.id))
              .mapToDouble(shard -> shard.updatesPerSecond)
              .sum();
      assertThat(rate / totalRate).isBetween(0.4, 0.6);
    }
  }

  @Test
  void survivingStandbyKeepsItsRoleAfterALoss() {
    PlannedCluster cluster = PlannedCluster.createField(1);
    cluster.standbyCount = 2;
    cluster.applyPlan();
    cluster.posts.get(13).health = Candidate.Health.UNAVAILABLE;
    List<Shard> interrupted =
        cluster.shards.stream().filter(shard -> shard.secondStandbyId == 13).toList();
    interrupted.forEach(shard -> shard.secondStandbyId = Plan.NO_POST);
    List<Integer> survivorIds = interrupted.stream().map(shard -> shard.standbyId).toList();

    cluster.applyPlan();

    assertThat(interrupted).isNotEmpty().map(shard -> shard.standbyId).isEqualTo(survivorIds);
  }

  @Test
  void groupSpansThreeFailureDomains() {
    PlannedCluster cluster = new PlannedCluster();
    cluster.standbyCount = 2;
    for (Post post : cluster.addFastPosts(9, 150)) {
      post.failureDomain = "vehicle" + post.id / 3;
      cluster.addHomeShard(post, 100);
      cluster.addPoolShard(100);
    }
    cluster.applyPlan();

    for (Shard shard : cluster.shards) {
      assertThat(getGroup(shard))
          .map(postId -> cluster.posts.get(postId).failureDomain)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void shardThatIsTooBusyForARadioAsItsFirstStandbyKeepsOneIfRadiosAreAQuorum() {
    PlannedCluster cluster = new PlannedCluster();
    cluster.standbyCount = 2;
    cluster.addFastPosts(5, 300);
    IntStream.range(0, 19).forEach(unused -> cluster.addRadio());
    Shard busy = cluster.addPoolShard(300);

    cluster.applyPlan();

    assertThat(getGroup(busy))
        .map(postId -> cluster.posts.get(postId).isRadio())
        .as("radios in the group")
        .containsExactly(false, false, true);
  }

  @Test
  void fastPostsShareThePoolEvenlyIfTheirRadiosAreAQuorum() {
    PlannedCluster cluster = new PlannedCluster();
    cluster.standbyCount = 2;
    cluster.addFastPosts(1, 250);
    cluster.addFastPosts(3, 300);
    IntStream.range(0, 16).forEach(unused -> cluster.addRadio());
    IntStream.range(0, 16).forEach(unused -> cluster.addPoolShard(30));

    cluster.applyPlan();

    assertThat(cluster.shards).filteredOn(shard -> shard.ownerId == 0).hasSizeBetween(4, 5);
  }

  @Test
  void radioThatKnowsEveryRelayDoesNotGetAllRolesOfAQuorumOfRadios() {
    PlannedCluster cluster = new PlannedCluster();
    cluster.standbyCount = 2;
    List<Post> relays = cluster.addFastPosts(5, 300);
    List<Post> radios = IntStream.range(0, 19).mapToObj(unused -> cluster.addRadio()).toList();
    Post knownRadio = radios.get(9);
    for (Post relay : relays) {
      Shard shard = cluster.addHomeShard(relay, 10);
      shard.ownerId = relay.id;
      shard.standbyId = radios.get(2 + relay.id).id;
      shard.secondStandbyId = knownRadio.id;
    }
    radios.forEach(radio -> cluster.addHomeShard(radio, 10));

    cluster.applyPlan();

    assertThat(cluster.shards)
        .filteredOn(shard -> shard.secondStandbyId == knownRadio.id)
        .hasSizeLessThanOrEqualTo(relays.size());
  }

  @Test
  void radioIsNoSecondStandby() {
    PlannedCluster cluster = new PlannedCluster();
    cluster.standbyCount = 2;
    cluster.addFastPosts(2, 150);
    Shard pool = cluster.addPoolShard(100);
    Shard home = cluster.addHomeShard(cluster.addRadio(), 50);
    cluster.applyPlan();

    assertThat(getGroup(pool)).containsExactlyInAnyOrder(0, 1, Plan.NO_POST);
    assertThat(getGroup(home)).containsExactlyInAnyOrder(0, 1, 2);
  }
}
