package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;

@ParameterizedClass
@ValueSource(ints = {1, 2})
class FullDiskStartTest {
  private final int standbyCount;

  FullDiskStartTest(int standbyCount) {
    this.standbyCount = standbyCount;
  }

  @Test
  void postThatStartsWithFullDiskServesPictureAndForwardsReports() {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, 2 - standbyCount, 1);
    Machine machine = script.outsidePair.get(0);
    machine.crashProcess();
    machine.disk.setStalled(true);
    machine.startProcess();

    script.runUntil(
        "the post is connected",
        () -> ScriptedCluster.getStatus(machine).state() == PostStatus.State.CONNECTED);
    long version = script.saveReport(machine).version();
    script.runUntil("the post shows the report", () -> script.getShownVersion(machine) == version);

    assertThat(machine.getProcess().getPost().holdsRole()).isFalse();
    script.healAndConverge();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void shardResumesAfterAColdStartWithOneFullDiskInItsPair(boolean isOwner, boolean isCleanStop) {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, standbyCount + 2, 1);
    Machine full = isOwner ? script.owner : script.standby;
    Machine partner = isOwner ? script.standby : script.owner;
    List<byte[]> oldRecords = partner.disk.copyDurableRecords();
    script.isolateGroup();
    long version = script.saveReport(script.owner).version();
    if (isCleanStop) {
      script.cluster.getMachines().forEach(machine -> machine.getProcess().getPost().stopCleanly());
      script.runForMillis(1_000);
    }
    script.cluster.getMachines().forEach(Machine::crashProcess);
    if (!isCleanStop) {
      // Only the full disk then holds the update.
      partner.disk.restoreRecords(oldRecords);
    }
    script.cluster.network.removeAllCuts();
    full.disk.setStalled(true);

    script.cluster.getMachines().forEach(Machine::startProcess);

    script.runUntil(
        "the update is shown", () -> script.getShownVersion(script.others.get(0)) > version);
    script.saveReport(full);
    script.healAndConverge();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void thirdPostResumesFromTheNewerOfTwoFullDisks(boolean isOwnerNewer) {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, standbyCount + 4, 1);
    Machine older = isOwnerNewer ? script.standby : script.owner;
    List<byte[]> oldRecords = older.disk.copyDurableRecords();
    script.isolateGroup();
    long version = script.saveReport(script.owner).version();
    script.cluster.getMachines().forEach(Machine::crashProcess);
    older.disk.restoreRecords(oldRecords);
    script.cluster.network.removeAllCuts();
    script.members.forEach(member -> member.disk.setStalled(true));

    script.cluster.getMachines().forEach(Machine::startProcess);

    Machine other = script.others.get(0);
    script.runUntil("the update is shown", () -> script.getShownVersion(other) > version);
    script.saveReport(script.owner);
    script.runUntil(
        "every shard has an owner",
        () ->
            ScriptedCluster.getStatus(other).shards().stream()
                .allMatch(PostStatus.Shard::ownerAlive));
    script.healAndConverge();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void thirdPostResumesFromASoleFullDiskOnlyAfterACleanStop(boolean isOwner, boolean isCleanStop) {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, standbyCount + 4, 1);
    Machine full = isOwner ? script.owner : script.standby;

    script.isolateGroup();
    long version = script.saveReport(script.owner).version();
    if (isCleanStop) {
      full.getProcess().getPost().stopCleanly();
      script.runForMillis(1_000);
    }
    full.crashProcess();
    script.crashMembersExcept(full);
    script.cluster.network.removeAllCuts();
    full.disk.setStalled(true);

    full.startProcess();
    script.runForMillis(30_000);

    assertThat(script.getGrant().epoch() > script.initialEpoch).isEqualTo(isCleanStop);
    assertThat(script.getShownVersion(script.others.get(0)) > version).isEqualTo(isCleanStop);
    script.healAndConverge();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void logOfAFullDiskKeepsTheAmendmentOfAnExpiredTrack(boolean isOwner) {
    ScriptedCluster script = ScriptedCluster.createGroups(standbyCount, standbyCount + 2, 1);
    Machine full = isOwner ? script.owner : script.standby;
    Machine partner = isOwner ? script.standby : script.owner;
    Machine other = script.others.get(0);
    script.saveReport(other);
    Origin origin = new Origin("operator", script.cluster.scheduler.getTrueWallMillis());
    script.cluster.submitRequests(
        other,
        List.of(
            new Request.Amendment(script.trackId, 1_000, origin, false, null, true, "AMENDED")));
    script.runForMillis(script.cluster.settings.expiryMillis() + 10_000);
    assertThat(other.getProcess().getPicture().get(script.trackId).dropped()).isTrue();
    script.cluster.getMachines().forEach(Machine::crashProcess);
    partner.disk.restoreRecords(List.of());
    full.disk.setStalled(true);

    script.cluster.getMachines().forEach(Machine::startProcess);
    script.runForMillis(25_000);
    script.saveReport(other);
    script.runForMillis(2_000);

    assertThat(other.getProcess().getPicture().get(script.trackId).attributes().operatorLabel())
        .isEqualTo("AMENDED");
  }
}
