package org.trackpicture.core.merge;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.MergeChecks;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.replication.PictureListener;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.TrackState;

/** Finds the merged ids and the ids with equal aircraft addresses among a post's saved tracks. */
public final class MergeIndex implements PictureListener {
  /** More ids than fit into one track share an address only by an error. */
  private static final int MAX_TWIN_COUNT = MergeChecks.MAX_ALIAS_COUNT + 1;

  /** What one track adds to the index. {@code address} is empty if it has none. */
  private record Entry(List<MergeState> merges, List<String> aliasIds, String address) {
    static final Entry NONE = new Entry(List.of(), List.of(), "");
  }

  /** An alias's tombstone that waits for the version of its primary that lists it. */
  private record Held(TrackState tombstone, String primaryId, long deadlineMillis) {}

  final ShownAlerts shownAlerts;
  private final Clock clock;
  private final Map<String, Held> heldById = new LinkedHashMap<>();

  /** The shown version of each live track whose merge has begun. */
  private final Map<String, Long> mergingVersionsById = new HashMap<>();

  private final PictureListener listener;
  private final Function<String, @Nullable TrackState> findTrack;
  private final Map<String, Entry> entriesById = new HashMap<>();
  private final Map<String, String> primaryIdsByAlias = new HashMap<>();
  private final Map<String, NavigableSet<String>> idsByAddress = new HashMap<>();

  /** The tracks that have a merge, or an address that another has too. */
  private final Set<String> candidateIds = new LinkedHashSet<>();

  private Set<String> changedIds = new LinkedHashSet<>();

  /** Nearly every state shares its attributes with the previous one of its index. */
  private @Nullable Attributes[] attributesByTrackIndex = new Attributes[0];

  /**
   * Passes each state on to {@code listener}. {@code findTrack} returns an id's newest saved state.
   */
  public MergeIndex(
      Clock clock,
      LongSupplier clusterTimeMillis,
      PictureListener listener,
      Function<String, @Nullable TrackState> findTrack) {
    this.clock = clock;
    shownAlerts = new ShownAlerts(clusterTimeMillis, new HashMap<>());
    this.listener = listener;
    this.findTrack = findTrack;
  }

  @Override
  public void onTrack(TrackState track) {
    indexState(track);
    releaseTombstone(track.id());
    listener.onTrack(track);
    releaseAliases(track);
  }

  /**
   * An alias is replaced by its primary in one step, so that no client sees both or neither. A
   * tombstone that skips a version does not wait, because the stated lag would omit that version.
   */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public void onTrack(TrackState track, int trackIndex) {
    if (trackIndex >= attributesByTrackIndex.length) {
      attributesByTrackIndex = Arrays.copyOf(attributesByTrackIndex, 2 * trackIndex + 1);
    }
    if (!track.dropped() && attributesByTrackIndex[trackIndex] == track.attributes()) {
      listener.onTrack(track, trackIndex);
      if (!mergingVersionsById.isEmpty()) {
        mergingVersionsById.replace(track.id(), track.version());
      }
      return;
    }
    attributesByTrackIndex[trackIndex] = track.dropped() ? null : track.attributes();
    boolean isNextVersion =
        mergingVersionsById.getOrDefault(track.id(), -1L) == track.version() - 1;
    indexState(track);
    Held held = heldById.get(track.id());
    if (held != null
        && track.attributes().findPrimaryId() != null
        && track.version() == held.tombstone().version() + 1) {
      heldById.put(track.id(), new Held(track, held.primaryId(), held.deadlineMillis()));
      return;
    }
    releaseTombstone(track.id());
    if (track.dropped() && !heldById.isEmpty()) {
      // A compacted stream can have skipped the version that listed them.
      heldById.values().stream()
          .filter(alias -> alias.primaryId().equals(track.id()))
          .toList()
          .forEach(alias -> releaseTombstone(alias.tombstone().id()));
    }
    String primaryId = isNextVersion ? track.attributes().findPrimaryId() : null;
    TrackState primary = primaryId == null ? null : findTrack(resolveId(primaryId));
    if (primary != null && !primary.dropped() && !primaryIdsByAlias.containsKey(track.id())) {
      heldById.put(
          track.id(),
          new Held(track, primary.id(), clock.getMonotonicMillis() + TimeBase.RESULT_BOUND_MILLIS));
    } else {
      listener.onTrack(track, trackIndex);
      releaseAliases(track);
    }
  }

  /** Returns for how long the oldest tombstone that waits for its primary has been held, or 0. */
  public long getHeldMillis() {
    return heldById.isEmpty()
        ? 0
        : clock.getMonotonicMillis()
            + TimeBase.RESULT_BOUND_MILLIS
            - heldById.values().iterator().next().deadlineMillis();
  }

  private void releaseAliases(TrackState primary) {
    if (!heldById.isEmpty()) {
      primary.attributes().getMergedIds().forEach(this::releaseTombstone);
    }
  }

  private void releaseTombstone(String aliasId) {
    Held held = heldById.isEmpty() ? null : heldById.remove(aliasId);
    if (held != null) {
      listener.onTrack(held.tombstone());
    }
  }

