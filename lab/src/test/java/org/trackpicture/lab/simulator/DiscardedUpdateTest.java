package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Result;

class DiscardedUpdateTest {
  @Test
  void updateThatATakeoverDiscardedDoesNotReturnAfterAColdStart() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    script.isolateMachines(script.owner);
    assertThat(script.awaitResult(script.workload.submitReport(script.owner, script.trackId)))
        .isInstanceOf(Result.Unknown.class);
    script.owner.crashProcess();
    script.healAndConverge(script.owner);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.healAndConverge(script.owner);

    script.healAndConverge();
    script.runForMillis(15_000);

    assertThat(script.getShownVersion(script.owner)).isZero();
  }
}
