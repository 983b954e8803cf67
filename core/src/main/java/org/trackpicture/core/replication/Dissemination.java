package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Carries saved updates from each shard's standby to the replica of every post, and from the
 * replica to the {@link PictureListener}. Single-threaded.
 */
public final class Dissemination implements ShardPublisher {
  private static final long ROLE_CHECK_INTERVAL_MILLIS = 20;
  private static final long SHARD_COLLECTION_INTERVAL_MILLIS = 100;
  private static final long MIN_CLOCK_STEP_MILLIS = 250;

  private final ReplicationContext context;
  private final Replica replica;
  private final ShownPicture shown;
  private final StoredPicture storedPicture;
  private final Publisher publisher;
  private final Subscriber subscriber;
  private final CatchUpTracker catchUpTracker;
  private final PublisherCurrency publisherCurrency;
  private final BitSet failedSessionPeerIds = new BitSet();
  private final long startMillis;

  /** The time of the input that is being processed, which saves a clock reading per update. */
  private long inputMillis;

  private long clusterOffsetMillis;
  private boolean isRadio;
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
      RandomGenerator random,
      Counters counters,
      ClusterSettings settings,
      ClusterView view,
      Links links,
      PictureListener listener,
      Consumer<Request> resubmitter,
      List<byte[]> storedRecords) {
    context = new ReplicationContext(clock, counters, settings, view, links);
    startMillis = clock.getMonotonicMillis();
    clusterOffsetMillis = context.getClusterOffsetMillis();
    shown = new ShownPicture(context, listener, resubmitter);
    replica = new Replica(context, new ChangeDispatcher());
    publisher = new Publisher(context, replica);
    publisherCurrency = new PublisherCurrency(context.getShardCount());
    subscriber = new Subscriber(context, random, replica);
    catchUpTracker = new CatchUpTracker(context, replica, shown);
    // Alarm rules need the series to exist before its first increase.
    counters.getCounter("picture_digest_mismatches").add(0);
    storedPicture = new StoredPicture(replica, shown, storedRecords);
    shown.reportStoredPicture(replica);
  }

  private final class ChangeDispatcher implements Replica.Observer {
    @Override
    public void onChanged(ReplicaEntry entry, TrackState state, @Nullable TrackState previous) {
      // A radio is nobody's relay. A post whose link has fallen offers its history to its own.
      if (isRadio) {
        entry.lastHistoryRecord = StateHistory.NO_RECORD;
      } else if (previous != null) {
        replica.getHistory().addStep(entry, previous, state, inputMillis);
      }
      shown.onChanged(entry.shard, state, previous);
      publisher.onChanged(entry, state, previous, inputMillis);
    }

    @Override
    public void onMissingFromGeneration(int shard, TrackState state) {
      shown.onMissingFromGeneration(shard, state, replica.getShard(shard).watermark);
    }

    @Override
    public void onTombstonesSkipped(int shard) {
      publisher.onTombstonesSkipped(shard);
    }
  }

  @Override
  public void installShard(
      int shard, int epoch, long index, long versionFloor, List<TrackState> tracks) {
    inputMillis = context.getNowMillis();
    replica.installShard(shard, epoch, index, versionFloor, tracks);
    catchUpTracker.onConfirmation(shard, epoch, index);
    publisher.answerConfirmationRequests();
    nextRoleCheckMillis = 0;
  }

  @Override
  public void publishUpdates(int shard, long index, long versionFloor, List<TrackState> updates) {
    applySavedStates(shard, index, updates);
    replica.advancePosition(shard, index, versionFloor);
  }

  /** Applies saved states, of indexes up to {@code index}, without advancing the watermark. */
  public void applySavedStates(int shard, long index, List<TrackState> states) {
    inputMillis = context.getNowMillis();
    replica.applySavedStates(shard, index, states);
  }

  @Override
  public void stopPublishing(int shard) {
    replica.stopPublishing(shard);
  }

  /**
   * Processes a message of {@link Channel#PICTURE}. Later messages are coded against earlier ones,
   * so a malformed one ends the session, and the rest of that session is ignored.
   */
  public void onMessage(int peerId, byte[] message) {
    // A message can wait until its sender is retired, which discards the stream that decodes it.
    if (!context.view().getRoster().isMember(peerId) || failedSessionPeerIds.get(peerId)) {
      return;
    }
    inputMillis = context.getNowMillis();
    try {
      if (FrameFormat.isFrame(message)) {
        subscriber.onFrame(peerId, message);
      } else {
        dispatchMessage(peerId, PictureMessage.parseMessage(message, context.getShardCount()));
      }
    } catch (MalformedDataException exception) {
      context.counters().incrementCounter("picture_malformed_messages");
      failedSessionPeerIds.set(peerId);
      context.links().resetSession(peerId);
    }
  }

  private void dispatchMessage(int peerId, PictureMessage message) {
    if (message instanceof PictureMessage.StreamRequest request) {
      publisher.onRequest(peerId, request);
    } else if (message instanceof WatchedTracksMessage watchedTracks) {
      publisher.onWatchedTracks(peerId, watchedTracks);
    } else if (message instanceof PictureMessage.ConfirmationRequest request) {
      publisher.onConfirmationRequest(peerId, request);
    } else if (message instanceof PictureMessage.Confirmation confirmation) {
      catchUpTracker.onConfirmation(
          confirmation.shard(), confirmation.epoch(), confirmation.index());
    } else if (message instanceof PictureMessage.Begin begin) {
      subscriber.onBegin(peerId, begin);
    } else if (message instanceof PictureMessage.End end) {
      subscriber.onEnd(peerId, end);
    } else if (message instanceof PictureMessage.Digest digest) {
      subscriber.onDigest(peerId, digest);
    } else if (message instanceof PictureMessage.RetainSlots retainSlots) {
      subscriber.onRetainSlots(peerId, retainSlots);
    } else if (message instanceof InventoryMessage.Seed seed) {
      subscriber.onInventorySeed(peerId, seed);
    } else if (message instanceof PastStateMessage.Seed seed) {
      subscriber.onPastStateSeed(peerId, seed);
    } else {
      subscriber.onClose(peerId);
    }
  }

  /** Discards both streams with {@code peerId}; see {@link LinkListener#onSessionReset}. */
  public void onSessionReset(int peerId) {
    failedSessionPeerIds.clear(peerId);
    publisher.removePeer(peerId);
    subscriber.onSessionReset(peerId);
    catchUpTracker.onSessionReset(peerId);
  }

  /** Runs timers and sends the frames that are due. */
  public void runDueTasks() {
    long nowMillis = context.getNowMillis();
    followClusterTime();
    if (nowMillis >= nextRoleCheckMillis) {
      nextRoleCheckMillis = nowMillis + ROLE_CHECK_INTERVAL_MILLIS;
      isRadio =
          context.view().isRadio(context.view().getLocalPostId())
              && !context.view().isDegraded(context.view().getLocalPostId());
      publisherCurrency.runDueTasks(context, replica);
      publisher.removeRetiredPeers();
      catchUpTracker.runDueTasks(nowMillis);
      subscriber.runDueTasks(nowMillis);
      shown.runDueTasks(replica);
    }
    if (nowMillis >= nextCollectionMillis) {
      nextCollectionMillis = nowMillis + SHARD_COLLECTION_INTERVAL_MILLIS;
      replica.collectTombstones(nextCollectedShard);
      nextCollectedShard = (nextCollectedShard + 1) % context.getShardCount();
    }
    publisher.runDueTasks(nowMillis);
  }

  /**
   * As-of times that arrived while this post's cluster time was behind look newer than they are.
   */
  private void followClusterTime() {
    long stepMillis = context.getClusterOffsetMillis() - clusterOffsetMillis;
    clusterOffsetMillis += stepMillis;
    if (stepMillis >= MIN_CLOCK_STEP_MILLIS) {
      replica.rewindAsOf(stepMillis);
    }
  }

  /** Sets the filters whose tracks get priority when this post's link is overloaded. */
  public void setWatchedFilters(List<TrackFilter> filters) {
    subscriber.setWatchedFilters(filters);
  }

  /** Returns this post's relay, or -1. */
  public int getRelayId() {
    return subscriber.getRelayId();
  }

  /** Returns this post's relay, its probable successor if it is unusable, or -1. */
  public int predictRelayId() {
    return subscriber.predictRelayId();
  }

  /** Returns whether every shard with a reachable pair has caught up. Once true, it stays true. */
  public boolean isCaughtUp() {
    return catchUpTracker.isCaughtUp();
  }

  public PictureStatus getStatus() {
    long nowMillis = context.getNowMillis();
    ClusterView view = context.view();
    List<PictureStatus.Shard> shards = new ArrayList<>();
    long lagMillis = 0;
    long watchedLagMillis = 0;
    for (int shard = 0; shard < context.getShardCount(); shard++) {
      ShardReplica shardReplica = replica.getShard(shard);
      long shardLagMillis = nowMillis - Math.max(startMillis, shardReplica.asOfMillis);
      Grant grant = view.getGrant(shard);
      // A post that is cut off cannot tell which sources are live.
      if (!view.hasQuorumContact()
          || (grant != null && (view.isAlive(grant.standby()) || view.isAlive(grant.owner())))) {
        lagMillis = Math.max(lagMillis, shardLagMillis);
        watchedLagMillis =
            Math.max(
                watchedLagMillis,
                Math.min(shardLagMillis, nowMillis - shardReplica.watchedAsOfMillis));
      }
      shards.add(
          new PictureStatus.Shard(
              shardReplica.entries.size() - shardReplica.tombstoneCount,
              shardReplica.watermark,
              shardLagMillis,
              shown.isWithheld(shard)));
    }
    return new PictureStatus(
        isCaughtUp(), lagMillis, watchedLagMillis, getRelayId(), List.copyOf(shards));
  }

  /** Returns the source of the records that the host must store. */
  public StoredPicture getStoredPicture() {
    return storedPicture;
  }

  /**
   * Returns the index as of which the replica has every track of {@code shard}, or a later state.
   */
  public long getWatermark(int shard) {
    return replica.getShard(shard).watermark;
  }

  /** Returns the version floor of {@code shard} at its watermark. */
  public long getVersionFloor(int shard) {
    return replica.getShard(shard).versionFloor;
  }

  /** Returns the replica of {@code shard} with its tombstones, even if the shard is withheld. */
  public List<TrackState> getTracks(int shard) {
    return replica.getShard(shard).getStates();
  }
}
