package org.trackpicture.core.replication.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;

/**
 * The newest saved state of every track. States and positions can come from any source in any
 * interleaving: nothing here moves a version or a watermark back, or revives a collected track.
 */
public final class Replica {
  /** Receives the changes of a replica. */
  public interface Observer {
    /**
     * Reports that {@code entry} now holds {@code state}, a later version than {@code previous}.
     *
     * @param previousIndexBound an index by which {@code previous} was saved
     */
    void onChanged(
        ReplicaEntry entry,
        TrackState state,
        @Nullable TrackState previous,
        long previousIndexBound);

    /** Reports that {@code state} was removed because a new generation does not have its track. */
    void onMissingFromGeneration(int shard, TrackState state, long indexBound);

    /** Reports that {@code shard} has passed over tombstones that this replica never held. */
    void onTombstonesSkipped(int shard);

    /** Reports a held state that a correction cannot replace, because the true version is lower. */
    default void onSpuriousState(TrackState state) {}
  }

  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final ClusterView view;
  private final Observer observer;
  private final Map<String, ReplicaEntry> entriesById = new HashMap<>();
  private final IntArrayList freeEntryIndexes = new IntArrayList();
  private final ShardReplica[] shards;
  private final StateHistory history = new StateHistory();

  public Replica(
      Clock clock,
      Counters counters,
      ClusterSettings settings,
      ClusterView view,
      Observer observer) {
    this.clock = clock;
    this.counters = counters;
    this.settings = settings;
    this.view = view;
    this.observer = observer;
    shards = new ShardReplica[settings.getShardCount()];
    Arrays.setAll(shards, shard -> new ShardReplica());
  }

  ClusterSettings getSettings() {
    return settings;
  }

  public ShardReplica getShard(int shard) {
    return shards[shard];
  }

  public int getShardCount() {
    return shards.length;
  }

  public int getEntryCount() {
    return entriesById.size();
  }

  public StateHistory getHistory() {
    return history;
  }

  /** Returns {@code state} with the replica's instances of its id and attributes, if equal. */
  public TrackState deduplicateState(TrackState state) {
    ReplicaEntry entry = findEntry(state.id());
    if (entry == null || !state.attributes().equals(entry.getAttributes())) {
      return state;
    }
    return new TrackState(
        entry.id,
        state.version(),
        state.epoch(),
        state.ownerId(),
        state.observation(),
        entry.getAttributes(),
        state.dropped());
  }

  public @Nullable ReplicaEntry findEntry(String trackId) {
    return entriesById.get(trackId);
  }

  /** Returns the state of {@code trackId}, which can be a tombstone. */
  public @Nullable TrackState findState(String trackId) {
    ReplicaEntry entry = findEntry(trackId);
    return entry == null ? null : entry.getState();
  }

  /** Returns the shard of {@code state}, whose entry is {@code entry} if the replica has one. */
  public int getShardOf(TrackState state, @Nullable ReplicaEntry entry) {
    return entry != null ? entry.shard : settings.shardMap().getShard(state.id());
  }

  /** Adds an entry without storing it or notifying the observer. */
  ReplicaEntry addEntry(int shard, TrackState state, long indexBound) {
    int index = freeEntryIndexes.isEmpty() ? entriesById.size() : freeEntryIndexes.popInt();
    ReplicaEntry entry =
        new ReplicaEntry(shard, index, ++shards[shard].lastSerialNumber, state, indexBound);
    entriesById.put(state.id(), entry);
    shards[shard].weight += TrackWeight.computeWeight(state);
    shards[shard].entries.add(entry);
    shards[shard].tombstoneCount += state.dropped() ? 1 : 0;
    return entry;
  }

  private void createEntry(int shard, TrackState state, long indexBound) {
    ReplicaEntry entry = addEntry(shard, state, indexBound);
    shards[shard].unstoredChanges.addChange(entry, state, null);
    observer.onChanged(entry, state, null, 0);
  }

  /** Applies {@code state} if it is newer than {@code entry}, the result of {@link #findEntry}. */
  public void applyState(
      int shard, @Nullable ReplicaEntry entry, TrackState state, long indexBound) {
    if (entry == null) {
      if (!isKnownToBeRemoved(shards[shard], state)) {
        createEntry(shard, state, indexBound);
      }
    } else if (state.version() > entry.getVersion()) {
      TrackState previous = entry.getState();
      TrackState applied =
          isStaleTombstone(state, previous) ? createTombstone(previous, state.version()) : state;
      long previousIndexBound = entry.indexBound;
      entry.indexBound = indexBound;
      setState(entry, applied, previous);
      long interval = state.observation().time() - previous.observation().time();
      if (state.version() == previous.version() + 1 && interval > 0) {
        entry.addIntervalSample(settings.precision().toMillis(interval));
      }
      observer.onChanged(entry, applied, previous, previousIndexBound);
    } else if (state.version() == entry.getVersion()) {
      entry.indexBound = Math.min(entry.indexBound, indexBound);
    }
  }

