package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathQuality;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.track.TrackWeight;

/** Combines announcements, reachability, cluster time and grants into the post's view. */
public final class Membership implements ClusterView {
  private final Clock clock;
  private final Links links;
  private final LocalPost localPost;
  private final GrantTable grants;
  private final Announcements announcements;
  private final Reachability reachability;
  private final SelfAssessment selfAssessment;
  private final AccessLinkMeter accessLinkMeter;
  private final ShardRates shardRates;
  private final PlacementPlanner planner;
  private final ClusterClock clusterClock;
  private final MassTakeover massTakeover;
  private final CapacityShares capacityShares;
  private final Stability stability = new Stability();
  private final Map<Integer, Long> fastAtMillisByPost = new HashMap<>();
  private int trackCapacity = Integer.MAX_VALUE;
  private int freeTrackCount = Integer.MAX_VALUE;
  private int admissibleTrackCount = Integer.MAX_VALUE;

  public Membership(
      Clock clock,
      ClusterSettings settings,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      GrantTable grants) {
    this.clock = clock;
    this.links = links;
    this.localPost = localPost;
    this.grants = grants;
    announcements = new Announcements(clock, links, messenger, localPost);
    reachability = new Reachability(clock, links, messenger, localPost, announcements);
    selfAssessment = new SelfAssessment(links, localPost, announcements, reachability);
    accessLinkMeter = new AccessLinkMeter(links, announcements);
    shardRates = new ShardRates(settings, localPost, grants);
    planner =
        new PlacementPlanner(clock, settings, links, localPost, this, announcements, shardRates);
    massTakeover = new MassTakeover(this, settings.getShardCount());
    capacityShares = new CapacityShares(settings.getShardCount(), clock.getMonotonicMillis());
    clusterClock = new ClusterClock(clock, links, localPost, settings);
    messenger.setCompressedPeers(this::takesCompression);
  }

  /** A post that returns with an earlier build must still be able to read the roster. */
  private boolean takesCompression(int peerId) {
    Announcement announcement = getAnnouncement(peerId);
    return getRoster().clusterVersion() >= ClusterVersions.V8
        && announcement != null
        && announcement.newestClusterVersion() >= ClusterVersions.V8
        && hasRadioEnd(peerId);
  }

  /**
   * Returns the second standbys of this radio that a fast first standby monitors too. Their
   * heartbeats would take 4% of its downlink.
   */
  private BitSet selectLazyPeers(int relayId) {
    if (!isHealthyFastPeer(relayId)) {
      return new BitSet();
    }
    BitSet peerIds =
        grants.findMonitoredStandbyIds(localPost.getIncarnation(), this::isHealthyFastPeer);
    peerIds.clear(relayId);
    return peerIds;
  }

  private boolean isHealthyFastPeer(int peerId) {
    return reachability.isRelayHeard(peerId)
        && links.getPathQuality(peerId) == PathQuality.GOOD
        && isEligible(peerId)
        && !isRadio(peerId);
  }

  /** Publishes {@code own} and recomputes the view. */
  public void refreshMembers(Announcement own) {
    announcements.publishAnnouncement(own, peerId -> isReachable(peerId) || links.isHeard(peerId));
    Incarnation local = localPost.getIncarnation();
    reachability.refreshReachability(own.relayId(), grants.findSecondStandbyId(local));
    reachability.setLazyPeers(selectLazyPeers(own.relayId()));
    announcements.gossip.sendEntries(
        peerId -> reachability.getForwardedPostIds(peerId, own.measurements().impaired()));
    clusterClock.refreshOffset(isRadio(getLocalPostId()), hasQuorumContact());
    long nowMillis = clock.getMonotonicMillis();
    accessLinkMeter.refreshEstimates(selfAssessment.getReferenceIds(), nowMillis);
    if (!hasQuorumContact()) {
      stability.recordQuorumLoss(nowMillis);
    }
    for (int postId = 0; postId < getRoster().posts().size(); postId++) {
      stability.recordEligibility(postId, isEligible(postId), nowMillis);
      if (getAnnouncement(postId) != null && !isRadio(postId)) {
        fastAtMillisByPost.put(postId, nowMillis);
      }
    }
    planner.refreshPlan();
    massTakeover.refreshPosts(nowMillis);
  }

