package org.trackpicture.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.placement.PlannedCluster.GEOSTATIONARY_MILLIS;
import static org.trackpicture.core.placement.PlannedCluster.LINE_OF_SIGHT_MILLIS;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.trackpicture.core.placement.Candidate.Health;
import org.trackpicture.core.placement.PlannedCluster.Post;
import org.trackpicture.core.placement.PlannedCluster.Shard;

class PlacementPolicyTest {
  private final PlannedCluster cluster = new PlannedCluster();

  private static Stream<PlannedCluster> createFieldClusters() {
    return LongStream.rangeClosed(1, 20).mapToObj(PlannedCluster::createField);
  }

  private static boolean hasLineOfSight(int postId) {
    return postId >= 13 && postId < 18;
  }

  @ParameterizedTest
  @MethodSource("createFieldClusters")
  void lowDelayPostsGetTheRolesUpToAThirdOfTheReportsEach(PlannedCluster field) {
    assertThat(field.shards)
        .allMatch(shard -> shard.getPair().stream().anyMatch(PlacementPolicyTest::hasLineOfSight))
        .allMatch(
            shard ->
                shard.homeId == Plan.NO_POST
                    ? hasLineOfSight(shard.ownerId)
                    : shard.ownerId == shard.homeId);
    assertThat(field.posts)
        .allMatch(post -> field.getInterruptedShare(post) <= 1.0 / 3)
        .filteredOn(Post::isRadio)
        .allMatch(radio -> hasLineOfSight(radio.relayId));
    assertThat(field.applyPlan()).isZero();
  }

  @ParameterizedTest
  @MethodSource("createFieldClusters")
  void scarceLowDelayPostsServeTheSlowestPairsAndTheRolesSettle(PlannedCluster field) {
    Post lost = field.posts.get(13);

    field.losePost(lost);
    field.applyPlan();
    // An owner that has just replaced its partner hands off only in the next plan.
    field.applyPlan();

    assertThat(field.shards)
        .allMatch(shard -> shard.getPair().stream().anyMatch(PlacementPolicyTest::hasLineOfSight));
    assertThat(field.posts).allMatch(post -> field.getInterruptedShare(post) <= 1.0 / 3);
    assertThat(field.applyPlan()).isZero();

    lost.health = Health.STABLE;
    field.applyPlan();

    assertThat(field.getInterruptedShare(lost)).isGreaterThan(0.15);
    assertThat(field.applyPlan()).isZero();
  }

  @Test
  void lostPostsShardsAreSpreadAndNoOtherRoleMoves() {
    List<Post> posts = addEvenBrigade();
    List<Shard> interruptedShards = cluster.getShardsOf(posts.get(0));

    cluster.losePost(posts.get(0));

    assertThat(cluster.applyPlan() + cluster.applyPlan()).isEqualTo(interruptedShards.size());
    assertThat(interruptedShards).map(shard -> shard.standbyId).doesNotHaveDuplicates();
  }

  @Test
  void smallChangesOfDelayAndRateMoveNothing() {
    addEvenBrigade().get(3).delayMillis -= 5;
    cluster.shards.get(0).updatesPerSecond *= 2;

    assertThat(cluster.applyPlan()).isZero();
  }

  @Test
  void addedPostGetsRolesOnceItIsStable() {
    addEvenBrigade();
    Post added = cluster.addFastPost(150);
    added.health = Health.UNSTABLE;
    assertThat(cluster.applyPlan()).isZero();

    added.health = Health.STABLE;
    cluster.applyPlan();

    assertThat(cluster.getInterruptedShare(added)).isGreaterThan(0.5 * 2 / 17);
  }

  @ParameterizedTest
  @EnumSource(names = {"IMPAIRED", "DRAINING"})
  void postThatCannotWorkLosesEveryRoleAndRegainsItsHomeShards(Health health) {
    Post post = addEvenBrigade().get(0);

    post.health = health;
    cluster.applyPlan();
    assertThat(cluster.getShardsOf(post)).isEmpty();

    post.health = Health.STABLE;
    cluster.applyPlan();
    assertThat(cluster.shards)
        .filteredOn(shard -> shard.homeId == post.id)
        .map(shard -> shard.ownerId)
        .containsExactly(post.id, post.id);
  }