  /**
   * Like {@link #applyState}, for a {@code state} of a log's snapshot. A tombstone that the log
   * retains can be below the version floor, which the collection of other tracks raises.
   */
  public void applySnapshotState(int shard, TrackState state, long indexBound) {
    ReplicaEntry entry = findEntry(state.id());
    if (entry == null
        && state.dropped()
        && !isOfEarlierGeneration(shards[shard], state)
        && !settings.isPastRetention(state, view.getExpiryTime().getMillis(state))) {
      createEntry(shard, state, indexBound);
    } else {
      applyState(shard, entry, state, indexBound);
    }
  }

  /** Like {@link #applyState}, but trusts a source that is not behind over the local contents. */
  public void correctState(
      int shard, @Nullable ReplicaEntry entry, TrackState state, long indexBound) {
    if (entry == null && !state.dropped() && !isOfEarlierGeneration(shards[shard], state)) {
      createEntry(shard, state, indexBound);
    } else if (entry != null && entry.getVersion() == state.version()) {
      setState(entry, state, entry.getState());
    } else if (entry != null && entry.getVersion() > state.version()) {
      observer.onSpuriousState(entry.getState());
    } else {
      applyState(shard, entry, state, indexBound);
    }
  }

  /**
   * A track with a version up to the floor was created before the watermark. If the replica does
   * not hold it, its tombstone was collected.
   */
  private static boolean isKnownToBeRemoved(ShardReplica shard, TrackState state) {
    return state.version() <= shard.versionFloor || isOfEarlierGeneration(shard, state);
  }

  /** A tombstone that a source derived from the floor has the observation that it held. */
  private static boolean isStaleTombstone(TrackState state, TrackState held) {
    return state.dropped()
        && state.observation().time() < held.observation().time()
        && !MergedFacts.canStepBack(held, state)
        && Generations.getGeneration(state.version()) == Generations.getGeneration(held.version());
  }

  private static boolean isOfEarlierGeneration(ShardReplica shard, TrackState state) {
    return Generations.getGeneration(state.version()) < Generations.getGeneration(shard.watermark);
  }

  private void setState(ReplicaEntry entry, TrackState state, TrackState previous) {
    if (state.dropped() != entry.isDropped()) {
      shards[entry.shard].tombstoneCount += state.dropped() ? 1 : -1;
    }
    shards[entry.shard].weight += TrackWeight.computeGrowth(previous, state);
    entry.setState(state);
    shards[entry.shard].unstoredChanges.addChange(entry, state, previous);
  }

  /** Records that a source has sent every state of {@code shard} up to {@code watermark}. */
  public void advancePosition(int shard, long watermark, long versionFloor) {
    ShardReplica replica = shards[shard];
    if (watermark < replica.watermark) {
      return;
    }
    boolean isNewGeneration =
        Generations.getGeneration(watermark) > Generations.getGeneration(replica.watermark);
    if (watermark > replica.watermark) replica.advancedAtMillis = clock.getMonotonicMillis();
    replica.hasUnstoredWatermark |= watermark > replica.watermark;
    replica.watermark = watermark;
    replica.versionFloor =
        isNewGeneration ? versionFloor : Math.max(replica.versionFloor, versionFloor);
    if (isNewGeneration) {
      for (ReplicaEntry entry :
          removeEntries(replica, entry -> isOfEarlierGeneration(replica, entry.getState()))) {
        observer.onMissingFromGeneration(shard, entry.getState(), entry.indexBound);
      }
    }
  }

  /** Moves every shard's as-of times back by {@code stepMillis}. */
  public void rewindAsOf(long stepMillis) {
    for (ShardReplica replica : shards) {
      replica.asOfMillis = Math.max(AsOfTimes.NEVER_MILLIS, replica.asOfMillis - stepMillis);
      replica.watchedAsOfMillis =
          Math.max(AsOfTimes.NEVER_MILLIS, replica.watchedAsOfMillis - stepMillis);
    }
  }

  /** Withdraws the as-of times of watched tracks, because other tracks are watched now. */
  public void resetWatchedAsOf() {
    for (ShardReplica replica : shards) {
      replica.watchedAsOfMillis = replica.asOfMillis;
    }
  }

  /**
   * Records that the replica has every tombstone that the log of {@code shard} retains at {@code
   * index}.
   */
  public void markTombstonesComplete(int shard, long index) {
    shards[shard].collectedIndexBound = Math.min(shards[shard].collectedIndexBound, index);
  }

  public void advanceAsOf(int shard, long asOfMillis, long watchedAsOfMillis) {
    ShardReplica replica = shards[shard];
    replica.asOfMillis = Math.max(replica.asOfMillis, asOfMillis);
    replica.watchedAsOfMillis =
        Math.max(replica.watchedAsOfMillis, Math.max(asOfMillis, watchedAsOfMillis));
  }

