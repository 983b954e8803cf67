package org.trackpicture.lab.simulator;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.post.PostHost;
import org.trackpicture.core.post.PostListener;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** One run of the production {@link Post}, with the host that a server would give it. */
final class SimulatedProcess {
  private static final int SOCKET_BUFFER_DATAGRAMS = 256;
  private static final int ROSTER_TRANSFER_MILLIS = 200;

  /** With limited processor time, timers run again after this many inputs. */
  private static final int MAX_INPUTS_PER_POLL = 64;

  final Machine machine;

  private record QueuedInput(Runnable handler, long queuedAtMillis) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private long monotonicOriginMillis;
  private Map<String, TrackState> picture = new HashMap<>();
  private final Deque<QueuedInput> queuedInputs = new ArrayDeque<>();

  /** Like the transport, a process sends to the machine from which it last heard a peer. */
  private final Map<Integer, Machine> machinesByPeerId = new HashMap<>();

  /** The credentials that peers with a conflicting roster have revoked. */
  final Set<String> conflictingRevocations = new HashSet<>();

  /** The signed revocations that the host knows. Every signature counts as genuine. */
  final Map<String, String> signaturesByCredential = new TreeMap<>();

  private final Post post;

  /** What peers have sent of their local layers. */
  final Map<String, byte[]> unsavedFactsById = new HashMap<>();

  private Roster roster;

  private long nextPollMicros = Long.MAX_VALUE;
  private int scheduledPollCount;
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
            new ProcessNetwork(),
            machine.disk.openStorage(
                this::onSynced,
                (record, isSynced) ->
                    cluster.invariants.forEach(
                        invariant -> invariant.onRecord(machine, record, isSynced))),
            this::runInBackground,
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

  /**
   * Returns whether the process has run without a pause or a processor limit from {@code
   * timeMillis} until now.
   */
  boolean hasRunSince(long timeMillis) {
    return !isStopped
        && !isPaused
        && !machine.processor.wasLimitedAfter(timeMillis)
        && resumedAtMillis <= timeMillis;
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    if (!isPaused) {
      resumedAtMillis = scheduler.getMillis();
      if (machine.processor.getIdleAtMicros() <= scheduler.getMicros()) {
        // A resumed thread can run its timers before or after it reads the socket.
        if (resumedAtMillis % 2 == 0) runDueTasks();
        runQueuedInputs();
      }
      schedulePoll(0);
    }
  }

  /** Pauses the process with its monotonic clock, as a hypervisor can. */
  void suspendForMillis(long durationMillis) {
    setPaused(true);
    scheduler.runForMillis(durationMillis);
    monotonicOriginMillis -= durationMillis;
    setPaused(false);
  }

  /** Runs {@code input} on the protocol thread, and polls after the current batch of inputs. */
  void handleInput(Runnable input) {
    if (isPaused) {
      queuedInputs.add(new QueuedInput(input, scheduler.getMillis()));
    } else if (!isStopped) {
      if (cluster.pollsConcurrently || machine.processor.isLimited() || !queuedInputs.isEmpty())
        queuedInputs.add(new QueuedInput(input, scheduler.getMillis()));
      else input.run();
      schedulePoll(cluster.layout.pollIntervalMillis() / 2);
    }
  }

  void submitRequests(List<Request> requests, Consumer<List<Result>> onResults) {
    handleInput(
        () -> {
          machine.processor.addWork(SimulatedProcessor.REQUEST_MICROS * requests.size());
          post.submitRequests(
              requests, results -> scheduler.applyEffect(() -> onResults.accept(results)));
        });
  }

  void onDatagram(Machine sender, BearerPair pair, byte[] datagram) {
    if (roster.isMember(sender.postId) && queuedInputs.size() < SOCKET_BUFFER_DATAGRAMS) {
      machinesByPeerId.put(sender.postId, sender);

      handleInput(
          () -> {
            machine.processor.addWork(SimulatedProcessor.DATAGRAM_MICROS);
            post.onDatagram(sender.postId, pair, datagram);
          });
    } else if (sender.postId >= roster.posts().size() && sender.isRunning()) {
      // The transport fetches the roster of a post that was added in the same era.
      Roster received = sender.getProcess().getRoster();
      if (Eras.getEra(received.version()) == Eras.getEra(roster.version())) {
        handleInput(() -> post.learnRoster(received));
      }
    }
  }

  void onFederateDatagram(String publicKey, byte[] datagram) {
    if (queuedInputs.size() < SOCKET_BUFFER_DATAGRAMS) {
      handleInput(
          () -> {
            machine.processor.addWork(SimulatedProcessor.DATAGRAM_MICROS);
            post.onFederateDatagram(publicKey, datagram);
          });
    }
  }

  /** Computes only at completion, which exposes a computation that reads mutable data. */
  private void runInBackground(Runnable computation, Runnable onCompletion) {
    scheduler.scheduleAfterMillis(
        cluster.drawBackgroundMillis(),
        () ->
            handleInput(
                () -> {
                  computation.run();
                  onCompletion.run();
                }));
  }

  private void onSynced(long sequence) {
    handleInput(() -> post.onSynced(sequence));
  }

  private void sendDatagram(int peerId, BearerPair pair, byte[] datagram) {
    if (!isStopped && roster.isMember(peerId) && peerId < cluster.getPostCount()) {
      machine.processor.addWork(SimulatedProcessor.DATAGRAM_MICROS);
      Machine receiver = machinesByPeerId.get(peerId);
      scheduler.applyEffect(
          () ->
              cluster.network.sendDatagram(
                  this, receiver != null ? receiver : cluster.getMachine(peerId), pair, datagram));
    }
  }

