package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.testing.ExpectedFailure;

class StoredPictureLagTest {
  @Test
  void lagOfARecoveringPostIncludesItsDowntime() {
    PostStatus status = restartCutOff(3_000);
    assertThat(status.picture().lagMillis()).isBetween(21_000L, 25_000L);
    assertThat(status.hasLastShownPicture()).isFalse();
  }

  @Test
  @ExpectedFailure(bug = "restart-withholds-stored-tracks", message = "hasLastShownPicture")
  void crashJustAfterAnUpdateLeavesAPictureToServe() {
    assertThat(restartCutOff(0).hasLastShownPicture()).as("hasLastShownPicture").isTrue();
  }

  @Test
  void clockThatPrecedesTheStoredPictureIsReportedUntilItIsSet() {
    ScriptedCluster script = ScriptedCluster.createPairs(3, 1);
    Machine machine = script.others.get(0);
    long savedAtMillis = script.saveReport(script.owner).savedAtMillis();
    script.runForMillis(5_000);
    machine.crashProcess();
    script.isolateMachines(machine);
    machine.wallOffsetMillis = -3_600_000;
    script.runForMillis(20_000);
    machine.startProcess();
    script.runForMillis(10_000);

    assertThat(LoadedCluster.getStatus(machine).clusterTimeMillis()).isGreaterThan(savedAtMillis);
    assertThat(LoadedCluster.getStatus(machine).clockSkewMillis()).isLessThan(-3_000_000);

    machine.wallOffsetMillis = 0;
    script.runForMillis(1_000);
    assertThat(LoadedCluster.getStatus(machine).picture().lagMillis()).isGreaterThan(31_000);
  }

  /** Crashes a post {@code idleMillis} after it showed an update, and starts it 20 s later. */
  private static PostStatus restartCutOff(long idleMillis) {
    ScriptedCluster script = ScriptedCluster.createSatellites(5, 1);
    Machine machine = script.others.get(0);
    for (int count = 0; count < 2; count++) {
      long shownVersion = script.getShownVersion(machine);
      script.saveReport(script.owner);
      script.runUntil("the update is shown", () -> script.getShownVersion(machine) > shownVersion);
    }
    script.runForMillis(idleMillis);
    machine.crashProcess();
    script.isolateMachines(machine);
    script.runForMillis(20_000);
    machine.startProcess();
    script.runForMillis(1_000);
    return LoadedCluster.getStatus(machine);
  }
}
