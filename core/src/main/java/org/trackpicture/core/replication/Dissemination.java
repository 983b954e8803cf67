package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.CapacityShares.ShardLoad;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.channel.Previews;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogPreview;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.stream.CompactedStreams;
import org.trackpicture.core.replication.stream.RelaySelector;
import org.trackpicture.core.replication.stream.StreamContext;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Carries saved updates from each shard's standby to the replica of every post, and from the
 * replica to the {@link PictureListener}. Single-threaded.
 */
public final class Dissemination {

  private static final long SHARD_COLLECTION_INTERVAL_MILLIS = 100;
  private static final long MIN_CLOCK_STEP_MILLIS = 250;

  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final ClusterView view;
  private final Background background;
  private final Replica replica;
  private final ShownPicture shown;
  private final RestorationTracker restorationTracker;
  private final Consumer<Request> resubmitter;
  private final ObservationHistory observationHistory = new ObservationHistory();
  private final StoredPicture storedPicture;
  private final LogReplication logs;
  private final List<LogPreview> logPreviews;
  private final CompactedStreams streams;
  private final Confirmer confirmer;
  private final CatchUpTracker catchUpTracker;
  private final StandbyLagTracker standbyLagTracker;
  private final BitSet failedSessionPeerIds = new BitSet();
  private long startMillis;

  /** The time of the last message or poll, which saves a clock reading per update. */
  private long inputMillis;

  private List<TrackFilter> watchedFilters = List.of();
  private long clusterOffsetMillis;
  private Consumer<TrackState> changeListener = state -> {};

  private long nextRoleCheckMillis;
  private long nextCollectionMillis;
  private int nextCollectedShard;

  /**
   * Restores the replica from {@code storedRecords} and reports it as the stored picture.
   *
   * @param resubmitter receives the states that this post holds and a new generation lacks
   * @param storedRecords the records of {@link StoredPicture} since the start of the last
   *     checkpoint
   */
  public Dissemination(
      Clock clock,
      Background background,
      RandomGenerator random,
      Counters counters,
      ClusterSettings settings,
      ClusterView view,
      Links links,
      PictureListener listener,
      Consumer<Request> resubmitter,
      List<byte[]> storedRecords) {
    this.clock = clock;
    this.background = background;
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.view = view;

    startMillis = clock.getMonotonicMillis();
    clusterOffsetMillis = AsOfTimes.getClusterOffsetMillis(view, clock);
    shown = new ShownPicture(clock, counters, settings, view, listener, resubmitter);
    replica = new Replica(clock, counters, settings, view, new ChangeDispatcher());

    this.resubmitter = resubmitter;
    restorationTracker = new RestorationTracker(settings, view, replica);

    SourceMonitor sourceMonitor = new SourceMonitor(links);
    Previews previews = new Previews(settings.getShardCount());
    streams =
        new CompactedStreams(
            new StreamContext(clock, counters, settings, sourceMonitor, replica, previews),
            links,
            view,
            random);
    logs =
        new LogReplication(
            clock,
            background,
            random,
            counters,
            settings,
            links,
            view,
            sourceMonitor,
            replica,
            streams.getRelaySelector()::predictRelayId);
    logPreviews = logs.createPreviews(settings.precision(), replica, previews, streams);
    standbyLagTracker = new StandbyLagTracker(view, replica, logs);
    catchUpTracker = new CatchUpTracker(view, replica, shown);
    confirmer =
        new Confirmer(
            links,
            view,
            replica,
            logs::getOwnNoticeIndex,
            answer ->
                catchUpTracker.onConfirmation(answer.shard(), answer.epoch(), answer.index()));
    // Alarm rules need the series to exist before its first increase.
    counters.getCounter("picture_digest_mismatches").add(0);
    storedPicture = new StoredPicture(replica, shown, storedRecords);
    shown.reportStoredPicture(replica);
  }

  private final class ChangeDispatcher implements Replica.Observer {
    @Override
    public void onChanged(
        ReplicaEntry entry,
        TrackState state,
        @Nullable TrackState previous,
        long previousIndexBound) {
      if (entry.isUndated() || entry.hasBeenAlert()) {
        observationHistory.addState(state);
      }
      changeListener.accept(state);
      boolean isLossless =
          previous != null
              && restorationTracker.continuesState(
                  entry.shard, state, previous, previousIndexBound);
      shown.onChanged(replica, entry, state, previous, isLossless);
      streams.onChanged(entry, state, previous, inputMillis);
    }

    @Override
    public void onMissingFromGeneration(int shard, TrackState state, long indexBound) {
      long watermark = replica.getShard(shard).getWatermark();
      boolean hasEnded =
          restorationTracker.includesIndex(shard, Generations.getGeneration(watermark), indexBound);
      shown.onMissingFromGeneration(shard, state, watermark, hasEnded);
    }

