package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RoundingSteps;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The last state of each track that both ends of a stream know, in dense slots. A state is a record
 * of 56 bytes in one array, so an ordinary update follows no pointer and stores no reference, which
 * the garbage collector would have to track.
 */
final class TrackDictionary {
  // The longs of a record. Where a name has two parts, the first is the high half.
  private static final int VERSION = 0;
  private static final int TIME = 1;
  private static final int LATITUDE_LONGITUDE = 2;
  private static final int SPEED_COURSE = 3;
  private static final int CLASSES_ALTITUDE = 4;
  private static final int OWNERSHIP = 5;
  private static final int ROUNDING_STEPS = 6;
  private static final int RECORD_SIZE = 7;

  /** The steps follow from the attributes, and are computed on first use. */
  private static final long UNKNOWN_STEPS = -1;

  // The classes of a slot, from the low bits to the high: domain, lag class, shard.
  private static final int DOMAIN_BITS = 3;
  private static final int SHARD_SHIFT = DOMAIN_BITS + LagModel.CLASS_BITS;
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  private final BitSet freeSlots = new BitSet();
  private long[] records = {};

  // One array of Object would need casts, and a cast loads the header of the object.
  private @Nullable String[] ids = {};
  private @Nullable Attributes[] attributesBySlot = {};

  /** Only an encoder looks up ids. */
  private @Nullable SlotIndex slotIndex;

  /** Returns an equal state whose id and attributes another table holds already. */
  UnaryOperator<TrackState> deduplicator = UnaryOperator.identity();

  /** Null if all tracks count as one shard's. */
  final @Nullable ShardMap shardMap;

  private int slotCount;

  /** Receives the prefetched values, so that the compiler keeps the loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  TrackDictionary(@Nullable ShardMap shardMap) {
    this.shardMap = shardMap;
  }

  /** Returns the dictionary that depends only on the set of live {@code tracks}. */
  static TrackDictionary fromTracks(Collection<TrackState> tracks) {
    return fromSlots(sortLiveTracks(tracks));
  }

  static TrackState[] sortLiveTracks(Collection<TrackState> tracks) {
    TrackState[] liveTracks =
        tracks.stream().filter(track -> !track.dropped()).toArray(TrackState[]::new);
    return sortByIdHash(IntStream.range(0, liveTracks.length), index -> liveTracks[index].id())
        .mapToObj(index -> liveTracks[index])
        .toArray(TrackState[]::new);
  }

  /** Returns the occupied slots in the order of {@link #sortLiveTracks}. */
  int[] sortSlots() {
    return sortByIdHash(getOccupiedSlots(), this::getId).toArray();
  }

  /** Comparing the ids themselves would take ten times as long, so that only breaks ties. */
  private static IntStream sortByIdHash(IntStream indexes, IntFunction<String> getId) {
    long[] keys =
        indexes.mapToLong(index -> packInts(getId.apply(index).hashCode(), index)).toArray();
    Arrays.sort(keys);
    for (int start = 0, end = 1; end <= keys.length; end++) {
      if (end == keys.length || keys[end] >> 32 != keys[start] >> 32) {
        if (end - start > 1) {
          long[] ties =
              Arrays.stream(keys, start, end)
                  .boxed()
                  .sorted(Comparator.comparing(key -> getId.apply(key.intValue())))
                  .mapToLong(Long::longValue)
                  .toArray();
          System.arraycopy(ties, 0, keys, start, ties.length);
        }
        start = end;
      }
    }
    return Arrays.stream(keys).mapToInt(key -> (int) key);
  }

  /** A null element of {@code statesBySlot} is a free slot. */
  static TrackDictionary fromSlots(@Nullable TrackState[] statesBySlot) {
    TrackDictionary dictionary = new TrackDictionary(null);
    dictionary.setCapacity(statesBySlot.length);
    Arrays.stream(statesBySlot).forEach(dictionary::appendSlot);
    return dictionary;
  }

  /** Returns what {@link #fromTracks} makes of this dictionary's states, without creating those. */
  TrackDictionary createSortedCopy() {
    return copySlots(sortSlots());
  }

  TrackDictionary createCopy() {
    TrackDictionary copy = copySlots(IntStream.range(0, slotCount).toArray());
    copy.freeSlots.or(freeSlots);
    return copy;
  }

