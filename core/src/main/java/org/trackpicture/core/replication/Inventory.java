package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The live states that a subscriber held of one shard, in the order of their fingerprints, as one
 * end of an exchange of {@link InventoryMessage}s knows them. A fingerprint is a short hash of id
 * and version. It can name a wrong state, so the ends compare a digest of each block of states.
 */
final class Inventory {
  /** With the 7 versions per track that a source holds, under 1% of fingerprints are ambiguous. */
  private static final int FINGERPRINTS_PER_TRACK = 1_024;

  private static final int BLOCK_LENGTH = 128;

  final long serial;

  /** Null where the state is unknown or not agreed. */
  private final @Nullable TrackState[] states;

  private Inventory(long serial, @Nullable TrackState[] states) {
    this.serial = serial;
    this.states = states;
  }

  /** Returns the subscriber's inventory of {@code shard}. */
  static Inventory fromReplica(long serial, ShardReplica shard) {
    List<TrackState> states = shard.getStates();
    states.removeIf(TrackState::dropped);
    states.sort(
        Comparator.comparingInt(
            state -> getFingerprint(state.id(), state.version(), states.size())));
    return new Inventory(serial, states.toArray(new TrackState[0]));
  }

  /** Returns the states in {@code history} that the fingerprints of {@code offer} name uniquely. */
  static Inventory fromOffer(
      InventoryMessage.Offer offer, ShardReplica shard, StateHistory history) {
    int[] fingerprints = offer.fingerprints();
    @Nullable TrackState[] states = new TrackState[fingerprints.length];
    int[] matchCounts = new int[fingerprints.length];
    for (ReplicaEntry entry : shard.entries) {
      history.forEachVersion(
          entry,
          version -> {
            int fingerprint = getFingerprint(entry.id, version, fingerprints.length);
            int index = Arrays.binarySearch(fingerprints, fingerprint);
            if (index >= 0) {
              TrackState state =
                  ++matchCounts[index] == 1 ? history.findState(entry, version) : null;
              states[index] = state == null || state.dropped() ? null : state;
            }
          });
    }
    for (int index = 1; index < states.length; index++) {
      if (fingerprints[index] == fingerprints[index - 1]) {
        Arrays.fill(states, index - 1, index + 1, null);
      }
    }
    return new Inventory(offer.serial(), states);
  }

  private static int getFingerprint(String trackId, long version, int trackCount) {
    long range = Math.min(Integer.MAX_VALUE, (long) trackCount * FINGERPRINTS_PER_TRACK);
    long hash = Hashes.combineHashes(trackId.hashCode(), version) >>> Integer.SIZE;
    return (int) ((hash * range) >>> Integer.SIZE);
  }

  /** The inventory must be complete. */
  int[] getFingerprints() {
    return Arrays.stream(states)
        .map(Objects::requireNonNull)
        .mapToInt(state -> getFingerprint(state.id(), state.version(), states.length))
        .toArray();
  }

  int[] getUnknownIndexes() {
    return IntStream.range(0, states.length).filter(index -> states[index] == null).toArray();
  }

  int[] findIndexes(Predicate<TrackState> isSelected) {
    return IntStream.range(0, states.length)
        .filter(index -> states[index] != null && isSelected.test(states[index]))
        .toArray();
  }

  void removeStates(int[] indexes) {
    for (int index : indexes) {
      if (index >= states.length) {
        throw new MalformedDataException(
            "inventory index " + index + " is not below stateCount " + states.length);
      }
      states[index] = null;
    }
  }

  List<Long> computeBlockDigests() {
    long[] digests = new long[(states.length + BLOCK_LENGTH - 1) / BLOCK_LENGTH];
    for (int index = 0; index < states.length; index++) {
      TrackState state = states[index];
      digests[index / BLOCK_LENGTH] += state == null ? 0 : ShardDigests.hashState(state);
    }
    return ShardDigests.shortenDigests(digests);
  }

  int[] findEqualBlocks(List<Long> otherDigests) {
    return ShardDigests.findEqualIndexes(computeBlockDigests(), otherDigests);
  }

  /** Removes the states outside the ascending {@code blocks}. */
  void retainBlocks(int[] blocks) {
    for (int index = 0; index < states.length; index++) {
      if (Arrays.binarySearch(blocks, index / BLOCK_LENGTH) < 0) {
        states[index] = null;
      }
    }
  }

  /** Returns the remaining states in the order in which a subscription sends its tracks. */
  List<TrackState> getSeedStates() {
    List<TrackState> seedStates = new ArrayList<>();
    Arrays.stream(states).filter(Objects::nonNull).forEach(seedStates::add);
    seedStates.sort(Comparator.comparing(TrackState::id, TrackEncoder.ID_ORDER));
    return seedStates;
  }
}
