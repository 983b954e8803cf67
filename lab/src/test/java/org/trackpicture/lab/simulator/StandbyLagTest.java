package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;

class StandbyLagTest {
  /** A planned change can replace the standby long before any peer is suspected. */
  @Test
  void isolatedStandbyCountsItsLagFromTheStartOfTheSilence() {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    // The short outage doubles every timeout.
    script.isolateForMillis(script.standby, 1_000);
    script.runForMillis(10_000);
    Grant grant = script.getGrant();
    Machine standby = script.cluster.getMachine(grant.standby().postId());
    assertThat(getLagMillis(standby, grant.shard())).isLessThan(100);

    script.isolateMachines(standby);
    script.runForMillis(6_000);

    assertThat(getLagMillis(standby, grant.shard())).isBetween(5_200L, 6_000L);
  }

  private static long getLagMillis(Machine machine, int shard) {
    return LoadedCluster.getStatus(machine).picture().shards().get(shard).lagMillis();
  }
}
