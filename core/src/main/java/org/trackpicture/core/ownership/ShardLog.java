package org.trackpicture.core.ownership;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.codec.SlotIndex;
import org.trackpicture.core.facts.LegacyTracks;
import org.trackpicture.core.facts.MemberState;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.MutableState;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.StateCopies;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;

/** A member's copy of one shard: every sequenced update, compacted to each track's newest. */
public final class ShardLog {

  private static final Comparator<TrackState> SEQUENCE_ORDER =
      Comparator.comparingInt(TrackState::epoch).thenComparingLong(TrackState::version);

  private final List<MutableState> tracks = new ArrayList<>();
  private final SlotIndex slotIndex = new SlotIndex(slot -> tracks.get(slot).id);
  private final MemberState memberState = new MemberState();
  private final Map<String, Integer> trackCountsBySource = new HashMap<>();
  private final Map<String, Long> weightsBySource = new HashMap<>();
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
    MutableState entry = findEntry(trackId);
    return entry == null ? null : entry.getState();
  }

  /** Returns whether the track exists, and its position is as late as {@code observation}. */
  public boolean hasReached(String trackId, Observation observation) {
    MutableState entry = findEntry(trackId);
    return entry != null && observation.time() <= entry.getObservation().time();
  }

  private @Nullable MutableState findEntry(String trackId) {
    int slot = slotIndex.findSlot(trackId);
    return slot < 0 ? null : tracks.get(slot);
  }

  /** Returns a view, which creates each state when it is read. */
  public List<TrackState> getTracks() {
    return new AbstractList<>() {
      @Override
      public TrackState get(int slot) {
        return tracks.get(slot).getState();
      }

      @Override
      public int size() {
        return tracks.size();
      }
    };
  }

  /** Loads what the sequencing of {@code requests} reads. */
  void prefetchTracks(List<Request> requests) {
    for (int slot : prefetchSlots(requests, Request::trackId)) {
      Attributes attributes = slot < 0 ? Attributes.NONE : tracks.get(slot).getAttributes();
      Description stated = attributes.facts().stated();
      prefetchSum += attributes.label().length() + (stated == null ? 0 : stated.getFieldMask());
    }
  }

  /**
   * Returns the slot of each item, or -1. The cache misses of a short loop overlap, whereas those
   * of one lookup come one after another.
   */
  private <T> int[] prefetchSlots(List<T> items, Function<T, String> getId) {
    int[] slots = new int[items.size()];
    Arrays.setAll(slots, position -> getId.apply(items.get(position)).hashCode());
    for (int position = 0; position < slots.length; position++) {
      slots[position] = slotIndex.guessSlot(slots[position]);
    }
    for (int slot : slots) {
      prefetchSum += slot < 0 ? 0 : tracks.get(slot).getVersion() + tracks.get(slot).id.length();
    }
    Arrays.setAll(slots, position -> slotIndex.findSlot(getId.apply(items.get(position))));
    return slots;
  }

  /** Returns the number of tracks and tombstones whose reporting source is {@code source}. */
  public int getTrackCount(String source) {
    return trackCountsBySource.getOrDefault(source, 0);
  }

  /** Returns the total {@link TrackWeight} of those. */
  public long getWeight(String source) {
    return weightsBySource.getOrDefault(source, 0L);
  }

  LogBatch createSnapshot() {
    return new LogBatch(
        index, versionFloor, new StateCopies(getTracks()), memberState.createSnapshot(), List.of());
  }

  public void appendState(TrackState state) {
    putTrack(state);
    index++;
  }

  @SuppressWarnings("ReferenceEquality")
  private void putTrack(TrackState state) {
    MutableState entry = findEntry(state.id());
    memberState.onVersion(state);
    if (entry == null) {
      slotIndex.addSlot(state.id(), tracks.size());
      tracks.add(new MutableState(state));
      addTrackCount(state, 1);
      return;
    }
    if (entry.getAttributes() != state.attributes() || entry.isDropped() != state.dropped()) {
      addTrackCount(entry.getState(), -1);
      addTrackCount(state, 1);
    }
    entry.setState(state);
  }

  private void removeTrack(String trackId) {
    int slot = slotIndex.findSlot(trackId);
    if (slot >= 0) {
      addTrackCount(tracks.get(slot).getState(), -1);
      slotIndex.removeSlot(trackId, slot);
      MutableState last = tracks.remove(tracks.size() - 1);
      if (slot < tracks.size()) {
        slotIndex.removeSlot(last.id, tracks.size());
        slotIndex.addSlot(last.id, slot);
        tracks.set(slot, last);
      }
    }
    memberState.removeTrack(trackId);
  }

  private void addTrackCount(TrackState state, int change) {
    trackCountsBySource.merge(
        state.attributes().source(),
        change,
        (count, added) -> count + added == 0 ? null : count + added);
    weightsBySource.merge(
        state.attributes().source(),
        (long) change * TrackWeight.computeWeight(state),
        (weight, added) -> weight + added == 0 ? null : weight + added);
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
    List<TrackState> replacedStates = new ArrayList<>(batch.states().size());
    prefetchSlots(batch.states(), TrackState::id);
    for (TrackState state : batch.states()) {
      TrackState replaced = getTrack(state.id());
      putTrack(state);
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
    for (MutableState entry : tracks) {
      addTrackCount(entry.getState(), -1);
      entry.setState(replaceState.apply(entry.getState()));
      addTrackCount(entry.getState(), 1);
    }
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
            state.dropped() || !isExpired.test(state) ? state : state.toExpired(clusterTimeMillis));
  }

  /** Gives every track a version in the generation of {@code grant}, unless it has one. */
  void enterGeneration(Grant grant, ClusterSettings settings, long clusterTimeMillis) {
    int generation = grant.generation();
    if (Generations.getGeneration(index) >= generation) {
      return;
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
  }
}
