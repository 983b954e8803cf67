package org.trackpicture.server.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.HistoryStatus;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.post.PostHandle;

/** A post that saves every request at once, in memory, and has a status that tests can set. */
public final class FakePost implements PostHandle, AutoCloseable {
  public static final long NOW_MILLIS = 1_800_000_000_000L;
  public static final int CONTACT_CAPACITY = 2_000;
  public static final ClusterSettings SETTINGS =
      new ClusterSettings(
          Precision.STANDARD, new ShardMap(List.of("kestrel", "osprey"), 1, 1), 1_800_000, 1000);

  public final FanOut fanOut = new FanOut(SETTINGS, CONTACT_CAPACITY);
  public final Map<String, UnsavedFactsExchange.Entry> sharedFactsById = new ConcurrentHashMap<>();
  public final List<Request> requests = new CopyOnWriteArrayList<>();
  public final List<String> clientIds = new CopyOnWriteArrayList<>();
  public final List<AdminCommand> commands = new CopyOnWriteArrayList<>();
  public volatile List<TrackFilter> watchedFilters = List.of();
  public volatile PostStatus.State state = PostStatus.State.CONNECTED;
  public volatile long clockSkewMillis;
  public volatile int unreachableShard = -1;
  public volatile long nowMillis = NOW_MILLIS;
  public volatile long monotonicMillis;
  public volatile long lagMillis;
  public volatile long lastElapsedMillis;
  public volatile long stateSinceMillis = NOW_MILLIS;
  public volatile boolean hasLastShownPicture;
  public volatile boolean hasRevokedPost;
  public volatile List<String> stalledPostNames = List.of();
  public volatile List<Integer> conflictingPeerIds = List.of();
  public volatile HistoryStatus historyStatus = HistoryStatus.NORMAL;
  public volatile PostStatus.DiskRecovery diskRecovery;

  /** If not null, every request is refused. */
  public volatile RefusalReason refusalReason;

  public volatile Predicate<Request> isRefused = request -> false;
  public volatile RefusalReason selectiveRefusalReason = RefusalReason.TOO_OLD;
  public volatile Predicate<Request> isSuperseded = request -> false;

  /** If not null, every submission throws it. */
  public volatile Error submissionError;

  /** Results are held until this completes. */
  public volatile CompletableFuture<Boolean> resultGate = CompletableFuture.completedFuture(true);

  public volatile Function<AdminCommand, AdminResult> commandHandler =
      command -> new AdminResult(true, "done");

  private final Map<Thread, Integer> clockReadCounts = new ConcurrentHashMap<>();
  private final Set<Thread> pausedThreads = ConcurrentHashMap.newKeySet();
  private volatile CountDownLatch resumption = new CountDownLatch(0);
  private volatile Long clockStartNanos;
  private volatile RetryQueue retries;
  private final Map<String, TrackState> tracksById = new HashMap<>();

  public static TrackState createTrack(String id, long version, int latitude, boolean dropped) {
    return new TrackState(
        id,
        version,
        1,
        0,
        new Observation(NOW_MILLIS / 100, latitude, 0, 0, 0, 0),
        Attributes.NONE,
        dropped);
  }

