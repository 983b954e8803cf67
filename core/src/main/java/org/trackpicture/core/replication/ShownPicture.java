package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.facts.Restorations;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Decides what the {@link PictureListener} sees of the replica. It withholds shards that have not
 * caught up, and it retains a state of an earlier generation while the owner's state is older or
 * lacks a part of it.
 */
final class ShownPicture {
  private static final long RESUBMIT_INTERVAL_MILLIS = 5_000;

  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final ClusterView view;
  private final PictureListener listener;
  private final Consumer<Request> resubmitter;
  private final boolean[] isReleased;
  private final Map<String, TrackState> retainedById = new LinkedHashMap<>();

  /** For each retained state that hides a state as recent: its shard's as-of time before that. */
  private final Map<String, Long> hiddenAsOfMillisById = new HashMap<>();

  private LostStateListener lostStateListener = (shard, generation, state) -> {};
  private long nextResubmitMillis;
  private boolean hasChanged;

  ShownPicture(
      Clock clock,
      Counters counters,
      ClusterSettings settings,
      ClusterView view,
      PictureListener listener,
      Consumer<Request> resubmitter) {
    this.clock = clock;
    this.counters = counters;
    this.settings = settings;
    this.view = view;
    this.listener = listener;
    this.resubmitter = resubmitter;
    isReleased = new boolean[settings.getShardCount()];
  }

  void setLostStateListener(LostStateListener lostStateListener) {
    this.lostStateListener = lostStateListener;
  }

  boolean isWithheld(int shard) {
    return !isReleased[shard];
  }

  /** Returns whether the listener got a state since the previous call. */
  boolean pollChanged() {
    boolean result = hasChanged;
    hasChanged = false;
    return result;
  }

  /** Returns the cluster time up to which every shard is complete, if each has such a time. */
  OptionalLong findAsOfMillis(Replica replica) {
    long asOfMillis =
        IntStream.range(0, isReleased.length)
            .mapToLong(shard -> replica.getShard(shard).getAsOfMillis())
            .min()
            .orElseThrow();
    return asOfMillis == AsOfTimes.NEVER_MILLIS
        ? OptionalLong.empty()
        : OptionalLong.of(asOfMillis + AsOfTimes.getClusterOffsetMillis(view, clock));
  }

  /** Returns 0 for an empty {@code replica}. */
  long getLastObservationMillis(Replica replica) {
    return IntStream.range(0, isReleased.length)
        .boxed()
        .flatMap(shard -> replica.getShard(shard).getStates().stream())
        .mapToLong(state -> settings.precision().toMillis(state.observation().time()))
        .max()
        .orElse(0);
  }

  List<TrackState> getRetainedStates() {
    return List.copyOf(retainedById.values());
  }

  void retainState(TrackState state) {
    retainedById.putIfAbsent(state.id(), state);
  }

  /**
   * Returns whether only the owner's answer or a verified clock can tell if a retained track of
   * {@code shard} exists.
   */
  boolean hasDoubtfulState(int shard, Replica replica) {
    return retainedById.values().stream()
        .anyMatch(retained -> getShard(retained) == shard && isDoubtful(retained, replica));
  }

  private boolean isDoubtful(TrackState retained, Replica replica) {
    TrackState ownerState = replica.findState(retained.id());
    if (ownerState == null) {
      long nowMillis = view.getClusterTimeMillis();
      // The tombstone of a dropped source is collected early, and only the owner remembers it.
      boolean mayBeCollected =
          settings.precision().toMillis(retained.observation().time())
              < nowMillis - 2 * settings.expiryMillis();
      return !retained.dropped()
          && (settings.isExpired(retained, nowMillis)
              ? view.getExpiryTime().equals(ExpiryTime.UNVERIFIED)
              : mayBeCollected);
    }
    if (!retained.dropped() || ownerState.dropped()) {
      return false;
    }
    TrackState merged = mergeStates(retained, ownerState);
    return merged != null && !merged.dropped();
  }

