package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

class ShardMemberTest {
  private static final int EPOCH = 100;
  private static final int PREDECESSOR_ID = 2;
  private static final int UNNAMED_ID = 3;

  @Test
  void logIsNeededOnlyAtPostsThatACompleteLineageNames() {
    Grant grant = createGrant(ShardMember.MAX_PREDECESSOR_COUNT - 1);
    assertThat(ShardMember.mayNeedLog(grant, PREDECESSOR_ID)).isTrue();
    assertThat(ShardMember.mayNeedLog(grant, UNNAMED_ID)).isFalse();
  }

  @Test
  void logIsNeededAtEveryPostWhileTheLineageIsTruncated() {
    assertThat(ShardMember.mayNeedLog(createGrant(ShardMember.MAX_PREDECESSOR_COUNT), UNNAMED_ID))
        .isTrue();
  }

  /** Without the picture, no post can resolve a reference. */
  @Test
  void standbyThatRejectsAReferenceGetsTheShardAndTheUpdatesSinceThen() {
    ScriptedShard shard = new ScriptedShard(false);
    shard.isolateMember(shard.standby);
    shard.runUntil(() -> shard.owner.ownership.getSequencingEpoch(0) == 2);
    List<Result> results = new ArrayList<>();
    Request report =
        new Request.Report("a", shard.owner.createObservation(), Domain.AIR, null, null);
    shard.owner.ownership.submitRequests(
        new ShardRequests(0, List.of(report), 0, false), results::addAll);
    shard.runUntil(() -> !results.isEmpty());
    assertThat(results.get(0)).isInstanceOf(Result.Saved.class);
    assertThat(shard.getGrant().epoch()).isEqualTo(2);
    assertThat(shard.others).anyMatch(member -> member.getCount("shard_references_rejected") > 0);
  }

  private static Grant createGrant(int predecessorCount) {
    List<Pair> predecessors =
        IntStream.rangeClosed(1, predecessorCount)
            .mapToObj(distance -> createPair(EPOCH - distance, PREDECESSOR_ID))
            .toList();
    return new Grant(0, createPair(EPOCH, 1), 0, Grant.Reason.STANDBY_REPLACEMENT, predecessors);
  }

  private static Pair createPair(int epoch, int standbyId) {
    return new Pair(epoch, new Incarnation(0, 1), new Incarnation(standbyId, 1));
  }
}
