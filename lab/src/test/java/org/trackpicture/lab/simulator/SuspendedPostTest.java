package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.trackpicture.testing.ExpectedFailure;

/** A post under load is suspended on a machine whose uptime stops too. */
class SuspendedPostTest {
  private final ScriptedCluster script = ScriptedCluster.createWithRadio(2);

  /** {@link LagIsReported} first checks the post 250 to 500 ms after it resumes. */
  @Test
  @ExpectedFailure(bug = "suspend-hides-age", message = "LagIsReported")
  void postStatesItsLagOnceItsClusterTimeIsCorrected() {
    Machine machine = script.cluster.getMachine(0);
    suspendUnderLoad(machine);
    script.runForMillis(250);

    assertThat(ScriptedCluster.getStatus(machine).clusterTimeMillis())
        .as("cluster time after the resume")
        .isCloseTo(script.cluster.scheduler.getTrueWallMillis(), within(1_000L));
    script.runForMillis(5_000);
  }

  @Test
  void reportThatWasAppliedDuringTheSuspensionIsNotAnsweredSuperseded() {
    suspendUnderLoad(script.cluster.getMachine(3));
    try {
      script.runForMillis(500);
    } catch (Violation violation) {
      // No peer has corrected this post's cluster time yet, so it cannot know its lag.
      assertThat(violation).hasMessageStartingWith("LagIsReported");
    }

    script.runForMillis(7_000);
  }

  private void suspendUnderLoad(Machine machine) {
    script.workload.startLoad(200);
    script.runForMillis(3_000);
    machine.getProcess().suspendForMillis(17_000);
  }
}
