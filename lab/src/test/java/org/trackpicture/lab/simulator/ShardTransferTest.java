package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Result;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;

class ShardTransferTest {
  private ScriptedCluster script;

  @ParameterizedTest
  @CsvSource({"false,1", "true,1", "false,2", "true,2"})
  void currentPostBecomesStandbyWithoutReceivingTheShard(boolean losesOwner, int standbyCount) {
    script =
        standbyCount == 1
            ? ScriptedCluster.createPairs(6, 1)
            : ScriptedCluster.createSatellites(6, 1);
    script.saveTracks(script.owner, 10_000);
    script.workload.startLoad(50);
    script.runForMillis(3_000);
    long stateCount = sumCounter("shard_states_received");

    Machine lost = losesOwner ? script.owner : script.standby;
    lost.crashProcess();
    script.saveReport(script.others.get(0));

    script.runUntil(
        "the group is complete", () -> script.getGrant().standbys().size() == standbyCount);
    assertThat(sumCounter("shard_references_received")).isPositive();
    // Only the tracks of the load have changed in the last second.
    assertThat(sumCounter("shard_states_received") - stateCount).isLessThan(100);

    script.runForMillis(3_000);
    script.healAndConverge(lost);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void standbysWithDifferentLogsStartTheNextEpochWithoutATransfer(int shorterIndex) {
    script = ScriptedCluster.createGroups(2, 2, 1);
    script.saveTracks(script.owner, 1_000);
    script.cluster.network.addCut(
        Cut.oneWay(script.owner.postId, script.members.get(shorterIndex).postId));
    script.workload.submitReport(script.owner, script.trackId);
    script.runForMillis(120);
    List<Machine> standbys = script.members.subList(1, 3);
    long transferCount = sumCounter(standbys, "shard_references_received");

    script.owner.crashProcess();
    script.runUntil(
        "both standbys show the report",
        () ->
            standbys.stream()
                .allMatch(
                    machine -> machine.getProcess().getPicture().containsKey(script.trackId)));

    assertThat(sumCounter(standbys, "shard_references_received")).isEqualTo(transferCount);
  }

  @Test
  void computedCopyHoldsEverySavedTrackWhenTheOwnerIsLostToo() {
    script = ScriptedCluster.createPairs(6, 1);
    List<String> trackIds = script.saveTracks(script.owner, 1_000);
    script.owner.crashProcess();
    script.saveReport(script.others.get(0));
    script.runForMillis(3_000);
    script.standby.crashProcess();
    script.healAndConverge(script.owner, script.standby);

    Submission next = script.workload.submitReport(script.others.get(0), trackIds.get(0));
    assertThat(((Result.Saved) script.awaitResult(next)).version()).isEqualTo(2);
    assertThat(script.getGrant().generation()).isZero();
  }

  private long sumCounter(String name) {
    return sumCounter(script.others, name);
  }

  private static long sumCounter(List<Machine> machines, String name) {
    return machines.stream()
        .mapToLong(machine -> ScriptedCluster.getStatus(machine).counters().getOrDefault(name, 0L))
        .sum();
  }
}
