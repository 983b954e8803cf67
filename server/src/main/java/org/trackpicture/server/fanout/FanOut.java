package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.replication.PictureListener;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.SubscriptionRequest.Mode;
import org.trackpicture.server.post.PostHandle;

/**
 * Distributes the post's picture to subscribers. The protocol thread only writes to a ring. The
 * fan-out thread keeps its own picture, sends live steps in cycles with one write per subscriber,
 * and spends the time in between on snapshots and on subscribers that fell behind.
 */
public final class FanOut implements PictureListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FanOut.class);

  /** Outlasts the thread's periodic work at 300,000 updates a second, since overflows are slow. */
  private static final int RING_CAPACITY = 1 << 18;

  /** The cost of a cycle's writes is negligible beside that of so many steps. */
  private static final int STEPS_PER_EARLY_CYCLE = 1 << 14;

  private static final long LOOKUP_TIMEOUT_MILLIS = 3_000;

  private static final int CONTACT_HEAP_DIVISOR = 12;
  private static final int MAX_CONTACT_COUNT = 100_000;

  /** Subscribers and peers get a contact's newest state at this interval. */
  private static final long CONTACT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Longer cycles would save little more. */
  private static final double MAX_SLOWDOWN = 4;

  private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Values for metrics, at most a second old.
   *
   * @param congestedStreamCount streams whose connection does not keep up
   * @param stepCount track states applied to the picture
   * @param ringOverflowCount track states that found the ring full, and may have been compacted
   */
  public record Statistics(
      int streamCount, int congestedStreamCount, long stepCount, long ringOverflowCount) {}

  private final ClusterSettings settings;
  private final TrackRing ring = new TrackRing(RING_CAPACITY);

  /** A connection has at most one task here, so the connection limit bounds the queue. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final Picture livePicture = new Picture();
  private final LocalContacts localContacts;
  private final MarkedTracks markedTracks = new MarkedTracks();
  private final AtomicLong unsentByteCount = new AtomicLong();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<TrackState> drainedTracks = new ArrayList<>(StepBatch.CAPACITY);
  private final int[] drainedTrackIndexes = new int[StepBatch.CAPACITY];
  private final StepBatch batch = new StepBatch();
  private final SharedScan scan = new SharedScan();
  private final OutputBuffer output = new OutputBuffer();
  private volatile Picture storedPicture = new Picture();

  /** The stored picture, which outlasts the start for as long as a shard is withheld. */
  private volatile Picture withheldPicture = storedPicture;

  private volatile Statistics statistics = new Statistics(0, 0, 0, 0);
  private volatile @Nullable Thread thread;
  private volatile @Nullable PictureRecorder recorder;
  private volatile boolean closed;

  /** Whether the last cycle had no step, so that the next one can be early without more writes. */
  private volatile boolean isIdle;

  /** Only the protocol thread uses it. */
  private boolean hasNewTracks;

  private List<TrackFilter> watchedFilters = List.of();
  private boolean subscriptionsChanged;
  private int nextBacklogIndex;
  private long stepCount;
  private long cycleClusterMillis;

  public FanOut(ClusterSettings settings) {
    this(settings, MAX_CONTACT_COUNT);
  }

  FanOut(ClusterSettings settings, int contactCapacity) {
    this.settings = settings;
    localContacts =
        new LocalContacts(
            settings,
            contactCapacity,
            Runtime.getRuntime().maxMemory() / CONTACT_HEAP_DIVISOR,
            markedTracks,
            this::findSavedState);
  }

  public void setRecorder(PictureRecorder newRecorder) {
    recorder = newRecorder;
  }

  /** Starts the fan-out thread. {@code post.getStatus()} must already return a snapshot. */
  public void startThread(PostHandle post) {
    startThread(post, () -> {});
  }

  /** {@code beforeCycle} can block, to leave the processor to other threads. */
  public void startThread(PostHandle post, Runnable beforeCycle) {
    Thread newThread = new Thread(() -> run(post, beforeCycle), "fan-out");
    newThread.setDaemon(true);
    thread = newThread;
    newThread.start();
  }

  @Override
  public void onTrack(TrackState track) {
    onTrack(track, Picture.DEFAULT_TRACK_INDEX);
  }

  @Override
  public void onTrack(TrackState track, int trackIndex) {
    ring.publishTrack(track, trackIndex);
    hasNewTracks = true;
  }

  /** Follows a burst of {@link #onTrack}, such as a radio's frame, and shows it without a wait. */
  public void endBurst() {
    if (hasNewTracks && (isIdle || (ring.hasAtLeast(STEPS_PER_EARLY_CYCLE) && tasks.isEmpty()))) {
      isIdle = false;
      submitTask(() -> {});
    }
    hasNewTracks = false;
  }

  @Override
  public void onStoredPicture(List<TrackState> tracks) {
    Picture picture = new Picture();
    tracks.forEach(track -> picture.applyState(track, 0));
    storedPicture = picture;
    withheldPicture = picture;
    submitTask(this::onWithheldPictureChanged);
  }

  private void onWithheldPictureChanged() {
    markedTracks.replaceStoredTracks(
        withheldPicture.getLiveTracks().stream()
            .filter(track -> livePicture.findState(track.id()) == null)
            .toList(),
        cycleClusterMillis);
    localContacts.markAllChanged();
  }

  /**
   * Starts sending to {@code sink}. The first picture covers every track that was reported before
   * this call. The caller must check that the post has caught up, or ask for the stored picture.
   */
  public Subscription openSubscription(
      SubscriptionRequest request, StreamEncoder encoder, StreamSink sink) {
    Picture picture = request.unconfirmed() ? storedPicture : livePicture;
    ContactStream contactStream =
        request.includesContacts()
            ? new ContactStream(
                localContacts,
                encoder,
                trackId -> request.unconfirmed() && findState(livePicture, trackId) != null)
            : null;
    Subscription subscription =
        new Subscription(
            request, picture, contactStream, encoder, sink, unsentByteCount, this::wakeThread);
    submitTask(
        () -> {
          if (request.includesStoredTracks() && withheldPicture.getSlotCount() > 0) {
            subscription.setStoredPicture(withheldPicture);
          }
          subscription.startScan();
          subscriptions.add(subscription);
          subscriptionsChanged = true;
        });
    return subscription;
  }

  public MarkedTracks getMarkedTracks() {
    return markedTracks;
  }

  /** Looks up one track in the live picture or, if {@code unconfirmed}, in the stored one. */
  public CompletableFuture<Optional<TrackState>> findTrack(String trackId, boolean unconfirmed) {
    Picture picture = unconfirmed ? withheldPicture : livePicture;
    CompletableFuture<Optional<TrackState>> result = new CompletableFuture<>();
    submitTask(() -> result.complete(Optional.ofNullable(picture.findLiveTrack(trackId))));
    return result;
  }

  /** Returns the live tracks of the stored picture that are in {@code shards} and match. */
  public CompletableFuture<List<TrackState>> findStoredTracks(
      Set<Integer> shards, TrackFilter filter) {
    Picture picture = withheldPicture;
    return CompletableFuture.supplyAsync(
        () ->
            picture.getLiveTracks().stream()
                .filter(
                    track ->
                        filter.matches(track)
                            && shards.contains(settings.shardMap().getShard(track.id())))
                .toList(),
        this::submitTask);
  }

  /** Times out, because a decision waits for this and its result is due within 5 s. */
  public CompletableFuture<ShownAmendment> findLastAmendment(String trackId) {
    return CompletableFuture.supplyAsync(
            () -> livePicture.getLastAmendment(trackId), this::submitTask)
        .orTimeout(LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Completes once every track that was reported before this call has been shown. */
  public CompletableFuture<Boolean> awaitCycle() {
    return CompletableFuture.supplyAsync(() -> true, this::submitTask);
  }

  /** Times out, so that its caller's thread can end after this one has. */
  public CompletableFuture<List<TrackState>> copyLiveTracks() {
    return CompletableFuture.supplyAsync(livePicture::getLiveTracks, this::submitTask)
        .orTimeout(LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the ids of the live tracks that count for {@code source}. */
  public CompletableFuture<List<String>> findTrackIds(String source) {
    return CompletableFuture.supplyAsync(() -> livePicture.findTrackIds(source), this::submitTask);
  }

  public LocalContacts getLocalContacts() {
    return localContacts;
  }

  /** Returns the bytes that all subscribers' sockets have not yet accepted. */
  public long getUnsentByteCount() {
    return unsentByteCount.get();
  }

  public Statistics getStatistics() {
    return statistics;
  }

  @Override
  public void close() {
    closed = true;
    wakeThread();
  }

  /** The stored picture can list an alias that the live one has separated from that track. */
  private @Nullable TrackState findSavedState(String trackId) {
    TrackState state = findState(livePicture, trackId);
    if (state != null) {
      return state;
    }
    TrackState stored = findState(withheldPicture, trackId);
    return stored == null || findState(livePicture, stored.id()) != null ? null : stored;
  }

  private static @Nullable TrackState findState(Picture picture, String trackId) {
    // A primary can list an alias before the alias's drop arrives, and both are shown until then.
    TrackState own = picture.findState(trackId);
    return own != null && !own.dropped() ? own : picture.findState(picture.resolveId(trackId));
  }

  private void submitTask(Runnable task) {
    tasks.add(task);
    wakeThread();
  }

  private void wakeThread() {
    LockSupport.unpark(thread);
  }

  private void run(PostHandle post, Runnable beforeCycle) {
    long nextCycleNanos = System.nanoTime();
    long nextStatusNanos = nextCycleNanos;
    long nextContactNanos = nextCycleNanos;
    long cycleNanos = CycleInterval.computeNanos(post.getStatus());
    while (!closed) {
      beforeCycle.run();
      long nowNanos = System.nanoTime();
      EncodingContext context = createContext(post.getStatus(), post.getClusterTimeMillis());
      cycleClusterMillis = context.nowMillis();
      // A status must follow the steps that it covers.
      boolean isStatusDue = nowNanos - nextStatusNanos >= 0;
      if (nowNanos - nextCycleNanos >= 0 || isStatusDue || !tasks.isEmpty()) {
        nextCycleNanos =
            nowNanos + (long) (cycleNanos * Math.min(MAX_SLOWDOWN, post.getSlowdown()));
        // Tasks are taken before the ring is drained, so each sees what was published before it.
        List<Runnable> dueTasks = Stream.generate(tasks::poll).takeWhile(Objects::nonNull).toList();
        long previousStepCount = stepCount;
        sendLiveSteps(context);
        isIdle = stepCount == previousStepCount;
        localContacts.updateContacts(context);
        dueTasks.forEach(Runnable::run);
        updateSubscriptions(post);
        context = createContext(context.status(), context.nowMillis());
        if (nowNanos - nextContactNanos >= 0) {
          nextContactNanos = nowNanos + CONTACT_INTERVAL_NANOS;
          sendContacts(post, context);
        }
      }
      if (isStatusDue) {
        nextStatusNanos = nowNanos + STATUS_INTERVAL_NANOS;
        cycleNanos = CycleInterval.computeNanos(context.status());
        runPeriodicWork(context, nowNanos);
      }
      boolean scanned = sendNextBlock(context);
      if (!sendDirtyTracks(context, nextCycleNanos) && !scanned) {
        LockSupport.parkNanos(nextCycleNanos - System.nanoTime());
      }
    }
  }

  /** {@code status} can be older than the newest filter. */
  private EncodingContext createContext(PostStatus status, long clusterTimeMillis) {
    return new EncodingContext(
        settings, status.withWatchedFilters(watchedFilters), clusterTimeMillis, false);
  }

  private void sendLiveSteps(EncodingContext context) {
    ring.drainTracks(
        (track, trackIndex) -> {
          drainedTrackIndexes[drainedTracks.size()] = trackIndex;
          drainedTracks.add(track);
          if (drainedTracks.size() == StepBatch.CAPACITY) {
            sendDrainedTracks(context);
          }
        });
    if (!drainedTracks.isEmpty()) {
      sendDrainedTracks(context);
    }
    serveAll(subscriptions, Subscription::flushSteps);
    if (recorder != null) {
      recorder.onCycleEnd(
          context.nowMillis(),
          context.status().state() == PostStatus.State.RECOVERING,
          context.status().picture().shards().stream().anyMatch(PictureStatus.Shard::withheld),
          livePicture::getLiveTracks);
    }
  }

  private void sendDrainedTracks(EncodingContext context) {
    // Read after the drain, so that a pause cannot date a state before its arrival.
    long nowNanos = System.nanoTime();
    livePicture.prefetchRows(drainedTracks, drainedTrackIndexes);
    for (int index = 0; index < drainedTracks.size(); index++) {
      TrackState track = drainedTracks.get(index);
      Step step = livePicture.applyState(track, drainedTrackIndexes[index], nowNanos);
      if (step != null) {
        TrackState stored = step.previous() == null ? storedPicture.findState(track.id()) : null;
        if (stored != null) {
          livePicture.addEarlierState(step.slot(), stored, track, nowNanos);
        }
        batch.addStep(step, livePicture.getCategories(step.slot()));
        markedTracks.applyStep(step, context.nowMillis());
        localContacts.onSavedTrack(track, step.previous() == null ? stored : step.previous());
      }
    }
    drainedTracks.clear();
    serveAll(subscriptions, subscription -> subscription.sendSteps(batch, context));
    if (recorder != null) {
      recorder.onSteps(batch.getSteps(), context.nowMillis());
    }
    stepCount += batch.getSize();
    batch.clear();
  }

  private void markChangedContacts() {
    ContactChanges changes = localContacts.getChanges();
    if (changes.getChangedSlots().isEmpty()) {
      return;
    }
    if (subscriptions.stream().anyMatch(subscription -> subscription.getContactStream() != null)) {
      forEachContactStream((stream, filter) -> stream.markShownContacts());
      changes.forEachBatch(
          localContacts,
          this::findSavedState,
          steps -> forEachContactStream((stream, filter) -> stream.markMatches(steps, filter)));
    }
    changes.getChangedSlots().clear();
  }

  private void forEachContactStream(BiConsumer<ContactStream, TrackFilter> action) {
    for (Subscription subscription : subscriptions) {
      ContactStream stream = subscription.getContactStream();
      if (stream != null) {
        action.accept(stream, subscription.getRequest().filter());
      }
    }
  }

  private void sendContacts(PostHandle post, EncodingContext context) {
    markChangedContacts();
    serveAll(
        subscriptions,
        subscription -> subscription.sendContacts(getContext(subscription, context), output));
    post.shareUnsavedFacts(localContacts.takeSharedChanges(context));
  }

  private void serveAll(List<Subscription> receivers, Consumer<Subscription> work) {
    for (Subscription subscription : receivers) {
      serveSubscription(
          subscription,
          () -> {
            work.accept(subscription);
            return true;
          });
    }
  }

  private void updateSubscriptions(PostHandle post) {
    subscriptionsChanged |= subscriptions.removeIf(Subscription::isCancelled);
    for (Subscription subscription : subscriptions) {
      subscriptionsChanged |= subscription.applyFilterChange();
      subscription.applyResends();
    }
    if (subscriptionsChanged) {
      subscriptionsChanged = false;
      List<TrackFilter> filters =
          subscriptions.stream()
              .map(Subscription::getRequest)
              .filter(request -> request.mode() == Mode.PRIORITY_STREAM)
              .map(SubscriptionRequest::filter)
              .distinct()
              .toList();
      if (!filters.equals(watchedFilters)) {
        watchedFilters = filters;
        post.setWatchedFilters(filters);
      }
    }
  }

  private void runPeriodicWork(EncodingContext context, long nowNanos) {
    boolean caughtUp = context.status().state() != PostStatus.State.RECOVERING;
    if (caughtUp && storedPicture.getSlotCount() > 0) {
      storedPicture = new Picture();
    }
    List<Subscription> streams =
        subscriptions.stream()
            .filter(subscription -> subscription.getRequest().mode() != Mode.SNAPSHOT)
            .toList();
    serveAll(
        streams,
        stream -> {
          if ((caughtUp && stream.getRequest().unconfirmed())
              || stream.showsOutdatedStoredTracks(context.status())) {
            stream.finishStream(false);
          } else {
            stream.sendStatus(getContext(stream, context), output);
          }
        });
    if (caughtUp
        && withheldPicture.getSlotCount() > 0
        && context.status().picture().shards().stream().noneMatch(PictureStatus.Shard::withheld)) {
      withheldPicture = storedPicture;
      subscriptions.forEach(subscription -> subscription.setStoredPicture(null));
      onWithheldPictureChanged();
    }
    localContacts.checkTimes(context);
    localContacts
        .getChanges()
        .freeSlots(slots -> forEachContactStream((stream, filter) -> stream.retainSlots(slots)));
    livePicture.collectTombstones(
        nowNanos,
        slot ->
            context.canStillBeShown(Objects.requireNonNull(livePicture.getTrack(slot)))
                || subscriptions.stream().anyMatch(subscription -> subscription.isShown(slot)));
    int congestedCount = (int) streams.stream().filter(Subscription::isCongested).count();
    statistics = new Statistics(streams.size(), congestedCount, stepCount, ring.getOverflowCount());
  }

  /** Returns whether there was a block to send. */
  private boolean sendNextBlock(EncodingContext context) {
    List<Subscription> receivers = scan.loadNextBlock(subscriptions);
    serveAll(
        receivers, receiver -> receiver.sendBlock(scan, getContext(receiver, context), output));
    return !receivers.isEmpty();
  }

  /**
   * Offers each subscription one chunk, in rotation, and stops at {@code deadlineNanos} once some
   * work is done. Returns whether there was work.
   */
  private boolean sendDirtyTracks(EncodingContext context, long deadlineNanos) {
    boolean worked = false;
    for (int count = 0; count < subscriptions.size(); count++) {
      nextBacklogIndex = (nextBacklogIndex + 1) % subscriptions.size();
      Subscription subscription = subscriptions.get(nextBacklogIndex);
      if (serveSubscription(
          subscription,
          () -> subscription.sendDirtyTracks(getContext(subscription, context), output))) {
        worked = true;
        if (System.nanoTime() - deadlineNanos >= 0) {
          break;
        }
      }
    }
    return worked;
  }

  /** Runs {@code work} unless the subscription has ended. A failure ends only that subscription. */
  private boolean serveSubscription(Subscription subscription, BooleanSupplier work) {
    try {
      return !subscription.isCancelled() && work.getAsBoolean();
    } catch (RuntimeException exception) {
      LOGGER.error("closing the stream for {}", subscription.getRequest(), exception);
      output.clear();
      subscription.finishStream(true);
      return false;
    }
  }

  private static EncodingContext getContext(Subscription subscription, EncodingContext live) {
    return subscription.getRequest().unconfirmed()
        ? new EncodingContext(live.settings(), live.status(), live.nowMillis(), true)
        : live;
  }
}
