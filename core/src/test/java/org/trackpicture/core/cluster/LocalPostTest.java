package org.trackpicture.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LocalPostTest {
  private static final Roster ROSTER =
      new Roster(
          1,
          List.of(new RosterPost(0, "kestrel", "", "", 10_000, true, "kestrel", List.of(), false)),
          List.of());
  private static final long WALL_MILLIS = 1_800_000_000_000L;

  @Test
  void ownVoteStopsCountingOnceProcessIsSuperseded() {
    LocalPost local = new LocalPost(0, ROSTER, WALL_MILLIS, new SplittableRandom(1));
    local.activateIncarnation();
    Incarnation own = local.getIncarnation();
    assertThat(local.isNewest(own)).isTrue();

    local.mergeIncarnation(new Incarnation(0, own.number() + 1));

    assertThat(local.isNewest(own)).isFalse();
  }

  @Test
  void restartWithinOneSecondGuessesHigherNumber() {
    RandomGenerator random = new SplittableRandom(1);
    assertThat(
            IntStream.range(0, 20)
                .mapToObj(
                    run ->
                        new LocalPost(0, ROSTER, WALL_MILLIS + 50L * run, random)
                            .getIncarnation()
                            .number()))
        .isSorted();
  }
}
