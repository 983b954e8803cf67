package org.trackpicture.lab.simulator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.post.PostListener;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.fanout.LocalContactRecorder;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.outbox.LocalRemovals;
import org.trackpicture.server.outbox.Outbox;
import org.trackpicture.server.outbox.PendingRequest;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.post.ForwardingPostHandle;
import org.trackpicture.server.post.PostHandle;

/**
 * A server's fan-out, outbox and retry queue on a simulated post. Their threads reach the post only
 * through {@link #exchangeInputs}.
 */
final class SimulatedServer implements PostHandle, PostListener {
  /** Simulated time must not shorten a timeout that runs in real time. */
  private record StoppedClock(PostHandle post) implements ForwardingPostHandle {
    @Override
    public long getMonotonicMillis() {
      return 0;
    }
  }

  final FanOut fanOut;
  final Outbox outbox;
  final PostHandle api;
  private final SimulatedCluster cluster;
  private final Machine machine;
  private final RetryQueue retries;
  private final AuditLog auditLog;
  private final AutoCloseable contactFile;
  private final Queue<Consumer<Post>> inputs = new ConcurrentLinkedQueue<>();
  private volatile PostStatus status;
  private volatile long monotonicMillis;

  /** Starts the machine's process. */
  SimulatedServer(SimulatedCluster cluster, Machine machine, Path directory) throws IOException {
    this.cluster = cluster;
    this.machine = machine;
    ClusterSettings settings = cluster.settings;
    fanOut = new FanOut(settings);
    machine.hostListener = this;
    machine.startProcess();
    readStatus();
    fanOut.startThread(this);
    LocalContacts contacts = fanOut.getLocalContacts();
    Files.createDirectories(directory);
    PostHandle recorder = new LocalContactRecorder(this, contacts);
    auditLog = new AuditLog(directory.resolve("audit.log"));
    AccessControl accessControl = new AccessControl(token -> null, auditLog);
    retries = new RetryQueue(directory, settings, recorder, contacts, accessControl::isRevoked);
    outbox =
        new Outbox(
            directory.resolve(Outbox.FILE_NAME),
            directory.resolve("kestrel.cancelled"),
            settings,
            recorder,
            contacts,
            retries,
            accessControl);
    contactFile = contacts.openFile(directory);
    api = new LocalRemovals(new StoppedClock(recorder), contacts, outbox, retries);
  }

  void submitFromFeed(List<Request> requests) {
    retries.submitRequests(
        "feed",
        requests.stream()
            .map(request -> retries.acceptRequest("feed", request, PendingRequest.Listener.NONE))
            .toList(),
        Runnable::run);
  }

  /** Runs the server's timers, and passes the post what the server has for it. */
  void exchangeInputs() {
    fanOut.awaitCycle().join();
    readStatus();
    fanOut.awaitCycle().join();
    // The outbox's own timer can also run first, which must not change any track's order.
    retries.retryRequests(Runnable::run);
    outbox.submitEntries();
    SimulatedProcess process = machine.getProcess();
    while (!inputs.isEmpty()) {
      Consumer<Post> input = inputs.remove();
      process.handleInput(() -> input.accept(process.getPost()));
    }
  }

  /** The fan-out checks the contacts' times once per second of real time. */
  void waitForContactsToEnd() throws InterruptedException {
    for (int count = 0;
        count < 2_000 && !fanOut.getLocalContacts().getContacts().isEmpty();
        count++) {
      Thread.sleep(10);
    }
  }

  /** Stops the server and its post as a SIGTERM does. */
  void stopServer() throws Exception {
    fanOut.awaitCycle().join();
    outbox.close();
    retries.close();
    contactFile.close();
    auditLog.close();
    fanOut.close();
    machine.hostListener = null;
    machine.getProcess().getPost().storePicture();
    machine.getProcess().getPost().stopCleanly();
    cluster.scheduler.runForMillis(500);
    machine.crashProcess();
  }

  private void readStatus() {
    status = machine.getProcess().getPost().getStatus();
    monotonicMillis = cluster.scheduler.getMillis();
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(String clientId, List<Request> requests) {
    CompletableFuture<List<Result>> results = new CompletableFuture<>();
    inputs.add(post -> post.submitRequests(clientId, 0, requests, results::complete));
    return results;
  }

  @Override
  public CompletableFuture<AdminResult> executeAdminCommand(AdminCommand command) {
    throw new UnsupportedOperationException("a simulated server has no administration");
  }

  @Override
  public void setWatchedFilters(List<TrackFilter> filters) {
    inputs.add(post -> post.setWatchedFilters(filters));
  }

  @Override
  public void shareUnsavedFacts(List<UnsavedFactsExchange.Entry> entries) {
    entries.forEach(entry -> inputs.add(post -> post.shareUnsavedFacts(entry)));
  }

  @Override
  public PostStatus getStatus() {
    return status;
  }

  @Override
  public long getClusterTimeMillis() {
    return status.clusterTimeMillis();
  }

  @Override
  public long getMonotonicMillis() {
    return monotonicMillis;
  }

  @Override
  public void onTrack(TrackState track) {
    fanOut.onTrack(track);
  }

  @Override
  public void onStoredPicture(List<TrackState> tracks) {
    fanOut.onStoredPicture(tracks);
  }

  @Override
  public void onUnsavedFacts(int senderId, List<UnsavedFactsExchange.Entry> entries) {
    fanOut.getLocalContacts().addSharedFacts(senderId, entries);
  }

  @Override
  public void onRoster(Roster roster) {}

  @Override
  public void onGrant(Grant grant) {}

  @Override
  public void onHalt(String reason) {}
}
