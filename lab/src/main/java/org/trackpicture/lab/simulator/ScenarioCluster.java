package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.cluster.LinkProfile;
import org.trackpicture.lab.scenario.FederationSettings;
import org.trackpicture.lab.scenario.Scenario;
import org.trackpicture.server.config.ClusterSpec;

/**
 * Builds the simulated posts of a scenario, with the roster and shard map that {@code init} gives.
 */
final class ScenarioCluster {
  private static final int POLL_INTERVAL_MILLIS = 5;
  private static final int CHECKPOINT_INTERVAL_MILLIS = 30_000;
  private static final int START_TIMEOUT_MILLIS = 180_000;

  private ScenarioCluster() {}

  /** Returns when every post is ready. Invariants that keep the whole history are off. */
  static SimulatedCluster startCluster(Scenario scenario) {
    return startCluster(scenario, null);
  }

  /** With a {@code federation}, the cluster becomes its next one. */
  static SimulatedCluster startCluster(
      Scenario scenario, @Nullable SimulatedFederation federation) {
    LabSpec lab = scenario.lab();
    List<LinkClass> links =
        lab.posts().stream()
            .map(LabPost::link)
            .map(link -> link == null ? LinkClass.LAN : new LinkClass(link))
            .toList();
    ClusterLayout layout =
        ClusterLayout.createProduction(
            links,
            (int) lab.posts().stream().filter(LabPost::voter).count(),
            POLL_INTERVAL_MILLIS,
            Integer.MAX_VALUE);
    ClusterSettings settings =
        new ClusterSettings(
            lab.precision(),
            new ShardMap(lab.getPostNames(), layout.shardsPerHome(), layout.poolShardCount()),
            lab.expiryMillis(),
            ClusterSpec.DEFAULT_MAX_TRACKS_PER_SHARD,
            lab.standbyCount());
    Roster roster =
        new Roster(
            1,
            IntStream.range(0, links.size())
                .mapToObj(postId -> createRosterPost(lab, postId, links.get(postId)))
                .toList(),
            List.of());
    SimulatedCluster cluster =
        federation == null
            ? new SimulatedCluster(layout, settings, roster, scenario.getSeed(), null)
            : federation.addCluster(
                FederationSettings.getClusterName(federation.clusters.size()),
                layout,
                settings,
                roster,
                scenario.getSeed(),
                null);
    for (Machine machine : cluster.getMachines()) {
      LinkProfile backupLink = lab.posts().get(machine.postId).backupLink();
      if (backupLink != null) machine.setBackupLinkClass(1, new LinkClass(backupLink));
    }
    cluster.pollsConcurrently = true;
    cluster.invariants.clear();
    cluster.invariants.addAll(List.of(new SingleDecision(), new MonotonicPicture()));
    cluster.getMachines().forEach(Machine::startProcess);
    requestCheckpoints(cluster);
    if (!cluster.scheduler.runUntil(
        () -> cluster.getMachines().stream().allMatch(ScenarioCluster::isReady),
        1000,
        START_TIMEOUT_MILLIS)) {
      throw new LabException(
          "the simulated posts are not ready after " + START_TIMEOUT_MILLIS + " ms");
    }
    return cluster;
  }

  private static void requestCheckpoints(SimulatedCluster cluster) {
    cluster.getMachines().forEach(machine -> machine.disk.requestCheckpoint());
    cluster.scheduler.scheduleAfterMillis(
        CHECKPOINT_INTERVAL_MILLIS, () -> requestCheckpoints(cluster));
  }

  static RosterPost createRosterPost(LabSpec lab, int postId, LinkClass link) {
    LabPost post = lab.posts().get(postId);
    return new RosterPost(
            postId,
            post.name(),
            post.name() + ":1",
            "key-" + post.name(),
            link.kbps,
            post.voter(),
            post.failureDomain(),
            post.preferredStandbys(),
            false)
        .withBearers("", post.createBackupBearers(post.name() + ":2"))
        .withSite(post.site());
  }

  private static boolean isReady(Machine machine) {
    PostStatus status = machine.getProcess().getPost().getStatus();
    return status.state() == PostStatus.State.CONNECTED
        && status.shards().stream().allMatch(shard -> shard.ownerAlive() && shard.standbyAlive())
        && status.picture().shards().stream().noneMatch(shard -> shard.withheld());
  }
}
