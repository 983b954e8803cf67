package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.post.AdminCommand;

/** A post that was off during a downgrade starts with a roster of the abandoned history. */
class AbandonedRosterTest {
  private static final int POST_COUNT = 5;
  private static final AdminCommand ADD_POST =
      new AdminCommand.AddPost(
          ClusterLayout.createRosterPost(POST_COUNT, LinkClass.SATELLITE, false));

  private final ScriptedCluster script = ScriptedCluster.createSatellites(POST_COUNT, 1);
  private final Machine returning = script.others.get(0);
  private final Roster abandonedRoster =
      new Roster(3, script.cluster.getRoster().posts(), List.of())
          .withHistory(History.createConverted(new UUID(1, 2), 3));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedPostStaysMember(boolean isColdStart) {
    returning.crashProcess();
    Roster decided = changeRoster(ADD_POST);
    script.cluster.addMachine(decided, LinkClass.SATELLITE).startProcess();
    script.runForMillis(10_000);
    if (isColdStart) {
      script.cluster.getMachines().forEach(Machine::crashProcess);
    }

    returning.configuredRoster = abandonedRoster;
    script.cluster.getMachines().forEach(Machine::startProcess);

    assertEveryPostHasRoster(decided);
    assertThat(script.saveReport(returning).version()).isPositive();
  }

  @Test
  void revocationStaysAfterRestartOfReturningPost() {
    returning.crashProcess();
    Roster decided = changeRoster(new AdminCommand.RevokeCredential("tablet"));
    returning.configuredRoster = abandonedRoster;
    returning.startProcess();
    assertEveryPostHasRoster(decided);

    returning.crashProcess();
    returning.startProcess();

    assertThat(returning.getProcess().getRoster()).isEqualTo(decided);
    assertThat(script.saveReport(returning).version()).isPositive();
  }

  @Test
  void revocationStaysIfAnotherOutdatedPostIsReachedFirst() {
    Machine outdated = script.others.get(1);
    returning.crashProcess();
    outdated.crashProcess();
    Roster decided = changeRoster(new AdminCommand.RevokeCredential("tablet"));
    SimulatedNetwork.Cut outage = script.isolateMachines(returning, outdated);
    returning.configuredRoster = abandonedRoster;
    returning.startProcess();
    outdated.startProcess();
    script.runForMillis(10_000);

    script.cluster.network.removeCut(outage);

    assertEveryPostHasRoster(decided);
  }

  @Test
  void postThatWasAddedBeforeTheDowngradeStaysOutside() {
    List<Machine> machines = List.copyOf(script.cluster.getMachines());
    List<List<byte[]>> copies =
        machines.stream()
            .map(machine -> Histories.removeHistory(machine.disk.copyDurableRecords()))
            .toList();
    changeRoster(ADD_POST);
    // A later version than the conversion's, which an addition that the others missed has too.
    AdminCommand revocation = new AdminCommand.RevokeCredential("tablet");
    assertThat(ForcedRosterTest.executeCommand(script, script.owner, revocation).succeeded())
        .isTrue();
    Machine added = script.cluster.addMachine(script.cluster.getRoster(), LinkClass.SATELLITE);
    machines.forEach(Machine::crashProcess);
    script.cluster.invariants.clear();
    machines.forEach(machine -> machine.disk.restoreRecords(copies.get(machine.postId)));
    machines.forEach(Machine::startProcess);
    script.runForMillis(20_000);
    Roster converted = returning.getProcess().getRoster();
    assertThat(converted.posts()).hasSize(POST_COUNT);

    added.startProcess();
    script.runForMillis(20_000);

    assertThat(returning.getProcess().getRoster()).isEqualTo(converted);
  }

  private void assertEveryPostHasRoster(Roster expected) {
    script.runForMillis(20_000);
    for (Machine machine : script.cluster.getMachines()) {
      assertThat(machine.getProcess().getRoster()).as("roster of %s", machine).isEqualTo(expected);
    }
  }

  private Roster changeRoster(AdminCommand command) {
    script.cluster.executeAdminCommand(script.owner, command);
    script.runUntil("the roster changes", () -> script.cluster.getRoster().version() == 2);
    script.runForMillis(2_000);
    return script.cluster.getRoster();
  }
}
