package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.post.AdminCommand;

/**
 * A minority is cut off and forces a roster, while its posts restart, lose links and compete. Each
 * other post stops, or keeps running and returns afterwards, often as part of the old quorum.
 */
final class MajorityLoss {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** An administrator's command has ended by then. */
  private static final long ATTEMPT_MILLIS = 15_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<Machine> lostMachines;
  private final List<Machine> survivors = new ArrayList<>();
  private boolean hasRestart;

  MajorityLoss(SimulatedCluster cluster, List<Machine> machines) {
    this.cluster = cluster;
    random = cluster.splitRandom();
    lostMachines = new ArrayList<>(machines);
    Roster roster = cluster.getRoster();
    int survivorCount = Math.max(1, roster.getQuorumSize() - 1 - random.nextInt(5) / 4);
    while (survivors.size() < survivorCount)
      survivors.add(lostMachines.remove(random.nextInt(lostMachines.size())));
  }

  /** Returns once a forced roster has reached its members, and all faults have ended. */
  void run() {
    cluster.scheduler.runForMillis(random.nextInt(500, 3000));
    cluster.writeTrace("the minority %s is cut off", survivors);
    cluster.network.addCut(
        SimulatedNetwork.Cut.createPartition(
            survivors.stream().map(machine -> machine.postId).toList()));
    double stopProbability = random.nextInt(3) / 2.0;
    for (Machine machine : lostMachines) {
      if (random.nextDouble() < stopProbability) machine.crashProcess();
    }
    long faultsEndMillis = cluster.scheduler.getMillis() + scheduleFaults();
    cluster.scheduler.runForMillis(random.nextInt(2000, 8000));
    for (int attempt = 0; !isRosterForced(); attempt++) {
      if (attempt == MAX_ATTEMPT_COUNT)
        throw new Violation("Convergence", survivors + " cannot force a roster");
      forceRoster();
      if (random.nextInt(3) == 0)
        cluster.scheduler.scheduleAfterMillis(random.nextInt(1000), this::forceRoster);
      cluster.scheduler.runUntil(this::isRosterForced, 100, ATTEMPT_MILLIS);
    }
    cluster.scheduler.runForMillis(
        Math.max(random.nextInt(4000), faultsEndMillis - cluster.scheduler.getMillis()));
    cluster.writeTrace("all faults end");
    cluster.network.removeAllCuts();
    if (random.nextInt(4) == 0) survivors.forEach(this::crashSurvivor);
    survivors.forEach(Machine::clearFaults);
    if (random.nextBoolean()) lostMachines.forEach(Machine::startProcess);
    cluster.scheduler.runForMillis(1000);
  }

  /** Returns whether the first owner of the new era can have restarted before its installation. */
  boolean canNeedForcedRecovery() {
    return hasRestart;
  }

  private void crashSurvivor(Machine machine) {
    hasRestart |= Eras.getEra(cluster.getRoster().version()) > 0;
    machine.crashProcess();
  }

  /** Returns a delay after which every fault has started. */
  private long scheduleFaults() {
    int lastMillis = 0;
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      int delayMillis = random.nextInt(14_000);
      lastMillis = Math.max(lastMillis, delayMillis);
      cluster.scheduler.scheduleAfterMillis(delayMillis, this::injectFault);
    }
    return lastMillis + 1L;
  }

  private void injectFault() {
    Machine target = survivors.get(random.nextInt(survivors.size()));
    SimulatedNetwork.Cut isolation = SimulatedNetwork.Cut.createPartition(List.of(target.postId));
    switch (random.nextInt(3)) {
      case 0 -> crashSurvivor(target);
      case 1 -> target.setPaused(true);
      default -> {
        cluster.writeTrace("%s is isolated", target);
        cluster.network.addCut(isolation);
      }
    }
    cluster.scheduler.scheduleAfterMillis(
        random.nextInt(2500),
        () -> {
          cluster.network.removeCut(isolation);
          target.clearFaults();
        });
  }

  private boolean isRosterForced() {
    Roster roster = cluster.getRoster();
    return Eras.getEra(roster.version()) > 0
        && survivors.stream()
            .filter(machine -> roster.isMember(machine.postId))
            .allMatch(machine -> machine.isUp() && machine.getProcess().getRoster().equals(roster));
  }

  private void forceRoster() {
    Machine machine = survivors.get(random.nextInt(survivors.size()));
    if (!machine.isRunning()) return;
    SimulatedProcess process = machine.getProcess();
    cluster.writeTrace("%s receives force-roster", machine);
    process
        .getPost()
        .executeAdminCommand(
            new AdminCommand.ForceRoster(List.of(), false),
            result -> {
              cluster.writeTrace("%s answers force-roster with %s", machine, result);
              if (result.succeeded())
                cluster.invariants.add(new FencedPostsHaveNoEffect(process.getRoster()));
            });
  }
}
