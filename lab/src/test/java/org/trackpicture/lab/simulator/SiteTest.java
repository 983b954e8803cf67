package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** The posts with the lowest ids form a site, and five satellite posts without one a quorum. */
@Execution(ExecutionMode.CONCURRENT)
class SiteTest {
  private static final int OUTSIDE_POST_COUNT = 5;

  private ScriptedCluster script;
  private List<Machine> site;
  private Machine outsider;
  private List<Integer> homeShards;

  /** {@code siteLinks} has an S for each satellite post of the site, and an R for each radio. */
  private void startCluster(String siteLinks) {
    startCluster(siteLinks, OUTSIDE_POST_COUNT, 1);
  }

  private void startCluster(String siteLinks, int outsidePostCount, long seed) {
    List<LinkClass> linkClasses = new ArrayList<>();
    siteLinks
        .chars()
        .forEach(code -> linkClasses.add(code == 'R' ? LinkClass.RADIO : LinkClass.SATELLITE));
    linkClasses.addAll(Collections.nCopies(outsidePostCount, LinkClass.SATELLITE));
    script =
        new ScriptedCluster(
            ClusterLayout.of(linkClasses, ClusterLayout.DEFAULT_EXPIRY_MILLIS)
                .withSites(Collections.nCopies(siteLinks.length(), "north")),
            seed);
    site = List.copyOf(script.cluster.getMachines().subList(0, siteLinks.length()));
    outsider = script.cluster.getMachine(siteLinks.length());
    homeShards = site.stream().map(this::getHomeShard).toList();
    waitForSiteGroups();
  }

  @Test
  void bothSidesOfAPartitionTogetherStayWithinTheSmallestHeap() {
    startCluster("SS");
    script.cluster.invariants.removeIf(OverloadTest::needsHistory);
    outsider.getProcess().getPost().setMaxTrackCount(2_000);
    script.runForMillis(2_000);
    cutOffSite();
    script.runForMillis(8_000);

    long siteWeight = fillShard(site.get(0), homeShards.get(0));
    long quorumWeight = fillShard(outsider, ScriptedCluster.SHARD);

    assertThat(List.of(siteWeight, quorumWeight)).allMatch(weight -> weight >= 200);
    assertThat(siteWeight + quorumWeight).isLessThanOrEqualTo(2_000);
  }

  /** Returns the units of weight that 1,000 new tracks add before they are refused. */
  private long fillShard(Machine ingress, int shard) {
    Post post = ingress.getProcess().getPost();
    long freeCount = post.getStatus().freeTrackCount();
    for (int firstIndex = 1_000; firstIndex < 2_000; firstIndex += 10) {
      List<Request> reports = new ArrayList<>();
      for (int index = firstIndex; index < firstIndex + 10; index++) {
        reports.add(script.workload.createReport(script.workload.getTrackId(shard, index), 0));
      }
      post.submitRequests("client", 0, reports, results -> {});
      script.runForMillis(200);
    }
    script.runForMillis(2_000);
    return freeCount - post.getStatus().freeTrackCount();
  }