    @Override
    public void onTombstonesSkipped(int shard) {
      streams.onTombstonesSkipped(shard);
    }

    @Override
    public void onSpuriousState(TrackState state) {
      resubmitter.accept(new Request.Restoration(state, true));
    }
  }

  /**
   * Makes this post the installed standby of {@code shard}.
   *
   * @param index position of {@code tracks} in the shard's sequence. It rises across epochs, and
   *     its high bits are the generation. A new generation gives every track a new version.
   * @param versionFloor at least the version of every tombstone that the shard has collected, and
   *     below the first version of every track created afterwards
   * @param tracks the whole shard, with the tombstones that are not yet collected
   * @return the queue in which the installation runs. Later commits must wait in it.
   */
  public TaskQueue installShard(
      int shard, int epoch, long index, long versionFloor, List<TrackState> tracks) {
    LogPosition start = new LogPosition(epoch, index);
    TaskQueue tasks = new TaskQueue(background);
    new ShardInstallation(logs, replica, tasks, shard, start, versionFloor, tracks)
        .addTasks(settings.precision());
    tasks.addAction(() -> startPublishing(shard, epoch, index));
    return tasks;
  }

  private void startPublishing(int shard, int epoch, long index) {
    replica.setPublishingEpoch(shard, epoch);
    catchUpTracker.onConfirmation(shard, epoch, index);
    confirmer.serveRequests();
    nextRoleCheckMillis = 0;
  }

  /** Returns the logs, to which a pair adds its entries and commits. */
  public LogReplication getLogs() {
    return logs;
  }

  public ObservationHistory getObservationHistory() {
    return observationHistory;
  }

  /** Ends this post's role as the standby of {@code shard}. */
  public void stopPublishing(int shard) {
    replica.setPublishingEpoch(shard, 0);
  }

  /**
   * Processes a message of {@link Channel#PICTURE}. Later messages are coded against earlier ones,
   * so a malformed one ends the session, and the rest of that session is ignored.
   */
  public void onMessage(int peerId, byte[] message) {
    // A message can wait until its sender is retired, which discards the stream that decodes it.
    if (!view.getRoster().isMember(peerId) || failedSessionPeerIds.get(peerId)) {
      return;
    }
    inputMillis = clock.getMonotonicMillis();
    try {
      dispatchMessage(peerId, message);
    } catch (MalformedDataException exception) {
      counters.incrementCounter("picture_malformed_messages");
      failedSessionPeerIds.set(peerId);
      links.resetSession(peerId);
    }
  }

  private void dispatchMessage(int peerId, byte[] message) {
    ByteReader reader = new ByteReader(message);
    int type = reader.readByte();
    if (LogReplication.isLogMessage(type)) {
      logs.onMessage(peerId, type, reader);
    } else if (Confirmer.Message.TABLE.containsType(type)) {
      confirmer.onMessage(
          peerId, Confirmer.Message.TABLE.readMessage(type, reader, settings.getShardCount()));
    } else {
      streams.onMessage(peerId, message);
    }
  }

  /**
   * Discards the state of the session with {@code peerId}; see {@link LinkListener#onSessionReset}.
   */
  public void onSessionReset(int peerId) {
    failedSessionPeerIds.clear(peerId);
    confirmer.onSessionReset(peerId);
    logs.onSessionReset(peerId);
    streams.onSessionReset(peerId);
  }

  /** Runs timers and sends the frames that are due. */
  public void runDueTasks() {
    long nowMillis = clock.getMonotonicMillis();
    inputMillis = nowMillis;
    followClusterTime();
    logs.applyReceivedEntries();
    if (nowMillis >= nextRoleCheckMillis) {
      nextRoleCheckMillis = nowMillis + TimeBase.CHECK_INTERVAL_MILLIS;

      standbyLagTracker.runDueTasks(clock.getMonotonicMillis());

      followCatchUp(nowMillis);
      confirmer.serveRequests();
      logs.runDueTasks(nowMillis);
      streams.updateSubscriptions(!logs.isFollowing(), nowMillis);
      shown.runDueTasks(replica, restorationTracker);
      restorationTracker.removeOldAnswers(nowMillis);
    }
    if (nowMillis >= nextCollectionMillis) {
      nextCollectionMillis = nowMillis + SHARD_COLLECTION_INTERVAL_MILLIS;
      replica.collectTombstones(nextCollectedShard);
      nextCollectedShard = (nextCollectedShard + 1) % settings.getShardCount();
    }
    logs.sendDueMessages(nowMillis);
    boolean takesPreviews = streams.takesPreviews();
    logPreviews.forEach(preview -> preview.runDueTasks(takesPreviews, nowMillis));
    streams.sendDueFrames(nowMillis);
  }

