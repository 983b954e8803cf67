package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.HistoryStatus;

/**
 * A quorum of voters restarts from backups or empty disks, while the other posts keep running. The
 * administrator runs the commands for which the posts wait, while posts restart and lose links.
 */
final class QuorumRollback {
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** An administrator's command has ended by then. */
  private static final long ATTEMPT_MILLIS = 15_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<Machine> machines;

  QuorumRollback(SimulatedCluster cluster, List<Machine> machines) {
    this.cluster = cluster;
    this.machines = machines;
    random = cluster.splitRandom();
  }

  /** Returns once every post has the same history and none waits, and all faults have ended. */
  void run() {

    rollBackQuorum();
    cluster.scheduler.runForMillis(random.nextInt(12_000));
    for (int remaining = random.nextInt(4); remaining > 0; remaining--)
      cluster.scheduler.scheduleAfterMillis(random.nextInt(4_000), this::injectFault);
    restoreCluster();
    cluster.scheduler.runForMillis(ATTEMPT_MILLIS);
    cluster.writeTrace("all faults end");
    cluster.network.removeAllCuts();
    machines.forEach(Machine::clearFaults);

    for (int attempt = 0; ; attempt++) {
      cluster.scheduler.runForMillis(ATTEMPT_MILLIS);
      List<Machine> foreignMachines = findWaitingMachines(HistoryStatus.Command.SET_ASIDE_DATA);
      foreignMachines.forEach(
          machine ->
              cluster.executeAdminCommand(
                  machine, new AdminCommand.SetAsideData(machine.toString())));
      History history = machines.get(0).getProcess().getRoster().history();
      boolean needsRestore = !findWaitingMachines(HistoryStatus.Command.RESTORE).isEmpty();
      if (!needsRestore
          && machines.stream()
              .allMatch(machine -> machine.getProcess().getRoster().history().equals(history)))
        return;
      if (attempt == MAX_ATTEMPT_COUNT)
        throw new Violation("Convergence", "the posts do not reach one restored history");
      if (needsRestore && foreignMachines.isEmpty()) restoreCluster();
    }
  }

  private void rollBackQuorum() {
    Roster roster = cluster.getRoster();
    List<Machine> voters =
        new ArrayList<>(
            machines.stream().filter(machine -> roster.isVoter(machine.postId)).toList());
    while (voters.size() > roster.getQuorumSize() && random.nextInt(4) != 0)
      voters.remove(random.nextInt(voters.size()));
    List<List<byte[]>> backups =
        voters.stream().map(machine -> machine.disk.copyDurableRecords()).toList();
    cluster.scheduler.runForMillis(random.nextInt(3_000, 8_000));
    cluster.writeTrace("the disks of %s are rolled back", voters);
    for (int index = 0; index < voters.size(); index++) {
      Machine voter = voters.get(index);
      voter.crashProcess();
      // Only a bundle that knows every post can lack the roster copy beside it.
      if (index == 0 || roster.version() > 1 || random.nextBoolean())
        voter.configuredRoster = roster;
      voter.disk.restoreFileCopy(random.nextBoolean() ? List.of() : backups.get(index));
      cluster.scheduler.scheduleAfterMillis(random.nextInt(2_000), voter::startProcess);
    }
  }

  private void injectFault() {
    Machine target = machines.get(random.nextInt(machines.size()));
    if (random.nextBoolean()) {
      target.crashProcess();
      cluster.scheduler.scheduleAfterMillis(random.nextInt(2_000), target::startProcess);
    } else {
      cluster.writeTrace("%s is isolated", target);
      cluster.network.addCut(SimulatedNetwork.Cut.createPartition(List.of(target.postId)));
    }
  }

  private List<Machine> findWaitingMachines(HistoryStatus.Command command) {
    return machines.stream()
        .filter(
            machine ->
                machine.isRunning()
                    && machine.getProcess().getPost().getStatus().history().awaitedCommand()
                        == command)
        .toList();
  }

  /** Uses a post with the newest roster, as the command's refusals direct. */
  private void restoreCluster() {
    List<Machine> candidates = new ArrayList<>(machines);
    candidates.removeIf(machine -> !machine.isRunning());
    List<Roster> rosters =
        candidates.stream().map(machine -> machine.getProcess().getRoster()).toList();
    candidates.removeIf(
        machine ->
            rosters.stream()
                .anyMatch(roster -> roster.supersedes(machine.getProcess().getRoster())));
    if (!candidates.isEmpty())
      cluster.executeAdminCommand(
          candidates.get(random.nextInt(candidates.size())),
          new AdminCommand.Restore(List.of(), false));
  }
}
