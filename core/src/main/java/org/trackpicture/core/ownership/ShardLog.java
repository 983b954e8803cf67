package org.trackpicture.core.ownership;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.facts.LegacyTracks;
import org.trackpicture.core.facts.MemberState;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.MutableState;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.StateCopies;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;

/** A member's copy of one shard: every sequenced update, compacted to each track's newest. */
public final class ShardLog {

  private static final Comparator<TrackState> SEQUENCE_ORDER =
      Comparator.comparingInt(TrackState::epoch).thenComparingLong(TrackState::version);

  private final Map<String, MutableState> tracks = new LinkedHashMap<>();
  private final MemberState memberState = new MemberState();
  private final Map<String, Integer> trackCountsBySource = new HashMap<>();
  private long index;
  private long versionFloor;

  /** Receives the prefetched values, so that the compiler keeps the loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  static ShardLog fromSnapshot(LogBatch snapshot) {
    ShardLog log = new ShardLog();
    log.applyBatch(snapshot);
    return log;
  }

  public MemberState getMemberState() {
    return memberState;
  }

  public long getIndex() {
    return index;
  }

  public long getVersionFloor() {
    return versionFloor;
  }

  public @Nullable TrackState getTrack(String trackId) {
    MutableState entry = tracks.get(trackId);
    return entry == null ? null : entry.getState();
  }

  /** Returns a view, which creates each state when it is read. */
  public Collection<TrackState> getTracks() {
    return new AbstractCollection<>() {
      @Override
      public Iterator<TrackState> iterator() {
        return tracks.values().stream().map(MutableState::getState).iterator();
      }

      @Override
      public int size() {
        return tracks.size();
      }
    };
  }

  /**
   * Loads what the sequencing of {@code requests} reads. The cache misses of a short loop overlap,
   * whereas those of one request would come one after another.
   */
  void prefetchTracks(List<Request> requests) {
    @Nullable MutableState[] entries = new MutableState[requests.size()];
    for (int index = 0; index < entries.length; index++) {
      entries[index] = tracks.get(requests.get(index).trackId());
    }
    for (MutableState entry : entries) {
      if (entry != null) {
        Attributes attributes = entry.getAttributes();
        Description stated = attributes.facts().stated();
        prefetchSum += attributes.label().length() + (stated == null ? 0 : stated.getFieldMask());
      }
    }
  }

  /**
   * Returns the total {@link TrackWeight} of the tracks and tombstones whose reporting source is
   * {@code source}.
   */
  public int getTrackCount(String source) {
    return trackCountsBySource.getOrDefault(source, 0);
  }

  LogBatch createSnapshot() {
    return new LogBatch(
        index, versionFloor, new StateCopies(getTracks()), memberState.createSnapshot(), List.of());
  }

  public void appendState(TrackState state) {
    putTrack(state);
    index++;
  }

  /** Returns the state that {@code state} replaces. */
  private @Nullable TrackState putTrack(TrackState state) {
    MutableState entry = tracks.get(state.id());
    TrackState previous = entry == null ? null : entry.getState();
    memberState.onVersion(state);
    if (entry == null) {
      tracks.put(state.id(), new MutableState(state));
    }
    if (entry == null || entry.setState(state)) {
      addTrackCount(previous, -1);
      addTrackCount(state, 1);
    }
    return previous;
  }

  private void removeTrack(String trackId) {
    addTrackCount(getTrack(trackId), -1);
    tracks.remove(trackId);
    memberState.removeTrack(trackId);
  }

  private void addTrackCount(@Nullable TrackState state, int change) {
    if (state != null) {
      trackCountsBySource.merge(
          state.attributes().source(),
          change * TrackWeight.computeWeight(state),
          (count, added) -> count + added == 0 ? null : count + added);
    }
  }

  /** Takes an index without a change, so that the standby must acknowledge in the owner's epoch. */
  public void appendBarrier() {
    index++;
  }