  public static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("nanoseconds past the timeout").isNegative();
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public synchronized CompletableFuture<List<Result>> submitRequests(
      String clientId, List<Request> batch) {
    if (submissionError != null) {
      throw submissionError;
    }
    clientIds.add(clientId);
    requests.addAll(batch);
    List<Result> results = batch.stream().map(this::saveRequest).toList();
    return resultGate.thenApply(unused -> results);
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(
      String clientId, long elapsedMillis, List<Request> batch) {
    lastElapsedMillis = elapsedMillis;
    return submitRequests(clientId, batch);
  }

  @Override
  public CompletableFuture<AdminResult> executeAdminCommand(AdminCommand command) {
    commands.add(command);
    return CompletableFuture.completedFuture(commandHandler.apply(command));
  }

  @Override
  public void setWatchedFilters(List<TrackFilter> filters) {
    watchedFilters = filters;
  }

  @Override
  public void shareUnsavedFacts(List<UnsavedFactsExchange.Entry> entries) {
    entries.forEach(
        entry ->
            sharedFactsById.compute(
                entry.trackId(), (id, held) -> entry.facts().length == 0 ? null : entry));
  }

  @Override
  public PostStatus getStatus() {
    List<RosterPost> posts = new ArrayList<>();
    List<PostStatus.Peer> peers = new ArrayList<>();
    for (String name : List.of("kestrel", "osprey")) {
      peers.add(
          new PostStatus.Peer(
              posts.size(),
              true,
              true,
              false,
              stalledPostNames.contains(name),
              false,
              10_000,
              -1,
              600,
              0,
              0,
              PostStatus.BearerUse.PRIMARY));
      posts.add(
          new RosterPost(
              posts.size(), name, "127.0.0.1:1", "key", 10_000, true, name, List.of(), false));
    }
    if (hasRevokedPost) {
      posts.add(
          new RosterPost(
              2, "merlin", "127.0.0.1:1", "key", 10_000, true, "merlin", List.of(), true));
    }
    List<PostStatus.Shard> shards = new ArrayList<>();
    List<PictureStatus.Shard> replicas = new ArrayList<>();
    for (int shard = 0; shard < SETTINGS.shardMap().getShardCount(); shard++) {
      boolean reachable = shard != unreachableShard;
      shards.add(
          new PostStatus.Shard(
              new Grant(
                  shard,
                  1,
                  new Incarnation(0, 1),
                  List.of(new Incarnation(1, 1)),
                  0,
                  Grant.Reason.BOOTSTRAP),
              NOW_MILLIS,
              reachable,
              reachable,
              !reachable,
              null));
      replicas.add(new PictureStatus.Shard(5, 0, reachable ? 0 : 15_000, !reachable));
    }
    return new PostStatus(
        0,
        state,
        stateSinceMillis,
        NOW_MILLIS,
        clockSkewMillis,
        false,
        hasLastShownPicture,
        new Roster(1, posts, List.of()),
        new PictureStatus(true, lagMillis, 0, watchedFilters, -1, replicas),
        peers,
        shards,
        conflictingPeerIds,
        historyStatus,
        diskRecovery,
        List.of(),
        List.of(),
        Integer.MAX_VALUE,
        Map.of("stale_epoch_messages", 7L));
  }

  @Override
  public long getMonotonicMillis() {
    return monotonicMillis;
  }

  @Override
  public long getClusterTimeMillis() {
    Thread thread = Thread.currentThread();
    if (thread.getName().matches("http-\\d.*")) {
      clockReadCounts.merge(thread, 1, Integer::sum);
      while (resumption.getCount() > 0) {
        pausedThreads.add(thread);
        LockSupport.parkNanos(1_000_000);
      }
    }
    return nowMillis
        + (clockStartNanos == null
            ? 0
            : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - clockStartNanos));
  }

  /** Makes cluster time advance with the real clock. */
  public void startClock() {
    clockStartNanos = System.nanoTime();
  }

  public void advanceTime(long durationMillis) throws InterruptedException {
    if (clockStartNanos == null) {
      nowMillis = getClusterTimeMillis() + durationMillis;
    } else {
      Thread.sleep(durationMillis);
    }
  }

  /** Blocks the HTTP event loops, each of which reads the clock before it polls its sockets. */
  public CountDownLatch pauseEventLoops() {
    waitForEventLoops();
    resumption = new CountDownLatch(1);
    waitUntil(() -> pausedThreads.equals(clockReadCounts.keySet()));
    return resumption;
  }

  /** Ends a pause that a failed test has left, which would block the server's shutdown. */
  public void resumeEventLoops() {
    resumption.countDown();
  }

  /** Returns once each HTTP event loop has served its sockets and read the clock again. */
  public void waitForEventLoops() {
    waitUntil(
        () -> clockReadCounts.size() >= Math.min(2, Runtime.getRuntime().availableProcessors()));
    clockReadCounts.replaceAll((thread, count) -> 0);
    waitUntil(() -> clockReadCounts.values().stream().allMatch(count -> count > 3));
  }