  private void followCatchUp(long nowMillis) {
    boolean wasCaughtUp = isCaughtUp();
    catchUpTracker.runDueTasks(confirmer, nowMillis);
    if (!wasCaughtUp) {
      setWatchedFilters(watchedFilters);
    }
  }

  /**
   * As-of times that arrived while this post's cluster time was behind look newer than they are.
   */
  private void followClusterTime() {
    long stepMillis = AsOfTimes.getClusterOffsetMillis(view, clock) - clusterOffsetMillis;
    clusterOffsetMillis += stepMillis;
    if (stepMillis >= MIN_CLOCK_STEP_MILLIS) {
      replica.rewindAsOf(stepMillis);
      startMillis -= stepMillis;
      standbyLagTracker.onClockStep(stepMillis, clock.getMonotonicMillis());
    }
  }

  /** Sets the filters whose tracks get priority when this post's link is overloaded. */
  public void setWatchedFilters(List<TrackFilter> filters) {
    watchedFilters = filters;
    // Until then nothing is shown, and each repeated track would delay that moment.
    if (isCaughtUp()) {
      streams.setWatchedFilters(filters);
    }
  }

  /** {@code listener} gets each new state of the replica. */
  public void setChangeListener(Consumer<TrackState> listener) {
    changeListener = listener;
  }

  public void setLostStateListener(LostStateListener listener) {
    shown.setLostStateListener(listener);
  }

  /** Returns the number of tracks and tombstones in the replica. */
  public int getEntryCount() {
    return replica.getEntryCount();
  }

  /** Returns this post's relay, or -1. */
  public int getRelayId() {
    return getRelaySelector().getRelayId();
  }

  public RelaySelector getRelaySelector() {
    return streams.getRelaySelector();
  }

  /** Returns whether every shard with a reachable pair has caught up. Once true, it stays true. */
  public boolean isCaughtUp() {
    return catchUpTracker.isCaughtUp();
  }

  public PictureStatus getStatus() {
    long nowMillis = clock.getMonotonicMillis();
    List<PictureStatus.Shard> shards = new ArrayList<>();
    long lagMillis = 0;
    long watchedLagMillis = 0;
    for (int shard = 0; shard < settings.getShardCount(); shard++) {
      ShardReplica shardReplica = replica.getShard(shard);
      long limitMillis = shown.getAsOfLimitMillis(shard);
      long shardLagMillis =
          nowMillis - Math.max(startMillis, Math.min(limitMillis, shardReplica.getAsOfMillis()));
      Grant grant = view.getGrant(shard);
      // A post that is cut off cannot tell which sources are live.
      if (!view.hasQuorumContact()
          || (grant != null && grant.getMembers().stream().anyMatch(view::isAlive))) {
        lagMillis = Math.max(lagMillis, shardLagMillis);
        watchedLagMillis =
            Math.max(
                watchedLagMillis,
                Math.min(
                    shardLagMillis,
                    nowMillis - Math.min(limitMillis, shardReplica.getWatchedAsOfMillis())));
      }
      shards.add(
          new PictureStatus.Shard(
              shardReplica.getEntries().size() - shardReplica.getTombstoneCount(),
              shardReplica.getWatermark(),
              shardLagMillis,
              shown.isWithheld(shard)));
    }
    return new PictureStatus(
        isCaughtUp(),
        lagMillis,
        isCaughtUp() ? watchedLagMillis : lagMillis,
        watchedFilters,
        getRelayId(),
        List.copyOf(shards));
  }

  public RestorationTracker getRestorationTracker() {
    return restorationTracker;
  }

  public List<ShardLoad> getShardLoads() {
    return IntStream.range(0, replica.getShardCount())
        .mapToObj(this::getShardReplica)
        .map(shard -> new ShardLoad(shard.getWeight(), shard.getAsOfMillis()))
        .toList();
  }

  /** Returns the source of the records that the host must store. */
  public StoredPicture getStoredPicture() {
    return storedPicture;
  }

  /**
   * Returns the index as of which the replica has every track of {@code shard}, or a later state.
   */
  public long getWatermark(int shard) {
    return replica.getShard(shard).getWatermark();
  }

  public ShardReplica getShardReplica(int shard) {
    return replica.getShard(shard);
  }

  /** See {@code StateHistory.getLiveStatesAt}. */
  public List<TrackState> getLiveStatesAt(int shard, long watermark) {
    return replica.getHistory().getLiveStatesAt(replica, shard, watermark);
  }

  /** Returns the replica's state of {@code trackId}, which can be a tombstone. */
  public @Nullable TrackState findTrack(String trackId) {
    return replica.findState(trackId);
  }

  /** Returns the replica of {@code shard} with its tombstones, even if the shard is withheld. */
  public List<TrackState> getTracks(int shard) {
    return replica.getShard(shard).getStates();
  }
}
