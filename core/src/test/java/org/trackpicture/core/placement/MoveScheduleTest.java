package org.trackpicture.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.placement.Candidate.Health;

/** Post 0 owns the only shard. Posts 1 and 2 are near, and post 3 is distant. */
class MoveScheduleTest {
  private final MoveSchedule schedule = new MoveSchedule(1);
  private final List<Candidate> posts =
      new ArrayList<>(
          IntStream.of(30, 30, 30, 275, 30)
              .mapToObj(delayMillis -> createPost(Health.STABLE, delayMillis))
              .toList());
  private int standbyId = 1;
  private long nowMillis;

  private static Candidate createPost(Health health, int delayMillis) {
    return new Candidate(
        health, false, 10_000, delayMillis, 0, "", Set.of(), Plan.NO_POST, "", false);
  }

  private void recordPlan(int targetId) {
    ShardDemand shard = new ShardDemand(0, 0, standbyId, Plan.NO_POST, 100, false);
    schedule.recordPlan(
        new ClusterState(List.copyOf(posts), List.of(shard), false, 1, Set.of()),
        new Plan(List.of(0), List.of(targetId), List.of(Plan.NO_POST), Map.of()),
        nowMillis);
  }

  /** Plans the move, makes it once it is due, and returns the seconds that it waited. */
  private long moveStandby(int targetId) {
    nowMillis += 5_000;
    long startMillis = nowMillis;
    recordPlan(targetId);
    while (!schedule.isMoveDue(0, nowMillis)) {
      nowMillis += 1_000;
    }
    standbyId = targetId;
    recordPlan(targetId);
    return (nowMillis - startMillis) / 1_000;
  }

  @Test
  void eachRoundOfBalancingDoublesTheWaitUntilTheClusterHasBeenSteady() {
    assertThat(IntStream.of(2, 1, 2, 1, 2).mapToLong(this::moveStandby))
        .containsExactly(2L, 4L, 8L, 16L, 32L);

    nowMillis += 600_000;

    assertThat(moveStandby(1)).isEqualTo(2);
  }

  @Test
  void moveToABetterClassOfLinkIsNotDelayed() {
    IntStream.of(2, 1, 3).forEach(this::moveStandby);

    assertThat(moveStandby(1)).isEqualTo(2);
  }

  @Test
  void moveToASlowerPostAwaitsTheReturnOfALostOne() {
    recordPlan(standbyId);
    posts.set(4, createPost(Health.UNAVAILABLE, 30));

    assertThat(moveStandby(3)).isEqualTo(120);
  }
}
