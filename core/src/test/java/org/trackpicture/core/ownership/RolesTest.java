package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.ByteReader;

/** The results that an {@link OwnerRole} and a {@link StandbyRole} give a report. */
class RolesTest {
  private final ScriptedShard shard = new ScriptedShard(/* deliversPicture= */ false);
  private final List<Result> results = new ArrayList<>();

  private void submitReport(ScriptedShard.Member member) {
    Request report =
        new Request.Report(
            "track", member.createObservation(), Domain.UNKNOWN, Affiliation.UNKNOWN, "");
    member.ownership.submitRequests(
        new ShardRequests(0, List.of(report), 1, false), results::addAll);
  }

  @Test
  void ownerAnswersOnlyAfterItsStandbyHasSaved() {
    submitReport(shard.owner);

    shard.runUntil(() -> shard.standby.getCount("picture_states_received") > 0);
    assertThat(results).isEmpty();

    shard.runForMillis(100);
    assertThat(results).singleElement().isInstanceOf(Result.Saved.class);
  }

  @Test
  void checkpointDuringABatchHoldsNoWorkingFacts() {
    for (String label : List.of("first", "second")) {
      shard.runForMillis(1_000);
      Request report =
          new Request.Report("track", shard.owner.createObservation(), Domain.AIR, null, label);
      shard.owner.ownership.submitRequests(
          new ShardRequests(0, List.of(report), 1, false), results -> {});
    }

    ByteReader record = new ByteReader(shard.owner.ownership.getCheckpointRecords().get(0).get());
    record.readByte();
    assertThat(List.of(record.readUnsignedInt(), record.readUnsignedInt())).containsExactly(0, 1);
    assertThat(LogBatch.readFrom(record).records())
        .noneMatch(ShardRecord.HiddenFacts.class::isInstance);
  }

  @Test
  void standbyThatKnowsTheNextGrantStoresALateEntryWithoutANotice() {
    Grant first = shard.getGrant();
    StoredLog storedLog = shard.standby.ownership.getMember(0).getStoredLog();
    shard.standby.learnGrant(
        new Grant(0, 2, first.owner(), first.standbys(), 0, Grant.Reason.HANDOFF));
    submitReport(shard.owner);
    shard.runUntil(() -> storedLog.getPosition().index() > 0);

    assertThat(storedLog.getPosition().epoch()).isEqualTo(1);
    assertThat(shard.standby.getCount("picture_states_received")).isZero();
  }

  @Test
  void logWithALowerPositionReplacesNoStoredLog() {
    submitReport(shard.owner);
    shard.runUntil(() -> !results.isEmpty());
    StoredLog storedLog = shard.standby.ownership.getMember(0).getStoredLog();

    storedLog.storeIfHigher(1, new ShardLog());

    assertThat(storedLog.getLog().getTracks()).hasSize(1);
  }

  @Test
  void standbyRefusesToSequence() {
    submitReport(shard.standby);
    shard.runUntil(() -> !results.isEmpty());

    assertThat(results).singleElement().isInstanceOf(Result.Refused.class);
  }

  @Test
  void reportThatMissedALostStandbyIsSavedOnlyAfterItsReplacement() {
    shard.isolateMember(shard.standby);
    submitReport(shard.owner);
    shard.runUntil(() -> !results.isEmpty());

    assertThat(shard.getGrant().epoch()).isEqualTo(2);
    assertThat(results).singleElement().isInstanceOf(Result.Saved.class);
  }

  @Test
  void ownerDeniesThatATrackExistsOnlyWhileItsStandbyConfirmsTheEpoch() {
    submitWithdrawal();
    shard.runForMillis(1_000);
    assertThat(results)
        .containsExactly(
            new Result.Refused(RefusalReason.INVALID, "track_id track does not exist"));
    results.clear();

    shard.isolateMember(shard.owner);
    submitWithdrawal();
    shard.runForMillis(10_000);
    assertThat(results).allMatch(Result.Unknown.class::isInstance);
  }

  @Test
  void isolatedOwnerDoesNotSupersedeAWithdrawal() {
    submitReport(shard.owner);
    shard.runForMillis(1_000);
    submitWithdrawal();
    shard.runForMillis(1_000);
    assertThat(results).last().isInstanceOf(Result.Superseded.class);
    results.clear();

    shard.isolateMember(shard.owner);
    submitWithdrawal();
    shard.runForMillis(10_000);
    assertThat(results).allMatch(Result.Unknown.class::isInstance);
  }

  private void submitWithdrawal() {
    shard.owner.ownership.submitRequests(
        new ShardRequests(0, List.of(new Request.Withdrawal("track", 0, false)), 2, false),
        results::addAll);
  }

  @Test
  void isolatedOwnerSavesNothing() {
    shard.isolateMember(shard.owner);
    submitReport(shard.owner);
    shard.runForMillis(10_000);

    assertThat(results).noneMatch(Result.Saved.class::isInstance);
  }
}
