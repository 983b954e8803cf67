package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;

class LogSearchTest {
  private static final long FIRST_RUN = 10;
  private static final long SECOND_RUN = 20;
  private static final Pair EPOCH_1 =
      new Pair(1, new Incarnation(0, FIRST_RUN), new Incarnation(1, FIRST_RUN));
  private static final Pair EPOCH_2 =
      new Pair(2, new Incarnation(1, FIRST_RUN), new Incarnation(2, FIRST_RUN));

  @Test
  void oldOwnerResumesOnlyAfterTheNextStandbySealsWithoutALog() {
    LogSummary own = createSummary(FIRST_RUN, FIRST_RUN, 1, 50);
    Incarnation local = EPOCH_1.owner();
    List<Pair> lineage = List.of(EPOCH_2, EPOCH_1);
    assertThat(LogSearch.findOwnLog(lineage, Map.of(0, own), local, id -> false, id -> false))
        .isNull();
    assertThat(
            LogSearch.findOwnLog(
                lineage,
                Map.of(
                    0, own, 2, new LogSummary(0, 2, FIRST_RUN, FIRST_RUN, false, 0, 0, List.of())),
                local,
                id -> false,
                id -> false))
        .isNull();
    assertThat(
            LogSearch.findOwnLog(
                lineage,
                Map.of(0, own, 2, createSummary(FIRST_RUN, FIRST_RUN, 2, 50)),
                local,
                id -> false,
                id -> false))
        .isNull();
    assertThat(
            LogSearch.findOwnLog(
                lineage,
                Map.of(0, own, 2, createSummary(FIRST_RUN, FIRST_RUN, 0, 0)),
                local,
                id -> false,
                id -> false))
        .isEqualTo(new LogSearch.Finding(false, List.of(EPOCH_1)));
  }

  @Test
  void oneRestartedDiskDecidesNothing() {
    assertThat(findAfterRestart(0, Map.of(0, createSummary(SECOND_RUN, FIRST_RUN, 1, 50))))
        .isNull();
  }

  @Test
  void newerOfTwoRestartedDisksWins() {
    Map<Integer, LogSummary> summaries =
        Map.of(
            0,
            createSummary(SECOND_RUN, FIRST_RUN, 1, 40),
            1,
            createSummary(SECOND_RUN, FIRST_RUN, 1, 50));
    assertThat(findAfterRestart(0, summaries)).isNull();
    assertThat(findAfterRestart(1, summaries))
        .isEqualTo(new LogSearch.Finding(true, List.of(EPOCH_1)));
  }

  @Test
  void twoWipedDisksDoNotRestartTheShardEmpty() {
    LogSummary wiped = createSummary(SECOND_RUN, SECOND_RUN, 0, 0);
    List<Pair> lineage = List.of(EPOCH_1, new Pair(0, EPOCH_1.owner(), EPOCH_1.owner()));
    assertThat(
            LogSearch.findOwnLog(
                lineage,
                Map.of(0, wiped, 1, wiped),
                new Incarnation(0, SECOND_RUN),
                id -> false,
                id -> false))
        .isNull();
  }

  private static LogSearch.Finding findAfterRestart(
      int postId, Map<Integer, LogSummary> summaries) {
    return LogSearch.findOwnLog(
        List.of(EPOCH_1), summaries, new Incarnation(postId, SECOND_RUN), id -> false, id -> false);
  }

  private static LogSummary createSummary(
      long incarnationNumber, long firstIncarnationNumber, int logEpoch, long logIndex) {
    return new LogSummary(
        0, 2, incarnationNumber, firstIncarnationNumber, true, logEpoch, logIndex, List.of());
  }
}
