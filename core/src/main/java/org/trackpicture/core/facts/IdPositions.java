package org.trackpicture.core.facts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.TrackState;

/**
 * Keeps the latest position of each id of a merged track, for the end of the merge. A position that
 * has moved the track is stored when another id replaces it. Each other one is stored with its
 * report. Under cluster version 7, and while versions carry the positions, the owner keeps those in
 * memory and stores one per interval.
 */
final class IdPositions {
  private static final long MAX_STORE_INTERVAL_MILLIS = 60_000;

  private static final class Entry {
    private Position latest;
    private Position stored;
    private boolean isLatestStored;

    Entry(Position latest) {
      this.latest = latest;
      stored = latest;
    }

    void markStored() {
      stored = latest;
      isLatestStored = true;
    }
  }

  private final ClusterSettings settings;
  private final Map<String, Map<String, Entry>> entriesByTrack = new HashMap<>();

  IdPositions(ClusterSettings settings) {
    this.settings = settings;
  }

  /** Forgets the ids that are no longer merged with another in {@code version}. */
  void retainIds(TrackState version) {
    TrackFacts facts = version.attributes().facts().explicitFacts();
    if (!MergeTree.hasAliases(facts.merges()) || MergedFacts.findPrimaryId(facts) != null) {
      entriesByTrack.remove(version.id());
    } else if (entriesByTrack.containsKey(version.id())) {
      entriesByTrack.get(version.id()).keySet().retainAll(MergeTree.getIds(facts));
    }
  }

  void removeTrack(String trackId) {
    entriesByTrack.remove(trackId);
  }

  /** Notes a {@code position} that has not moved {@code held}, unless it is an outlier. */
  void addPosition(TrackState held, Position position, boolean isPlausible) {
    if (!position.hasFix()) {
      return;
    }
    Map<String, Entry> entries = entriesByTrack.computeIfAbsent(held.id(), id -> new HashMap<>());
    String aliasId = Scope.getAliasId(position.source());
    Entry entry = entries.get(aliasId);
    if (entry == null) {
      if (isPlausible) {
        entries.put(aliasId, new Entry(position));
      }
    } else if (Position.TIME_ORDER.compare(position, entry.latest) > 0
        && (isPlausible
            || areConsistent(entry.latest, position, held.attributes().domain(), settings))) {
      entry.latest = position;
      entry.isLatestStored = false;
    }
  }

  /**
   * Returns the last added position of the id of {@code source} if it is due to be stored, or null.
   */
  @Nullable Position findDuePosition(TrackState held, String source, boolean isLegacy) {
    Entry entry = findEntry(held.id(), source);
    if (entry == null || entry.isLatestStored) {
      return null;
    }
    long ageMillis =
        settings
            .precision()
            .toMillis(entry.latest.observation().time() - entry.stored.observation().time());
    return !(isLegacy || movesFacts(held.attributes().getMerges()))
            || ageMillis > Math.min(MAX_STORE_INTERVAL_MILLIS, settings.getSupportTimeoutMillis())
        ? entry.latest
        : null;
  }

  void markStored(String trackId, String source) {
    Objects.requireNonNull(findEntry(trackId, source)).markStored();
  }

  private @Nullable Entry findEntry(String trackId, String source) {
    return entriesByTrack.isEmpty()
        ? null
        : entriesByTrack.getOrDefault(trackId, Map.of()).get(Scope.getAliasId(source));
  }

