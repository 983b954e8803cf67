package org.trackpicture.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class GrantTableTest {
  private static final Incarnation OWNER = new Incarnation(0, 1);

  private final GrantTable grants = new GrantTable(2);

  private void putGrant(int shard, int firstId, int secondId) {
    List<Incarnation> standbys = List.of(new Incarnation(firstId, 1), new Incarnation(secondId, 1));
    grants.putGrant(new Grant(shard, 1, OWNER, standbys, 0, Grant.Reason.BOOTSTRAP), 0);
  }

  private int[] findMonitoredPeerIds(IntPredicate isMonitor) {
    return grants.findMonitoredStandbyIds(OWNER, isMonitor).stream()
        .filter(postId -> postId != OWNER.postId())
        .toArray();
  }

  @Test
  void secondStandbyIsMonitoredByAnyAcceptedFirstStandby() {
    putGrant(0, 1, 2);
    putGrant(1, 3, 4);

    assertThat(findMonitoredPeerIds(postId -> true)).containsExactly(2, 4);
    assertThat(findMonitoredPeerIds(postId -> postId == 3)).containsExactly(4);
  }

  @Test
  void firstStandbyOfAnotherShardIsNotMonitored() {
    putGrant(0, 1, 2);
    putGrant(1, 2, 3);

    assertThat(findMonitoredPeerIds(postId -> true)).containsExactly(3);
  }
}
