package org.trackpicture.core.cluster;

import static org.trackpicture.core.placement.Plan.NO_POST;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.placement.Candidate;
import org.trackpicture.core.placement.Candidate.Health;
import org.trackpicture.core.placement.ClusterState;
import org.trackpicture.core.placement.MoveSchedule;
import org.trackpicture.core.placement.PlacementPolicy;
import org.trackpicture.core.placement.Plan;
import org.trackpicture.core.placement.ShardDemand;

/** Gives this post's view to the {@link PlacementPolicy}, and tells which of its results last. */
public final class PlacementPlanner {
  /** Congestion lowers a link's measured rate for less than this. */
  static final long RATE_MEMORY_MILLIS = 30_000;

  /** The time that a plan takes grows with the square of the roster. */
  private static final long INTERVAL_PER_POST_MILLIS = 20;

  private static final long MIN_INTERVAL_MILLIS = 250;

  /** Longer than a hub's heartbeat interval, and shorter than a pair's timeout. */
  private static final long MAX_HUB_SILENCE_MILLIS = 600;

  private record Capacity(int linkKbps, long announcedAtMillis) {}

  private final Clock clock;
  private final ClusterSettings settings;
  private final Links links;
  private final LocalPost localPost;
  private final Membership membership;
  private final Announcements announcements;
  private final ShardRates rates;
  private final Interval planInterval = new Interval();
  private final MoveSchedule schedule;
  private final Map<Integer, Capacity> capacitiesByPost = new HashMap<>();

  /** The plans for {@code state}, with the health of some posts lowered. */
  private final Map<List<Candidate>, Plan> plansByPosts = new HashMap<>();

  private int plannedRelayId = NO_POST;
  private boolean isPlannedAsRadio;
  private long relayChangedAtMillis;
  private long delaysChangedAtMillis;
  private long noRadioQuorumAtMillis;

  private @Nullable ClusterState state;
  private Plan plan = Plan.EMPTY;

  PlacementPlanner(
      Clock clock,
      ClusterSettings settings,
      Links links,
      LocalPost localPost,
      Membership membership,
      Announcements announcements,
      ShardRates rates) {
    this.clock = clock;
    this.settings = settings;
    this.links = links;
    this.localPost = localPost;
    this.membership = membership;
    this.announcements = announcements;
    this.rates = rates;
    schedule = new MoveSchedule(settings.getShardCount());
    noRadioQuorumAtMillis = clock.getMonotonicMillis();
  }

  void refreshPlan() {
    long intervalMillis =
        Math.max(MIN_INTERVAL_MILLIS, INTERVAL_PER_POST_MILLIS * localPost.getPeerIds().size());
    int relayId = membership.getRelayId(localPost.getPostId());
    boolean isRadio = membership.isRadio(localPost.getPostId());
    if (planInterval.isDue(clock.getMonotonicMillis(), intervalMillis)
        || relayId != plannedRelayId
        || isRadio != isPlannedAsRadio) {
      plannedRelayId = relayId;
      isPlannedAsRadio = isRadio;
      updatePlan(describeCluster(relayId));
    }
  }

  /** Returns the plan for a recent view. */
  public Plan getPlan() {
    refreshPlan();
    return plan;
  }

  /**
   * Returns the post that should propose the first epoch of {@code shard}, or {@link Plan#NO_POST}
   * while the estimates of delay still change, and with them the plans.
   */
  public int selectFirstOwner(int shard) {
    updatePlan(describeCluster(membership.getRelayId(localPost.getPostId())));
    return clock.getMonotonicMillis() - delaysChangedAtMillis > AccessLinkMeter.STEP_INTERVAL_MILLIS
        ? plan.ownerIds().get(shard)
        : NO_POST;
  }

  /** See {@link ClusterState#isOnlyMemberOutsideSite}. */
  public boolean isOnlyMemberOutsideSite(int shard, int ownerId, int standbyId, int secondId) {
    return state != null
        && Math.max(ownerId, Math.max(standbyId, secondId)) < state.posts().size()
        && state.isOnlyMemberOutsideSite(state.shards().get(shard), ownerId, standbyId, secondId);
  }

