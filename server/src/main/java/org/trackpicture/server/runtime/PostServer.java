package org.trackpicture.server.runtime;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.ProcessHistory;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.post.PostHost;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Role;
import org.trackpicture.server.api.ApiServer;
import org.trackpicture.server.api.ApiSettings;
import org.trackpicture.server.archive.OutageLog;
import org.trackpicture.server.archive.TrackArchive;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.KeyCertificate;
import org.trackpicture.server.config.TlsFiles;
import org.trackpicture.server.config.Tokens;
import org.trackpicture.server.duplicates.DuplicateDetector;
import org.trackpicture.server.duplicates.DuplicateMonitor;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.fanout.LocalContactRecorder;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.feed.FeedServer;
import org.trackpicture.server.feed.FeedServices;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.outbox.LocalRemovals;
import org.trackpicture.server.outbox.Outbox;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.post.SpareHeap;
import org.trackpicture.server.runtime.ProtocolThread.Devices;
import org.trackpicture.server.storage.DataDirectory;
import org.trackpicture.server.storage.FileStorage;
import org.trackpicture.server.storage.PolledFile;
import org.trackpicture.server.storage.RosterCopy;
import org.trackpicture.server.task.PeriodicTask;
import org.trackpicture.server.transport.PeerDirectory;
import org.trackpicture.server.transport.PeerFile;
import org.trackpicture.server.transport.PeerProfile;
import org.trackpicture.server.transport.UdpTransport;