  /** Returns a queue that submits to this post, and ends with it. */
  public synchronized RetryQueue openRetryQueue(Path directory) {
    if (retries == null) {
      retries = new RetryQueue(directory, SETTINGS, this, fanOut.getLocalContacts(), id -> false);
    }
    return retries;
  }

  /** Saves an amendment that another post received. */
  public synchronized void saveAmendment(String trackId, long decidedAtMillis) {
    saveRequest(
        new Request.Amendment(
            trackId, 0, new Origin("other", decidedAtMillis), false, null, true, "y"));
  }

  @Override
  public void close() {
    resumption.countDown();
    fanOut.close();
    if (retries != null) {
      retries.close();
    }
  }

  /** Returns {@code held}, or a new track, with the facts of {@code requests}. */
  public static TrackState joinRequests(TrackState held, Request... requests) {
    TrackFacts facts = held == null ? TrackFacts.NONE : TrackFacts.deriveFacts(held, SETTINGS);
    for (Request request : requests) {
      facts = facts.joinFacts(RequestFacts.createFacts(request, SETTINGS));
    }
    TrackState joined = TrackVersions.createState(requests[0].trackId(), facts, SETTINGS);
    return held == null
        ? joined
        : held.withContents(held.observation(), joined.attributes(), joined.dropped());
  }

  /** Returns {@code track} with an alias that has merged automatically, and has no address. */
  public static TrackState mergeByMotion(TrackState track) {
    MergeState merge =
        new MergeState(track.id() + "z", "", 1, MergeState.Phase.MERGED, Origin.NONE, false, null);
    return joinRequests(track, new Request.Facts(track.id(), TrackFacts.NONE.joinMerge(merge)));
  }

  /** Returns an emergency at the position of {@code track}. */
  public static Request createAlert(TrackState track, String source, long timeMillis) {
    return new Request.Report(
            track.id(),
            track.observation(),
            source,
            new Description(null, null, null, "b-a-o-tbl"),
            Quality.NONE)
        .withTime(timeMillis, SETTINGS.precision());
  }

  /** Returns the attributes of {@code track} after an emergency and its cancellation. */
  public static Attributes addEndedEmergency(TrackState track) {
    long timeMillis = SETTINGS.precision().toMillis(track.observation().time()) - 1_000;
    return joinRequests(
            track,
            createAlert(track, "device", timeMillis),
            Request.Withdrawal.createCancellation(track.id(), "device", timeMillis, null))
        .attributes();
  }

  /** What the owner answers as the time of a repeated key. */
  public volatile long firstDecidedAtMillis;

  private Result saveRequest(Request submitted) {
    Request request = submitted instanceof Request.ManualEntry entry ? entry.report() : submitted;
    if (refusalReason != null) {
      return new Result.Refused(refusalReason, "");
    }
    if (isRefused.test(request)) {
      return new Result.Refused(selectiveRefusalReason, "");
    }
    TrackState held =
        tracksById.getOrDefault(request.trackId(), createTrack(request.trackId(), 0, 0, false));
    if (isSuperseded.test(request)) {
      return held.toSuperseded();
    }
    Observation observation = held.observation();
    Attributes attributes = held.attributes();
    if (request instanceof Request.Report report) {
      if (held.version() > 0 && report.observation().time() <= observation.time()) {
        return new Result.Superseded(held.version(), 1, 0);
      }
      observation = report.observation();
    }
    if (!(request instanceof Request.Drop)) {
      attributes =
          joinRequests(
                  held.version() == 0 && request instanceof Request.Report ? null : held, request)
              .attributes();
      // As at an owner, a version keeps its facts while its view is unchanged.
      if (attributes.withFacts(held.attributes().facts()).equals(held.attributes())) {
        attributes = held.attributes();
      }
    }
    TrackState track =
        new TrackState(
            held.id(),
            held.version() + 1,
            1,
            0,
            observation,
            attributes,
            request instanceof Request.Drop);
    tracksById.put(track.id(), track);
    fanOut.onTrack(track);
    return new Result.Saved(track.version(), 1, 0, NOW_MILLIS, false, firstDecidedAtMillis, "");
  }
}
