package org.trackpicture.core.placement;

import static org.trackpicture.core.placement.Plan.NO_POST;

import java.util.List;
import java.util.Map;
import org.trackpicture.core.placement.Candidate.Health;

/**
 * Decides how long a planned pair must last before its shard moves. The time doubles with each
 * round of moves in the cluster, so conditions that keep changing cause ever fewer of them.
 */
public final class MoveSchedule {
  /** Announcements and grants reach every post within this time, so that their plans agree. */
  public static final long SETTLING_MILLIS = 2_000;

  private static final long ROUND_MILLIS = 5_000;
  private static final int MAX_DOUBLING_COUNT = 6;

  /** Most outages end within this time. It also halves the time for which a pair must last. */
  private static final long MEMORY_MILLIS = 120_000;

  private final long[] plannedAtMillis;
  private ClusterState state = new ClusterState(List.of(), List.of(), false);
  private Plan plan = new Plan(List.of(), List.of(), Map.of());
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
      if (state.shards().isEmpty() || !plan.getPair(shard).equals(newPlan.getPair(shard))) {
        plannedAtMillis[shard] = nowMillis;
      } else {
        List<Integer> previousPair = state.shards().get(shard).getPair();
        List<Integer> pair = newState.shards().get(shard).getPair();
        hasMove |=
            !previousPair.contains(NO_POST)
                && !pair.equals(previousPair)
                && pair.equals(plan.getPair(shard));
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
    boolean movesOwner = plan.ownerIds().get(shard) != present.ownerId();
    int holderId = movesOwner ? present.ownerId() : present.standbyId();
    int targetId = (movesOwner ? plan.ownerIds() : plan.standbyIds()).get(shard);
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
