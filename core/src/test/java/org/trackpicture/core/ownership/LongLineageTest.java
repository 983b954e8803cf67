package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.link.Channel;

class LongLineageTest {
  @Test
  void shardRecoversAfterAFewEpochsThatWereNeverInstalled() {
    assertRecoveryAfter(5);
  }

  @Test
  void shardRecoversAfterMoreUninstalledEpochsThanAGrantLists() {
    assertRecoveryAfter(ShardMember.MAX_PREDECESSOR_COUNT + 2);
  }

  @Test
  void epochsThatWereNeverInstalledDoNotEnlargeTheGrantWithoutBound() {
    assertThat(assertRecoveryAfter(100)).isLessThan(ShardMember.MAX_PREDECESSOR_COUNT);
  }

  /** Returns the number of predecessors in the last failed epoch's grant. */
  private static int assertRecoveryAfter(int failedEpochCount) {
    ScriptedShard shard = new ScriptedShard(false);
    for (int count = 0; count < failedEpochCount; count++) {
      int epoch = shard.getGrant().epoch();
      shard.owner.ownership.onSessionReset(shard.getGrant().standby().postId());
      shard.runUntil(
          () -> {
            shard.owner.links.sentMessages.removeIf(sent -> sent.channel() == Channel.LOG);
            return shard.owner.ownership.getSequencingEpoch(0) > epoch;
          });
    }

    int predecessorCount = shard.getGrant().predecessors().size();
    shard.isolateMember(shard.owner);
    shard.runForMillis(20_000);

    assertThat(shard.getGrant().owner().postId())
        .as("owner after the loss")
        .isNotEqualTo(shard.owner.id);
    return predecessorCount;
  }
}
