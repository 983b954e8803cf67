package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.AdminCommand;

class RevocationTest {
  private final ScriptedCluster script = ScriptedCluster.createSatellites(7, 1);

  @Test
  void signedRevocationSpreadsWithoutAQuorumAndReachesARestartedPost() {
    Machine first = script.others.get(0);
    Machine second = script.others.get(1);
    Machine third = script.others.get(2);
    script.isolateMachines(first, second, third);
    script.addCut(SimulatedNetwork.Cut.createBetween(first.postId, third.postId));
    script.runForMillis(10_000);

    first.getProcess().signaturesByCredential.put("stolen", "signature");
    script.runForMillis(2_000);

    assertThat(third.getProcess().signaturesByCredential).containsEntry("stolen", "signature");
    assertThat(script.owner.getProcess().signaturesByCredential).isEmpty();
    first.crashProcess();
    third.crashProcess();
    third.startProcess();
    script.runUntil(
        "the restarted post gets it again",
        () -> third.getProcess().signaturesByCredential.containsKey("stolen"));
  }

  @Test
  void quorumRefusesTheRequestOfACredentialThatWasRevokedMeanwhile() {
    Machine returning = script.others.get(0);
    script.isolateMachines(returning);
    script.runForMillis(5_000);
    script.cluster.executeAdminCommand(script.owner, new AdminCommand.RevokeCredential("stolen"));
    script.runForMillis(5_000);

    script.cluster.network.removeAllCuts();
    for (int step = 0; step < 50; step++) {
      script.cluster.executeAdminCommand(
          returning, new AdminCommand.RevokeCredential("operator", "stolen", null));
      script.runForMillis(100);
    }
    script.cluster.executeAdminCommand(
        returning, new AdminCommand.RevokeCredential("viewer", "administrator", null));
    script.runForMillis(10_000);

    assertThat(script.cluster.getRoster().revokedCredentials()).containsExactly("stolen", "viewer");
  }
}
