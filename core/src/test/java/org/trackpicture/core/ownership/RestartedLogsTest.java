package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;
import org.trackpicture.core.replication.log.LogPosition;

class RestartedLogsTest {
  private static final int EPOCH = 5;
  private static final long MEMBER_NUMBER = 10;
  private static final Grant GROUP = createGrant(List.of(1, 2), null);
  private static final Grant PAIR = createGrant(List.of(1), null);
  private static final Grant LEGACY_PAIR =
      createGrant(List.of(1), new Grant.FormerHolders(3, List.of(0, 4)));

  private final Map<Integer, LogSummary> summariesByPost = new HashMap<>();

  private static Grant createGrant(List<Integer> standbyIds, Grant.FormerHolders formerHolders) {
    return new Grant(
        0,
        EPOCH,
        new Incarnation(0, MEMBER_NUMBER),
        standbyIds.stream().map(postId -> new Incarnation(postId, MEMBER_NUMBER)).toList(),
        0,
        Grant.Reason.TAKEOVER,
        0,
        ClusterVersions.FIRST,
        false,
        formerHolders);
  }

  private void addDisk(int postId, int logEpoch, long index) {
    summariesByPost.put(
        postId,
        new LogSummary(0, EPOCH, MEMBER_NUMBER + 1, 1, new LogPosition(logEpoch, index), false));
  }

  private void addEmptyDisk(int postId) {
    summariesByPost.put(
        postId,
        new LogSummary(0, EPOCH, MEMBER_NUMBER + 1, MEMBER_NUMBER + 1, LogPosition.NONE, false));
  }

  private List<Integer> findHolders(Grant grant) {
    return RestartedLogs.findHighestLogs(
        grant, summariesByPost, postId -> !summariesByPost.containsKey(postId));
  }

  @Test
  void laterEpochOutranksALongerLog() {
    addDisk(0, EPOCH - 1, 90);
    addDisk(1, EPOCH, 80);
    addDisk(2, EPOCH, 80);
    assertThat(findHolders(GROUP)).containsExactly(1, 2);
  }

  @Test
  void twoDisksDecideOnlyWithoutAReachableThird() {
    addDisk(0, EPOCH, 7);
    addDisk(2, EPOCH, 9);
    assertThat(findHolders(GROUP)).containsExactly(2);
    assertThat(RestartedLogs.findHighestLogs(GROUP, summariesByPost, postId -> false)).isEmpty();
  }

  @Test
  void oneDiskDecidesOnlyAfterACleanStop() {
    addDisk(1, EPOCH, 7);
    assertThat(findHolders(GROUP)).isEmpty();
    summariesByPost.put(
        1, new LogSummary(0, EPOCH, MEMBER_NUMBER + 1, 1, new LogPosition(EPOCH, 7), true));
    assertThat(findHolders(GROUP)).containsExactly(1);
  }

  @Test
  void emptyDiskCountsOnlyIfEveryMemberHasAnswered() {
    addDisk(0, EPOCH, 7);
    addEmptyDisk(1);
    assertThat(findHolders(PAIR)).containsExactly(0);
    assertThat(findHolders(GROUP)).isEmpty();
    addEmptyDisk(2);
    assertThat(findHolders(GROUP)).containsExactly(0);
    addEmptyDisk(0);
    assertThat(findHolders(GROUP)).isEmpty();
  }

  @Test
  void runningMemberPreventsARecovery() {
    addDisk(0, EPOCH, 7);
    addDisk(1, EPOCH, 7);
    summariesByPost.put(
        2, new LogSummary(0, EPOCH, MEMBER_NUMBER, 1, new LogPosition(EPOCH, 7), false));
    assertThat(findHolders(GROUP)).isEmpty();
  }

  @Test
  void legacyEpochThatStartedNeedsNoFormerHolder() {
    addDisk(0, EPOCH, 7);
    addDisk(1, 0, 0);
    assertThat(findHolders(LEGACY_PAIR)).containsExactly(0);
  }

  @Test
  void legacyEpochThatNeverStartedWaitsForTheLogOfAFormerHolder() {
    addDisk(0, 2, 5);
    addDisk(1, 0, 0);
    assertThat(findHolders(LEGACY_PAIR)).isEmpty();
    addDisk(4, 2, 6);
    assertThat(findHolders(LEGACY_PAIR)).as("holders without a log of minEpoch").isEmpty();
    addDisk(4, 3, 6);
    assertThat(findHolders(LEGACY_PAIR)).containsExactly(4);
  }
}
