package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members and successors on which a shard would wait. All times are simulated. */
class SlowMemberTest {
  private static void runWithInputDelays(
      ScriptedCluster script, long durationMillis, Map<Machine, Integer> delaysMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      delaysMillis.forEach(
          (machine, delayMillis) -> machine.getProcess().getPost().onReceiveBacklog(delayMillis));
      script.runForMillis(10);
    }
  }

  @Test
  void ownerWhoseInputsWaitLosesItsShard() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);

    runWithInputDelays(script, 2_500, Map.of(script.owner, 600));

    assertThat(script.getGrant().owner().postId()).isEqualTo(script.members.get(2).postId);
  }

  @Test
  void slowestOfSeveralOverloadedPostsKeepsItsShard() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);

    runWithInputDelays(
        script,
        15_000,
        Map.of(script.owner, 600, script.others.get(0), 300, script.others.get(1), 300));

    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 1_000})
  void shardResumesAfterItsSuccessorIsLostInAHandoff(int delayMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1 + delayMillis);
    script.owner.getProcess().getPost().setDraining(true);
    int shard = script.cluster.settings.shardMap().getShard("p" + script.owner.postId + "/1");
    script.runUntil(
        "the post holds no role", () -> !script.owner.getProcess().getPost().holdsRole());
    script.runForMillis(3_000);
    script.owner.getProcess().getPost().setDraining(false);
    script.runUntil(
        "the home shard stops for its return",
        () ->
            script.cluster.getMachines().stream()
                .allMatch(
                    machine -> machine.getProcess().getPost().getSequencingEpoch(shard) == 0));
    script.runForMillis(delayMillis);
    script.owner.crashProcess();
    script.runForMillis(3_000);

    assertThat(script.cluster.getMachines())
        .filteredOn(machine -> machine.postId != script.owner.postId)
        .anyMatch(machine -> machine.getProcess().getPost().getSequencingEpoch(shard) > 0);
  }
}
