package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.codec.HiddenFactsCoder;
import org.trackpicture.core.codec.SnapshotParts;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.facts.ShardRecords;
import org.trackpicture.core.facts.StoredFacts;
import org.trackpicture.core.ownership.TransferMessages.Base;
import org.trackpicture.core.ownership.TransferMessages.TransferChunk;
import org.trackpicture.core.ownership.TransferMessages.TransferStart;
import org.trackpicture.core.track.TrackState;

/**
 * Encodes the chunks of one attempt of a transfer: the states that differ from {@code held}, then
 * the hidden facts, and last the other records. It runs in the background.
 */
final class ChunkEncoder {
  final TransferStart start;
  private final LogBatch snapshot;
  private final SnapshotParts parts;
  private final TrackEncoder encoder;
  private final long digest;
  private final Map<String, StoredFacts> hiddenFactsById = new HashMap<>();
  private final List<ShardRecord> lastRecords = new ArrayList<>();
  private final @Nullable HiddenFactsCoder factsCoder;

  /** {@code seeds} are the live states of a {@link Base#EARLIER_REPLICA}, and else empty. */
  ChunkEncoder(
      TransferStart start,
      LogBatch snapshot,
      List<TrackState> held,
      List<TrackState> seeds,
      ClusterSettings settings) {
    this.start = start;
    this.snapshot = snapshot;
    Set<TrackState> heldStates = new HashSet<>(held);
    heldStates.addAll(seeds);
    parts =
        new SnapshotParts(
            snapshot.states().stream()
                .filter(
                    state ->
                        start.replacesTombstone(state, settings) || !heldStates.contains(state))
                .toList(),
            1);
    encoder = new TrackEncoder(settings.precision());
    sortSeeds(seeds).forEach(encoder::seedTrack);
    digest = TransferChunk.computeDigest(snapshot.states());
    boolean codesFacts = start.grant().clusterVersion() >= ClusterVersions.V8;
    for (ShardRecord record : snapshot.records()) {
      if (codesFacts
          && record instanceof ShardRecord.HiddenFacts hidden
          && hidden.facts() != null) {
        hiddenFactsById.put(hidden.trackId(), hidden.facts());
      } else {
        lastRecords.add(record);
      }
    }
    factsCoder =
        hiddenFactsById.isEmpty()
            ? null
            : new HiddenFactsCoder(settings.precision(), snapshot.states());
  }

  /** Returns {@code states} in the order in which both ends seed their codecs. */
  static List<TrackState> sortSeeds(Collection<TrackState> states) {
    return states.stream()
        .sorted(Comparator.comparing(TrackState::id, TrackEncoder.ID_ORDER))
        .toList();
  }

  /**
   * {@code omitsTables} suits a copy for which saving waits, and keeps {@code maxKeyCount} keys.
   */
  TransferChunk encodeChunk(boolean omitsTables, int maxKeyCount) {
    List<TrackState> states = parts.getRemainingCount() > 0 ? parts.takePart() : List.of();
    boolean hasAllStates = parts.getRemainingCount() == 0;
    byte[] hiddenFacts =
        hasAllStates && factsCoder != null
            ? factsCoder.encodePart(hiddenFactsById::get)
            : new byte[0];
    boolean isLast = hasAllStates && (factsCoder == null || factsCoder.isComplete());
    List<ShardRecord> records =
        !isLast
            ? List.of()
            : omitsTables ? ShardRecords.removeTables(lastRecords, maxKeyCount) : lastRecords;
    LogBatch batch =
        new LogBatch(snapshot.index(), snapshot.versionFloor(), states, records, List.of());
    return new TransferChunk(
        start.grant().shard(),
        start.transferId(),
        batch.compressBatch(encoder),
        isLast,
        hasAllStates ? digest : 0,
        hiddenFacts);
  }
}
