package org.trackpicture.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ProcessHistory;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackWeight;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.CotAlertDetail;
import org.trackpicture.server.storage.FileStorage;
import org.trackpicture.server.transport.UdpTransport;

/**
 * The one thread that calls the {@link Post}. Each iteration reads the queued datagrams before it
 * polls, so that a pause of this process is not mistaken for the silence of a peer.
 */
final class ProtocolThread implements PostHandle, AutoCloseable {
  private static final int MAX_QUEUED_REQUESTS = 100_000;
  // Bounds the delay that a burst of reports adds to heartbeats and votes.
  private static final int MAX_REQUESTS_PER_ITERATION = 1_000;
  // A request passes up to four receive queues. If longer ones admitted more, all would time out.
  private static final long MAX_BACKLOG_MILLIS = 500;
  // Leaves an admitted request the window's latency, and a second more.
  private static final long MAX_LIMITED_DELAY_MILLIS = 1_000;
  private static final int MAX_QUEUED_COMMANDS = 64;
  // A fixed period batches the inputs and needs no wake-up calls; see journal/post-jvm.md.
  private static final long POLL_INTERVAL_NANOS = 4_000_000;
  // An overloaded post must still send heartbeats, or its load would move on to the next post.
  private static final long RECEIVE_SLICE_MILLIS = 30;
  private static final long PRESSURE_SAMPLE_NANOS = 100_000_000;
  // A starved post can take seconds to read a request, and as long to send its results.
  private static final long STARVED_RESULT_TIMEOUT_MILLIS = 500;
  // For each unit of slowdown, because the results can wait for a collection and for the quota.
  private static final long RESULT_MARGIN_MILLIS = 150;
  // Half of the shortest suspicion timeout.
  private static final long STALL_THRESHOLD_MILLIS = 300;
  private static final long STATUS_INTERVAL_MILLIS = 100;
  private static final long COMMAND_TIMEOUT_SECONDS = 20;
  private static final long STOP_TIMEOUT_MILLIS = 5_000;

  /** The resources that the thread drives. {@code transportCounters} belongs to the transport. */
  record Devices(
      Clock clock,
      UdpTransport transport,
      Counters transportCounters,
      FileStorage storage,
      BackgroundThreads background) {}

  private final Post post;
  private final Devices devices;
  private final EventLog eventLog;
  private final SubmissionQueue submissions;
  private final StallWatchdog watchdog;
  private final StarvationMonitor starvation;
  private final BlockingQueue<Runnable> commands = new ArrayBlockingQueue<>(MAX_QUEUED_COMMANDS);
  private final AtomicReference<@Nullable List<TrackFilter>> changedFilters =
      new AtomicReference<>();
  private final Map<String, UnsavedFactsExchange.Entry> unsavedFactsById =
      new ConcurrentHashMap<>();
  private final Thread thread = new Thread(this::runLoop, "protocol");
  private final AdmissionWindow window = new AdmissionWindow();
  private final ProcessorPressure pressure = new ProcessorPressure();
  private volatile BooleanSupplier isUnready = () -> false;
  private volatile Runnable iterationListener = () -> {};
  private volatile PostStatus status;
  private volatile long clusterTimeOffsetMillis;
  private volatile boolean holdsRole;
  private volatile boolean drainRequested;
  private volatile boolean stopRequested;
  private long reportedSyncedSequence;
  private long nextStatusMillis;
  private long stallCount;

