package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.LinkLayer;
import org.trackpicture.core.link.LinkListener;
import org.trackpicture.core.link.LossRecovery;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.PictureListener;
import org.trackpicture.core.track.TrackState;

/**
 * One of the two posts of {@link StreamLagBenchmark}: real dissemination and links, fixed
 * ownership.
 */
final class BenchmarkReplica implements Clock, ClusterView, LinkListener, PictureListener {
  final Counters counters = new Counters();
  final LinkLayer links;
  final Dissemination dissemination;
  private final int postId;
  private final Scheduler scheduler;
  private final ModelledCluster cluster;
  private final Consumer<TrackState> onShown;

  BenchmarkReplica(
      int postId,
      Scheduler scheduler,
      ModelledCluster cluster,
      Network network,
      Consumer<TrackState> onShown) {
    this.postId = postId;
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.onShown = onShown;
    SplittableRandom random = new SplittableRandom(postId);
    links =
        new LinkLayer(
            this,
            random,
            network,
            counters,
            cluster.roster,
            postId,
            getLinkKbps(postId),
            this,
            LossRecovery.AUTOMATIC);
    dissemination =
        new Dissemination(
            this,
            Background.INLINE,
            random,
            counters,
            cluster.settings,
            this,
            links,
            this,
            request -> {},
            List.of());
  }

  void runDueTasks() {
    dissemination.runDueTasks();
    links.runDueTasks();
  }

  @Override
  public long getMonotonicMillis() {
    return scheduler.getMillis() + 1;
  }

  @Override
  public long getWallMillis() {
    return scheduler.getTrueWallMillis();
  }

  @Override
  public void onMessage(int peerId, Channel channel, byte[] message) {
    if (channel == Channel.PICTURE) {
      dissemination.onMessage(peerId, message);
    }
  }

  @Override
  public void onSessionReset(int peerId) {
    dissemination.onSessionReset(peerId);
  }

  @Override
  public void onTrack(TrackState track) {
    onShown.accept(track);
  }

  @Override
  public void onStoredPicture(List<TrackState> tracks) {}

  @Override
  public int getLocalPostId() {
    return postId;
  }

  @Override
  public Roster getRoster() {
    return cluster.roster;
  }

  @Override
  public Grant getGrant(int shard) {
    return cluster.getGrant(shard);
  }

  @Override
  public boolean isGrantCurrent(int shard) {
    return true;
  }

  @Override
  public long getConfirmedUntilMillis(int shard) {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isReachable(int peerId) {
    return true;
  }

  @Override
  public boolean isSuspectedBy(int postId, int observerId) {
    return false;
  }

  @Override
  public boolean isAlive(Incarnation incarnation) {
    return true;
  }

  @Override
  public boolean isEligible(int peerId) {
    return true;
  }

  @Override
  public int getLinkKbps(int peerId) {
    return cluster.roster.getPost(peerId).linkKbps();
  }

  @Override
  public int getLinkDelayMillis(int peerId) {
    return cluster.getLink(peerId).delayMillis();
  }

  @Override
  public boolean isRadio(int peerId) {
    return getLinkKbps(peerId) == LinkClass.RADIO.kbps;
  }

  @Override
  public int getRelayId(int peerId) {
    return isRadio(peerId) ? cluster.relayId : -1;
  }

  @Override
  public List<Integer> getRelayRanking() {
    return List.of(cluster.relayId);
  }

  @Override
  public boolean hasQuorumContact() {
    return true;
  }

  @Override
  public long getClusterTimeMillis() {
    return getWallMillis();
  }
}