  /**
   * Returns the monotonic time up to which the shown tracks of {@code shard} are complete if its
   * replica is, which is the maximum unless a retained state hides an update.
   */
  long getAsOfLimitMillis(int shard) {
    hiddenAsOfMillisById.keySet().retainAll(retainedById.keySet());
    return hiddenAsOfMillisById.entrySet().stream()
        .filter(hidden -> settings.shardMap().getShard(hidden.getKey()) == shard)
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void hideState(TrackState state, TrackState retained, ShardReplica shardReplica) {
    retainState(retained);
    if (!isOlder(state, retained)) {
      hiddenAsOfMillisById.putIfAbsent(state.id(), shardReplica.getAsOfMillis());
    }
  }

  /** Reports the live tracks that were read from disk. */
  void reportStoredPicture(Replica replica) {
    List<TrackState> tracks = new ArrayList<>();
    for (int shard = 0; shard < isReleased.length; shard++) {
      tracks.addAll(getLiveTracks(shard, replica));
    }
    listener.onStoredPicture(tracks);
  }

  /** Shows {@code shard} from now on. */
  void releaseShard(int shard, Replica replica) {
    // A state can have been retained only because cluster time was not yet verified.
    for (TrackState retained : getRetainedStates()) {
      if (getShard(retained) == shard && isObsolete(retained, replica)) {
        retainedById.remove(retained.id());
        reportIfLost(retained, replica.findState(retained.id()));
      }
    }
    isReleased[shard] = true;
    hasChanged = true;
    getLiveTracks(shard, replica).forEach(listener::onTrack);
    replica.getShard(shard).getStates().stream()
        .filter(state -> state.dropped() && !retainedById.containsKey(state.id()))
        .forEach(listener::onUnknownTrackDropped);
  }

  private boolean isObsolete(TrackState retained, Replica replica) {
    TrackState ownerState = replica.findState(retained.id());
    return !lacksShownPart(ownerState, retained) && canReplace(ownerState, retained);
  }

  /** Call it for each state of an earlier generation that is discarded without an answer. */
  private void reportIfLost(TrackState earlier, @Nullable TrackState ownerState) {
    if (ownerState != null
        && isOfLaterGeneration(ownerState, earlier)
        && (mergeStates(earlier, ownerState) != null
            || Restorations.carriesOtherFacts(earlier, ownerState, settings))) {
      lostStateListener.onLostState(
          getShard(earlier), Generations.getGeneration(ownerState.version()), earlier);
    }
  }

  private static boolean isOfLaterGeneration(TrackState state, TrackState other) {
    return Generations.getGeneration(state.version()) > Generations.getGeneration(other.version());
  }

  /** The owner accepts no restoration past the retention, so its state can stay older for ever. */
  private boolean canReplace(@Nullable TrackState ownerState, TrackState retained) {
    return !hasOlderPosition(ownerState, retained)
        || settings.isPastRetention(retained, view.getExpiryTime().getMillis(retained));
  }

  private static boolean hasOlderPosition(@Nullable TrackState ownerState, TrackState retained) {
    return ownerState != null && !ownerState.dropped() && isOlder(ownerState, retained);
  }

  private List<TrackState> getLiveTracks(int shard, Replica replica) {
    List<TrackState> tracks = replica.getShard(shard).getStates();
    tracks.removeIf(state -> retainedById.containsKey(state.id()));
    retainedById.values().stream().filter(state -> getShard(state) == shard).forEach(tracks::add);
    tracks.removeIf(TrackState::dropped);
    return tracks;
  }

  /** {@code isLossless} says that {@code state} follows from {@code previous}. */
  void onChanged(
      Replica replica,
      ReplicaEntry entry,
      TrackState state,
      @Nullable TrackState previous,
      boolean isLossless) {
    TrackState retained = retainedById.isEmpty() ? null : retainedById.get(state.id());
    if (retained != null) {
      if (previous != null && !isLossless) {
        reportIfLost(previous, state);
      }
      if (isBehind(state, retained)) {
        hideState(state, retained, replica.getShard(entry.shard));
        return;
      }
      retainedById.remove(state.id());
      reportIfLost(retained, state);
    } else if (previous != null
        && isOfLaterGeneration(state, previous)
        && (!isLossless || isOlder(state, previous))) {
      if (isBehind(state, previous)) {
        hideState(state, previous, replica.getShard(entry.shard));
        return;
      }
      reportIfLost(previous, state);
    } else if (previous == null && state.dropped()) {
      if (isReleased[entry.shard]) {
        listener.onUnknownTrackDropped(state);
      }
      return;
    }
    if (isReleased[entry.shard]) {
      hasChanged = true;
      listener.onTrack(state, entry.index);
    }
  }

  /** {@code hasEnded} says that the generation had {@code state}, and has collected its track. */
  void onMissingFromGeneration(int shard, TrackState state, long watermark, boolean hasEnded) {
    boolean isObsolete = hasEnded || isTooOld(state);
    if (state.dropped() && isObsolete) {
      return;
    }
    TrackState retained = retainedById.get(state.id());
    if (retained != null) {
      if (!isObsolete && !retained.equals(state)) {
        lostStateListener.onLostState(shard, Generations.getGeneration(watermark), state);
      }
    } else if (isObsolete) {
      showState(shard, createGenerationTombstone(state, watermark));
    } else {
      retainState(state);
    }
  }

  /**
   * Drops {@code state} at the lowest version of the generation of {@code watermark}, which no
   * owner assigns. The next version of {@code state} may exist at the pair that the generation
   * replaced.
   */
  private static TrackState createGenerationTombstone(TrackState state, long watermark) {
    return Replica.createTombstone(
        state, Generations.moveToGeneration(0, Generations.getGeneration(watermark)));
  }

  private boolean isBehind(TrackState state, TrackState shown) {
    return isOlder(state, shown) || lacksShownPart(state, shown);
  }

  /**
   * The owner's hidden facts can outweigh a sensor's statement, and the previous process can then
   * have shown {@code ownerState}. In a withheld shard, such a statement hides no later position.
   */
  private boolean lacksShownPart(@Nullable TrackState ownerState, TrackState shown) {
    TrackState merged = mergeStates(shown, ownerState);
    return merged != null
        && (ownerState == null
            || isReleased[getShard(shown)]
            || ownerState.observation().time() <= shown.observation().time()
            || !merged.attributes().decisions().equals(ownerState.attributes().decisions()));
  }

  private @Nullable TrackState mergeStates(TrackState shown, @Nullable TrackState ownerState) {
    return Restorations.mergeStates(
        shown, ownerState, settings, view.getExpiryTime().getMillis(shown));
  }

  /** Returns whether showing {@code state} after {@code shown} would go back in time. */
  private static boolean isOlder(TrackState state, TrackState shown) {
    return state.observation().time() < shown.observation().time()
        && !Restorations.hasPositionLeft(shown, state);
  }

  private boolean isTooOld(TrackState state) {
    return Restorations.haveAllVersionsExpired(
        state, settings, view.getExpiryTime().getMillis(state));
  }

  private void showState(int shard, TrackState state) {
    if (isReleased[shard]) {
      hasChanged = true;
      listener.onTrack(state);
    }
  }

  private int getShard(TrackState state) {
    return settings.shardMap().getShard(state.id());
  }

  /** Submits the retained states again, and drops those that have become too old to submit. */
  void runDueTasks(Replica replica, RestorationTracker restorationTracker) {
    if (retainedById.isEmpty() || clock.getMonotonicMillis() < nextResubmitMillis) {
      return;
    }
    nextResubmitMillis = clock.getMonotonicMillis() + RESUBMIT_INTERVAL_MILLIS;
    for (TrackState retained : getRetainedStates()) {
      TrackState ownerState = replica.findState(retained.id());
      if (restorationTracker.needsRestoration(new Request.Restoration(retained))) {
        // A relay omits tombstones, so this one is submitted only if its track appears again.
        if (retained.dropped()
            && ownerState == null
            && replica.getShard(getShard(retained)).lacksRetainedTombstones()) {
          continue;
        }
        counters.incrementCounter("picture_states_resubmitted");
        resubmitter.accept(new Request.Restoration(retained));
      } else if (canReplace(ownerState, retained)) {
        retainedById.remove(retained.id());
        int shard = getShard(retained);
        if (ownerState != null && !retained.dropped() && hasOlderPosition(ownerState, retained)) {
          // The expired track ends first, so that it does not move back.
          showState(shard, createGenerationTombstone(retained, ownerState.version()));
        }
        showState(
            shard,
            ownerState != null
                ? ownerState
                : createGenerationTombstone(retained, replica.getShard(shard).getWatermark()));
      }
    }
  }
}
