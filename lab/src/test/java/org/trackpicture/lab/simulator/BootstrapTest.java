package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.HistoryStatus;

class BootstrapTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          ClusterLayout.of(
              Collections.nCopies(5, LinkClass.SATELLITE), ClusterLayout.DEFAULT_EXPIRY_MILLIS),
          1,
          null);
  private final List<Machine> machines = cluster.getMachines();
  private final List<AdminResult> results = new ArrayList<>();

  BootstrapTest() {
    cluster.bootstrapsItself = false;
  }

  @Test
  void emptyDisksStartNothingUntilTheCommand() {
    machines.forEach(Machine::startProcess);
    cluster.scheduler.runForMillis(60_000);

    assertThat(machines)
        .map(ScriptedCluster::getStatus)
        .flatMap(status -> status.shards())
        .allMatch(shard -> shard.grant() == null);
    assertThat(machines)
        .map(Histories::getAwaitedCommand)
        .containsOnly(HistoryStatus.Command.BOOTSTRAP);
    assertThat(executeCommand(0, new AdminCommand.Restore(List.of(), false)).detail())
        .contains("use admin bootstrap");

    assertThat(executeCommand(2, new AdminCommand.Bootstrap()).succeeded()).isTrue();
    History history = requireOneHistory();
    assertThat(executeCommand(0, new AdminCommand.Bootstrap()).detail())
        .contains("has been started before");
    assertThat(requireOneHistory()).isEqualTo(history);
  }

  @Test
  void refusalNamesTheAbsentPostsAndLatePostsJoin() {
    machines.subList(0, 3).forEach(Machine::startProcess);
    assertThat(executeCommand(0, new AdminCommand.Bootstrap()).detail())
        .contains("needs 4 voters", "p3, p4 did not answer");

    machines.get(3).startProcess();
    assertThat(executeCommand(0, new AdminCommand.Bootstrap()).succeeded()).isTrue();

    requireOneHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 300})
  void commandsAtEveryPostStartOneHistory(int spacingMillis) {
    machines.forEach(Machine::startProcess);
    for (int attempt = 0;
        attempt < 3 && results.stream().noneMatch(AdminResult::succeeded);
        attempt++) {
      for (int postId = 4; postId >= 0; postId--) {
        machines
            .get(postId)
            .getProcess()
            .getPost()
            .executeAdminCommand(new AdminCommand.Bootstrap(), results::add);
        cluster.scheduler.runForMillis(spacingMillis);
      }
      cluster.scheduler.runForMillis(15_000);
    }

    assertThat(results).filteredOn(AdminResult::succeeded).hasSize(1);
    requireOneHistory();
  }

  private AdminResult executeCommand(int postId, AdminCommand command) {
    results.clear();
    machines.get(postId).getProcess().getPost().executeAdminCommand(command, results::add);
    cluster.scheduler.runForMillis(20_000);
    return results.get(0);
  }

  private History requireOneHistory() {
    new Convergence(cluster, new Workload(cluster), machines).requireConvergence();
    History history = cluster.getRoster().history();
    assertThat(history.origin()).isEqualTo(History.Origin.BOOTSTRAP);
    assertThat(machines).map(Histories::getHistory).containsOnly(history);
    return history;
  }
}