  /** Returns whether the planned group of {@code shard} has lasted long enough for a move. */
  public boolean isSettled(int shard) {
    return schedule.isMoveDue(shard, clock.getMonotonicMillis());
  }

  /**
   * Returns the best standbys at this moment, other than {@code excludedIds}, if this post owns
   * {@code shard} and has the relay {@code relayId}. The list is empty if no post is available.
   */
  public List<Integer> selectStandbys(int shard, int relayId, Set<Integer> excludedIds) {
    int localId = localPost.getPostId();
    ClusterState present = describeCluster(relayId);
    updatePlan(present);
    List<Candidate> posts = new ArrayList<>(present.posts());
    for (int peerId : localPost.getPeerIds()) {
      Candidate post = posts.get(peerId);
      if (post.keepsRoles() && membership.getSelfAssessment().isPeerLinkOverflowing(peerId)) {
        posts.set(peerId, post.withHealth(Health.IMPAIRED));
      } else if (post.keepsRoles() && hasMissedHeartbeats(peerId)) {
        posts.set(peerId, post.withHealth(Health.CATCHING_UP));
      }
    }
    excludedIds.forEach(
        postId -> posts.set(postId, posts.get(postId).withHealth(Health.UNAVAILABLE)));
    if (plan.ownerIds().get(shard) == localId && posts.equals(present.posts())) {
      return plan.getStandbyIds(shard);
    }
    List<ShardDemand> shards = new ArrayList<>(present.shards());
    ShardDemand demand = shards.get(shard);
    List<Integer> groupIds = new ArrayList<>(List.of(localId));
    IntStream.of(demand.standbyId(), demand.secondStandbyId(), demand.ownerId())
        .filter(
            id ->
                id != NO_POST
                    && id != localId
                    && !excludedIds.contains(id)
                    && !hasMissedHeartbeats(id))
        .forEach(groupIds::add);
    shards.set(shard, createDemand(demand.homeId(), groupIds, demand.updatesPerSecond(), true));
    // All partners of an overdue post replace it at once, and would otherwise choose the same one.
    Plan assumedPlan =
        plansByPosts.computeIfAbsent(
            posts,
            unused ->
                PlacementPolicy.computePlan(present.withPostsAndShards(posts, present.shards())));
    return PlacementPolicy.selectStandbys(
        present.withPostsAndShards(posts, shards), assumedPlan, shard);
  }

  /** A post that is cut off together with a partner is suspected only after a longer timeout. */
  private boolean hasMissedHeartbeats(int peerId) {
    return !membership.hasRadioEnd(peerId)
        && clock.getMonotonicMillis() - links.getLastHeardMillis(peerId)
            > 2 * TimeBase.HEARTBEAT_MILLIS;
  }

  /** See {@link ClusterView#getRelayRanking}. */
  List<Integer> getRelayRanking() {
    List<Integer> ranking = new ArrayList<>(getOwnRanking(getPlan()));
    Integer relayId = membership.getRelayId(localPost.getPostId());
    if (ranking.contains(relayId)
        && membership.isEligible(relayId)
        && (!membership.isStable(ranking.get(0))
            || clock.getMonotonicMillis() - relayChangedAtMillis < MoveSchedule.SETTLING_MILLIS)) {
      ranking.remove(relayId);
      ranking.add(0, relayId);
    }
    return ranking;
  }

  private List<Integer> getOwnRanking(Plan anyPlan) {
    return anyPlan.relayRankings().getOrDefault(localPost.getPostId(), List.of());
  }

