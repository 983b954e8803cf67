package org.trackpicture.core.replication.stream;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.PackedCodec;

/**
 * The live states that a subscriber holds of one shard, or a source's guesses of them, in the order
 * of the subscriber's offer. An offer has a fingerprint of each track's id and attributes, and the
 * low bits of its version. A source that knows the track, but not that version, guesses a
 * <i>partial</i> state with version 0. The subscriber checks the guesses by a digest per block.
 */
final class Inventory {
  static final Inventory EMPTY = new Inventory(new TrackState[0]);

  /** A track that only one end holds hides another with the inverse of this probability. */
  private static final int FINGERPRINTS_PER_TRACK = 256;

  /** A track that reports at 10 Hz repeats these bits after 3 s. */
  private static final int VERSION_BITS = 5;

  private static final int VERSION_MASK = (1 << VERSION_BITS) - 1;
  private static final int BLOCK_LENGTH = 64;

  /** The 42 bits that fit 6 bytes of a message. */
  private static final long DIGEST_MASK = (1L << 42) - 1;

  private static final Observation NO_OBSERVATION =
      new Observation(0, 0, 0, Observation.UNKNOWN, Observation.UNKNOWN, Observation.UNKNOWN);

  /** How much of a block's guesses is right. */
  enum Agreement {
    NONE,
    PARTIAL,
    WHOLE
  }

  /** Null where the track is unknown or not agreed. */
  private final @Nullable TrackState[] states;

  private Inventory(@Nullable TrackState[] states) {
    this.states = states;
  }

  /** A subscriber's inventory and the offer that describes it. */
  record Offered(Inventory inventory, InventoryMessage.Offer offer) {}

  /** A track and the hash of its id and attributes, by which both ends order it. */
  private record Hashed<T>(T track, long hash) {}

  private static <T> List<Hashed<T>> sortByHash(Stream<Hashed<T>> tracks) {
    return tracks.sorted((left, right) -> Long.compareUnsigned(left.hash(), right.hash())).toList();
  }

  static Offered createOffer(int shard, List<TrackState> liveStates) {
    List<Hashed<TrackState>> sorted =
        sortByHash(liveStates.stream().map(state -> new Hashed<>(state, hashIdentity(state))));
    BitSet versionBits = new BitSet();
    long newestTime = 0;
    long newestVersion = 0;
    for (int index = 0; index < sorted.size(); index++) {
      TrackState state = sorted.get(index).track();
      for (int bit = 0; bit < VERSION_BITS; bit++) {
        versionBits.set(index * VERSION_BITS + bit, (state.version() >> bit & 1) != 0);
      }
      newestTime = Math.max(newestTime, state.observation().time());
      newestVersion = Math.max(newestVersion, state.version());
    }
    int[] fingerprints =
        sorted.stream().mapToInt(hashed -> getFingerprint(hashed.hash(), sorted.size())).toArray();
    return new Offered(
        new Inventory(sorted.stream().map(Hashed::track).toArray(TrackState[]::new)),
        new InventoryMessage.Offer(
            shard,
            fingerprints,
            versionBits,
            newestTime,
            newestVersion,
            computeSummary(liveStates)));
  }

  /** Returns the source's guesses of the states of {@code offer}. */
  static Inventory guessStates(
      InventoryMessage.Offer offer, ShardReplica shard, StateHistory history) {
    int[] fingerprints = offer.fingerprints();
    Map<Integer, List<Hashed<ReplicaEntry>>> candidates =
        shard.getEntries().stream()
            .map(entry -> new Hashed<>(entry, hashIdentity(entry.getState())))
            .collect(
                Collectors.groupingBy(
                    hashed -> getFingerprint(hashed.hash(), fingerprints.length)));
    Inventory guesses = new Inventory(new TrackState[fingerprints.length]);
    for (int start = 0, end = 1; end <= fingerprints.length; end++) {
      if (end == fingerprints.length || fingerprints[end] != fingerprints[start]) {
        List<Hashed<ReplicaEntry>> entries =
            sortByHash(candidates.getOrDefault(fingerprints[start], List.of()).stream());
        for (int index = start; entries.size() == end - start && index < end; index++) {
          guesses.states[index] =
              guessState(offer, index, entries.get(index - start).track(), history);
        }
        start = end;
      }
    }
    return guesses;
  }

  private static TrackState guessState(
      InventoryMessage.Offer offer, int index, ReplicaEntry entry, StateHistory history) {
    long lowBits =
        Arrays.stream(
                offer
                    .versionBits()
                    .get(index * VERSION_BITS, (index + 1) * VERSION_BITS)
                    .toLongArray())
            .sum();
    TrackState held =
        history.findNewestState(
            entry,
            state ->
                (state.version() & VERSION_MASK) == lowBits
                    && state.version() <= offer.newestVersion()
                    && state.observation().time() <= offer.newestTime());
    TrackState current = entry.getState();
    return held != null && !held.dropped() && held.attributes().equals(current.attributes())
        ? held
        : toPartialState(current);
  }