  private TrackDictionary copySlots(int[] slots) {
    TrackDictionary copy = new TrackDictionary(shardMap);
    copy.setCapacity(slots.length);
    for (int slot : slots) {
      System.arraycopy(
          records, slot * RECORD_SIZE, copy.records, copy.slotCount * RECORD_SIZE, RECORD_SIZE);
      copy.ids[copy.slotCount] = ids[slot];
      copy.attributesBySlot[copy.slotCount++] = attributesBySlot[slot];
    }
    return copy;
  }

  long sumStates(ToLongFunction<TrackState> getTerm) {
    long sum = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      sum += isOccupied(slot) ? getTerm.applyAsLong(getState(slot)) : 0;
    }
    return sum;
  }

  private IntStream getOccupiedSlots() {
    return IntStream.range(0, slotCount).filter(this::isOccupied);
  }

  List<TrackState> getStates() {
    return getOccupiedSlots().mapToObj(this::getState).toList();
  }

  /** Returns the index of the ids, which the dictionary maintains from the first call. */
  SlotIndex getSlotIndex() {
    if (slotIndex == null) {
      slotIndex = new SlotIndex(slot -> ids[slot]);
      for (int slot = 0; slot < slotCount; slot++) {
        if (isOccupied(slot)) {
          slotIndex.addSlot(getId(slot), slot);
        }
      }
    }
    return slotIndex;
  }

  int getSlotCount() {
    return slotCount;
  }

  boolean isOccupied(int slot) {
    return ids[slot] != null;
  }

  int requireSlot(int slot) {
    return checkLimit("slot", slot, slotCount - 1);
  }

  int requireOccupied(int slot) {
    if (!isOccupied(requireSlot(slot))) {
      throw new MalformedDataException("slot " + slot + " of " + slotCount + " holds no track");
    }
    return slot;
  }

  /**
   * Loads {@code slot} into the cache. The misses of a loop of these calls overlap, whereas those
   * within the arithmetic coder's long dependency chain would come one after another.
   */
  void prefetchSlot(int slot) {
    prefetchSum +=
        records[slot * RECORD_SIZE]
            + records[slot * RECORD_SIZE + RECORD_SIZE - 1]
            + Quantizers.toBit(ids[slot] != null)
            + Quantizers.toBit(attributesBySlot[slot] != null);
  }

  String getId(int slot) {
    return Objects.requireNonNull(ids[slot]);
  }

  Attributes getAttributes(int slot) {
    return Objects.requireNonNull(attributesBySlot[slot]);
  }

  long getVersion(int slot) {
    return records[slot * RECORD_SIZE + VERSION];
  }

  /** Returns the epoch and the owner in the form of {@link OwnershipCoder}. */
  long getOwnership(int slot) {
    return records[slot * RECORD_SIZE + OWNERSHIP];
  }

  int getDomain(int slot) {
    return getClasses(slot) & ((1 << DOMAIN_BITS) - 1);
  }

  int getLagClass(int slot) {
    return (getClasses(slot) & ((1 << SHARD_SHIFT) - 1)) >> DOMAIN_BITS;
  }

  int getShard(int slot) {
    return getClasses(slot) >> SHARD_SHIFT;
  }

  int computeShard(String trackId) {
    return shardMap == null ? 0 : shardMap.getShard(trackId);
  }

  /** Returns the occupied slots whose shard {@code isSelected} accepts, in ascending order. */
  int[] findSlots(IntPredicate isSelected) {
    return getOccupiedSlots().filter(slot -> isSelected.test(getShard(slot))).toArray();
  }

  RoundingSteps getRoundingSteps(int slot, Precision precision) {
    int index = slot * RECORD_SIZE + ROUNDING_STEPS;
    if (records[index] == UNKNOWN_STEPS) {
      computeRoundingSteps(slot, precision);
    }
    return new RoundingSteps(records[index]);
  }

  void computeRoundingSteps(int slot, Precision precision) {
    records[slot * RECORD_SIZE + ROUNDING_STEPS] =
        RoundingSteps.fromAccuracy(getAttributes(slot).quality().accuracy(), precision).bits();
  }

  long getTime(int slot) {
    return records[slot * RECORD_SIZE + TIME];
  }

  Observation getObservation(int slot) {
    int record = slot * RECORD_SIZE;
    return new Observation(
        records[record + TIME],
        (int) (records[record + LATITUDE_LONGITUDE] >> 32),
        (int) records[record + LATITUDE_LONGITUDE],
        (int) records[record + CLASSES_ALTITUDE],
        (int) (records[record + SPEED_COURSE] >> 32),
        (int) records[record + SPEED_COURSE]);
  }

  TrackState getState(int slot) {
    return createState(slot, getVersion(slot), getObservation(slot));
  }

  /** Returns the state of {@code slot} with another {@code version} and {@code observation}. */
  TrackState createState(int slot, long version, Observation observation) {
    return new TrackState(
        getId(slot),
        version,
        OwnershipCoder.getEpoch(getOwnership(slot)),
        OwnershipCoder.getOwnerId(getOwnership(slot)),
        observation,
        getAttributes(slot),
        false);
  }

  /** Stores the fields that an ordinary update changes. */
  void setObservation(int slot, long version, Observation observation) {
    int record = slot * RECORD_SIZE;
    records[record + VERSION] = version;
    records[record + TIME] = observation.time();
    records[record + LATITUDE_LONGITUDE] =
        packInts(observation.latitude(), observation.longitude());
    records[record + SPEED_COURSE] = packInts(observation.speed(), observation.course());
    records[record + CLASSES_ALTITUDE] = packInts(getClasses(slot), observation.altitude());
  }

  void setOwnership(int slot, long pair) {
    records[slot * RECORD_SIZE + OWNERSHIP] = pair;
    // The lag class can depend on the owner.
    setState(slot, getState(slot));
  }

  void setState(int slot, TrackState coded) {
    TrackState state = deduplicator.apply(coded);
    int shard = isOccupied(slot) ? getShard(slot) : computeShard(state.id());
    ids[slot] = state.id();
    int lagClass = shardMap == null ? LagModel.getLagClass(state) : shard % LagModel.CLASS_COUNT;
    int classes =
        shard << SHARD_SHIFT | lagClass << DOMAIN_BITS | state.attributes().domain().ordinal();
    records[slot * RECORD_SIZE + CLASSES_ALTITUDE] = packInts(classes, 0);
    records[slot * RECORD_SIZE + OWNERSHIP] = OwnershipCoder.getPair(state);
    records[slot * RECORD_SIZE + ROUNDING_STEPS] = UNKNOWN_STEPS;
    attributesBySlot[slot] = state.attributes();
    setObservation(slot, state.version(), state.observation());
  }

  /**
   * Returns whether {@code slot} has {@code attributes}. It then keeps that instance, so that the
   * next comparison reads neither.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean matchAttributes(int slot, Attributes attributes) {
    if (attributesBySlot[slot] != attributes) {
      if (!attributes.equals(attributesBySlot[slot])) {
        return false;
      }
      attributesBySlot[slot] = attributes;
    }
    return true;
  }

  /** Stores {@code state} in the lowest free slot, and returns that. */
  int addTrack(TrackState state) {
    if (freeSlots.isEmpty()) {
      return appendSlot(state);
    }
    int slot = freeSlots.nextSetBit(0);
    freeSlots.clear(slot);
    occupySlot(slot, state);
    return slot;
  }

  /** Returns a new slot that holds {@code state}, or that is free if that is null. */
  int appendSlot(@Nullable TrackState state) {
    int slot = slotCount++;
    if (slot == ids.length) {
      setCapacity(slot + slot / 4 + 16);
    }
    if (state == null) {
      freeSlots.set(slot);
    } else {
      occupySlot(slot, state);
    }
    return slot;
  }

  private void occupySlot(int slot, TrackState state) {
    setState(slot, state);
    if (slotIndex != null) {
      slotIndex.addSlot(state.id(), slot);
    }
  }

  void freeSlot(int slot) {
    if (slotIndex != null) {
      slotIndex.removeSlot(getId(slot), slot);
    }
    ids[slot] = null;
    attributesBySlot[slot] = null;
    freeSlots.set(slot);
  }

  private void setCapacity(int capacity) {
    records = Arrays.copyOf(records, capacity * RECORD_SIZE);
    ids = Arrays.copyOf(ids, capacity);
    attributesBySlot = Arrays.copyOf(attributesBySlot, capacity);
  }

  private int getClasses(int slot) {
    return (int) (records[slot * RECORD_SIZE + CLASSES_ALTITUDE] >> 32);
  }

  private static long packInts(int high, int low) {
    return (long) high << 32 | (low & LOW_HALF);
  }
}
