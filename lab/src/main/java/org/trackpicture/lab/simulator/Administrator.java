package org.trackpicture.lab.simulator;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.post.AdminCommand;

/** Issues the admin commands of a simulation, and knows which posts are gone for good. */
final class Administrator {
  private static final int MIN_LIVE_VOTER_COUNT = 3;
  private static final int MAX_POST_COUNT = 8;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Set<Integer> destroyedPostIds = new HashSet<>();

  /** A retirement can take effect at any later time, even after its command has failed. */
  private final Set<Integer> retiringPostIds = new HashSet<>();

  /** A post that was added later may not vote yet, so it cannot make up for a lost voter. */
  private int convergedPostCount;

  Administrator(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.splitRandom();
  }

  /** Returns the machines that are neither destroyed nor retired. */
  List<Machine> getLiveMachines() {
    return cluster.getMachines().stream()
        .filter(
            machine ->
                !destroyedPostIds.contains(machine.postId)
                    && cluster.getRoster().isMember(machine.postId))
        .toList();
  }

  /** Returns the live machines that no pending retirement can halt. */
  List<Machine> getPermanentMachines() {
    return getLiveMachines().stream()
        .filter(machine -> !retiringPostIds.contains(machine.postId))
        .toList();
  }

  void recordConvergence(List<Machine> machines) {
    convergedPostCount = machines.get(machines.size() - 1).postId + 1;
  }

  /** Destroys {@code target}, unless too few voters would remain. */
  boolean destroyMachine(Machine target) {
    if (!canRemove(target)) return false;
    cluster.writeTrace("%s is destroyed", target);
    destroyedPostIds.add(target.postId);
    target.crashProcess();
    return true;
  }

  /**
   * Returns whether a retirement can still remove a running post, which is the loss of its disk.
   */
  boolean hasPendingRetirement() {
    return getLiveMachines().size() > getPermanentMachines().size();
  }

  private boolean canRemove(Machine target) {
    Roster roster = cluster.getRoster();
    long remainingCount =
        getPermanentMachines().stream()
            .filter(
                machine ->
                    machine != target
                        && roster.isVoter(machine.postId)
                        && machine.postId < convergedPostCount)
            .count();
    return remainingCount >= Math.max(MIN_LIVE_VOTER_COUNT, (roster.getVoterCount() + 1) / 2 + 1);
  }

  /**
   * Gives most posts a second bearer: a radio or a satellite, which may be a network of its own.
   */
  void addBearers() {
    LinkClass linkClass = random.nextInt(3) == 0 ? LinkClass.SATELLITE : LinkClass.RADIO;
    String network = random.nextBoolean() ? "" : "backup";
    for (Machine machine : getLiveMachines()) {
      if (random.nextInt(4) != 0) executeCommand(machine.addBackupBearer(linkClass, network));
    }
  }

  void setDraining(Machine target, boolean isDraining) {
    executeCommand(new AdminCommand.DrainPost(target.toString(), isDraining));
  }

  /** Retires {@code target} without a drain, unless too few voters would remain. */
  boolean retirePost(Machine target) {
    if (!canRemove(target)) return false;
    retiringPostIds.add(target.postId);
    executeCommand(new AdminCommand.RetirePost(target.toString()));
    return true;
  }

  /** Retires a destroyed post or, if there is none, adds a post. */
  void changeRoster() {
    Roster roster = cluster.getRoster();
    Optional<Integer> destroyedId = destroyedPostIds.stream().filter(roster::isMember).findFirst();
    if (destroyedId.isPresent()) {
      executeCommand(new AdminCommand.RetirePost(ClusterLayout.getPostName(destroyedId.get())));
    } else if (roster.posts().size() < MAX_POST_COUNT) {
      addPost();
    }
  }

  void addPost() {
    LinkClass linkClass = random.nextInt(4) == 0 ? LinkClass.RADIO : LinkClass.SATELLITE;
    executeCommand(
        new AdminCommand.AddPost(
            ClusterLayout.createRosterPost(
                cluster.getRoster().posts().size(), linkClass, random.nextInt(4) != 0)));
  }

  /** Starts a machine for each post that the roster has gained, now and from now on. */
  void watchForAddedPosts() {
    Roster roster = cluster.getRoster();
    while (cluster.getPostCount() < roster.posts().size()) {
      boolean isRadio = roster.getPost(cluster.getPostCount()).linkKbps() == LinkClass.RADIO.kbps;
      cluster.addMachine(roster, isRadio ? LinkClass.RADIO : LinkClass.SATELLITE).startProcess();
    }
    cluster.scheduler.scheduleAfterMillis(500, this::watchForAddedPosts);
  }

  void forceRecovery() {
    executeCommand(new AdminCommand.ForceRecover(List.of()));
  }

  private void executeCommand(AdminCommand command) {
    List<Machine> machines = getPermanentMachines().stream().filter(Machine::isRunning).toList();
    if (!machines.isEmpty())
      cluster.executeAdminCommand(machines.get(random.nextInt(machines.size())), command);
  }
}