  private void schedulePoll(int delayMillis) {
    long dueMicros =
        Math.max(scheduler.getMicros() + delayMillis * 1000L, machine.processor.getIdleAtMicros());
    long tickMicros = cluster.pollsConcurrently ? cluster.layout.pollIntervalMillis() * 1000L : 1;
    long pollMicros = dueMicros + Math.floorMod(-dueMicros, tickMicros);
    if (pollMicros >= nextPollMicros) return;
    nextPollMicros = pollMicros;
    int pollNumber = ++scheduledPollCount;
    Runnable poll =
        () -> {
          if (pollNumber == scheduledPollCount) runPoll();
        };
    if (cluster.pollsConcurrently) scheduler.scheduleConcurrent(pollMicros, poll);
    else scheduler.scheduleAtMicros(pollMicros, poll);
  }

  private void runPoll() {
    nextPollMicros = Long.MAX_VALUE;
    runQueuedInputs();
    runDueTasks();
  }

  private void runQueuedInputs() {
    if (isPaused) return;
    boolean isLimited = machine.processor.isLimited();

    for (int count = 0; !isStopped && !queuedInputs.isEmpty(); count++) {
      if (isLimited && count == MAX_INPUTS_PER_POLL) {
        post.onReceiveBacklog(scheduler.getMillis() - queuedInputs.getFirst().queuedAtMillis());
        return;
      }
      queuedInputs.remove().handler().run();
    }
  }

  private void runDueTasks() {
    if (isStopped || isPaused) return;
    post.runDueTasks();
    notifyInvariants(invariant -> invariant.onPolled(this));
    schedulePoll(cluster.layout.pollIntervalMillis());
  }

  private void notifyInvariants(Consumer<Invariant> notification) {
    scheduler.applyEffect(() -> cluster.invariants.forEach(notification));
  }

  @Override
  public String toString() {
    return machine.toString();
  }

  private final class ProcessNetwork implements Network {
    @Override
    public void sendDatagram(int peerId, byte[] datagram) {
      sendDatagram(peerId, BearerPair.PRIMARY, datagram);
    }

    @Override
    public void sendDatagram(int peerId, BearerPair pair, byte[] datagram) {
      SimulatedProcess.this.sendDatagram(peerId, pair, datagram);
    }

    @Override
    public void sendFederateDatagram(String publicKey, byte[] datagram) {
      SimulatedFederation federation = cluster.federation;
      if (!isStopped && federation != null) {
        machine.processor.addWork(SimulatedProcessor.DATAGRAM_MICROS);
        scheduler.applyEffect(() -> federation.sendDatagram(cluster, machine, publicKey, datagram));
      }
    }

    /** The transport's own packets are represented by a delay, and fail across a cut. */
    @Override
    public void requestRoster(int peerId) {
      Machine peer = machinesByPeerId.get(peerId);
      scheduler.applyEffect(
          () ->
              scheduler.scheduleAfterMillis(
                  ROSTER_TRANSFER_MILLIS,
                  () -> {
                    if (peer != null
                        && peer.isRunning()
                        && !cluster.network.isBlocked(machine.postId, peerId)
                        && !cluster.network.isBlocked(peerId, machine.postId)) {
                      Roster received = peer.getProcess().getRoster();
                      handleInput(() -> post.learnRoster(received));
                    }
                  }));
    }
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
      machine.processor.addWork(SimulatedProcessor.SHOWN_UPDATE_MICROS);
      if (machine.hostListener != null) machine.hostListener.onTrack(track);
      if (track.id().hashCode() % cluster.trackSampling != 0) return;
      TrackState previous = picture.put(track.id(), track);
      notifyInvariants(invariant -> invariant.onShown(SimulatedProcess.this, previous, track));
    }

    @Override
    public void onUnsavedFacts(int senderId, List<UnsavedFactsExchange.Entry> entries) {
      entries.forEach(entry -> unsavedFactsById.put(entry.trackId(), entry.facts()));
      if (machine.hostListener != null) machine.hostListener.onUnsavedFacts(senderId, entries);
    }

    /** The stored picture is marked as unconfirmed, so no promise covers it. */
    @Override
    public void onStoredPicture(List<TrackState> tracks) {
      if (machine.hostListener != null) machine.hostListener.onStoredPicture(tracks);
    }

    @Override
    public void onRoster(Roster newRoster) {
      roster = newRoster;
      scheduler.applyEffect(() -> cluster.onRoster(machine, newRoster));
    }

    @Override
    public void onConflictingRoster(Roster conflicting) {
      conflictingRevocations.addAll(conflicting.revokedCredentials());
    }

    @Override
    public void onSignedRevocation(String credentialId, String signature) {
      signaturesByCredential.put(credentialId, signature);
    }

    @Override
    public Map<String, String> getUndecidedRevocations() {
      return signaturesByCredential;
    }

    @Override
    public void onGrant(Grant grant) {
      scheduler.applyEffect(() -> cluster.onGrant(machine, grant));
    }

    @Override
    public void onHalt(String reason) {
      cluster.writeTrace("%s halts: %s", machine, reason);
      if (roster.isMember(machine.postId)
          && !machine.hasAmbiguousIncarnations
          && !post.isSettingAsideData())
        throw new Violation("NoUnexplainedHalt", machine + " halted: " + reason);
      isStopped = true;
      scheduler.scheduleAfterMillis(
          0,
          () -> {
            if (machine.isUp() && machine.getProcess() == SimulatedProcess.this) {
              machine.crashProcess();
              if (post.isSettingAsideData()) machine.disk.restoreRecords(List.of());
              post.findRestartHistory()
                  .ifPresent(
                      history -> {
                        machine.startProcess();
                        machine.getProcess().getPost().restoreHistory(history);
                      });
            }
          });
    }
  }
}
