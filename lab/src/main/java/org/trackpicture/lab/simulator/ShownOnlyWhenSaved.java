package org.trackpicture.lab.simulator;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;

/**
 * Promise 1: although a post can hold a state earlier, it shows it only after the logs of two posts
 * have synced that state or one that follows from it. Tombstones are exempt, because a post derives
 * those that it has missed.
 */
final class ShownOnlyWhenSaved implements Invariant {
  /**
   * The posts that have synced a state, and the same for the state before it in its owner's log.
   */
  private record Copies(BitSet postIds, @Nullable Copies previous) {}

  private record LoggedTrack(Machine machine, String trackId) {}

  private final SavedHistory history;
  private final Map<TrackState, Copies> copiesByState = new HashMap<>();
  private final Map<LoggedTrack, Copies> lastCopiesByTrack = new HashMap<>();

  ShownOnlyWhenSaved(SavedHistory history) {
    this.history = history;
  }

  @Override
  public void onRecord(Machine machine, byte[] record, boolean isSynced) {
    ByteReader reader = new ByteReader(record);
    RecordType type = reader.readEnum(RecordType.values());
    if (type != RecordType.LOG_BATCH && type != RecordType.LOG_SNAPSHOT) return;
    // The states follow the shard and, in a snapshot, the epoch.
    reader.readUnsigned();
    if (type == RecordType.LOG_SNAPSHOT) reader.readUnsigned();
    for (TrackState state : reader.readList(TrackState::readFrom)) {
      if (isSynced) markSynced(copiesByState.get(state), machine.postId);
      else
        lastCopiesByTrack.compute(
            new LoggedTrack(machine, state.id()),
            (track, last) ->
                copiesByState.computeIfAbsent(state, unused -> new Copies(new BitSet(), last)));
    }
  }

  private static void markSynced(@Nullable Copies last, int postId) {
    for (Copies copies = last;
        copies != null && !copies.postIds().get(postId);
        copies = copies.previous()) copies.postIds().set(postId);
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    // A track can expire and be collected before a new standby gets the log.
    if (track.dropped() || history.canBeExpired(track.observation().time())) return;
    Copies copies = copiesByState.getOrDefault(track, new Copies(new BitSet(), null));
    if (copies.postIds().cardinality() < 2)
      throw createViolation(
          "%s shows version %d of %s, which only posts %s have synced"
              .formatted(process, track.version(), track.id(), copies.postIds()));
  }
}
