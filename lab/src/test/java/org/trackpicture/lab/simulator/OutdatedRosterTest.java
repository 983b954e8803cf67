package org.trackpicture.lab.simulator;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.testing.ExpectedFailure;

/** A post has missed changes of the roster. */
class OutdatedRosterTest {
  private final ScriptedCluster script = ScriptedCluster.createSatellites(3, 1);
  private final Machine outdated = script.others.get(0);

  @Test
  void survivorLearnsRosterOfReinstalledPosts() {
    outdated.crashProcess();
    changeRoster(new AdminCommand.RevokeCredential("tablet"));
    for (Machine destroyed : List.of(script.owner, script.standby)) {
      destroyed.crashProcess();
      new Machine(script.cluster, destroyed.postId, script.cluster.getRoster(), LinkClass.SATELLITE)
          .startProcess();
    }
    outdated.startProcess();

    script.runUntil(
        "the survivor has version 2", () -> outdated.getProcess().getRoster().version() == 2);
  }

  @Test
  @ExpectedFailure(bug = "added-posts-unknown", message = "the returning post knows the added ones")
  void returningPostLearnsRosterFromAddedPosts() {
    SimulatedNetwork.Cut outage = script.isolateMachines(outdated);
    for (int postId = 3; postId < 5; postId++) {
      changeRoster(
          new AdminCommand.AddPost(
              ClusterLayout.createRosterPost(postId, LinkClass.SATELLITE, false)));
      script.cluster.addMachine(script.cluster.getRoster(), LinkClass.SATELLITE).startProcess();
    }
    script.isolateMachines(script.owner, script.standby);
    script.cluster.network.removeCut(outage);

    script.runUntil(
        "the returning post knows the added ones",
        () -> outdated.getProcess().getRoster().posts().size() == 5);
  }

  private void changeRoster(AdminCommand command) {
    int version = script.cluster.getRoster().version();
    script.cluster.executeAdminCommand(script.owner, command);
    script.runUntil("the roster changes", () -> script.cluster.getRoster().version() > version);
  }
}
