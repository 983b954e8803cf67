package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;

class FullDiskStartTest {
  @Test
  void postThatStartsWithFullDiskServesPictureAndForwardsReports() {
    ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
    Machine machine = script.others.get(0);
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
}
