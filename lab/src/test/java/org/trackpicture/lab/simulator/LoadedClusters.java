package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.history.Limits;

/** Starts and measures the clusters of the tests of the time bounds. */
final class LoadedClusters {
  /** The placement has settled this long after the start of the load. */
  private static final int WARMUP_MILLIS = 15_000;

  private LoadedClusters() {}

  /** Returns {@code fastCount} posts of {@code fastClass}, followed by the radios. */
  static List<LinkClass> createLinks(LinkClass fastClass, int fastCount, int radioCount) {
    List<LinkClass> links = new ArrayList<>(Collections.nCopies(fastCount, fastClass));
    links.addAll(Collections.nCopies(radioCount, LinkClass.RADIO));
    return links;
  }

  /** Returns a settled cluster in which each track reports every 3 s on average. */
  static LoadedCluster startCluster(List<LinkClass> links, int reportsPerSecond, long seed) {
    LoadedCluster loaded =
        new LoadedCluster(links, Precision.STANDARD, 3 * reportsPerSecond, reportsPerSecond, seed);
    loaded.runForMillis(WARMUP_MILLIS);
    return loaded;
  }

  static Machine getRelay(LoadedCluster loaded, Machine radio) {
    return loaded.cluster.getMachine(LoadedCluster.getStatus(radio).picture().relayId());
  }

  /** Asserts the 5 s for the seeds 1 to {@code seedCount}, and ends at the first failure. */
  static void assertStallsWithinLimit(int seedCount, LongUnaryOperator measureStallMillis) {
    assertWithinLimit("stall", Limits.TAKEOVER_MILLIS, seedCount, measureStallMillis);
  }

  /** Asserts the 2 s for the seeds 1 to {@code seedCount}, and ends at the first failure. */
  static void assertLagsWithinLimit(int seedCount, LongUnaryOperator measureLagMillis) {
    assertWithinLimit("lag", Limits.SHOWN_MILLIS, seedCount, measureLagMillis);
  }

  private static void assertWithinLimit(
      String name, long limitMillis, int seedCount, LongUnaryOperator measureMillis) {
    for (long seed = 1; seed <= seedCount; seed++) {

      assertThat(measureMillis.applyAsLong(seed))
          .as("%s in ms with seed %d", name, seed)
          .isLessThanOrEqualTo(limitMillis);
    }
  }

  /** Returns a cluster whose posts have not started. */
  static SimulatedCluster createWithFailureDomains(
      ClusterLayout layout, Function<RosterPost, String> domainSelector) {
    List<RosterPost> posts =
        layout.createRoster().posts().stream()
            .map(
                post ->
                    new RosterPost(
                        post.id(),
                        post.name(),
                        post.address(),
                        post.publicKey(),
                        post.linkKbps(),
                        true,
                        domainSelector.apply(post),
                        List.of(),
                        false))
            .toList();
    return new SimulatedCluster(
        layout, layout.createSettings(), new Roster(1, posts, List.of()), 1, null);
  }
}