  @Override
  public void onUnknownTrackDropped(TrackState tombstone) {
    indexState(tombstone);
    listener.onUnknownTrackDropped(tombstone);
  }

  @Override
  public void onStoredPicture(List<TrackState> tracks) {
    listener.onStoredPicture(tracks);
  }

  private void indexState(TrackState state) {
    shownAlerts.onTrack(state);
    Attributes attributes = state.attributes();
    List<MergeState> merges = attributes.getMerges();
    String address = state.dropped() ? null : attributes.values().icaoAddress();
    if (address == null && merges.isEmpty() && entriesById.isEmpty()) {
      return;
    }
    boolean isMerging =
        !state.dropped() && MergedFacts.findActiveMerge(attributes.facts().explicitFacts()) != null;
    mergingVersionsById.compute(state.id(), (id, version) -> isMerging ? state.version() : null);
    List<String> aliasIds =
        attributes.findPrimaryId() == null ? attributes.getMergedIds() : List.of();
    setEntry(state.id(), new Entry(merges, aliasIds, Objects.requireNonNullElse(address, "")));
  }

  private void setEntry(String trackId, Entry entry) {
    Entry previous = entriesById.getOrDefault(trackId, Entry.NONE);
    if (entry.equals(previous)) {
      return;
    }
    entriesById.compute(trackId, (id, held) -> entry.equals(Entry.NONE) ? null : entry);
    previous.aliasIds().forEach(aliasId -> primaryIdsByAlias.remove(aliasId, trackId));
    entry.aliasIds().forEach(aliasId -> primaryIdsByAlias.put(aliasId, trackId));
    idsByAddress.computeIfPresent(
        previous.address(), (address, ids) -> ids.remove(trackId) && ids.isEmpty() ? null : ids);
    if (!entry.address().isEmpty()) {
      NavigableSet<String> ids =
          idsByAddress.computeIfAbsent(entry.address(), key -> new TreeSet<>());
      ids.add(trackId);
      if (ids.size() > 1) {
        addCandidate(
            ids.first().equals(trackId) ? Objects.requireNonNull(ids.higher(trackId)) : trackId);
      }
    }
    for (MergeState merge : entry.merges()) {
      addCandidate(trackId);
      if (!merge.aliasId().isEmpty()) {
        changedIds.add(merge.aliasId());
      }
    }
  }

  private void addCandidate(String trackId) {
    candidateIds.add(trackId);
    changedIds.add(trackId);
  }

  @Nullable TrackState findTrack(String trackId) {
    return findTrack.apply(trackId);
  }

  /** Returns the track that has the primary's copy of an alias's {@code merge}, or null. */
  @Nullable TrackState findPrimary(MergeState merge) {
    // A primary that is being separated from its own primary takes new aliases itself.
    TrackState named = findTrack(merge.primaryId());
    return named != null && !named.dropped() && merge.isActive()
        ? named
        : findTrack(resolveId(merge.primaryId()));
  }

  /**
   * Returns the copy that {@code primary} has of {@code merge}, as {@code aliasId} would hold it.
   */
  static @Nullable MergeState findCopy(
      @Nullable TrackState primary, String aliasId, MergeState merge) {
    if (primary == null) {
      return null;
    }
    MergeState copy =
        MergedFacts.findCopy(
            primary.attributes().facts().explicitFacts(), merge.moveMerge(aliasId, primary.id()));
    return copy == null ? null : copy.moveMerge(primary.id(), aliasId);
  }

  boolean hasAliases() {
    return !primaryIdsByAlias.isEmpty();
  }

  /** Returns the id of the track that lists {@code trackId} as an alias, or else that id. */
  String resolveId(String trackId) {
    return primaryIdsByAlias.getOrDefault(trackId, trackId);
  }

  /** Returns the smaller ids of live tracks with the address of {@code trackId}, in order. */
  Set<String> findSmallerTwins(String trackId) {
    NavigableSet<String> ids =
        idsByAddress.get(entriesById.getOrDefault(trackId, Entry.NONE).address());
    return ids == null || ids.size() > MAX_TWIN_COUNT ? Set.of() : ids.headSet(trackId);
  }

  void markChanged(String trackId) {
    changedIds.add(trackId);
  }

  /** Returns the ids whose merge can have advanced since the previous call. */
  Set<String> takeChangedIds() {
    if (changedIds.isEmpty()) {
      return Set.of();
    }
    Set<String> ids = changedIds;
    changedIds = new LinkedHashSet<>();
    return ids;
  }

  /** Forgets the collected tombstones, and counts each candidate as changed. */
  void refreshCandidates() {
    List.copyOf(heldById.values()).stream()
        .filter(held -> held.deadlineMillis() <= clock.getMonotonicMillis())
        .forEach(held -> releaseTombstone(held.tombstone().id()));
    shownAlerts.removeTracks(trackId -> findTrack(trackId) == null);
    for (String trackId : List.copyOf(candidateIds)) {
      if (findTrack(trackId) == null) {
        setEntry(trackId, Entry.NONE);
      }
      if (entriesById.getOrDefault(trackId, Entry.NONE).merges().isEmpty()
          && findSmallerTwins(trackId).isEmpty()) {
        candidateIds.remove(trackId);
      }
    }
    changedIds.addAll(candidateIds);
  }
}
