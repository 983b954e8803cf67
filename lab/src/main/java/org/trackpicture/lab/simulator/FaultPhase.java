package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;

/**
 * One period of random, overlapping faults between two converged states. It stays within what the
 * design tolerates: at most one post loses its disk, and at most one clock is wrong.
 */
final class FaultPhase {
  private enum Kind {
    CRASH,
    FAST_RESTART,
    PAUSE,
    SLOW_PROCESSOR,
    POWER_LOSS,
    DISK_LOSS,
    SECOND_PROCESS,
    DESTRUCTION,
    SLOW_DISK,
    STALLED_DISK,
    ISOLATION,
    PARTITION,
    PATH_CUT,
    ONE_WAY_CUT,
    ONE_WAY_ISOLATION,
    REACHES_ONLY_RADIOS,
    BLACKOUT,
    FLAPPING,
    IMPAIRMENT,
    LINK_CHANGE,
    SESSION_RESET,
    WRONG_CLOCK,
    DRAIN,
    ROSTER_CHANGE
  }

  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final Map<Integer, List<byte[]>> oldDisksByPostId;
  private final RandomGenerator random;
  private final List<Kind> enabledKinds = new ArrayList<>();

  private final Machine wrongClockMachine;
  private @Nullable Machine secondMachine;
  private boolean isDiskLost;
  private boolean hasRestart;
  private boolean hasDestruction;
  private boolean isOver;

  FaultPhase(
      SimulatedCluster cluster,
      Administrator administrator,
      Map<Integer, List<byte[]>> oldDisksByPostId,
      Machine wrongClockMachine) {
    this.wrongClockMachine = wrongClockMachine;
    this.cluster = cluster;
    this.administrator = administrator;
    this.oldDisksByPostId = oldDisksByPostId;
    random = cluster.splitRandom();
    // A few kinds per phase reach deep combinations that a uniform mix of all kinds rarely does.
    for (int remaining = random.nextInt(2, 7); remaining > 0; remaining--)
      enabledKinds.add(Kind.values()[random.nextInt(Kind.values().length)]);
    enabledKinds.add(List.of(Kind.CRASH, Kind.ISOLATION, Kind.DISK_LOSS).get(random.nextInt(3)));

    hasDestruction = administrator.hasPendingRetirement();
    isDiskLost = hasDestruction;
  }

  /** Injects faults, then ends all of them except destruction. */
  void run() {
    boolean outlastsTombstones =
        cluster.settings.expiryMillis() < ClusterLayout.DEFAULT_EXPIRY_MILLIS
            && random.nextInt(3) == 0;
    int durationMillis = random.nextInt(3_000, 12_000);
    if (random.nextInt(20) == 0) {
      durationMillis *= 5;
      int maxPauseMillis = 500 << random.nextInt(4);
      cluster.writeTrace("all posts lack CPU time, for up to %s ms at a time", maxPauseMillis);
      cluster.getMachines().forEach(machine -> starveMachine(machine, maxPauseMillis));
    }
    for (int remaining = random.nextInt(2, 11); remaining > 0; remaining--)
      scheduleStep(random.nextInt(durationMillis), this::injectFault);
    scheduleStep(random.nextInt(durationMillis), this::copyDisks);
    for (Machine machine : cluster.getMachines()) {
      for (int count = machine.hasBackupBearer() ? random.nextInt(3) : 0; count > 0; count--)
        scheduleStep(random.nextInt(durationMillis), () -> jamBearer(machine));
    }
    cluster.scheduler.runForMillis(
        durationMillis + (outlastsTombstones ? 3 * cluster.settings.expiryMillis() : 0));
    endFaults();
  }

  /**
   * Stalls the disk of one member, then cuts all power and loses another member's disk. In a pair,
   * only what the first has synced survives, which independent faults rarely test.
   */
  void runPowerLossBeforeSync() {
    Grant grant = cluster.getGrant(random.nextInt(cluster.getShardCount()));
    List<Integer> memberIds = new ArrayList<>(grant.getMemberIds());
    Machine stalled = cluster.getMachine(memberIds.remove(random.nextInt(memberIds.size())));
    Machine partner = cluster.getMachine(memberIds.get(random.nextInt(memberIds.size())));
    cluster.writeTrace("the disk of %s stalls before a power loss", stalled);
    stalled.disk.setStalled(true);
    cluster.scheduler.runForMillis(random.nextInt(500, 2500));
    cutPower();
    loseDisk(partner, random.nextInt(3000));
    endFaults();
  }

  private void endFaults() {
    isOver = true;
    cluster.writeTrace("all faults end");
    cluster.network.removeAllCuts();
    if (secondMachine != null) secondMachine.crashProcess();
    administrator.getLiveMachines().forEach(Machine::clearFaults);
  }