  private void updatePlan(ClusterState newState) {
    if (newState.equals(state)) {
      return;
    }
    Plan previous = plan;
    plan = PlacementPolicy.computePlan(newState);
    plansByPosts.clear();
    plansByPosts.put(newState.posts(), plan);
    schedule.recordPlan(newState, plan, clock.getMonotonicMillis());
    if (!getOwnRanking(plan).stream()
        .findFirst()
        .equals(getOwnRanking(previous).stream().findFirst())) {
      relayChangedAtMillis = clock.getMonotonicMillis();
    }
    if (state != null && !getDelaysMillis(state).equals(getDelaysMillis(newState))) {
      delaysChangedAtMillis = clock.getMonotonicMillis();
    }
    state = newState;
  }

  private static List<Integer> getDelaysMillis(ClusterState anyState) {
    return anyState.posts().stream().map(Candidate::delayMillis).toList();
  }

  private ClusterState describeCluster(int ownRelayId) {
    Roster roster = localPost.getRoster();
    Map<String, Integer> idsByName = new HashMap<>();
    int maxDelayMillis = 0;
    for (RosterPost post : roster.posts()) {
      idsByName.put(post.name(), post.id());
      maxDelayMillis = Math.max(maxDelayMillis, announcements.getDelayMillis(post.id()).orElse(0));
      Announcement announcement = announcements.getAnnouncement(post.id());
      if (announcement != null) {
        rates.mergeRates(post.id(), announcement.measurements().shardRates());
      }
    }
    boolean hasRadioQuorum = hasLastingRadioQuorum();
    boolean omitsFastPosts =
        !hearsFastPost() && (hasRadioQuorum || roster.hasRadioQuorumWithBackups());
    long medianLagMillis = getMedianLagMillis();
    List<Candidate> candidates = new ArrayList<>();
    for (RosterPost post : roster.posts()) {
      Announcement announcement = announcements.getAnnouncement(post.id());
      int relayId =
          post.id() == localPost.getPostId() ? ownRelayId : membership.getRelayId(post.id());
      candidates.add(
          new Candidate(
              omitsFastPosts && !membership.isRadio(post.id())
                  ? Health.UNAVAILABLE
                  : getHealth(post.id(), medianLagMillis),
              membership.isRadio(post.id()),
              getLastingKbps(post.id()),
              membership.isRadio(post.id())
                  ? 0
                  : announcements.getDelayMillis(post.id()).orElse(maxDelayMillis),
              announcement == null ? 0 : announcement.measurements().lossPercent(),
              post.failureDomain(),
              post.preferredStandbys().stream()
                  .map(idsByName::get)
                  .filter(Objects::nonNull)
                  .collect(Collectors.toSet()),
              roster.isMember(relayId) ? relayId : NO_POST,
              post.site(),
              !post.backupBearers().isEmpty() && roster.hasRadioQuorumWithBackups()));
    }
    List<ShardDemand> shards =
        IntStream.range(0, settings.getShardCount())
            .mapToObj(
                shard ->
                    describeShard(
                        shard,
                        idsByName.getOrDefault(settings.shardMap().getHomeName(shard), NO_POST)))
            .toList();
    return new ClusterState(
        candidates,
        shards,
        hasRadioQuorum,
        settings.standbyCount(),
        idsByName.values().stream().filter(membership::takesStreams).collect(Collectors.toSet()));
  }

  /** The roster keeps the first rate of a post that has relocated to another class of link. */
  private boolean hasLastingRadioQuorum() {
    Roster roster = localPost.getRoster();
    if (roster.countVoters(membership::isRadio) < roster.getQuorumSize()) {
      noRadioQuorumAtMillis = clock.getMonotonicMillis();
    }
    return roster.isQuorum(postId -> membership.isRadio(postId) && !membership.isDegraded(postId))
        || clock.getMonotonicMillis() - noRadioQuorumAtMillis > RATE_MEMORY_MILLIS;
  }

  /** Other radios' beacons keep the fast posts reachable for seconds after all of them are lost. */
  public boolean hearsFastPost() {
    if (!membership.isRadio(localPost.getPostId())) {
      return true;
    }
    if (links.hasLostFastPosts()) {
      return false;
    }
    return links.isFailingOver()
        || membership.getReachability().hearsRelayedRadio()
        || localPost.getPeerIds().stream()
            .anyMatch(
                peerId ->
                    !membership.isRadio(peerId)
                        && clock.getMonotonicMillis() - links.getLastHeardMillis(peerId)
                            <= MAX_HUB_SILENCE_MILLIS);
  }