  /**
   * Every post holds every track, and can become a member of every shard. The smallest announced
   * capacity therefore limits the picture and all hidden facts together.
   */
  public void refreshFreeTrackCount(List<CapacityShares.ShardLoad> loads) {
    BitSet ownerIds = new BitSet();
    BitSet cutOffShards = new BitSet();
    boolean hasQuorumContact = hasQuorumContact();
    long heldWeight = 0;
    for (int shard = 0; shard < loads.size(); shard++) {
      heldWeight += loads.get(shard).weight();
      Grant grant = getGrant(shard);
      if (grant != null) {
        ownerIds.set(grant.owner().postId());
        cutOffShards.set(shard, !hasQuorumContact || !isReachable(grant.owner().postId()));
      }
    }
    int maxTrackCount = Integer.MAX_VALUE;
    for (RosterPost post : getRoster().posts()) {
      Announcement announcement = getAnnouncement(post.id());
      if (announcement != null && !post.retired()) {
        maxTrackCount = Math.min(maxTrackCount, announcement.maxTrackCount());
        // The successors of a lost owner announce its facts.
        heldWeight +=
            ownerIds.get(post.id())
                ? (long) announcement.hiddenWeight() * TrackWeight.BYTES_PER_UNIT
                : 0;
      }
    }
    trackCapacity = maxTrackCount;
    long capacity = (long) maxTrackCount * TrackWeight.BYTES_PER_UNIT;
    freeTrackCount = TrackWeight.toUnits(capacity - heldWeight);
    admissibleTrackCount =
        TrackWeight.toUnits(
            capacityShares.refreshShares(
                capacity,
                capacity - heldWeight,
                loads,
                cutOffShards::get,
                clock.getMonotonicMillis()));
  }

  /** Returns {@link #getFreeTrackCount}, or less in a partition; see {@link CapacityShares}. */
  public int getAdmissibleTrackCount() {
    return admissibleTrackCount;
  }

  /** Returns the smallest announced capacity. */
  public int getTrackCapacity() {
    return trackCapacity;
  }

  /** Takes {@code storedMillis} as a lower bound of cluster time, until other clocks are heard. */
  public void restoreClusterTime(long storedMillis) {
    clusterClock.restoreTime(storedMillis);
  }

  /** Returns the length of a suspension that cluster time can still lack, or 0. */
  public long getSuspendedMillis() {
    return clusterClock.getSuspendedMillis();
  }

  public int getFreeTrackCount() {
    return freeTrackCount;
  }

  public @Nullable Announcement getAnnouncement(int postId) {
    return announcements.getAnnouncement(postId);
  }

  public DuplicateProcessDetector getDuplicateDetector() {
    return announcements.duplicateDetector;
  }

  public Reachability getReachability() {
    return reachability;
  }

  /** Restarts the time after which {@code postId} counts as stable. */
  public void recordOutage(int postId) {
    stability.recordEligibility(postId, false, clock.getMonotonicMillis());
  }

  public Measurements getOwnMeasurements(boolean takesStreams) {
    return new Measurements(
        selfAssessment.isImpaired(),
        selfAssessment.isOverloaded(),
        accessLinkMeter.getDelayMillis(),
        accessLinkMeter.getLossPercent(),
        shardRates.getOwnRates(),
        takesStreams);
  }

  public ShardRates getShardRates() {
    return shardRates;
  }

  public PlacementPlanner getPlanner() {
    return planner;
  }

  public SelfAssessment getSelfAssessment() {
    return selfAssessment;
  }

  @Override
  public boolean isImpaired(int postId) {
    if (postId != getLocalPostId() && selfAssessment.isOverloadShared()) {
      return false;
    }
    Announcement announcement = getAnnouncement(postId);
    return (announcement != null && announcement.measurements().impaired())
        || ((links.getPathQuality(postId) == PathQuality.FAILING
                || (selfAssessment.isRadioPathJammed(postId) && isRadio(postId)))
            && selfAssessment.hasGoodPathsExcept(postId));
  }

  /** Returns whether {@code postId} can take a role, even if it has not caught up. */
  public boolean isAvailable(int postId) {
    Announcement announcement = getAnnouncement(postId);
    return announcement != null
        && announcement.active()
        && isReachable(postId)
        && (postId == getLocalPostId()
            || !(links.isSuspected(postId)
                || reachability.isSuspectedBy(postId, getLocalPostId())));
  }

  @Override
  public boolean isOverloaded(int postId) {
    Announcement announcement = getAnnouncement(postId);
    return announcement != null && announcement.measurements().overloaded();
  }

  @Override
  public boolean takesStreams(int postId) {
    Announcement announcement = getAnnouncement(postId);
    return announcement != null && announcement.measurements().takesStreams();
  }

  @Override
  public boolean isBehind(int postId) {
    Announcement announcement = getAnnouncement(postId);
    return announcement != null && announcement.lagMillis() > 0;
  }

