package org.trackpicture.core.post;

import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Announcement;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.PostContext;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.ingress.TrackLimitMonitor;
import org.trackpicture.core.ownership.Ownership;
import org.trackpicture.core.replication.Dissemination;

/** Tracks a post's state, passes it to the membership, and reports it to clients. */
final class StatusReporter {
  private final PostContext context;
  private final Membership membership;
  private final GrantTable grants;
  private final Dissemination dissemination;
  private final Ownership ownership;
  private final AnnouncementSource announcementSource;
  private int maxTrackCount = Integer.MAX_VALUE;
  private boolean draining;
  private boolean hasCaughtUp;
  private PostStatus.State state = PostStatus.State.RECOVERING;
  private long stateSinceMillis;

  StatusReporter(
      PostContext context,
      Membership membership,
      GrantTable grants,
      Dissemination dissemination,
      Ownership ownership) {
    this.context = context;
    this.membership = membership;
    this.grants = grants;
    this.dissemination = dissemination;
    this.ownership = ownership;
    announcementSource = new AnnouncementSource(context, membership, dissemination);
    stateSinceMillis = context.getNowMillis();
  }

  void setDraining(boolean draining) {
    this.draining = draining;
  }

  void setMaxTrackCount(int maxTrackCount) {
    this.maxTrackCount = maxTrackCount;
  }

  void refreshStatus() {
    hasCaughtUp |=
        context.local().isActive() && dissemination.isCaughtUp() && !ownership.delaysStart();
    membership.refreshMembers(
        announcementSource.createAnnouncement(hasCaughtUp, draining, maxTrackCount));
    membership.refreshFreeTrackCount(dissemination.getEntryCount());
    PostStatus.State newState =
        !hasCaughtUp
            ? PostStatus.State.RECOVERING
            : membership.hasQuorumContact() ? PostStatus.State.CONNECTED : PostStatus.State.CUT_OFF;
    if (newState != state) {
      state = newState;
      stateSinceMillis = context.getNowMillis();
    }
  }

  PostStatus getStatus(List<TrackLimitMonitor.ThrottledSource> throttledSources) {
    long clusterTimeMillis = membership.getClusterTimeMillis();
    Roster roster = context.getRoster();
    return new PostStatus(
        context.getPostId(),
        state,
        clusterTimeMillis - (context.getNowMillis() - stateSinceMillis),
        clusterTimeMillis,
        context.clock().getWallMillis() - clusterTimeMillis,
        context.recordLog().isStalled() || context.recordLog().isSlow(),
        roster,
        dissemination.getStatus(),
        IntStream.range(0, roster.posts().size())
            .filter(roster::isMember)
            .mapToObj(this::describePeer)
            .toList(),
        IntStream.range(0, context.settings().shardMap().getShardCount())
            .mapToObj(this::describeShard)
            .toList(),
        throttledSources,
        context.counters().getSnapshot());
  }

  private PostStatus.Peer describePeer(int postId) {
    Announcement announcement = membership.getAnnouncement(postId);
    return new PostStatus.Peer(
        postId,
        membership.isReachable(postId),
        announcement != null && announcement.ready(),
        membership.isDraining(postId),
        membership.isRadio(postId),
        membership.getLinkKbps(postId),
        membership.getRelayId(postId),
        postId == context.getPostId() ? 0 : context.links().getRoundTripMillis(postId),
        announcement == null ? 0 : announcement.lagMillis());
  }

  private PostStatus.Shard describeShard(int shard) {
    Grant grant = grants.getGrant(shard);
    return new PostStatus.Shard(
        grant != null && grant.isFence() ? null : grant,
        grants.getLearnedAtMillis(shard),
        grant != null && membership.isAlive(grant.owner()),
        grant != null && membership.isAlive(grant.standby()),
        ownership.isStopped(shard));
  }
}