  ProtocolThread(Post post, Devices devices, EventLog eventLog) {
    this.post = post;
    this.devices = devices;
    this.eventLog = eventLog;
    this.submissions = new SubmissionQueue(devices.clock(), MAX_QUEUED_REQUESTS);
    this.watchdog = new StallWatchdog(devices.clock(), this::sendStallHeartbeats);
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    this.starvation =
        new StarvationMonitor(
            devices.clock(), () -> TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime()));
    post.setMaxTrackCount(TrackWeight.computeCapacity(Runtime.getRuntime().maxMemory()));
    post.setCompressor(new DeflateCompressor());
    post.setDetailFilter(CotAlertDetail::filterElements);
    this.status = post.getStatus();
    publishStatus();
  }

  void startThread() {
    watchdog.startThread();
    thread.start();
  }

  StarvationMonitor getStarvationMonitor() {
    return starvation;
  }

  /**
   * Any thread may call it, and one must at {@link SubmissionQueue#TIMEOUT_CHECK_INTERVAL_MILLIS}.
   */
  void applyResultTimeout() {
    starvation.takeSampleIfDue();
    submissions.applyTimeout(
        starvation.isStarved()
            ? STARVED_RESULT_TIMEOUT_MILLIS
            : SubmissionQueue.RESULT_TIMEOUT_MILLIS
                - (long) (RESULT_MARGIN_MILLIS * (getSlowdown() - 1)));
  }

  /** Under starvation, the timer's thread can wait for a second until it is scheduled. */
  private void checkStarvation() {
    starvation.takeSampleIfDue();
    if (starvation.isStarved()) {
      applyResultTimeout();
    }
  }

  @Override
  public double getSlowdown() {
    return pressure.getSlowdown();
  }

  void setIterationListener(Runnable listener) {
    iterationListener = listener;
  }

  void setUnreadyCondition(BooleanSupplier condition) {
    isUnready = condition;
  }

  /** The roles of a starved post must move at once. */
  private void sendStallHeartbeats(long stallStartMillis) {
    if (!starvation.isStarved()) {
      devices.transport().sendStallHeartbeats(stallStartMillis);
    }
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(String clientId, List<Request> requests) {
    return submitRequests(clientId, 0, requests);
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    // Fenced posts can be a quorum of their old roster, but nothing that they save reaches a
    // member.
    if (devices.transport().isRetiredByPeer()) {
      return CompletableFuture.completedFuture(
          Collections.nCopies(
              requests.size(),
              new Result.Refused(
                  RefusalReason.OWNER_UNREACHABLE,
                  "this post is retired from the roster; send requests to a member")));
    }
    CompletableFuture<List<Result>> results =
        submissions.addRequests(clientId, elapsedMillis, requests);
    checkStarvation();
    return results;
  }

  @Override
  public CompletableFuture<AdminResult> executeAdminCommand(AdminCommand command) {
    CompletableFuture<AdminResult> result = new CompletableFuture<>();
    Consumer<AdminResult> onResult =
        outcome -> {
          // The caller's next read of the status then shows the command's effect.
          if (!commands.offer(
              () -> {
                publishStatus();
                result.complete(outcome);
              })) {
            result.complete(outcome);
          }
        };
    if (!commands.offer(() -> post.executeAdminCommand(command, onResult))) {
      result.complete(new AdminResult(false, MAX_QUEUED_COMMANDS + " commands are already queued"));
    }
    AdminResult timeout =
        new AdminResult(
            false,
            "no result within "
                + COMMAND_TIMEOUT_SECONDS
                + " s; the command can still take effect");
    return result.completeOnTimeout(timeout, COMMAND_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void setWatchedFilters(List<TrackFilter> filters) {
    changedFilters.set(List.copyOf(filters));
  }

  @Override
  public void shareUnsavedFacts(List<UnsavedFactsExchange.Entry> entries) {
    entries.forEach(entry -> unsavedFactsById.put(entry.trackId(), entry));
  }

  @Override
  public PostStatus getStatus() {
    // A protocol thread that is paused or stalled publishes nothing while its picture falls behind.
    // A starved post reads few of its datagrams, so its clients must prefer another post.
    PostStatus snapshot = starvation.isStarved() ? status.asCutOff() : status;
    if (isUnready.getAsBoolean()) {
      snapshot = snapshot.withState(PostStatus.State.RECOVERING);
    }
    long ageMillis = getClusterTimeMillis() - snapshot.clusterTimeMillis();
    return ageMillis > 2 * STATUS_INTERVAL_MILLIS ? snapshot.withElapsedTime(ageMillis) : snapshot;
  }

  @Override
  public long getMonotonicMillis() {
    return devices.clock().getMonotonicMillis();
  }

  @Override
  public long getClusterTimeMillis() {
    return devices.clock().getMonotonicMillis() + clusterTimeOffsetMillis;
  }

  /** Starts the handoff of every role; {@link #holdsRole} shows the progress. */
  void startDrain() {
    drainRequested = true;
  }

  /** Any thread may call this after the post has halted. */
  Optional<ProcessHistory> findRestartHistory() {
    return post.findRestartHistory();
  }

  /** Any thread may call this after the post has halted. */
  boolean isSettingAsideData() {
    return post.isSettingAsideData();
  }

  boolean holdsRole() {
    return holdsRole;
  }

  private void runLoop() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long sampledAtNanos = System.nanoTime();
    long sampledGrantedNanos = threads.getCurrentThreadCpuTime();
    long sleptNanos = 0;
    while (!stopRequested || post.isEncodingRecord()) {
      long startNanos = System.nanoTime();
      if (startNanos - sampledAtNanos >= PRESSURE_SAMPLE_NANOS) {
        long grantedNanos = threads.getCurrentThreadCpuTime() + sleptNanos;
        pressure.addSample(startNanos - sampledAtNanos, grantedNanos - sampledGrantedNanos);
        sampledAtNanos = startNanos;
        sampledGrantedNanos = grantedNanos;
      }
      runIteration(post::onDatagram);
      checkStarvation();
      starvation.yieldToEventLoops();
      // An unready post has no load, and its warm-up needs the processor.
      double slowdown = isUnready.getAsBoolean() ? ProcessorPressure.MAX_SLOWDOWN : getSlowdown();
      sleptNanos += sleepUntil(startNanos + (long) (POLL_INTERVAL_NANOS * slowdown));
      reportStall(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
    post.storePicture();
    post.stopCleanly();
    devices.background().close();
  }

  /** Returns the time slept, without any wait for the processor after {@code deadlineNanos}. */
  private static long sleepUntil(long deadlineNanos) {
    long startNanos = System.nanoTime();
    LockSupport.parkNanos(deadlineNanos - startNanos);
    return Math.max(0, Math.min(deadlineNanos - startNanos, System.nanoTime() - startNanos));
  }

  /** Runs the protocol of a post whose thread was not started. */
  void runLossyIteration(BooleanSupplier isDatagramLost) {
    runIteration(
        (peerId, pair, datagram) -> {
          if (!isDatagramLost.getAsBoolean()) {
            post.onDatagram(peerId, pair, datagram);
          }
        });
  }

  private void reportStall(long iterationMillis) {
    if (iterationMillis >= STALL_THRESHOLD_MILLIS) {
      stallCount++;
      eventLog.logStall(iterationMillis);
    }
  }

  private void runIteration(UdpTransport.Receiver receiver) {
    long syncedSequence = devices.storage().getSyncedSequence();
    if (syncedSequence > reportedSyncedSequence) {
      reportedSyncedSequence = syncedSequence;
      post.onSynced(syncedSequence);
    }
    devices.background().runCompletions();
    applyControlInputs();
    admitRequests();
    // Saving depends on the datagrams, so under pressure they gain on the slices of the picture.
    devices.transport().receiveDatagrams((long) (RECEIVE_SLICE_MILLIS * getSlowdown()), receiver);
    devices.transport().receiveFederateDatagrams(post::onFederateDatagram);
    devices.transport().takeMovedPeerIds().forEach(post::onPeerMoved);
    Roster receivedRoster = devices.transport().takeReceivedRoster();
    if (receivedRoster != null) {
      post.learnRoster(receivedRoster);
    }
    if (devices.transport().hasBacklog()) {
      post.onReceiveBacklog(devices.transport().getBacklogMillis());
    }
    post.runDueTasks();
    devices.storage().endPauseIfDue();
    iterationListener.run();
    watchdog.recordProgress();
    starvation.recordIteration();
    if (devices.clock().getMonotonicMillis() >= nextStatusMillis) {
      publishStatus();
    }
  }

  /** A takeover also delays results, so only a post under pressure applies the window. */
  private void admitRequests() {
    long nowMillis = devices.clock().getMonotonicMillis();
    int freeCount = window.computeFreeCount(nowMillis);
    boolean isLimited = freeCount != Integer.MAX_VALUE && isUnderPressure();
    submissions.drainRequests(
        devices.transport().getBacklogMillis() > MAX_BACKLOG_MILLIS
            ? 0
            : Math.min(MAX_REQUESTS_PER_ITERATION, isLimited ? freeCount : Integer.MAX_VALUE),
        isLimited ? MAX_LIMITED_DELAY_MILLIS : SubmissionQueue.MAX_TOTAL_DELAY_MILLIS,
        (clientId, elapsedMillis, requests, onResults) -> {
          window.admitRequests(requests.size());
          post.submitRequests(
              clientId,
              elapsedMillis,
              requests,
              results -> {
                recordAnswer(results, nowMillis);
                onResults.accept(results);
              });
        });
  }

  private void recordAnswer(List<Result> results, long admittedAtMillis) {
    int unknownCount = 0;
    for (Result result : results) {
      unknownCount += result instanceof Result.Unknown ? 1 : 0;
    }
    long nowMillis = devices.clock().getMonotonicMillis();
    window.recordAnswer(results.size(), unknownCount, nowMillis - admittedAtMillis, nowMillis);
  }

  private void applyControlInputs() {
    for (Runnable command = commands.poll(); command != null; command = commands.poll()) {
      command.run();
    }
    List<TrackFilter> filters = changedFilters.getAndSet(null);
    if (filters != null) {
      post.setWatchedFilters(filters);
    }
    if (!unsavedFactsById.isEmpty()) {
      for (UnsavedFactsExchange.Entry entry : List.copyOf(unsavedFactsById.values())) {
        unsavedFactsById.remove(entry.trackId(), entry);
        post.shareUnsavedFacts(entry);
      }
    }
    if (drainRequested) {
      drainRequested = false;
      post.setDraining(true);
    }
  }

  private void publishStatus() {
    long nowMillis = devices.clock().getMonotonicMillis();
    nextStatusMillis = nowMillis + STATUS_INTERVAL_MILLIS;
    clusterTimeOffsetMillis = post.getClusterTimeMillis() - nowMillis;
    holdsRole = post.holdsRole();
    if (isUnderPressure()) {
      devices.storage().deferCheckpoint();
    }
    PostStatus core = post.getStatus();
    if (devices.transport().isRetiredByPeer()) {
      core = core.asCutOff();
    }
    Map<String, Long> counters = new TreeMap<>(core.counters());
    counters.putAll(devices.transportCounters().getSnapshot());
    counters.putAll(devices.storage().getCounters());
    counters.put("protocol_thread_stalls", stallCount);
    counters.put("input_queue_refused_requests", submissions.getRefusedRequestCount());
    status = core.withCounters(Collections.unmodifiableMap(counters));
    eventLog.logStatusChanges(status);
  }

  @Override
  public void close() {
    stopRequested = true;
    watchdog.close();
    if (thread.getState() == Thread.State.NEW) {
      devices.background().close();
    }
    try {
      thread.join(STOP_TIMEOUT_MILLIS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    submissions.applyTimeout(-1);
  }
}