  static List<Position> listStored(TrackFacts facts) {
    return facts.merges().stream()
        .flatMap(merge -> Stream.of(merge.primaryPosition(), merge.aliasPosition()))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** Returns whether one object of {@code domain} can be at both positions. */
  static boolean areConsistent(
      Position first, Position second, Domain domain, ClusterSettings settings) {
    return !first.hasFix()
        || !second.hasFix()
        || Kinematics.isReachable(
            settings.precision(),
            domain,
            first.observation(),
            first.quality(),
            second.observation(),
            second.quality());
  }

  /** Returns the {@code facts} of {@code trackId} with the positions that were only in memory. */
  TrackFacts storePositions(String trackId, TrackFacts facts) {
    entriesByTrack.getOrDefault(trackId, Map.of()).values().forEach(Entry::markStored);
    return peekPositions(trackId, facts);
  }

  /** As {@link #storePositions}, for a caller that does not log the result. */
  TrackFacts peekPositions(String trackId, TrackFacts facts) {
    TrackFacts stored = facts;
    for (Entry entry : entriesByTrack.getOrDefault(trackId, Map.of()).values()) {
      stored = storePosition(stored, entry.latest);
    }
    return stored;
  }

  /** Stores the position of {@code before}, if that of another id has replaced it. */
  static TrackFacts keepReplacedPosition(TrackFacts before, TrackFacts facts) {
    Position replaced = before.position();
    Position next = facts.position();
    return replaced == null
            || next == null
            || Scope.getAliasId(replaced.source()).equals(Scope.getAliasId(next.source()))
        ? facts
        : storePosition(facts, replaced);
  }

  /** Stores each id's latest position with its own merge, so that it outlasts the other merges. */
  static TrackFacts storeLatestPositions(TrackFacts facts) {
    TrackFacts stored = facts;
    for (String trackId : MergeTree.getIds(facts)) {
      stored = storePosition(stored, findLatest(facts, trackId::equals));
    }
    return stored;
  }

  /**
   * Removes each former alias from the source of its position, which another track cannot place.
   */
  static TrackFacts adoptPositions(TrackFacts facts) {
    UnaryOperator<@Nullable Position> adopt =
        position ->
            position == null
                ? null
                : position.withSource(
                    Scope.qualifySource(position.source(), getTrackId(facts, position)));
    return facts
        .withPosition(adopt.apply(facts.position()))
        .withMerges(
            facts.merges().stream()
                .map(
                    merge ->
                        merge.withPositions(
                            adopt.apply(merge.primaryPosition()), merge.aliasPosition()))
                .toList());
  }

  static TrackFacts storePosition(TrackFacts facts, @Nullable Position position) {
    if (position == null) {
      return facts;
    }
    String trackId = getTrackId(facts, position);
    Position stored =
        position.withObservation(position.observation(), position.quality().toStoredForm());
    return facts.withMerges(
        facts.merges().stream()
            .map(
                merge ->
                    merge.aliasId().isEmpty() || !merge.isActive()
                        ? merge
                        : merge.joinMerge(
                            merge.withPositions(
                                trackId.isEmpty() && merge.primaryId().isEmpty() ? stored : null,
                                merge.aliasId().equals(trackId) ? stored : null)))
            .toList());
  }

  /** Returns the latest position of the ids that {@code idFilter} accepts. */
  static @Nullable Position findLatest(TrackFacts facts, Predicate<String> idFilter) {
    Stream<Position> stored =
        facts.merges().stream()
            .flatMap(
                merge ->
                    Stream.concat(
                        Stream.ofNullable(
                            merge.isActive() && idFilter.test(merge.primaryId())
                                ? merge.primaryPosition()
                                : null),
                        Stream.ofNullable(
                            merge.holdsFacts() && idFilter.test(merge.aliasId())
                                ? merge.aliasPosition()
                                : null)));
    return Stream.concat(
            Stream.ofNullable(facts.position())
                .filter(position -> idFilter.test(getTrackId(facts, position))),
            stored)
        .max(Position.TIME_ORDER)
        .orElse(null);
  }

  /** The last position of an alias that has expired stays as the track's own. */
  static String getTrackId(TrackFacts facts, Position position) {
    String aliasId = Scope.getAliasId(position.source());
    return MergedFacts.leadsTo(facts, aliasId, "", MergeState::holdsFacts) ? aliasId : "";
  }

  /** A version carries the stored positions only while facts move to another track. */
  static TrackFacts selectCarried(TrackFacts facts) {
    return movesFacts(facts.merges()) || facts.merges().isEmpty()
        ? facts
        : facts.withMerges(
            facts.merges().stream().map(merge -> merge.withPositions(null, null)).toList());
  }

  private static boolean movesFacts(List<MergeState> merges) {
    return merges.stream()
        .anyMatch(
            merge ->
                merge.aliasId().isEmpty()
                    ? merge.isActive()
                    : merge.phase() == MergeState.Phase.SEPARATING);
  }
}
