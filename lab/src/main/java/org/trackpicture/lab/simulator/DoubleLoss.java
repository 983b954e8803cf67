package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Roster;

/**
 * Destroys two members of one group up to 5 s apart, under load. Groups of three tolerate that: no
 * update is lost, and every shard saves again before the two return with empty disks.
 */
final class DoubleLoss {
  private static final int MAX_INTERVAL_MILLIS = 5_000;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final List<Machine> machines;
  private final RandomGenerator random;

  DoubleLoss(SimulatedCluster cluster, Workload workload, List<Machine> machines) {
    this.cluster = cluster;
    this.workload = workload;
    this.machines = machines;
    random = cluster.splitRandom();
  }

  /** Does nothing if a shard has only one standby, or the other posts are no quorum. */
  void injectFaults() {
    List<Integer> lostIds =
        new ArrayList<>(cluster.getGrant(random.nextInt(cluster.getShardCount())).getMemberIds());
    lostIds.remove(random.nextInt(lostIds.size()));
    Collections.rotate(lostIds, random.nextInt(2));
    List<Machine> survivors =
        machines.stream().filter(machine -> !lostIds.contains(machine.postId)).toList();
    Roster roster = cluster.getRoster();
    if (IntStream.range(0, cluster.getShardCount())
            .anyMatch(shard -> cluster.getGrant(shard).standbys().size() < 2)
        || survivors.stream().filter(machine -> roster.isVoter(machine.postId)).count()
            < roster.getQuorumSize()
        || survivors.size() < 2) {
      return;
    }
    workload.startLoad(random.nextInt(50, 300));
    cluster.scheduler.runForMillis(random.nextInt(500, 2_000));
    for (int postId : lostIds) {
      Machine machine = cluster.getMachine(postId);
      cluster.writeTrace("%s is destroyed, and will return with an empty disk", machine);
      machine.crashProcess();
      machine.disk.restoreRecords(List.of());
      cluster.scheduler.runForMillis(random.nextInt(MAX_INTERVAL_MILLIS) >> random.nextInt(5));
    }
    workload.stopLoad();
    if (random.nextBoolean()) {
      new Convergence(cluster, workload, survivors).requireConvergence();
    }
    machines.forEach(Machine::startProcess);
  }
}
