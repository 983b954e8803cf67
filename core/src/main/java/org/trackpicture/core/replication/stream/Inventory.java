package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.replication.replica.StateHistory;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The live states that a subscriber held of one shard, in the order of their fingerprints. A
 * fingerprint is a short hash of id and version, which can name several states of the source. A
 * digest of each block of states tells the source which of them the subscriber holds.
 */
final class Inventory {
  /** With the 7 versions per track that a source holds, 3% of fingerprints are ambiguous. */
  private static final int FINGERPRINTS_PER_TRACK = 256;

  private static final int BLOCK_LENGTH = 64;

  /** Limits the search in one block, and its chance of a wrong result to 2^-44. */
  private static final int MAX_COMBINATION_COUNT = 1 << 12;

  /** Null where the state is unknown or not agreed. */
  private final @Nullable TrackState[] states;

  private Inventory(@Nullable TrackState[] states) {
    this.states = states;
  }

  /** Returns the subscriber's inventory of {@code shard}. */
  static Inventory fromReplica(ShardReplica shard) {
    List<TrackState> states = shard.getStates();
    states.removeIf(TrackState::dropped);
    states.sort(
        Comparator.comparingInt(
            state -> getFingerprint(state.id(), state.version(), states.size())));
    return new Inventory(states.toArray(new TrackState[0]));
  }

  /** Returns the blocks of {@code offer} whose states are all in {@code history}. */
  static Inventory fromOffer(
      InventoryMessage.Offer offer, ShardReplica shard, StateHistory history) {
    List<List<TrackState>> candidates = findCandidates(offer.fingerprints(), shard, history);
    if (offer.blockDigests().size() != countBlocks(candidates.size())) {
      throw new MalformedDataException(
          offer.blockDigests().size() + " digests for " + candidates.size() + " fingerprints");
    }
    Inventory inventory = new Inventory(new TrackState[candidates.size()]);
    for (int block = 0; block < offer.blockDigests().size(); block++) {
      int startIndex = block * BLOCK_LENGTH;
      inventory.resolveBlock(
          startIndex,
          candidates.subList(startIndex, Math.min(candidates.size(), startIndex + BLOCK_LENGTH)),
          offer.blockDigests().get(block));
    }
    return inventory;
  }

  /** Returns, for each of the ascending {@code fingerprints}, the live states that have it. */
  private static List<List<TrackState>> findCandidates(
      int[] fingerprints, ShardReplica shard, StateHistory history) {
    List<List<TrackState>> candidates = new ArrayList<>(fingerprints.length);
    for (int index = 0; index < fingerprints.length; index++) {
      boolean isRepeated = index > 0 && fingerprints[index] == fingerprints[index - 1];
      candidates.add(isRepeated ? candidates.get(index - 1) : new ArrayList<>(1));
    }
    for (ReplicaEntry entry : shard.getEntries()) {
      history.forEachVersion(
          entry,
          version -> {
            int fingerprint = getFingerprint(entry.id, version, fingerprints.length);
            int index = Arrays.binarySearch(fingerprints, fingerprint);
            TrackState state = index < 0 ? null : history.findState(entry, version);
            if (state != null && !state.dropped()) {
              candidates.get(index).add(state);
            }
          });
    }
    return candidates;
  }

  /** Stores the combination of one candidate per index that has {@code expectedDigest}, if any. */
  private void resolveBlock(
      int startIndex, List<List<TrackState>> candidates, long expectedDigest) {
    // The index of a combination is a number with one digit per fingerprint.
    long[] digests = {0};
    for (int offset = 0; offset < candidates.size(); offset++) {
      List<TrackState> choices = candidates.get(offset);
      if ((long) digests.length * choices.size() > MAX_COMBINATION_COUNT) {
        return;
      }
      long[] extendedDigests = new long[digests.length * choices.size()];
      for (int choice = 0; choice < choices.size(); choice++) {
        long term = hashState(choices.get(choice), startIndex + offset);
        for (int index = 0; index < digests.length; index++) {
          extendedDigests[index * choices.size() + choice] = digests[index] + term;
        }
      }
      digests = extendedDigests;
    }
    int combination = ShardDigests.shortenDigests(digests).indexOf(expectedDigest);
    for (int offset = candidates.size() - 1; offset >= 0 && combination >= 0; offset--) {
      List<TrackState> choices = candidates.get(offset);
      states[startIndex + offset] = choices.get(combination % choices.size());
      combination /= choices.size();
    }
  }

  private static int getFingerprint(String trackId, long version, int trackCount) {
    long range = Math.min(Integer.MAX_VALUE, (long) trackCount * FINGERPRINTS_PER_TRACK);
    long hash = Hashes.combineHashes(trackId.hashCode(), version) >>> Integer.SIZE;
    return (int) ((hash * range) >>> Integer.SIZE);
  }

  /** Includes {@code index}, so that states with equal fingerprints cannot change places. */
  private static long hashState(TrackState state, int index) {
    return Hashes.combineHashes(ShardDigests.hashState(state), index);
  }

  private static int countBlocks(int stateCount) {
    return (stateCount + BLOCK_LENGTH - 1) / BLOCK_LENGTH;
  }

  /** The inventory must be complete. */
  InventoryMessage.Offer createOffer(int shard) {
    int[] fingerprints = new int[states.length];
    long[] digests = new long[countBlocks(states.length)];
    for (int index = 0; index < states.length; index++) {
      TrackState state = Objects.requireNonNull(states[index]);
      fingerprints[index] = getFingerprint(state.id(), state.version(), states.length);
      digests[index / BLOCK_LENGTH] += hashState(state, index);
    }
    return new InventoryMessage.Offer(shard, fingerprints, ShardDigests.shortenDigests(digests));
  }

  /** Returns the indexes of the unknown states, and of those that {@code isSkipped} accepts. */
  int[] findSkippedIndexes(Predicate<TrackState> isSkipped) {
    return IntStream.range(0, states.length)
        .filter(index -> states[index] == null || isSkipped.test(states[index]))
        .toArray();
  }

  /** Returns the other states, in the order in which a subscription sends its tracks. */
  List<TrackState> getSeedStates(int[] skippedIndexes) {
    List<TrackState> seedStates = new ArrayList<>();
    for (int index = 0; index < states.length; index++) {
      if (Arrays.binarySearch(skippedIndexes, index) < 0) {
        seedStates.add(Objects.requireNonNull(states[index]));
      }
    }
    seedStates.sort(Comparator.comparing(TrackState::id, TrackEncoder.ID_ORDER));
    return seedStates;
  }
}
