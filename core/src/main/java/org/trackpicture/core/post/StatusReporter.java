package org.trackpicture.core.post;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Announcement;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.federation.FederateStatus;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ingress.TrackLimitMonitor;
import org.trackpicture.core.link.BearerStatus;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.merge.MergeIndex;
import org.trackpicture.core.ownership.Ownership;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.PictureStatus;

/** Tracks a post's state, passes it to the membership, and reports it to clients. */
final class StatusReporter {
  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final RecordLog recordLog;
  private final LocalPost localPost;
  private final Membership membership;
  private final GrantTable grants;
  private final Dissemination dissemination;
  private final Ownership ownership;
  private final MergeIndex mergeIndex;
  private final AnnouncementSource announcementSource;
  private final StatusHistory history;
  private final DiskRecoveryMonitor diskRecoveryMonitor;
  private int maxTrackCount = Integer.MAX_VALUE;
  private boolean draining;
  private boolean hasCaughtUp;
  private PostStatus.State state = PostStatus.State.RECOVERING;
  private long stateSinceMillis;

  StatusReporter(
      Clock clock,
      Counters counters,
      ClusterSettings settings,
      Links links,
      RecordLog recordLog,
      LocalPost localPost,
      Membership membership,
      GrantTable grants,
      Dissemination dissemination,
      Ownership ownership,
      MergeIndex mergeIndex) {
    this.clock = clock;
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.recordLog = recordLog;
    this.localPost = localPost;
    this.membership = membership;
    this.grants = grants;
    this.dissemination = dissemination;
    this.ownership = ownership;
    this.mergeIndex = mergeIndex;
    diskRecoveryMonitor = new DiskRecoveryMonitor(clock, settings.expiryMillis());
    history = new StatusHistory(grants, settings.getShardCount());
    announcementSource =
        new AnnouncementSource(clock, links, recordLog, localPost, membership, dissemination);
    stateSinceMillis = clock.getMonotonicMillis();
  }

  void setDraining(boolean draining) {
    this.draining = draining;
  }

  void setMaxTrackCount(int maxTrackCount) {
    this.maxTrackCount = maxTrackCount;
  }

  /** Precedes the update of the grant table. */
  void onGrant(Grant grant) {
    Grant previous = grants.getGrant(grant.shard());
    if (previous == null || previous.generation() == grant.generation()) {
      return;
    }
    PictureStatus.Shard replica = dissemination.getStatus().shards().get(grant.shard());
    diskRecoveryMonitor.onGrant(
        previous,
        grant,
        hasCaughtUp && !replica.withheld()
            ? membership.getClusterTimeMillis() - replica.lagMillis()
            : dissemination.getStoredPicture().getRestoredCoverage().asOfMillis());
  }

  void refreshStatus() {
    hasCaughtUp |=
        localPost.hasMergedState() && dissemination.isCaughtUp() && !ownership.delaysStart();
    membership.getSelfAssessment().refreshAssessment(clock.getMonotonicMillis());
    membership.refreshMembers(
        announcementSource.createAnnouncement(
            hasCaughtUp, draining, maxTrackCount, ownership.getOwnedHiddenWeight()));
    membership.refreshFreeTrackCount(dissemination.getShardLoads());
    PostStatus.State newState =
        !hasCaughtUp
            ? PostStatus.State.RECOVERING
            : isConnected() ? PostStatus.State.CONNECTED : PostStatus.State.CUT_OFF;
    if (newState != state) {
      state = newState;
      stateSinceMillis = clock.getMonotonicMillis();
    }
    recordHistory();
  }

  /** The beacons of a cluster that has just lost a post are current again after its takeover. */
  private boolean isConnected() {
    if (state == PostStatus.State.CONNECTED && links.isFailingOver()) {
      return true;
    }
    return membership.hasQuorumContact()
        && (membership.getReachability().hasUpdatePath()
            || dissemination.getStatus().lagMillis() <= TimeBase.TAKEOVER_BOUND_MILLIS);
  }