/** One running post: storage, transport, protocol thread, fan-out and HTTP API. */
public final class PostServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostServer.class);
  private static final long DRAIN_POLL_MILLIS = 50;

  /** The time in which a post passes an undo to its peers before it stops. */
  private static final long UNDO_GOSSIP_MILLIS = 500;

  private static final int POSTS_PER_PAIR = 2;

  private final PostConfig config;
  private final boolean isVolatile;
  private final PeerDirectory peers;
  private final FanOut fanOut;
  private final ProtocolThread protocol;
  private final CompletableFuture<String> haltReason = new CompletableFuture<>();
  private final RevocationHistory revocations;
  private final Deque<AutoCloseable> components = new ArrayDeque<>();

  private PostServer(
      PostConfig config, @Nullable ProcessHistory history, Clock clock, boolean isVolatile)
      throws IOException {
    this.config = config;
    this.isVolatile = isVolatile;
    try {
      DataDirectory directory =
          registerComponent(
              DataDirectory.openDirectory(
                  config.dataDirectory(),
                  getStorageIdentity(config),
                  config.getRosterCopyFiles(),
                  config.getPositionCopyFile()));
      peers = createPeerDirectory(config, directory.getPeerFile());
      // Before the stored records are read, because those of a later version would look corrupt.
      int clusterVersion = peers.getRoster().clusterVersion();
      if (!ClusterVersions.isSupported(clusterVersion)) {
        throw new IOException(ClusterVersions.describeMismatch(clusterVersion));
      }
      registerComponent(new PeerFile(directory.getPeerFile(), peers));
      for (Path file : config.getRosterCopyFiles()) {
        PolledFile.Encoder encoder =
            PolledFile.createCachingEncoder(this::createRosterCopy, this::encodeRosterCopy);
        registerComponent(
            file.equals(config.getPreallocatedRosterFile())
                ? PolledFile.createPreallocated(file, encoder)
                : new PolledFile(file, encoder));
      }
      ClusterSettings settings = config.cluster().createSettings();
      AccessControl accessControl =
          new AccessControl(
              this::verifyToken, registerComponent(new AuditLog(directory.getAuditLogFile())));
      revocations =
          new RevocationHistory(
              revocation -> revocation.isSignedBy(config.cluster().tokenPublicKey()),
              accessControl::setRevokedCredentials);
      RevocationFiles revocationFiles =
          registerComponent(
              new RevocationFiles(
                  revocations,
                  config.getRevocationFiles(),
                  config.getPreallocatedRevocationFile()));
      TrackArchive archive =
          registerComponent(
              new TrackArchive(
                  config.dataDirectory().resolve(TrackArchive.DIRECTORY_NAME),
                  config.archive(),
                  settings.precision()));
      archive.startThread();
      fanOut = registerComponent(new FanOut(settings));
      fanOut.setRecorder(archive.getRecorder());
      protocol = registerComponent(createProtocolThread(directory, settings, history, clock));
      protocol.setIterationListener(fanOut::endBurst);
      fanOut.startThread(protocol, protocol.getStarvationMonitor()::yieldToEventLoops);
      LocalContacts contacts = fanOut.getLocalContacts();
      PostHandle post = new LocalContactRecorder(protocol, contacts);
      RetryQueue retries =
          registerComponent(
              new RetryQueue(
                  config.dataDirectory(), settings, post, contacts, accessControl::isRevoked));
      Outbox outbox =
          registerComponent(
              new Outbox(
                  config.dataDirectory().resolve(Outbox.FILE_NAME),
                  config.getCancelledCopyFile(),
                  settings,
                  post,
                  contacts,
                  retries,
                  accessControl));
      SpareHeap spareHeap =
          new SpareHeap(Runtime.getRuntime().maxMemory(), () -> post.getStatus().freeTrackCount());
      registerComponent(contacts.openFile(config.dataDirectory()));
      registerComponent(archive.getOutages().openFile(config.dataDirectory()));
      registerComponent(
          new PeriodicTask(
              "outages",
              OutageLog.SAMPLE_INTERVAL_MILLIS,
              () -> archive.getOutages().addStatus(post.getStatus())));
      DuplicateMonitor duplicates =
          new DuplicateMonitor(
              settings.precision(), config.cluster().autoMerge(), post, fanOut, spareHeap);
      registerComponent(
          new PeriodicTask(
              "duplicates", DuplicateDetector.SCAN_INTERVAL_MILLIS, duplicates::scanPicture));
      ApiServer api =
          registerComponent(
              ApiServer.startServer(
                  createApiSettings(),
                  settings,
                  new RevocationRecorder(
                      new LocalRemovals(post, contacts, outbox, retries),
                      revocations,
                      revocationFiles),
                  fanOut,
                  outbox,
                  retries,
                  archive,
                  duplicates,
                  spareHeap,
                  accessControl));
      registerComponent(
          FeedServer.startServer(
              config.createFeedSettings(),
              new FeedServices(post, fanOut, accessControl, api.getMetrics(), retries)));
      registerComponent(
          new PeriodicTask(
              "revocations",
              RevocationHistory.RETRY_INTERVAL_MILLIS,
              () -> {
                revocations.repeatRevocation(post);
                haltIfUndone();
              }));
      haltIfUndone();
      // Last, so that a process which cannot start never supersedes the post's running incarnation.
      if (!isVolatile) {
        protocol.startThread();
      }
      protocol.getStarvationMonitor().setEventLoopDelay(api::getEventLoopDelayMillis);
      api.setShedding(protocol.getStarvationMonitor()::mustYield);
      registerComponent(
          new PeriodicTask(
              "result-timeouts",
              SubmissionQueue.TIMEOUT_CHECK_INTERVAL_MILLIS,
              protocol::applyResultTimeout));
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** {@code history} is that of the previous server of this process, or null for the first. */
  public static PostServer startServer(PostConfig config, @Nullable ProcessHistory history)
      throws IOException {
    PostServer server = new PostServer(config, history, new SystemClock(), false);
    HeapSizer heapSizer = new HeapSizer();
    server.registerComponent(
        new PeriodicTask(
            "heap-sizer",
            HeapSizer.INTERVAL_MILLIS,
            () ->
                heapSizer.checkHeap(
                    AlarmMonitor.getTrackCount(server.getStatus()),
                    server.protocol.getSlowdown())));
    server
        .registerComponent(new WarmUp())
        .startThread(server, config.dataDirectory().resolve(WarmUp.DIRECTORY_NAME));
    LOGGER.info(
        "post {} listens for peers on udp://{} and serves {}://{}",
        config.getName(),
        formatAddress(config.peerBindAddress()),
        config.httpTls() ? "https" : "http",
        formatAddress(config.httpAddress()));
    return server;
  }

  /**
   * Starts a post of a {@link WarmUpCluster}. It never syncs its log, so its data is worthless, and
   * its protocol runs only in {@link #runLossyIteration}.
   */
  static PostServer startVolatileServer(PostConfig config, Clock clock) throws IOException {
    return new PostServer(config, null, clock, true);
  }

  void runLossyIteration(BooleanSupplier isDatagramLost) {
    protocol.runLossyIteration(isDatagramLost);
  }

  /** While it is set and the picture is empty, the post tells clients that it is recovering. */
  void setWarmingUp(boolean isWarmingUp) {
    protocol.setUnreadyCondition(() -> isWarmingUp && getStepCount() == 0);
  }

  PostStatus getStatus() {
    return protocol.getStatus();
  }

  /** Returns the number of updates that the post has shown, as of about a second ago. */
  long getStepCount() {
    return fanOut.getStatistics().stepCount();
  }

  CompletableFuture<AdminResult> executeAdminCommand(AdminCommand command) {
    return protocol.executeAdminCommand(command);
  }

  /** Returns the version in the JAR's manifest. */
  public static String getBuild() {
    return Objects.requireNonNullElse(
        PostServer.class.getPackage().getImplementationVersion(), "(unpackaged)");
  }

  /** See {@link Post#findRestartHistory}. {@link #getHaltReason} must have completed. */
  Optional<ProcessHistory> findRestartHistory() {
    return protocol.findRestartHistory();
  }

  /** Follows {@link #close} of a halted post, and does nothing without its command. */
  void setAsideDataIfRequested() throws IOException {
    if (protocol.isSettingAsideData()) {
      try (DataDirectory directory =
          DataDirectory.openDirectory(config.dataDirectory(), getStorageIdentity(config))) {
        LOGGER.warn(
            "moved the data of another history to {}",
            directory.setAsideState(config.getRosterCopyFiles()));
      }
    }
  }

  /** Completes if the post was retired or replaced, or if its incarnation was superseded. */
  public CompletableFuture<String> getHaltReason() {
    return haltReason;
  }

  /** Hands off every role. Gives up at the configured timeout, or when no pair can take them. */
  public void drainRoles() throws InterruptedException {
    long deadlineNanos =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(config.shutdownDrainSeconds());
    protocol.startDrain();
    while (protocol.holdsRole() && !haltReason.isDone()) {
      if (!canHandOff(protocol.getStatus())) {
        LOGGER.warn("stopping with roles held: a handoff needs a quorum and two other ready posts");
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        LOGGER.warn(
            "stopping with roles held after shutdown_drain_seconds = {}; the other posts will take over",
            config.shutdownDrainSeconds());
        return;
      }
      Thread.sleep(DRAIN_POLL_MILLIS);
    }
    LOGGER.info("the post holds no role");
  }

  /** Stops the components in the reverse of their start order, without a handoff. */
  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      try {
        components.pop().close();
      } catch (Exception exception) {
        LOGGER.warn("a component failed to stop", exception);
      }
    }
  }

  private ProtocolThread createProtocolThread(
      DataDirectory directory,
      ClusterSettings settings,
      @Nullable ProcessHistory history,
      Clock clock)
      throws IOException {
    Roster roster = peers.getRoster();
    Counters transportCounters = new Counters();
    UdpTransport transport = registerComponent(openTransport(clock, transportCounters));
    transport.setUndoEndpoints(revocations::getUndos, revocations::addSigned);
    FileStorage.Opened opened =
        isVolatile
            ? FileStorage.openVolatileStorage(directory, config.getPositionCopyFile(), clock)
            : FileStorage.openStorage(directory, config.getPositionCopyFile(), clock);
    FileStorage storage = registerComponent(opened.storage());
    EventLog eventLog = new EventLog(roster);
    PostEvents events = new PostEvents(fanOut, transport, revocations, eventLog, haltReason);
    BackgroundThreads background = new BackgroundThreads();
    PostHost host =
        new PostHost(
            clock,
            new SplittableRandom(new SecureRandom().nextLong()),
            transport,
            storage,
            background,
            events);
    Post post =
        new Post(
            host, settings, roster, config.postId(), config.linkKbps(), opened.storedRecords());
    if (history != null) {
      post.restoreHistory(history);
    }
    return new ProtocolThread(
        post, new Devices(clock, transport, transportCounters, storage, background), eventLog);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void haltIfUndone() {
    if (revocations.isHistoryUndone()) {
      haltReason.completeOnTimeout(
          "the authority has undone the forced roster of post " + config.getName(),
          UNDO_GOSSIP_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  private static PeerDirectory createPeerDirectory(PostConfig config, Path peerFile) {
    ClusterFile cluster = config.cluster();
    Optional<RosterCopy> copy = RosterCopy.readNewest(config.getRosterCopyFiles(), cluster);
    Roster roster = copy.map(RosterCopy::roster).orElse(cluster.roster());
    Map<String, PeerDirectory.Entry> entries = new HashMap<>(PeerFile.readEntries(peerFile));
    if (copy.isPresent()) {
      for (RosterPost post : roster.posts()) {
        entries.putIfAbsent(
            post.name(),
            new PeerDirectory.Entry(copy.get().addresses().get(post.id()), post.address(), null));
      }
    }
    return new PeerDirectory(
        config.postId(),
        PeerProfile.createLocal(
            getBuild(), HostPort.fromSocketAddress(config.httpAddress()), config.httpTls()),
        roster,
        new PeerDirectory.Bundled(cluster.addressesByPostName(), cluster.urlsByPostName()),
        entries);
  }

  /**
   * The installed roster is not copied, so that replacing a wrong {@code cluster.toml} undoes it.
   */
  private byte[] encodeRosterCopy(RosterCopy copy) {
    return copy.roster().supersedes(config.cluster().roster()) ? copy.encodeFile() : new byte[0];
  }

  private RosterCopy createRosterCopy() {
    Roster roster = peers.getRoster();
    return new RosterCopy(
        config.cluster().clusterId(),
        roster,
        roster.posts().stream().map(peers::getAddress).toList());
  }

  private ApiSettings createApiSettings() throws IOException {
    TlsFiles files = config.tlsFiles();
    Path silenceFile = config.demoSilenceFile();
    return new ApiSettings(
        config.httpAddress(),
        config.httpTls() ? new ApiSettings.Tls(files.certificateFile(), files.keyFile()) : null,
        files.readValidities(),
        peers,
        config.baseMapFile(),
        config.maxConnections(),
        config.maxRequestsPerSecond(),
        silenceFile == null
            ? null
            : new DemoSilenceFile(silenceFile, config.cluster().roster().getPost(0).name()));
  }

  private @Nullable Credential verifyToken(String token) {
    Tokens.Claims claims = Tokens.verifyToken(config.cluster().tokenPublicKey(), token);
    return claims == null
        ? null
        : new Credential(claims.name(), Role.valueOf(claims.role().toUpperCase(Locale.ROOT)));
  }

  private static Map<String, String> getStorageIdentity(PostConfig config) {
    ClusterFile cluster = config.cluster();
    return Map.of(
        "cluster_id", cluster.clusterId(),
        "name", config.getName(),
        "post_id", String.valueOf(config.postId()),
        "precision", cluster.precision().name().toLowerCase(Locale.ROOT),
        "home_names", String.join(",", cluster.homeNames()),
        "shards_per_home", String.valueOf(cluster.shardsPerHome()),
        "pool_shard_count", String.valueOf(cluster.poolShardCount()));
  }

  private static boolean canHandOff(PostStatus status) {
    long successorCount =
        status.peers().stream()
            .filter(
                peer ->
                    peer.postId() != status.postId()
                        && peer.reachable()
                        && peer.ready()
                        && !peer.draining())
            .count();
    return status.state() == PostStatus.State.CONNECTED && successorCount >= POSTS_PER_PAIR;
  }

  private <T extends AutoCloseable> T registerComponent(T component) {
    components.push(component);
    return component;
  }

  private UdpTransport openTransport(Clock clock, Counters counters) throws IOException {
    String privateKey = Files.readString(config.transportKeyFile()).strip();
    UdpTransport.Identity identity =
        new UdpTransport.Identity(
            privateKey,
            readKeyCertificate(),
            certificate ->
                certificate.isSignedBy(
                    config.cluster().tokenPublicKey(), config.cluster().clusterId()));
    try {
      return new UdpTransport(
          config.peerBindAddress(),
          config.bindAddressesByBearer(),
          peers,
          identity,
          clock,
          counters);
    } catch (IllegalArgumentException exception) {
      throw new IOException(
          "transport_key_file " + config.transportKeyFile() + ": " + exception.getMessage(),
          exception);
    }
  }

  /** Only posts that missed this post's addition need the file, so it is no reason not to start. */
  private @Nullable KeyCertificate readKeyCertificate() {
    Path file = config.transportKeyFile().resolveSibling(KeyCertificate.FILE_NAME);
    try {
      return Files.exists(file) ? KeyCertificate.readFile(file) : null;
    } catch (IOException exception) {
      LOGGER.warn("ignoring the key certificate: {}", ErrorMessages.describeError(exception));
      return null;
    }
  }

  private static String formatAddress(InetSocketAddress address) {
    return new HostPort(address.getHostString(), address.getPort()).toString();
  }
}