  /** Returns a digest of all fields of {@code liveStates}, in any order. */
  static long computeSummary(List<TrackState> liveStates) {
    return liveStates.stream()
        .mapToLong(
            state -> Hashes.combineHashes(hashIdentity(state), ShardDigests.hashState(state)))
        .sum();
  }

  /** Returns {@code states} in the order of their slots. */
  static List<TrackState> sortSeeds(List<TrackState> states) {
    return states.stream()
        .sorted(Comparator.comparing(TrackState::id, TrackEncoder.ID_ORDER))
        .toList();
  }

  InventoryMessage.Match createMatch() {
    return new InventoryMessage.Match(
        findIndexes(state -> state == null),
        findIndexes(state -> state != null && state.version() != 0),
        computeDigests(Inventory::hashIdentity),
        computeDigests(ShardDigests::hashState));
  }

  private int[] findIndexes(Predicate<@Nullable TrackState> isSelected) {
    return IntStream.range(0, states.length)
        .filter(index -> isSelected.test(states[index]))
        .toArray();
  }

  /**
   * Returns what the source must have guessed of the subscriber's states, according to {@code
   * match}.
   */
  Inventory getExpectedGuesses(InventoryMessage.Match match) {
    return reduceStates(
        index ->
            Arrays.binarySearch(match.unknownIndexes(), index) >= 0
                ? Agreement.NONE
                : Arrays.binarySearch(match.wholeIndexes(), index) >= 0
                    ? Agreement.WHOLE
                    : Agreement.PARTIAL);
  }

  /** Compares these expected guesses with the digests of {@code match}. */
  List<Agreement> compareBlocks(InventoryMessage.Match match) {
    InventoryMessage.Match expected = createMatch();
    requireBlockCount(match.identityDigests());
    requireBlockCount(match.stateDigests());
    return IntStream.range(0, countBlocks())
        .mapToObj(
            block ->
                !match.identityDigests().get(block).equals(expected.identityDigests().get(block))
                    ? Agreement.NONE
                    : match.stateDigests().get(block).equals(expected.stateDigests().get(block))
                        ? Agreement.WHOLE
                        : Agreement.PARTIAL)
        .toList();
  }

  /** Returns the agreed part of these guesses. */
  List<TrackState> getSeedStates(List<Agreement> agreements) {
    requireBlockCount(agreements);
    return reduceStates(index -> agreements.get(index / BLOCK_LENGTH)).getKnownStates();
  }

  List<TrackState> getKnownStates() {
    return Arrays.stream(states).filter(Objects::nonNull).toList();
  }

  /** Returns the ids of the states that {@code isSelected} accepts. */
  IdSet selectIds(Predicate<TrackState> isSelected) {
    return IdSet.fromStates(getKnownStates().stream().filter(isSelected), states.length);
  }

  private Inventory reduceStates(IntFunction<Agreement> getAgreement) {
    Inventory reduced = new Inventory(new TrackState[states.length]);
    for (int index = 0; index < states.length; index++) {
      TrackState state = states[index];
      Agreement agreement = getAgreement.apply(index);
      if (state != null && agreement != Agreement.NONE) {
        reduced.states[index] = agreement == Agreement.WHOLE ? state : toPartialState(state);
      }
    }
    return reduced;
  }

  private static TrackState toPartialState(TrackState state) {
    return new TrackState(state.id(), 0, 0, 0, NO_OBSERVATION, state.attributes(), false);
  }

  private List<Long> computeDigests(ToLongFunction<TrackState> hashFunction) {
    long[] digests = new long[countBlocks()];
    for (int index = 0; index < states.length; index++) {
      TrackState state = states[index];
      if (state != null) {
        digests[index / BLOCK_LENGTH] +=
            Hashes.combineHashes(hashFunction.applyAsLong(state), index);
      }
    }
    return Arrays.stream(digests).mapToObj(digest -> digest & DIGEST_MASK).toList();
  }

  private int countBlocks() {
    return (states.length + BLOCK_LENGTH - 1) / BLOCK_LENGTH;
  }

  private void requireBlockCount(List<?> values) {
    if (values.size() != countBlocks()) {
      throw new MalformedDataException(
          values.size() + " blocks do not match an offer of " + states.length + " tracks");
    }
  }

  private static long hashIdentity(TrackState state) {
    ByteWriter writer = new ByteWriter().writeString(state.id());
    PackedCodec.write(state.attributes(), writer);
    return Hashes.hashText(new String(writer.toByteArray(), StandardCharsets.ISO_8859_1));
  }

  private static int getFingerprint(long hash, int trackCount) {
    long range =
        Math.min(Integer.MAX_VALUE >>> VERSION_BITS, (long) trackCount * FINGERPRINTS_PER_TRACK);
    return (int) (((hash >>> Integer.SIZE) * range) >>> Integer.SIZE);
  }
}