  /** Returns whether a group can have one member destroyed or retired and all others restarted. */
  boolean canNeedForcedRecovery() {
    return hasDestruction && hasRestart;
  }

  /** Alternates pauses and short runs until the phase ends, which causes many false takeovers. */
  private void starveMachine(Machine machine, int maxPauseMillis) {
    int pauseMillis = random.nextInt(maxPauseMillis);
    applyFor(pauseMillis, machine::setPaused);
    scheduleStep(
        pauseMillis + random.nextInt(20, 600), () -> starveMachine(machine, maxPauseMillis));
  }

  private void copyDisks() {
    for (Machine machine : cluster.getMachines()) {
      if (random.nextBoolean())
        oldDisksByPostId.put(machine.postId, machine.disk.copyDurableRecords());
    }
  }

  private void injectFault() {
    Kind kind = enabledKinds.get(random.nextInt(enabledKinds.size()));
    Machine target = pickTarget();
    int otherId = pickTarget().postId;
    int durationMillis =
        random.nextInt(6) == 0 ? 60_000 : random.nextInt(100, random.nextBoolean() ? 2500 : 8000);
    cluster.writeTrace(
        "fault %s: target %s, other p%s, duration %s ms", kind, target, otherId, durationMillis);
    switch (kind) {
      case CRASH -> restartAfter(target, durationMillis);
      case FAST_RESTART -> restartAfter(target, random.nextInt(300));
      case PAUSE -> applyFor(durationMillis, target::setPaused);
      case SLOW_PROCESSOR ->
          applyFor(
              durationMillis,
              isActive ->
                  target.processor.setCores(
                      isActive
                          ? SingleFault.drawScarceCores(random)
                          : SimulatedProcessor.UNLIMITED));
      case POWER_LOSS -> cutPower();
      case DISK_LOSS ->
          loseDisk(target, random.nextBoolean() ? random.nextInt(300) : durationMillis);
      case SECOND_PROCESS -> startSecondProcess(target);
      case DESTRUCTION -> destroyMachine(target);
      case SLOW_DISK ->
          applyFor(
              durationMillis,
              isActive ->
                  target.disk.setMaxLatencyMillis(
                      isActive ? random.nextInt(100, 1500) : SimulatedDisk.NORMAL_LATENCY_MILLIS));
      case STALLED_DISK ->
          applyFor(
              durationMillis, otherId % 2 == 0 ? target.disk::setFull : target.disk::setStalled);
      case ISOLATION ->
          cutFor(durationMillis, SimulatedNetwork.Cut.createPartition(List.of(target.postId)));
      case PARTITION ->
          cutFor(
              durationMillis,
              SimulatedNetwork.Cut.createPartition(pickSide(target.postId, otherId)));
      case PATH_CUT ->
          cutFor(durationMillis, SimulatedNetwork.Cut.createBetween(target.postId, otherId));
      case ONE_WAY_CUT ->
          cutFor(durationMillis, SimulatedNetwork.Cut.oneWay(target.postId, otherId));
      case ONE_WAY_ISOLATION -> isolateOneWay(target, durationMillis);
      case REACHES_ONLY_RADIOS ->
          cutFor(durationMillis, SingleFault.createCutFromFastPosts(cluster, target, random));
      case BLACKOUT -> cutFor(durationMillis, (senderId, receiverId) -> true);
      case FLAPPING -> flapLink(target, random.nextInt(300, 2500));
      case IMPAIRMENT -> impairLink(target, durationMillis);
      case LINK_CHANGE ->
          target.setLinkClass(LinkClass.REFERENCE.get(random.nextInt(LinkClass.REFERENCE.size())));
      case SESSION_RESET -> resetSessions(target);
      case WRONG_CLOCK -> stepClock(wrongClockMachine);
      case DRAIN ->
          applyFor(durationMillis, isActive -> administrator.setDraining(target, isActive));
      case ROSTER_CHANGE -> changeRoster();
    }
  }

  /** Prefers the members of shard 0's newest group, so that faults pile up on one takeover. */
  private Machine pickTarget() {
    List<Machine> machines = administrator.getLiveMachines();
    List<Integer> memberIds = cluster.getGrant(0).getMemberIds();
    Machine member = cluster.getMachine(memberIds.get(random.nextInt(memberIds.size())));
    return random.nextBoolean() && machines.contains(member)
        ? member
        : machines.get(random.nextInt(machines.size()));
  }

  private List<Integer> pickSide(int firstId, int secondId) {
    List<Integer> side = new ArrayList<>(List.of(firstId, secondId));
    for (int postId = 0; postId < cluster.getPostCount(); postId++) {
      if (random.nextInt(5) == 0) side.add(postId);
    }
    cluster.writeTrace("the partition separates %s", side);
    return side;
  }

