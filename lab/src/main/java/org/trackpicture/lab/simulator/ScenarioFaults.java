package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.cluster.NetworkState;

/** Applies the actions of {@code lab fault} to a simulated cluster. */
final class ScenarioFaults {
  /** The time that a real post's JVM needs to start. */
  private static final int START_DELAY_MILLIS = 1500;

  private final SimulatedCluster cluster;
  private final LabSpec lab;
  private final double usualCores;
  private final NetworkState network;
  private final boolean[][] blockedPaths;
  private final Map<Machine, List<byte[]>> diskCopies = new HashMap<>();
  private final Set<Machine> startingMachines = new HashSet<>();

  /** Every machine has {@code usualCores} while no fault limits it. */
  ScenarioFaults(SimulatedCluster cluster, LabSpec lab, double usualCores) {
    this.cluster = cluster;
    this.lab = lab;
    this.usualCores = usualCores;
    network = NetworkState.create(lab);
    blockedPaths = new boolean[cluster.getPostCount()][cluster.getPostCount()];
    cluster.network.addCut((senderId, receiverId) -> blockedPaths[senderId][receiverId]);
    cluster.getMachines().forEach(machine -> machine.processor.setCores(usualCores));
  }

  /**
   * The simulator has no addresses and no file formats: it ignores {@code relocate}, and damages no
   * file.
   */
  void applyFault(Fault fault) {
    if (!fault.action().needsLinks()) {
      fault
          .getPosts()
          .forEach(name -> applyProcessFault(fault, cluster.getMachine(lab.getPostIndex(name))));
    } else if (lab.hasLinks()) {
      network.applyFault(fault, lab);
      cluster.getMachines().forEach(this::applyNetworkState);
    }
  }

  private void applyNetworkState(Machine machine) {
    machine.setLinkClass(new LinkClass(network.getLink(machine.postId)));
    machine.setJammed(network.isJammed(machine.postId));
    machine.setMtuBytes(network.getMtuBytes(machine.postId));
    machine.setFlapPeriodMillis(network.getFlapPeriodMillis(machine.postId));
    for (int receiverId = 0; receiverId < blockedPaths.length; receiverId++) {
      blockedPaths[machine.postId][receiverId] = network.blocksPath(machine.postId, receiverId);
    }
  }

  private void applyProcessFault(Fault fault, Machine machine) {
    switch (fault.action()) {
      case KILL -> killProcess(machine);
      case PAUSE, RESUME -> machine.setPaused(fault.action() == Fault.Action.PAUSE);
      case SKEW_CLOCK -> {
        machine.wallOffsetMillis = fault.amount();
        machine.hasAmbiguousIncarnations = true;
      }
      case LIMIT_CPU -> machine.processor.setCores(fault.amount() / 100.0);
      case RESET_CPU -> machine.processor.setCores(usualCores);
      case COPY_DISK -> diskCopies.put(machine, machine.disk.copyDurableRecords());
      default -> restartProcess(fault.action(), machine);
    }
  }

  private void killProcess(Machine machine) {
    startingMachines.remove(machine);
    machine.crashProcess();
    machine.processor.setCores(usualCores);
  }

  private void restartProcess(Fault.Action action, Machine machine) {
    killProcess(machine);
    if (action == Fault.Action.WIPE_RESTART) machine.disk.restoreRecords(List.of());
    if (action == Fault.Action.OLD_DISK_RESTART)
      machine.disk.restoreRecords(diskCopies.getOrDefault(machine, List.of()));
    startingMachines.add(machine);
    cluster.scheduler.scheduleAfterMillis(
        START_DELAY_MILLIS,
        () -> {
          if (startingMachines.remove(machine)) machine.startProcess();
        });
  }
}
