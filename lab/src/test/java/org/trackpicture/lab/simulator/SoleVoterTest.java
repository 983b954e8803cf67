package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.HistoryStatus;

class SoleVoterTest {
  private final ScriptedCluster script =
      ScriptedCluster.createPairs(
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
  void lostMemberIsReplacedBeforeTheSecondVoterStarts() {
    script.cluster.executeAdminCommand(
        voter,
        new AdminCommand.AddPost(ClusterLayout.createRosterPost(4, LinkClass.SATELLITE, true)));
    script.runUntil("the post is a member", () -> script.cluster.getRoster().isMember(4));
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
    script.runUntil("the post is a member", () -> script.cluster.getRoster().isMember(4));
    script.runForMillis(20_000);
    long version = script.saveReport(script.others.get(1)).version();

    Machine added = script.cluster.addMachine(script.cluster.getRoster(), LinkClass.SATELLITE);

    script.healAndConverge();
    script.runUntil("the post is a voter", () -> script.cluster.getRoster().isVoter(4));
    assertThat(script.getShownVersion(added)).isEqualTo(version);
    (script.owner == voter ? script.standby : script.owner).crashProcess();
    assertThat(script.saveReport(added).version()).isGreaterThan(version);
  }

  @Test
  void addedPostBecomesVoterAfterColdStart() {
    assertThat(executeCommand(createAddition(4)).succeeded()).isTrue();
    script.runForMillis(2_000);
    script.cluster.getMachines().forEach(Machine::crashProcess);
    script.healAndConverge();

    script.cluster.addMachine(script.cluster.getRoster(), LinkClass.SATELLITE).startProcess();

    script.runUntil("the post is a voter", () -> script.cluster.getRoster().isVoter(4));
    assertThat(script.saveReport(voter).version()).isPositive();
  }

  @Test
  void thirdVoterIsRefusedUntilTheSecondRunsOrIsRetired() {
    assertThat(executeCommand(createAddition(4)).succeeded()).isTrue();
    assertThat(executeCommand(createAddition(4)).detail()).contains("p4 becomes a voter");

    assertThat(executeCommand(createAddition(5)).detail()).contains("start or retire post p4");

    assertThat(executeCommand(new AdminCommand.RetirePost("p4")).succeeded()).isTrue();
    assertThat(executeCommand(createAddition(5)).succeeded()).isTrue();
  }

  private static AdminCommand createAddition(int postId) {
    return new AdminCommand.AddPost(
        ClusterLayout.createRosterPost(postId, LinkClass.SATELLITE, true));
  }

  private AdminResult executeCommand(AdminCommand command) {
    return ForcedRosterTest.executeCommand(script, voter, command);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soleVoterWithEmptyDiskWaitsForEveryMemberOrARestore(boolean returnsMember) {
    Machine absent = script.others.get(1);
    absent.crashProcess();
    voter.crashProcess();
    voter.disk.restoreRecords(List.of());
    voter.startProcess();
    script.runForMillis(20_000);
    assertThat(Histories.getAwaitedCommand(voter)).isEqualTo(HistoryStatus.Command.RESTORE);

    if (returnsMember) {
      script.healAndConverge();
    } else {
      script.cluster.history.setLossPermitted(true);
      Histories.restoreCluster(script, voter);
    }

    assertThat(script.saveReport(voter).version()).isPositive();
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
