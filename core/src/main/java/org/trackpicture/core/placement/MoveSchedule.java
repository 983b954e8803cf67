package org.trackpicture.core.placement;

import static org.trackpicture.core.placement.Plan.NO_POST;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.trackpicture.core.placement.Candidate.Health;

/**
 * Decides how long a planned group must last before its shard moves. The time doubles with each
 * round of moves in the cluster, so conditions that keep changing cause ever fewer of them.
 */
public final class MoveSchedule {
  /** Announcements and grants reach every post within this time, so that their plans agree. */
  public static final long SETTLING_MILLIS = 2_000;

  private static final long ROUND_MILLIS = 5_000;
  private static final int MAX_DOUBLING_COUNT = 6;

  /** Most outages end within this time. It also halves the time for which a group must last. */
  private static final long MEMORY_MILLIS = 120_000;

  private final long[] plannedAtMillis;
  private ClusterState state = new ClusterState(List.of(), List.of(), false, 1, Set.of());
  private Plan plan = Plan.EMPTY;
  private long expectedPostCount;
  private long returnDeadlineMillis;
  private long roundStartMillis = -MEMORY_MILLIS;
  private long roundCount;

  public MoveSchedule(int shardCount) {
    plannedAtMillis = new long[shardCount];
  }

  public void recordPlan(ClusterState newState, Plan newPlan, long nowMillis) {
    boolean hasMove = false;
    for (int shard = 0; shard < plannedAtMillis.length; shard++) {
      if (state.shards().isEmpty() || !plan.getGroup(shard).equals(newPlan.getGroup(shard))) {
        plannedAtMillis[shard] = nowMillis;
      } else {
        List<Integer> previousGroup = state.shards().get(shard).getGroup();
        List<Integer> group = newState.shards().get(shard).getGroup();
        hasMove |=
            Collections.frequency(previousGroup, NO_POST) <= Collections.frequency(group, NO_POST)
                && !group.equals(previousGroup)
                && group.equals(plan.getGroup(shard));
      }
    }
    if (hasMove && nowMillis - roundStartMillis >= ROUND_MILLIS) {
      roundCount = Math.min(MAX_DOUBLING_COUNT, countRecentRounds(nowMillis) + 1);
      roundStartMillis = nowMillis;
    }
    if (countStableFastPosts(newState) < countStableFastPosts(state)) {
      expectedPostCount =
          Math.max(
              countStableFastPosts(state),
              nowMillis < returnDeadlineMillis ? expectedPostCount : 0);
      returnDeadlineMillis = nowMillis + MEMORY_MILLIS;
    }
    state = newState;
    plan = newPlan;
  }

  public boolean isMoveDue(int shard, long nowMillis) {
    ShardDemand present = state.shards().get(shard);
    List<Integer> presentIds = present.getGroup();
    List<Integer> plannedIds = plan.getGroup(shard);
    // The most important role that moves decides.
    int roleIndex =
        IntStream.range(0, presentIds.size())
            .filter(index -> !presentIds.get(index).equals(plannedIds.get(index)))
            .findFirst()
            .orElse(1);
    boolean movesOwner = roleIndex == 0;
    int holderId = presentIds.get(roleIndex);
    int targetId = plannedIds.get(roleIndex);
    if (holderId == NO_POST
        || targetId == NO_POST
        || state.posts().get(targetId).health() != Health.STABLE) {
      return false;
    }
    Candidate holder = state.posts().get(holderId);
    Candidate target = state.posts().get(targetId);
    int gainMillis = holder.getExpectedDelayMillis() - target.getExpectedDelayMillis();
    long lastedMillis = nowMillis - plannedAtMillis[shard];
    if ((movesOwner && targetId == present.homeId())
        || (state.isInHomeSite(present, targetId) && !state.isInHomeSite(present, holderId))
        || !holder.keepsRoles()
        || holder.radio() != target.radio()
        || gainMillis >= PlacementPolicy.DELAY_CLASS_MILLIS
        || targetId == state.posts().get(present.ownerId()).relayId()) {
      return lastedMillis >= SETTLING_MILLIS;
    }
    // While a lost post may return, its peers exceed their limits and keep their roles.
    boolean awaitsReturn =
        nowMillis < returnDeadlineMillis && countStableFastPosts(state) < expectedPostCount;
    long completedRoundCount =
        countRecentRounds(nowMillis) - (nowMillis - roundStartMillis < ROUND_MILLIS ? 1 : 0);
    // Posts that are behind would have to fetch the moved shard.
    boolean isClusterStable =
        4 * state.posts().stream().filter(post -> post.health() == Health.UNSTABLE).count()
            <= state.posts().size();
    return isClusterStable
        && !awaitsReturn
        && lastedMillis >= SETTLING_MILLIS << completedRoundCount;
  }

  private long countRecentRounds(long nowMillis) {
    return Math.max(0, roundCount - (nowMillis - roundStartMillis) / MEMORY_MILLIS);
  }

  private static long countStableFastPosts(ClusterState anyState) {
    return anyState.posts().stream()
        .filter(post -> !post.radio() && post.health() == Health.STABLE)
        .count();
  }
}
