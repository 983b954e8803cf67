package org.trackpicture.lab.simulator;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.PostStatus;

/** A post has missed changes of the roster. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class OutdatedRosterTest {
  private final int standbyCount;
  private final ScriptedCluster script;
  private final Machine outdated;

  OutdatedRosterTest(int standbyCount) {
    this.standbyCount = standbyCount;
    script = ScriptedCluster.createGroups(standbyCount, 2 - standbyCount, 1);
    outdated = script.outsidePair.get(0);
  }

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
  void runningSurvivorLearnsRosterOfReinstalledPosts() {
    SimulatedNetwork.Cut outage = script.isolateMachines(outdated);
    changeRoster(new AdminCommand.RevokeCredential("tablet"));
    for (Machine destroyed : List.of(script.owner, script.standby)) {
      destroyed.crashProcess();
    }
    for (Machine destroyed : List.of(script.owner, script.standby)) {
      new Machine(script.cluster, destroyed.postId, script.cluster.getRoster(), LinkClass.SATELLITE)
          .startProcess();
    }
    script.runForMillis(5_000);
    script.cluster.network.removeCut(outage);
    script.runUntil(
        "the survivor has version 2", () -> outdated.getProcess().getRoster().version() == 2);
  }

  @Test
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

  @Test
  void returningPostFormsQuorumWithAddedVoters() {
    ScriptedCluster five = ScriptedCluster.createGroups(standbyCount, 4 - standbyCount, 1);
    Machine returning = five.outsidePair.get(0);
    SimulatedNetwork.Cut outage = five.isolateMachines(returning);
    for (int postId = 5; postId < 9; postId++) {
      RosterPost post = ClusterLayout.createRosterPost(postId, LinkClass.SATELLITE, true);
      five.cluster.executeAdminCommand(five.owner, new AdminCommand.AddPost(post));
      five.runUntil("the post is a member", () -> five.cluster.getRoster().isMember(post.id()));
      Machine added = five.cluster.addMachine(five.cluster.getRoster(), LinkClass.SATELLITE);
      added.startProcess();
      five.runUntil("the added post has started", () -> isConnected(added));
    }
    five.isolateMachines(
        five.owner, five.standby, five.outsidePair.get(1), five.outsidePair.get(2));
    five.runUntil("the returning post is cut off", () -> !isConnected(returning));

    five.cluster.network.removeCut(outage);

    five.runUntil("the returning post reaches a quorum", () -> isConnected(returning));
    five.runForMillis(3_000);
    five.cluster.executeAdminCommand(returning, new AdminCommand.RevokeCredential("tablet"));
    five.runUntil(
        "five of nine voters decide",
        () -> five.cluster.getRoster().revokedCredentials().contains("tablet"));
  }

  private static boolean isConnected(Machine machine) {
    return ScriptedCluster.getStatus(machine).state() == PostStatus.State.CONNECTED;
  }

  private void changeRoster(AdminCommand command) {
    int version = script.cluster.getRoster().version();
    script.cluster.executeAdminCommand(script.owner, command);
    script.runUntil("the roster changes", () -> script.cluster.getRoster().version() > version);
  }
}
