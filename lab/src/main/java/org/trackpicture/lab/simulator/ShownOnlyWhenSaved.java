package org.trackpicture.lab.simulator;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.ownership.StateChanges;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;

/**
 * Promise 1: although a post can hold a state earlier, it shows it only after the logs of two posts
 * have synced that state or one that follows from it. Unless a recovery can have lost it, every
 * member of the newest grant has synced it too, from then on. A post derives the tombstones that it
 * has missed, so a tombstone needs only one on two disks between the version that it replaces and
 * its own.
 */
final class ShownOnlyWhenSaved implements Invariant {
  /**
   * The posts that have synced a state, and the same for the state before it in its owner's log.
   */
  private record Copies(BitSet postIds, @Nullable Copies previous) {}

  private record LoggedTrack(Machine machine, String trackId) {}

  private record LoggedVersion(Machine machine, String trackId, long version, int epoch) {}

  private static final Copies NO_COPIES = new Copies(new BitSet(), null);

  private final SavedHistory history;
  private final Map<String, Set<TrackState>> tombstonesByTrackId = new HashMap<>();
  private final Map<TrackState, Copies> copiesByState = new HashMap<>();
  private final Map<LoggedVersion, TrackState> loggedStates = new HashMap<>();
  private final Map<LoggedTrack, Copies> lastCopiesByTrack = new HashMap<>();

  private final Map<String, TrackState> shownStatesByTrackId = new HashMap<>();
  private final Map<Integer, Grant> newestGrantsByShard = new HashMap<>();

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
    List<TrackState> states =
        type == RecordType.LOG_SNAPSHOT
            ? reader.readList(TrackState::readFrom)
            : StateChanges.readStates(
                reader,
                (trackId, version, epoch) ->
                    loggedStates.get(new LoggedVersion(machine, trackId, version - 1, epoch)));
    for (TrackState state : states) {
      if (!isSynced)
        loggedStates.put(
            new LoggedVersion(machine, state.id(), state.version(), state.epoch()), state);
      if (state.dropped())
        tombstonesByTrackId.computeIfAbsent(state.id(), unused -> new HashSet<>()).add(state);
      if (isSynced) markSynced(copiesByState.get(state), machine.postId);
      else
        lastCopiesByTrack.compute(
            new LoggedTrack(machine, state.id()),
            (track, last) ->
                copiesByState.computeIfAbsent(state, unused -> new Copies(new BitSet(), last)));
    }
  }

  private boolean isDerivable(TrackState tombstone, long previousVersion) {
    // A post drops a lost track of its own with the lowest version of a generation.
    long version = tombstone.version();
    return version == Generations.moveToGeneration(0, Generations.getGeneration(version))
        || tombstonesByTrackId.getOrDefault(tombstone.id(), Set.of()).stream()
            .anyMatch(
                logged ->
                    logged.version() > previousVersion
                        && logged.version() <= version
                        && copiesByState.getOrDefault(logged, NO_COPIES).postIds().cardinality()
                            >= 2);
  }

  private static void markSynced(@Nullable Copies last, int postId) {
    for (Copies copies = last;
        copies != null && !copies.postIds().get(postId);
        copies = copies.previous()) copies.postIds().set(postId);
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    // A track can expire and be collected before a new standby gets the log.
    if (history.canBeExpired(track.observation().time())) return;
    if (track.dropped() && isDerivable(track, previous == null ? 0 : previous.version())) return;
    Copies copies = copiesByState.getOrDefault(track, NO_COPIES);
    if (copies.postIds().cardinality() < 2)
      throw createViolation(
          "%s shows version %d of %s, which only posts %s have synced"
              .formatted(process, track.version(), track.id(), copies.postIds()));
    requireCopiesAtMembers(track);
    shownStatesByTrackId.merge(
        track.id(), track, (held, shown) -> shown.version() > held.version() ? shown : held);
  }

  @Override
  public void onGrant(Grant grant) {
    Grant known = newestGrantsByShard.get(grant.shard());
    if (known == null || grant.epoch() > known.epoch()) {
      newestGrantsByShard.put(grant.shard(), grant);
      shownStatesByTrackId.values().stream()
          .filter(
              track ->
                  history.getShard(track.id()) == grant.shard()
                      && !history.canBeExpired(track.observation().time()))
          .forEach(this::requireCopiesAtMembers);
    }
  }

  private void requireCopiesAtMembers(TrackState track) {
    Grant grant = Objects.requireNonNull(newestGrantsByShard.get(history.getShard(track.id())));
    BitSet postIds = copiesByState.getOrDefault(track, NO_COPIES).postIds();
    if (!grant.canLackUpdatesOf(Generations.getGeneration(track.version()))
        && !(history.isLossPermitted()
            && grant.generation() > Generations.getGeneration(track.version()))
        && history.isProtected(track.id(), track.version())
        && !grant.getMemberIds().stream().allMatch(postIds::get))
      throw createViolation(
          "version %d of %s was shown, but of the members of %s only posts %s have synced it"
              .formatted(track.version(), track.id(), grant, postIds));
  }
}
