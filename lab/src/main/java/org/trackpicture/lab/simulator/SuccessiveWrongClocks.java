package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.random.RandomGenerator;
import org.trackpicture.core.post.PostStatus;

/**
 * One clock after another is wrong and is corrected. No post's cluster time may follow one. Then a
 * monotonic clock stops for some time.
 */
final class SuccessiveWrongClocks {
  private static final long CHECK_INTERVAL_MILLIS = 250;

  private final SimulatedCluster cluster;
  private final List<Machine> machines;
  private final RandomGenerator random;

  SuccessiveWrongClocks(SimulatedCluster cluster, List<Machine> machines) {
    this.cluster = cluster;
    this.machines = machines;
    random = cluster.splitRandom();
  }

  void injectFaults() {
    // A step of an earlier phase can still be pending.
    cluster.scheduler.runForMillis(15_000);
    long offsetMillis = random.nextBoolean() ? 3_600_000 : -3_600_000;
    for (Machine machine : machines) {
      cluster.writeTrace("the clock of %s is off by %s ms", machine, offsetMillis);
      machine.wallOffsetMillis = offsetMillis;
      machine.hasAmbiguousIncarnations = true;
      runAndCheckClusterTime(random.nextInt(3_000, 6_000));
      if (random.nextBoolean()) {
        machine.crashProcess();
        machine.startProcess();
        runAndCheckClusterTime(random.nextInt(8_000, 12_000));
      }
      machine.wallOffsetMillis = 0;
    }
    Machine suspended = machines.get(random.nextInt(machines.size()));
    if (suspended.isRunning()) {
      cluster.writeTrace("%s pauses with its monotonic clock", suspended);
      suspended.getProcess().suspendForMillis(random.nextInt(5_000, 40_000));
      cluster.scheduler.runForMillis(15_000);
      runAndCheckClusterTime(CHECK_INTERVAL_MILLIS);
    }
  }

  private void runAndCheckClusterTime(long durationMillis) {
    for (long elapsedMillis = 0;
        elapsedMillis < durationMillis;
        elapsedMillis += CHECK_INTERVAL_MILLIS) {
      cluster.scheduler.runForMillis(CHECK_INTERVAL_MILLIS);
      machines.stream().filter(Machine::isRunning).forEach(this::checkClusterTime);
    }
  }

  private void checkClusterTime(Machine machine) {
    PostStatus status = machine.getProcess().getPost().getStatus();
    long errorMillis = status.clusterTimeMillis() - cluster.scheduler.getTrueWallMillis();
    if (status.state() != PostStatus.State.RECOVERING
        && Math.abs(errorMillis) > SavedHistory.CLOCK_TOLERANCE_MILLIS) {
      throw new Violation(
          "ClusterTimeIsTrue",
          "the cluster time of " + machine + " is off by " + errorMillis + " ms");
    }
  }
}