  /**
   * Ends a replacing snapshot whose live tracks are {@code snapshotIds}. A held track that is
   * missing from it and whose version is below {@code versionFloor} was dropped, and its tombstone
   * collected.
   */
  public void completeReplacement(
      int shard,
      Set<String> snapshotIds,
      long watermark,
      long versionFloor,
      long collectedIndexBound) {
    ShardReplica replica = shards[shard];
    // A standby has every tombstone, whatever a stream from before its installation still says.
    boolean skipsTombstones =
        replica.publishingEpoch == 0
            && collectedIndexBound > Math.max(replica.watermark, replica.collectedIndexBound);
    int generation = Generations.getGeneration(watermark);
    for (ReplicaEntry entry : replica.entries) {
      TrackState held = entry.getState();
      if (!held.dropped()
          && held.version() < versionFloor
          && Generations.getGeneration(held.version()) == generation
          && !snapshotIds.contains(held.id())) {
        applyState(shard, entry, createTombstone(held, versionFloor), watermark);
      }
    }
    advancePosition(shard, watermark, versionFloor);
    if (skipsTombstones) {
      replica.collectedIndexBound = collectedIndexBound;
      observer.onTombstonesSkipped(shard);
    }
  }

  /**
   * Drops the tracks that a correction snapshot of {@code snapshotIds} lacks and whose owner would
   * have expired them long ago, at the version of that expiry. A more recent track may exist, so
   * its owner must assign its next version.
   */
  public void dropExpiredExtraTracks(int shard, Set<String> snapshotIds) {
    ShardReplica replica = shards[shard];
    for (ReplicaEntry entry : replica.entries) {
      if (entry.isDropped() || snapshotIds.contains(entry.id)) {
        continue;
      }
      if (!isPastRetention(entry)) {
        observer.onSpuriousState(entry.getState());
      } else {
        TrackState tombstone = createTombstone(entry.getState(), entry.getVersion() + 1);
        applyState(shard, entry, tombstone, replica.watermark);
      }
    }
  }

  public static TrackState createTombstone(TrackState state, long version) {
    return state.withObservation(version, state.observation()).withDropped(true);
  }

  /** Ends the standby's installation of {@code shard}, whose states the caller has applied. */
  public void completeInstallation(
      int shard, long index, long versionFloor, Set<String> installedIds) {
    ShardReplica replica = shards[shard];
    // A track lives for at least the expiry time between its creation and the collection of its
    // tombstone, so a replica that was current more recently has an entry for each collected track.
    // A deposed standby can wrongly count as current, but its watermark does not rise.
    long nowMillis = clock.getMonotonicMillis();
    boolean mayLackTombstones =
        versionFloor != Generations.moveToGeneration(0, Generations.getGeneration(index))
            && index > replica.watermark
            && nowMillis - Math.min(replica.asOfMillis, replica.advancedAtMillis)
                > settings.expiryMillis() / 2;

    markTombstonesComplete(shard, index);

    completeReplacement(shard, installedIds, index, versionFloor, mayLackTombstones ? index : 0);
  }

  public void setPublishingEpoch(int shard, int epoch) {
    shards[shard].publishingEpoch = epoch;
  }

  /** Removes the tombstones of {@code shard} that are past retention and below the floor. */
  public void collectTombstones(int shard) {
    ShardReplica replica = shards[shard];
    if (replica.tombstoneCount == 0) {
      return;
    }
    for (ReplicaEntry entry : removeEntries(replica, entry -> isCollectable(replica, entry))) {
      replica.collectedIndexBound =
          Math.max(replica.collectedIndexBound, Math.min(entry.indexBound, replica.watermark));
      if (entry.indexBound == ReplicaEntry.UNBOUNDED) {
        replica.unboundedCollectionWatermark = replica.watermark;
      }
      counters.incrementCounter("picture_tombstones_collected");
    }
  }

  private boolean isCollectable(ShardReplica replica, ReplicaEntry entry) {
    return entry.isDropped()
        && entry.getVersion() <= replica.versionFloor
        && (entry.indexBound <= replica.watermark || entry.indexBound == ReplicaEntry.UNBOUNDED)
        && isPastRetention(entry);
  }

  private boolean isPastRetention(ReplicaEntry entry) {
    TrackState state = entry.getState();
    return settings.isPastRetention(state, view.getExpiryTime().getMillis(state));
  }

  private List<ReplicaEntry> removeEntries(
      ShardReplica replica, Predicate<ReplicaEntry> isRemoved) {
    List<ReplicaEntry> removedEntries = new ArrayList<>();
    replica.entries.removeIf(entry -> isRemoved.test(entry) && removedEntries.add(entry));
    for (ReplicaEntry entry : removedEntries) {
      entriesById.remove(entry.id);
      replica.weight -= TrackWeight.computeWeight(entry.getState());
      freeEntryIndexes.pushInt(entry.index);
      entry.isRemoved = true;
      replica.tombstoneCount -= entry.isDropped() ? 1 : 0;
    }
    return removedEntries;
  }
}