  @ParameterizedTest
  @CsvSource({"SSS, 600", "SS, 60", "SSSS, 60", "SSR, 60", "SRR, 60", "RRR, 60"})
  void cutOffSiteSavesItsHomeTracksWhichTheQuorumRefuses(String siteLinks, int outageSeconds) {
    startCluster(siteLinks);
    List<Grant> grants = getHomeGrants();
    cutOffSite();

    long endMillis = script.cluster.scheduler.getMillis() + 1000L * outageSeconds;
    while (script.cluster.scheduler.getMillis() < endMillis) {
      for (int shard : homeShards) {
        site.forEach(ingress -> assertSavedAndShown(ingress, shard, site));
        assertThat(submitReport(outsider, shard)).isInstanceOf(Result.Refused.class);
      }
      assertSavedAndShown(outsider, ScriptedCluster.SHARD, List.of(outsider));
      assertThat(submitReport(site.get(0), ScriptedCluster.SHARD))
          .isInstanceOf(Result.Refused.class);
      script.runForMillis(10_000);
    }

    assertThat(getHomeGrants()).isEqualTo(grants);
    for (Machine machine : site) {
      PostStatus status = ScriptedCluster.getStatus(machine);
      assertThat(status.state()).isEqualTo(PostStatus.State.CUT_OFF);
      assertThat(status.picture().shards().get(ScriptedCluster.SHARD).lagMillis())
          .isGreaterThan(1000L * outageSeconds);
      for (int shard : homeShards) {
        assertThat(status.shards().get(shard).ownerAlive()).isTrue();
        assertThat(status.picture().shards().get(shard).lagMillis())
            .as("lag of shard %d at %s", shard, machine)
            .isLessThan(2_000);
        assertThat(ScriptedCluster.getStatus(outsider).shards().get(shard).ownerAlive()).isFalse();
      }
    }
    script.healAndConverge();
    homeShards.forEach(shard -> assertSavedAndShown(outsider, shard, script.cluster.getMachines()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SS", "SR", "SSR", "SRR"})
  void siteThatOnlyReceivesKeepsSavingAndStatesThatItIsCutOff(String siteLinks) {
    startCluster(siteLinks);
    script.addCut((senderId, receiverId) -> senderId < site.size() && receiverId >= site.size());
    script.runForMillis(15_000);

    homeShards.forEach(shard -> assertSavedAndShown(site.get(0), shard, site));
    assertThat(site)
        .allMatch(
            machine -> ScriptedCluster.getStatus(machine).state() == PostStatus.State.CUT_OFF);
  }

  @ParameterizedTest
  @CsvSource({"SSS, 1, 10000", "SSS, 3, 10000", "SSS, 1, 0", "SSS, 3, 0", "SS, 2, 10000"})
  void cutOffSiteKeepsSavingOverItsBackupRadios(
      String siteLinks, int jammedCount, int delayMillis) {
    startCluster(siteLinks);
    site.forEach(
        machine ->
            script.cluster.executeAdminCommand(
                outsider, machine.addBackupBearer(LinkClass.RADIO, "")));
    script.runForMillis(15_000);
    script.isolateMachines(site.toArray(Machine[]::new));
    script.runForMillis(delayMillis);
    site.subList(0, jammedCount).forEach(machine -> machine.setJammed(true));
    script.runForMillis(8_000);

    homeShards.forEach(shard -> assertSavedAndShown(site.get(0), shard, site));
  }

  /** Most paths of each post fail, so each announces an impairment before it misses the quorum. */
  @ParameterizedTest
  @ValueSource(strings = {"SS", "SSS", "SR", "SSR", "SRR", "RRR"})
  void startOfAnOutageSealsNoGroupOfTheSite(String siteLinks) {
    startCluster(siteLinks, 11, 1);
    for (int round = 0; round < 4; round++) {
      script.runForMillis(137L * round);
      cutOffSite();
      homeShards.forEach(shard -> assertSavedAndShown(site.get(0), shard, site));
      script.healAndConverge();
      waitForSiteGroups();
    }
  }

  @Test
  void impairedOwnerOfAConnectedSiteIsStillReplaced() {
    startCluster("SSS");
    script.cluster.getMachines().stream()
        .skip(2)
        .forEach(other -> script.addCut(SimulatedNetwork.Cut.createBetween(0, other.postId)));

    script.runForMillis(5_000);
    assertSavedAndShown(outsider, homeShards.get(0), List.of(outsider));
    assertThat(getHomeGrants().get(0).owner().postId()).isNotZero();
  }

  @Test
  void memberLostInACutOffSiteStopsItsGroupsUntilTheQuorumReturns() {
    startCluster("SSS");
    cutOffSite();
    homeShards.forEach(shard -> assertSavedAndShown(site.get(1), shard, site));
    List<Grant> grants = getHomeGrants();

    site.get(0).crashProcess();
    script.runForMillis(30_000);
    for (int shard : homeShards) {
      assertThat(submitReport(site.get(1), shard))
          .isInstanceOfAny(Result.Refused.class, Result.Unknown.class);
    }
    assertThat(getHomeGrants()).isEqualTo(grants);

    script.healAndConverge(site.get(0));
    homeShards.forEach(shard -> assertSavedAndShown(outsider, shard, site.subList(1, 3)));
  }

  /** The two that remain see the same as after a crash of the third, so they cannot continue. */
  @Test
  void memberThatLeavesItsSiteForTheQuorumTakesItsGroupsAlong() {
    startCluster("SSS");
    script.isolateMachines(site.get(1), site.get(2));
    script.runForMillis(15_000);

    for (int shard : homeShards) {
      assertSavedAndShown(outsider, shard, List.of(site.get(0)));
      assertThat(submitReport(site.get(1), shard))
          .isInstanceOfAny(Result.Refused.class, Result.Unknown.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SS", "SSS", "SSSS"})
  void groupsStayInTheSiteWhileItHasTwoPostsAndReturnToIt(String siteLinks) {
    startCluster(siteLinks);

    site.get(0).crashProcess();
    script.runForMillis(5_000);
    homeShards.forEach(shard -> assertSavedAndShown(outsider, shard, List.of(outsider)));
    script.runForMillis(20_000);
    for (Grant grant : getHomeGrants()) {
      assertThat(grant.getMemberIds()).hasSize(site.size() == 3 ? 2 : 3);
      assertThat(isInsideSite(grant)).isEqualTo(site.size() > 2);
    }

    script.healAndConverge();
    waitForSiteGroups();
  }

  @Test
  void lossOfTheWholeSiteStopsOnlyItsHomeShards() {
    startCluster("SSS");
    homeShards.forEach(shard -> assertSavedAndShown(outsider, shard, site));
    List<Grant> grants = getHomeGrants();

    site.forEach(Machine::crashProcess);
    script.runForMillis(10_000);
    for (int shard = 0; shard < script.cluster.settings.getShardCount(); shard++) {
      assertThat(submitReport(outsider, shard))
          .isInstanceOf(homeShards.contains(shard) ? Result.Refused.class : Result.Saved.class);
    }
    assertThat(getHomeGrants()).isEqualTo(grants);

    script.healAndConverge();
    homeShards.forEach(shard -> assertSavedAndShown(outsider, shard, site));
  }

  private void waitForSiteGroups() {
    long fastCount =
        script.cluster.layout.linkClasses().subList(0, site.size()).stream()
            .filter(LinkClass.SATELLITE::equals)
            .count();
    long minMemberCount = fastCount > 2 ? 3 : 2;
    script.cluster.scheduler.runUntil(
        () -> site.stream().allMatch(home -> isAtHome(home, minMemberCount)), 100, 60_000);
    script.runForMillis(10_000);
    assertThat(getHomeGrants()).allMatch(this::isInsideSite);
    assertThat(site).allMatch(home -> isAtHome(home, minMemberCount));
    assertThat(isInsideSite(script.getGrant())).isFalse();
  }

  private boolean isAtHome(Machine home, long minMemberCount) {
    Grant grant = script.cluster.getGrant(getHomeShard(home));
    return isInsideSite(grant)
        && grant.owner().postId() == home.postId
        && grant.getMembers().size() >= minMemberCount;
  }

  private void cutOffSite() {
    script.isolateMachines(site.toArray(Machine[]::new));
    script.runForMillis(15_000);
  }

  private boolean isInsideSite(Grant grant) {
    return grant.getMemberIds().stream().allMatch(postId -> postId < site.size());
  }

  private int getHomeShard(Machine machine) {
    String name = ClusterLayout.getPostName(machine.postId);
    return IntStream.range(0, script.cluster.settings.getShardCount())
        .filter(shard -> script.cluster.settings.shardMap().isHomeShard(shard, name))
        .findFirst()
        .orElseThrow();
  }

  private List<Grant> getHomeGrants() {
    return homeShards.stream().map(script.cluster::getGrant).toList();
  }

  private Result submitReport(Machine ingress, int shard) {
    script.runForMillis(50);
    return script.awaitResult(
        script.workload.submitReport(ingress, script.workload.getTrackId(shard, 100)));
  }

  private void assertSavedAndShown(Machine ingress, int shard, List<Machine> viewers) {
    long deadlineMillis = script.cluster.scheduler.getMillis() + 2_000;
    Result result = submitReport(ingress, shard);
    assertThat(result).as("shard %d at %s", shard, ingress).isInstanceOf(Result.Saved.class);
    for (Machine viewer : viewers) {
      script.runUntil(
          viewer + " shows shard " + shard,
          () -> {
            TrackState track =
                viewer.getProcess().getPicture().get(script.workload.getTrackId(shard, 100));
            return track != null && track.version() >= ((Result.Saved) result).version();
          });
    }
    assertThat(script.cluster.scheduler.getMillis())
        .as("time at which shard %d is shown", shard)
        .isLessThan(deadlineMillis);
  }
}
