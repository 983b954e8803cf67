package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.testing.ExpectedFailure;

/** One of three voters restarts while another has a stalled disk. */
class StalledVoterTest {
  private final ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
  private final Machine stalled = script.others.get(0);
  private final Machine restarted = script.standby;

  @BeforeEach
  void restartVoter() {
    stalled.disk.setStalled(true);
    script.saveReport(script.owner);
    script.runForMillis(10_000);
    restarted.getProcess().getPost().stopCleanly();
    script.runForMillis(1_000);
    restarted.crashProcess();
    restarted.startProcess();
    script.runForMillis(10_000);
  }

  @Test
  @ExpectedFailure(bug = "restart-beside-full-disk", message = "time of the last unsaved report")
  void twoWritableDisksSaveAfterTheRestart() {
    assertThat(script.saveReport(script.owner).version()).isGreaterThan(1);
  }

  @Test
  void startingPostReportsTheStalledDiskAndResumesWithIt() {
    assertThat(ScriptedCluster.getStatus(restarted).peers())
        .filteredOn(peer -> peer.reachable() && peer.storageStalled())
        .map(PostStatus.Peer::postId)
        .containsExactly(stalled.postId);

    stalled.disk.setStalled(false);

    assertThat(script.saveReport(restarted).version()).isGreaterThan(1);
    script.healAndConverge();
    assertThat(ScriptedCluster.getStatus(restarted).peers())
        .noneMatch(PostStatus.Peer::storageStalled);
  }
}