  /**
   * Returns whether this post has just lost all fast posts, and knows too few radios for a quorum.
   */
  public boolean awaitsRadioSessions() {
    return links.isFailingOver()
        && links.hasLostFastPosts()
        && !getRoster().isQuorum(postId -> isRadio(postId) && isAvailable(postId));
  }

  /** See {@link Links#hasLostFastPosts}. */
  public boolean hasLostFastPosts() {
    return links.hasLostFastPosts();
  }

  public boolean isDraining(int postId) {
    Announcement announcement = getAnnouncement(postId);
    return announcement != null && announcement.draining();
  }

  /** Returns whether {@code postId} has been eligible for a time that doubles with each flap. */
  public boolean isStable(int postId) {
    return isEligible(postId) && stability.isStable(postId, clock.getMonotonicMillis());
  }

  /**
   * Returns whether the radio {@code postId} is still behind after its return. A copy could not
   * build on its replica, and would take seconds of the link from its picture.
   */
  public boolean isRadioCatchingUp(int postId) {
    return isRadio(postId)
        && isBehind(postId)
        && !isRadio(getLocalPostId())
        && stability.hasJustReturned(postId, clock.getMonotonicMillis());
  }

  @Override
  public int getLocalPostId() {
    return localPost.getPostId();
  }

  public Incarnation getLocalIncarnation() {
    return localPost.getIncarnation();
  }

  /** Returns the newest known incarnation of {@code postId}. */
  public Incarnation getIncarnation(int postId) {
    return new Incarnation(postId, localPost.getIncarnationNumber(postId));
  }

  /** Returns the ids of the roster's members other than this post. */
  public List<Integer> getPeerIds() {
    return localPost.getPeerIds();
  }

  @Override
  public Roster getRoster() {
    return localPost.getRoster();
  }

  @Override
  public @Nullable Grant getGrant(int shard) {
    return grants.getGrant(shard);
  }

  @Override
  public boolean isGrantCurrent(int shard) {
    return grants.isCurrent(shard);
  }

  @Override
  public long getConfirmedUntilMillis(int shard) {
    return grants.getConfirmedUntilMillis(shard);
  }

  @Override
  public boolean isReachable(int postId) {
    return getRoster().isMember(postId) && reachability.isReachable(postId);
  }

  @Override
  public boolean isSuspectedBy(int postId, int observerId) {
    return reachability.isSuspectedBy(postId, observerId);
  }

  @Override
  public boolean isAlive(Incarnation incarnation) {
    return isReachable(incarnation.postId())
        && localPost.isNewest(incarnation)
        && !incarnation.equals(Eras.NO_INCARNATION);
  }

  @Override
  public boolean hasSessionWith(Incarnation incarnation) {
    return announcements.hasSessionWith(incarnation);
  }

  @Override
  public boolean isEligible(int postId) {
    Announcement announcement = getAnnouncement(postId);
    return announcement != null
        && announcement.ready()
        && !announcement.draining()
        && !isImpaired(postId)
        && isAvailable(postId);
  }

  @Override
  public int getLinkKbps(int postId) {
    return announcements.getLinkKbps(postId);
  }

  @Override
  public boolean isRadio(int postId) {
    return announcements.isRadio(postId);
  }

  @Override
  public boolean hasLinkJustFallen(int postId) {
    return isDegraded(postId)
        && fastAtMillisByPost.getOrDefault(postId, Long.MIN_VALUE)
            > clock.getMonotonicMillis() - PlacementPlanner.RATE_MEMORY_MILLIS;
  }

  @Override
  public int getLinkDelayMillis(int postId) {
    Announcement announcement = getAnnouncement(postId);
    return announcement == null
        ? Measurements.UNKNOWN_DELAY
        : announcement.measurements().delayMillis();
  }

  @Override
  public int getRelayId(int postId) {
    Announcement announcement = getAnnouncement(postId);
    return announcement == null ? -1 : announcement.relayId();
  }

  @Override
  public List<Integer> getRelayRanking() {
    return planner.getRelayRanking();
  }

  @Override
  public boolean hasQuorumContact() {
    return reachability.hasQuorumContact();
  }

  @Override
  public boolean hearsFastPost() {
    return planner.hearsFastPost();
  }

  @Override
  public boolean isMassTakeoverRunning() {
    return massTakeover.isRunning();
  }

  @Override
  public boolean isBusyWithMassTakeover(int postId) {
    return massTakeover.isBusy(postId);
  }

  @Override
  public long getClusterTimeMillis() {
    return clusterClock.getTimeMillis();
  }

  @Override
  public ExpiryTime getExpiryTime() {
    return clusterClock.getExpiryTime();
  }
}