  public void collectTombstone(TrackState tombstone) {
    removeTrack(tombstone.id());
    versionFloor = Math.max(versionFloor, tombstone.version());
    index++;
  }

  /** Returns the states that {@code batch} has replaced. */
  List<TrackState> applyBatch(LogBatch batch) {
    batch.collectedIds().forEach(this::removeTrack);
    List<TrackState> replacedStates = new ArrayList<>();
    for (TrackState state : batch.states()) {
      TrackState replaced = putTrack(state);
      if (replaced != null) {
        replacedStates.add(replaced);
      }
    }
    batch.records().forEach(record -> memberState.applyRecord(record, this::getTrack));
    index = batch.index();
    versionFloor = batch.versionFloor();
    return replacedStates;
  }

  /**
   * Keeps the later state of each track. A track that only {@code other} has is ignored if it has
   * expired, since this log may have collected its tombstone.
   */
  void mergeSnapshot(LogBatch other, Predicate<TrackState> isExpired) {
    memberState.mergeTables(
        other.records(),
        Integer.compare(getNewestEpoch(other.states()), getNewestEpoch(getTracks())));
    MemberState otherState = new MemberState();
    other.records().stream()
        .filter(ShardRecord.HiddenFacts.class::isInstance)
        .forEach(record -> otherState.applyRecord(record, id -> null));
    for (TrackState state : other.states()) {
      TrackState held = getTrack(state.id());
      int order = held == null ? 1 : SEQUENCE_ORDER.compare(state, held);
      boolean isLater = order > 0 || (order == 0 && other.index() > index);
      if (held != null || !isExpired.test(state)) {
        memberState.mergeHiddenFacts(held, state, otherState, isLater);
        if (order > 0) {
          putTrack(state);
        }
      }
    }
    index = Math.max(index, other.index());
    versionFloor = Math.max(versionFloor, other.versionFloor());
  }

  private void replaceTracks(UnaryOperator<TrackState> replaceState) {
    tracks.values().forEach(entry -> entry.setState(replaceState.apply(entry.getState())));
  }

  private static int getNewestEpoch(Collection<TrackState> states) {
    return states.stream().mapToInt(TrackState::epoch).max().orElse(0);
  }

  /**
   * Prepares a new generation, which gives the tombstones their versions. An old log can hold an
   * expired track whose later states and tombstone every other post has collected.
   */
  void dropExpiredTracks(Predicate<TrackState> isExpired, long clusterTimeMillis) {
    replaceTracks(
        state ->
            state.dropped() || !isExpired.test(state)
                ? state
                : state.withContents(
                    state.observation(),
                    state.attributes().withExpiredAt(clusterTimeMillis),
                    true));
  }

  /**
   * Gives every track a version in the generation of {@code grant}, unless it has one. Returns
   * whether it did.
   */
  boolean enterGeneration(Grant grant, ClusterSettings settings, long clusterTimeMillis) {
    int generation = grant.generation();
    if (Generations.getGeneration(index) >= generation) {
      return false;
    }
    boolean isForced = grant.reason() == Grant.Reason.FORCED_RECOVERY;
    replaceTracks(
        state -> {
          Attributes attributes =
              LegacyTracks.dateState(state, settings, clusterTimeMillis).attributes();
          if (!attributes.equals(state.attributes())) {
            memberState.removeTrack(state.id());
          }
          return new TrackState(
              state.id(),
              Generations.moveToGeneration(state.version(), generation),
              grant.epoch(),
              grant.owner().postId(),
              state.observation(),
              isForced && !state.dropped() ? attributes.withUnconfirmed() : attributes,
              state.dropped());
        });
    memberState.dateKeys(clusterTimeMillis);
    if (isForced) {
      memberState.discardKeys(clusterTimeMillis);
    }
    index = Generations.moveToGeneration(index, generation);
    versionFloor = Generations.moveToGeneration(versionFloor, generation);
    return true;
  }
}
