package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.testing.ExpectedFailure;

class SoleVoterTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          new ClusterLayout(
              Collections.nCopies(4, LinkClass.SATELLITE),
              1,
              1,
              1,
              ClusterLayout.DEFAULT_EXPIRY_MILLIS,
              10,
              100),
          1);
  private final Machine voter = script.cluster.getMachine(0);

  @ParameterizedTest
  @ValueSource(longs = {0, 10_000})
  void soleVoterWithEmptyDiskGrantsNoEpochAgain(long isolationMillis) {
    long version = script.saveReport(voter).version();

    voter.crashProcess();
    voter.disk.restoreRecords(List.of());
    voter.startProcess();
    script.isolateForMillis(voter, isolationMillis);

    script.healAndConverge();
    assertThat(script.getShownVersion(voter)).isEqualTo(version);
  }

  @Test
  @ExpectedFailure(bug = "sole-voter-cannot-add-voter", message = "epoch after the loss")
  void lostMemberIsReplacedBeforeTheSecondVoterStarts() {
    script.cluster.executeAdminCommand(
        voter,
        new AdminCommand.AddPost(ClusterLayout.createRosterPost(4, LinkClass.SATELLITE, true)));
    script.runUntil("the post is a voter", () -> script.cluster.getRoster().getVoterCount() == 2);
    script.runForMillis(10_000);
    int epoch = script.getGrant().epoch();

    (script.owner == voter ? script.standby : script.owner).crashProcess();
    script.runForMillis(5_000);

    assertThat(script.getGrant().epoch()).as("epoch after the loss").isGreaterThan(epoch);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void soleVoterWithOtherMembersAddsVoter(int receiverId) {
    script.cluster.executeAdminCommand(
        script.cluster.getMachine(receiverId),
        new AdminCommand.AddPost(ClusterLayout.createRosterPost(4, LinkClass.SATELLITE, true)));
    script.runUntil("the post is a voter", () -> script.cluster.getRoster().getVoterCount() == 2);
    script.runForMillis(20_000);
    long version = script.saveReport(script.others.get(1)).version();

    Machine added = script.cluster.addMachine(script.cluster.getRoster(), LinkClass.SATELLITE);

    script.healAndConverge();
    assertThat(script.getShownVersion(added)).isEqualTo(version);
    (script.owner == voter ? script.standby : script.owner).crashProcess();
    assertThat(script.saveReport(added).version()).isGreaterThan(version);
  }

  @Test
  void soleVoterStartsWithoutDestroyedMember() {
    Machine destroyed = script.others.get(1);
    destroyed.crashProcess();
    script.runForMillis(10_000);

    voter.crashProcess();

    script.healAndConverge(destroyed);
    assertThat(script.saveReport(voter).version()).isPositive();
  }
}