  private void restartAfter(Machine target, int downtimeMillis) {
    hasRestart = true;
    target.crashProcess();
    scheduleStep(
        downtimeMillis,
        () -> {
          if (administrator.getLiveMachines().contains(target)) target.startProcess();
        });
  }

  private void cutPower() {
    administrator.getLiveMachines().forEach(machine -> restartAfter(machine, random.nextInt(3000)));
  }

  /** A third voter's empty disk and another one would be a quorum, which waits for a restore. */
  private void changeRoster() {
    boolean addsThirdVoter = cluster.getRoster().getVoterCount() == 2;
    if (!addsThirdVoter || !isDiskLost) {
      isDiskLost |= addsThirdVoter;
      administrator.changeRoster();
    }
  }

  private void loseDisk(Machine target, int downtimeMillis) {
    restartAfter(target, downtimeMillis);
    if (!isDiskLost) {
      isDiskLost = true;
      target.disk.restoreRecords(pickStaleDisk(target));
    }
  }

  private List<byte[]> pickStaleDisk(Machine target) {
    List<byte[]> records =
        random.nextBoolean() ? List.of() : oldDisksByPostId.getOrDefault(target.postId, List.of());
    cluster.writeTrace("%s gets a stale disk with %s records", target, records.size());
    return records;
  }

  /** The second process takes the identity with it, so the post's own disk counts as lost. */
  private void startSecondProcess(Machine target) {
    if (isDiskLost) return;
    isDiskLost = true;
    hasRestart = true;
    secondMachine = target.createSecondMachine();
    secondMachine.disk.restoreRecords(
        random.nextBoolean() ? target.disk.copyDurableRecords() : pickStaleDisk(target));

    secondMachine.startProcess();
  }

  private void destroyMachine(Machine target) {
    if (!isDiskLost
        && (random.nextBoolean()
            ? administrator.destroyMachine(target)
            : administrator.retirePost(target))) {
      isDiskLost = true;
      hasDestruction = true;
    }
  }

  /** Discards undelivered messages between posts that keep running, as a link that falls does. */
  private void resetSessions(Machine target) {
    for (int peerId = 0; peerId < cluster.getPostCount() && target.isRunning(); peerId++) {
      if (random.nextBoolean()) target.getProcess().getPost().resetSession(peerId);
    }
  }

  private void stepClock(Machine target) {
    target.wallOffsetMillis = random.nextLong(-3_600_000, 3_600_000) >> random.nextInt(8);
    target.hasAmbiguousIncarnations = true;
    cluster.writeTrace("the clock of %s is off by %s ms", target, target.wallOffsetMillis);
  }

  private void isolateOneWay(Machine target, int durationMillis) {
    boolean blocksSending = random.nextBoolean();
    cluster.writeTrace("%s cannot %s", target, blocksSending ? "send" : "receive");
    cutFor(
        durationMillis,
        (senderId, receiverId) -> (blocksSending ? senderId : receiverId) == target.postId);
  }

  private void jamBearer(Machine target) {
    int direction = random.nextInt(4);
    cluster.writeTrace("the first bearer of %s is jammed, direction %s", target, direction);
    applyFor(
        random.nextInt(100, 12_000),
        isActive -> {
          target.isUplinkJammed = isActive && direction != 0;
          target.isDownlinkJammed = isActive && direction != 1;
        });
  }

  private void flapLink(Machine target, int halfPeriodMillis) {
    for (int cycle = 0; cycle < 4; cycle++) {
      scheduleStep(
          2 * cycle * halfPeriodMillis,
          () ->
              cutFor(
                  halfPeriodMillis, SimulatedNetwork.Cut.createPartition(List.of(target.postId))));
    }
  }

  private void impairLink(Machine target, int durationMillis) {
    AccessLink.Impairment impairment =
        new AccessLink.Impairment(
            random.nextDouble(0.4), random.nextDouble(0.3), random.nextInt(1500));
    applyFor(
        durationMillis,
        isActive -> target.setImpairment(isActive ? impairment : AccessLink.Impairment.NONE));
  }

  private void cutFor(int durationMillis, SimulatedNetwork.Cut cut) {
    applyFor(
        durationMillis,
        isActive -> {
          if (isActive) cluster.network.addCut(cut);
          else cluster.network.removeCut(cut);
        });
  }

  private void applyFor(int durationMillis, Consumer<Boolean> setActive) {
    setActive.accept(true);
    scheduleStep(durationMillis, () -> setActive.accept(false));
  }

  private void scheduleStep(int delayMillis, Runnable step) {
    cluster.scheduler.scheduleAfterMillis(
        delayMillis,
        () -> {
          if (!isOver) step.run();
        });
  }
}
