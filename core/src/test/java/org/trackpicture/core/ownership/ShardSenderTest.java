package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/** Without the picture, a post's replica is no base for a transfer. */
class ShardSenderTest {
  private final ScriptedShard shard = new ScriptedShard(/* deliversPicture= */ false);
  private final List<Result> results = new ArrayList<>();

  private void submitReport(String trackId) {
    Request report =
        new Request.Report(trackId, shard.owner.createObservation(), Domain.AIR, null, null);
    shard.owner.ownership.submitRequests(
        new ShardRequests(0, List.of(report), 1, false), results::addAll);
  }

  @Test
  void candidateReportsItsReplicaAndGetsTheStatesThatItLacks() {
    IntStream.range(0, 200).forEach(index -> submitReport("track" + index));
    shard.runForMillis(3_000);
    shard.isolateMember(shard.standby);
    submitReport("second");
    shard.runUntil(() -> results.size() == 201);

    assertThat(results).hasOnlyElementsOfType(Result.Saved.class);
    assertThat(shard.getGrant().epoch()).isEqualTo(2);
    ScriptedShard.Member standby = shard.members.get(shard.getGrant().standby().postId());
    assertThat(standby.getCount("shard_references_received")).isEqualTo(1);
    assertThat(standby.getCount("shard_states_received")).isEqualTo(201);
  }

  @Test
  void candidateIsNotNamedWhileItsChunksWaitForAFullLinkQueue() {
    shard.owner.links.queuedBytes = 16 << 20;
    submitReport("first");
    shard.runForMillis(100);
    shard.isolateMember(shard.standby);
    shard.runForMillis(3_000);
    assertThat(shard.getGrant().epoch()).isEqualTo(1);

    shard.owner.links.queuedBytes = 0;
    shard.runForMillis(300);

    assertThat(shard.getGrant().epoch()).isEqualTo(2);
  }

  /** Two restarted members can each recover the shard, and copy their logs to each other. */
  @Test
  void copyStartsAgainIfAHigherLogReplacesItsSource() {
    submitReport("first");
    shard.runForMillis(500);
    shard.standby.links.queuedBytes = 16 << 20;
    shard.isolateMember(shard.owner);
    shard.runUntil(shard.standby::hasSealed);
    StoredLog storedLog = shard.standby.ownership.getMember(0).getStoredLog();
    ShardLog higherLog = ShardLog.fromSnapshot(storedLog.getLog().createSnapshot());
    higherLog.appendBarrier();
    storedLog.storeIfHigher(1, higherLog);

    shard.standby.links.queuedBytes = 0;
    shard.runForMillis(1_000);

    assertThat(shard.getGrant().epoch()).isEqualTo(2);
  }
}
