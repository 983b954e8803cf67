package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.lab.cluster.LinkProfile;

/**
 * The fixed parameters of one simulated cluster.
 *
 * @param linkClasses one entry per initial post
 * @param voterCount the posts with the lowest ids vote
 * @param pollIntervalMillis the longest time between two polls of a process
 * @param sites the sites of the posts with the lowest ids; the others have none
 */
record ClusterLayout(
    List<LinkClass> linkClasses,
    int voterCount,
    int shardsPerHome,
    int poolShardCount,
    long expiryMillis,
    int pollIntervalMillis,
    int recordsPerCheckpoint,
    int standbyCount,
    List<String> sites) {
  static final long DEFAULT_EXPIRY_MILLIS = 1_800_000;

  ClusterLayout(
      List<LinkClass> linkClasses,
      int voterCount,
      int shardsPerHome,
      int poolShardCount,
      long expiryMillis,
      int pollIntervalMillis,
      int recordsPerCheckpoint) {
    this(
        linkClasses,
        voterCount,
        shardsPerHome,
        poolShardCount,
        expiryMillis,
        pollIntervalMillis,
        recordsPerCheckpoint,
        ClusterSettings.DEFAULT_STANDBY_COUNT,
        List.of());
  }

  ClusterLayout withStandbyCount(int newStandbyCount) {
    return new ClusterLayout(
        linkClasses,
        voterCount,
        shardsPerHome,
        poolShardCount,
        expiryMillis,
        pollIntervalMillis,
        recordsPerCheckpoint,
        newStandbyCount,
        sites);
  }

  ClusterLayout withSites(List<String> newSites) {
    return new ClusterLayout(
        linkClasses,
        voterCount,
        shardsPerHome,
        poolShardCount,
        expiryMillis,
        pollIntervalMillis,
        recordsPerCheckpoint,
        standbyCount,
        newSites);
  }

  /** Returns a layout in which every post votes and has one home shard. */
  static ClusterLayout of(List<LinkClass> linkClasses, long expiryMillis) {
    return new ClusterLayout(linkClasses, linkClasses.size(), 1, 1, expiryMillis, 10, 100);
  }

  /** Returns a layout with the shard counts that {@code init} chooses. */
  static ClusterLayout createProduction(
      List<LinkClass> linkClasses,
      int voterCount,
      int pollIntervalMillis,
      int recordsPerCheckpoint) {
    int fastCount =
        (int)
            linkClasses.stream()
                .filter(link -> link.kbps >= LinkProfile.MIN_SATELLITE_KBPS)
                .count();
    return new ClusterLayout(
        linkClasses,
        voterCount,
        2,
        Math.max(16, 2 * fastCount),
        DEFAULT_EXPIRY_MILLIS,
        pollIntervalMillis,
        recordsPerCheckpoint);
  }

  static ClusterLayout generateLayout(RandomGenerator random) {
    int postCount = new int[] {3, 3, 3, 4, 4, 4, 5, 5, 5, 5, 6, 7}[random.nextInt(12)];
    double radioProbability = new double[] {0, 0, 0.25, 0.25, 0.5, 1}[random.nextInt(6)];
    double lanProbability = new double[] {0, 0, 0.4, 1}[random.nextInt(4)];
    List<LinkClass> linkClasses = new ArrayList<>();
    for (int postId = 0; postId < postCount; postId++) {
      LinkClass fastClass =
          random.nextDouble() < lanProbability ? LinkClass.LAN : LinkClass.SATELLITE;
      linkClasses.add(random.nextDouble() < radioProbability ? LinkClass.RADIO : fastClass);
    }
    return generateLayout(
        linkClasses, random.nextInt(5) == 0 ? random.nextInt(3, postCount + 1) : postCount, random);
  }

  /**
   * Returns 9 or 11 voters with one or two radios. The fast voters exceed a quorum by three, so a
   * proposer omits the radios after one loss and needs them after two.
   */
  static ClusterLayout generateLargeLayout(RandomGenerator random) {
    int radioCount = random.nextInt(1, 3);
    LinkClass fastClass = random.nextInt(3) == 0 ? LinkClass.LAN : LinkClass.SATELLITE;
    List<LinkClass> linkClasses = new ArrayList<>(Collections.nCopies(7 + radioCount, fastClass));
    for (int count = 0; count < radioCount; count++) {
      linkClasses.add(random.nextInt(linkClasses.size() + 1), LinkClass.RADIO);
    }
    return generateLayout(linkClasses, linkClasses.size(), random);
  }

  private static ClusterLayout generateLayout(
      List<LinkClass> linkClasses, int voterCount, RandomGenerator random) {
    return new ClusterLayout(
        linkClasses,
        voterCount,
        1,
        random.nextInt(1, 3),
        random.nextInt(4) == 0 ? random.nextLong(6_000, 12_000) : DEFAULT_EXPIRY_MILLIS,
        random.nextInt(20, 51),
        random.nextInt(20, 400),
        random.nextInt(4) == 0 ? 1 : 2,
        List.of());
  }

  static String getPostName(int postId) {
    return "p" + postId;
  }

  static RosterPost createRosterPost(int postId, LinkClass linkClass, boolean isVoter) {
    String name = getPostName(postId);
    return new RosterPost(
        postId, name, name + ":1", "key-" + name, linkClass.kbps, isVoter, name, List.of(), false);
  }

  Roster createRoster() {
    return new Roster(
        1,
        IntStream.range(0, linkClasses.size())
            .mapToObj(
                postId ->
                    createRosterPost(postId, linkClasses.get(postId), postId < voterCount)
                        .withSite(postId < sites.size() ? sites.get(postId) : ""))
            .toList(),
        List.of());
  }

  ClusterSettings createSettings() {
    List<String> homeNames =
        IntStream.range(0, linkClasses.size()).mapToObj(ClusterLayout::getPostName).toList();
    return new ClusterSettings(
        Precision.FINE,
        new ShardMap(homeNames, shardsPerHome, poolShardCount),
        expiryMillis,
        100_000,
        standbyCount);
  }
}