  private void recordHistory() {
    long nowMillis = clock.getMonotonicMillis();
    long clusterTimeMillis = membership.getClusterTimeMillis();
    for (int peerId : localPost.getPeerIds()) {
      history.recordReachability(
          peerId,
          membership.isReachable(peerId),
          nowMillis - links.getLastHeardMillis(peerId),
          clusterTimeMillis);
    }
    // A recovering post learns old grants, whose times it does not know.
    if (hasCaughtUp) {
      history.recordOwners();
    }
  }

  /** A recovering post serves the picture from its disk, however far its replica has advanced. */
  private PictureStatus describePicture(long clusterTimeMillis) {
    PictureStatus replica = dissemination.getStatus();
    long storedAsOfMillis = dissemination.getStoredPicture().getRestoredCoverage().asOfMillis();
    if (state != PostStatus.State.RECOVERING) {
      return replica;
    }
    long lagMillis =
        Math.max(
            clock.getMonotonicMillis() - stateSinceMillis,
            storedAsOfMillis == 0 ? 0 : clusterTimeMillis - storedAsOfMillis);
    return replica.withLags(lagMillis, lagMillis, replica.watchedFilters());
  }

  PostStatus getStatus(
      List<Integer> conflictingPeerIds,
      HistoryStatus historyStatus,
      List<TrackLimitMonitor.ThrottledSource> throttledSources,
      List<FederateStatus> federates) {
    long clusterTimeMillis = membership.getClusterTimeMillis();
    Roster roster = localPost.getRoster();
    return new PostStatus(
        localPost.getPostId(),
        state,
        clusterTimeMillis - (clock.getMonotonicMillis() - stateSinceMillis),
        clusterTimeMillis,
        clock.getWallMillis() - clusterTimeMillis,
        recordLog.isStalled() || recordLog.isSlow(),
        dissemination.getStoredPicture().getRestoredCoverage().coversShownPicture(),
        roster,
        describePicture(clusterTimeMillis)
            .addLag(membership.getSuspendedMillis() + mergeIndex.getHeldMillis()),
        roster.selectMembers(postId -> true).stream().mapToObj(this::describePeer).toList(),
        IntStream.range(0, settings.getShardCount()).mapToObj(this::describeShard).toList(),
        conflictingPeerIds,
        historyStatus,
        diskRecoveryMonitor.findRecovery(),
        throttledSources,
        federates,
        membership.getFreeTrackCount(),
        counters.getSnapshot());
  }

  private PostStatus.Peer describePeer(int postId) {
    Announcement announcement = membership.getAnnouncement(postId);
    return new PostStatus.Peer(
        postId,
        membership.isReachable(postId),
        announcement != null && announcement.ready(),
        membership.isDraining(postId),
        announcement != null && announcement.storageStalled(),
        membership.isRadio(postId),
        membership.getLinkKbps(postId),
        membership.getRelayId(postId),
        postId == localPost.getPostId() ? 0 : links.getRoundTripMillis(postId),
        announcement == null ? 0 : announcement.lagMillis(),
        history.getLostAtMillis(postId),
        describeBearers(postId, announcement));
  }

  private PostStatus.BearerUse describeBearers(int postId, @Nullable Announcement announcement) {
    if (postId == localPost.getPostId()) {
      BearerStatus status = links.getBearerStatus();
      return new PostStatus.BearerUse(status.current(), null, status.heardBearers());
    }
    return new PostStatus.BearerUse(
        announcement == null ? 0 : announcement.bearer(), links.getBearerPair(postId), List.of());
  }

  private PostStatus.Shard describeShard(int shard) {
    Grant grant = grants.getGrant(shard);
    return new PostStatus.Shard(
        grant != null && grant.isFence() ? null : grant,
        grants.getLearnedAtMillis(shard),
        grant != null && membership.isAlive(grant.owner()),
        grant != null && grant.standbys().stream().anyMatch(membership::isAlive),
        ownership.isStopped(shard),
        history.findOwnerChange(shard));
  }
}
