package org.trackpicture.lab.simulator;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.post.PostHost;
import org.trackpicture.core.post.PostListener;
import org.trackpicture.core.track.TrackState;

/** One run of the production {@link Post}, with the host that a server would give it. */
final class SimulatedProcess {
  private static final int SOCKET_BUFFER_DATAGRAMS = 256;

  final Machine machine;
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final long monotonicOriginMillis;
  private Map<String, TrackState> picture = new HashMap<>();
  private final Deque<Runnable> pausedInputs = new ArrayDeque<>();

  /** Like the transport, a process sends to the machine from which it last heard a peer. */
  private final Map<Integer, Machine> machinesByPeerId = new HashMap<>();

  private final Post post;
  private Roster roster;
  private long nextPollMicros = Long.MAX_VALUE;
  private long resumedAtMillis;
  private boolean isPaused;
  private boolean isStopped;

  SimulatedProcess(SimulatedCluster cluster, Machine machine) {
    this.cluster = cluster;
    this.machine = machine;
    scheduler = cluster.scheduler;
    roster = machine.configuredRoster;
    RandomGenerator random = cluster.splitRandom();
    monotonicOriginMillis = random.nextLong(1, 1_000_000_000) - scheduler.getMillis();
    List<byte[]> storedRecords = machine.disk.copyDurableRecords();
    PostHost host =
        new PostHost(
            new ProcessClock(),
            random,
            this::sendDatagram,
            machine.disk.openStorage(this::onSynced),
            new Listener());
    post =
        new Post(
            host,
            cluster.settings,
            roster,
            machine.postId,
            machine.configuredLinkClass.kbps,
            storedRecords);
  }

  void startProcess() {
    cluster.invariants.forEach(invariant -> invariant.onStarted(this));
    schedulePoll(0);
  }

  void stopProcess() {
    isStopped = true;
  }

  boolean isPaused() {
    return isPaused;
  }

  Post getPost() {
    return post;
  }

  Roster getRoster() {
    return roster;
  }

  /** Returns the newest state, tombstones included, that this process has shown for each track. */
  Map<String, TrackState> getPicture() {
    return picture;
  }

  /** Frees the memory of {@link #getPicture}, including its table. */
  void discardPicture() {
    picture = new HashMap<>();
  }

  /** Returns whether the process has run without a pause from {@code timeMillis} until now. */
  boolean hasRunSince(long timeMillis) {
    return !isStopped && !isPaused && resumedAtMillis <= timeMillis;
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    if (!isPaused) {
      resumedAtMillis = scheduler.getMillis();
      // A resumed thread can run its timers before or after it reads the socket.
      if (resumedAtMillis % 2 == 0) runDueTasks();
      while (!pausedInputs.isEmpty()) handleInput(pausedInputs.remove());
      schedulePoll(0);
    }
  }

  /** Runs {@code input} on the protocol thread, and polls after the current batch of inputs. */
  void handleInput(Runnable input) {
    if (isPaused) {
      pausedInputs.add(input);
    } else if (!isStopped) {
      input.run();
      schedulePoll(cluster.layout.pollIntervalMillis() / 2);
    }
  }

  void onDatagram(Machine sender, byte[] datagram) {
    if (roster.isMember(sender.postId) && pausedInputs.size() < SOCKET_BUFFER_DATAGRAMS) {
      machinesByPeerId.put(sender.postId, sender);
      handleInput(() -> post.onDatagram(sender.postId, datagram));
    }
  }

  private void onSynced(long sequence) {
    handleInput(() -> post.onSynced(sequence));
  }

  private void sendDatagram(int peerId, byte[] datagram) {
    if (!isStopped && roster.isMember(peerId) && peerId < cluster.getPostCount()) {
      Machine receiver = machinesByPeerId.get(peerId);
      cluster.network.sendDatagram(
          this, receiver != null ? receiver : cluster.getMachine(peerId), datagram);
    }
  }

  private void schedulePoll(int delayMillis) {
    long pollMicros = scheduler.getMicros() + delayMillis * 1000L;
    if (pollMicros < nextPollMicros) {
      nextPollMicros = pollMicros;
      scheduler.scheduleAtMicros(
          pollMicros,
          () -> {
            if (nextPollMicros == pollMicros) {
              nextPollMicros = Long.MAX_VALUE;
              runDueTasks();
            }
          });
    }
  }

  private void runDueTasks() {
    if (isStopped || isPaused) return;
    post.runDueTasks();
    for (Invariant invariant : cluster.invariants) invariant.onPolled(this);
    schedulePoll(cluster.layout.pollIntervalMillis());
  }

  @Override
  public String toString() {
    return machine.toString();
  }

  private final class ProcessClock implements Clock {
    @Override
    public long getMonotonicMillis() {
      return monotonicOriginMillis + scheduler.getMillis();
    }

    @Override
    public long getWallMillis() {
      return scheduler.getTrueWallMillis() + machine.wallOffsetMillis;
    }
  }

  private final class Listener implements PostListener {
    @Override
    public void onTrack(TrackState track) {
      cluster.writeTrace("%s shows %s", machine, track);
      TrackState previous = picture.put(track.id(), track);
      for (Invariant invariant : cluster.invariants)
        invariant.onShown(SimulatedProcess.this, previous, track);
    }

    /** The stored picture is marked as unconfirmed, so no promise covers it. */
    @Override
    public void onStoredPicture(List<TrackState> tracks) {}

    @Override
    public void onRoster(Roster newRoster) {
      roster = newRoster;
      cluster.onRoster(machine, newRoster);
    }

    @Override
    public void onGrant(Grant grant) {
      cluster.onGrant(machine, grant);
    }

    @Override
    public void onHalt(String reason) {
      cluster.writeTrace("%s halts: %s", machine, reason);
      if (roster.isMember(machine.postId) && !machine.hasAmbiguousIncarnations)
        throw new Violation("NoUnexplainedHalt", machine + " halted: " + reason);
      isStopped = true;
      scheduler.scheduleAfterMillis(
          0,
          () -> {
            if (machine.isUp() && machine.getProcess() == SimulatedProcess.this)
              machine.crashProcess();
          });
    }
  }
}