  @Test
  void lossCountsAsDelay() {
    Shard shard = cluster.addHomeShard(cluster.addFastPost(GEOSTATIONARY_MILLIS), 100);
    cluster.addFastPost(LINE_OF_SIGHT_MILLIS).lossPercent = 20;
    Post lossless = cluster.addFastPost(150);

    cluster.applyPlan();

    assertThat(shard.standbyId).isEqualTo(lossless.id);
  }

  @Test
  void failureDomainOutranksPreferenceWhichOutranksDelay() {
    List<Post> posts = cluster.addFastPosts(3, GEOSTATIONARY_MILLIS);
    cluster.addFastPost(LINE_OF_SIGHT_MILLIS);
    Shard shard = cluster.addHomeShard(posts.get(0), 100);
    posts.get(0).preferredIds = Set.of(1, 2);
    posts.get(1).failureDomain = posts.get(0).failureDomain;

    cluster.applyPlan();

    assertThat(shard.standbyId).isEqualTo(2);
  }

  @Test
  void runningRadioIsNoStandbyWhileTheFastPostsCatchUp() {
    for (Post post : cluster.addFastPosts(4, GEOSTATIONARY_MILLIS)) {
      post.health = Health.CATCHING_UP;
      post.failureDomain = "satellite";
      cluster.addHomeShard(post, ShardDemand.UNKNOWN_RATE);
    }
    Post radio = cluster.addRadio();

    cluster.applyPlan();

    assertThat(cluster.getShardsOf(radio)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, 50, true", "4, 1000, false", "2, 50, false"})
  void pairIncludesARadioIfRadiosAreAQuorumAndTheRateFits(
      int radioCount, int updatesPerSecond, boolean expectsRadio) {
    cluster.addFastPosts(3, GEOSTATIONARY_MILLIS);
    IntStream.range(0, radioCount).forEach(unused -> cluster.addRadio());
    Shard shard = cluster.addPoolShard(updatesPerSecond);

    cluster.applyPlan();

    assertThat(cluster.posts.get(shard.ownerId).isRadio()).isFalse();
    assertThat(cluster.posts.get(shard.standbyId).isRadio()).isEqualTo(expectsRadio);
  }

  @Test
  void radiosGetDifferentRelaysWhichAreAlsoTheirStandbys() {
    addEvenBrigade();
    List<Post> radios = Stream.generate(cluster::addRadio).limit(8).toList();
    List<Shard> homeShards = radios.stream().map(radio -> cluster.addHomeShard(radio, 60)).toList();

    cluster.applyPlan();

    assertThat(radios)
        .map(radio -> radio.relayId)
        .doesNotHaveDuplicates()
        .isEqualTo(homeShards.stream().map(shard -> shard.standbyId).toList());
    assertThat(cluster.computePlan().relayRankings().get(radios.get(0).id))
        .hasSize(16)
        .startsWith(radios.get(0).relayId);
  }

  @Test
  void eachOfThePreferredRelaysGetsOneMirror() {
    List<Post> relays = addEvenBrigade().subList(8, 16);
    List<Post> radios = Stream.generate(cluster::addRadio).limit(8).toList();
    int[] relayIndexes = {0, 3, 4, 7, 6, 2, 5, 1};
    for (int index = 0; index < radios.size(); index++) {
      radios.get(index).preferredIds = Set.copyOf(relays.stream().map(post -> post.id).toList());
      radios.get(index).relayId = relays.get(relayIndexes[index]).id;
    }

    cluster.applyPlan();

    assertThat(radios)
        .map(radio -> cluster.computePlan().relayRankings().get(radio.id).get(1))
        .doesNotHaveDuplicates();
  }

  private List<Post> addEvenBrigade() {
    List<Post> posts = cluster.addFastPosts(16, 150);
    for (int index = 0; index < 32; index++) {
      cluster.addHomeShard(posts.get(index / 2), 300);
      cluster.addPoolShard(300);
    }
    cluster.applyPlan();
    return posts;
  }
}