  private int getLastingKbps(int postId) {
    Capacity present =
        new Capacity(Math.max(1, membership.getLinkKbps(postId)), clock.getMonotonicMillis());
    Capacity peak = capacitiesByPost.getOrDefault(postId, present);
    if (present.linkKbps() >= peak.linkKbps()
        || Announcements.isRadioRate(present.linkKbps())
        || present.announcedAtMillis() - peak.announcedAtMillis() > RATE_MEMORY_MILLIS) {
      capacitiesByPost.put(postId, present);
      return present.linkKbps();
    }
    return peak.linkKbps();
  }

  /** A group that has lost its owner continues with its last standby as the owner. */
  private ShardDemand describeShard(int shard, int homeId) {
    Grant grant = membership.getGrant(shard);
    List<Incarnation> members = grant == null ? List.of() : grant.getMembers();
    List<Integer> groupIds = new ArrayList<>();
    members.stream()
        .filter(member -> membership.isAlive(member) && membership.isAvailable(member.postId()))
        .forEach(member -> groupIds.add(member.postId()));
    if (groupIds.size() > 1
        && groupIds.get(0) == members.get(0).postId()
        && expectsTakeover(groupIds.get(0), groupIds.get(groupIds.size() - 1), homeId)) {
      groupIds.remove(0);
    }
    if (!groupIds.contains(members.isEmpty() ? NO_POST : members.get(0).postId())) {
      Collections.rotate(groupIds, 1);
    }
    boolean hasLostMember = !groupIds.isEmpty() && groupIds.size() < members.size();
    return createDemand(homeId, groupIds, rates.getUpdatesPerSecond(shard), hasLostMember);
  }

  private static ShardDemand createDemand(
      int homeId, List<Integer> groupIds, int updatesPerSecond, boolean isOwnerFixed) {
    IntFunction<Integer> getId = index -> index < groupIds.size() ? groupIds.get(index) : NO_POST;
    return new ShardDemand(
        homeId, getId.apply(0), getId.apply(1), getId.apply(2), updatesPerSecond, isOwnerFixed);
  }

  private boolean expectsTakeover(int ownerId, int standbyId, int homeId) {
    return membership.isEligible(standbyId)
        && (membership.isImpaired(ownerId)
            || (membership.hasLinkJustFallen(ownerId)
                && ownerId != homeId
                && !membership.isRadio(standbyId)));
  }

  private Health getHealth(int postId, long medianLagMillis) {
    if (!membership.isAvailable(postId)) {
      return Health.UNAVAILABLE;
    } else if (membership.isDraining(postId)) {
      return Health.DRAINING;
    } else if (membership.isImpaired(postId)) {
      return Health.IMPAIRED;
    } else if (!membership.isEligible(postId)) {
      return Health.CATCHING_UP;
    }
    return membership.isStable(postId) && getLagMillis(postId) <= 2 * medianLagMillis
        ? Health.STABLE
        : Health.UNSTABLE;
  }

  /** Returns the announced lag of a fast post, which is 0 or a power of two. */
  private long getLagMillis(int postId) {
    Announcement announcement = membership.getAnnouncement(postId);
    return announcement == null || membership.isRadio(postId) ? 0 : announcement.lagMillis();
  }

  /** A lag of most posts comes from their sources, which only a move to one of them can relieve. */
  private long getMedianLagMillis() {
    long[] lagsMillis =
        localPost.getRoster().posts().stream()
            .map(RosterPost::id)
            .filter(postId -> membership.isAvailable(postId) && !membership.isRadio(postId))
            .mapToLong(this::getLagMillis)
            .sorted()
            .toArray();
    return lagsMillis.length == 0 ? 0 : lagsMillis[(lagsMillis.length - 1) / 2];
  }
}
