package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Result;

/** Every version that a result or a picture has shown to be saved. */
final class SavedHistory {
  /** One saved version. A tombstone that only a result names has 0 as its time and epoch. */
  record Entry(long version, long time, int epoch, boolean dropped) {}

  /** Allows for the error with which a post estimates cluster time. */
  static final long CLOCK_TOLERANCE_MILLIS = 3000;

  /** Allows for the error of an owner's cluster time on links with asymmetric delays. */
  private static final long EXPIRY_TOLERANCE_MILLIS = 500;

  /** A drop also applies to a report that another clock dates this much later. */
  private static final long DROP_TOLERANCE_MILLIS = 5000;

  /** The ids of a {@link MergeWorkload}, whose tracks show the effects of other ids' requests. */
  final Set<String> mergeableIds = new TreeSet<>();

  private final ClusterSettings settings;
  private final Scheduler scheduler;
  private final Map<String, NavigableMap<Long, Entry>> entriesByTrackId = new HashMap<>();
  private final Map<String, List<Long>> possibleDropTimes = new HashMap<>();
  private final Map<String, NavigableSet<Long>> cancellationVersions = new HashMap<>();
  private final int[] firstProtectedGenerations;
  private final int[] lastForcedGenerations;
  private boolean isLossPermitted;
  private @Nullable Roster forcedRoster;

  SavedHistory(ClusterSettings settings, Scheduler scheduler) {
    this.settings = settings;
    this.scheduler = scheduler;
    firstProtectedGenerations = new int[settings.shardMap().getShardCount()];
    lastForcedGenerations = new int[firstProtectedGenerations.length];
  }

  /** Returns the version that the result of {@code submission} declares saved, or 0. */
  static long getNamedVersion(Submission submission) {
    if (submission.result instanceof Result.Saved saved) return saved.version();
    return submission.result instanceof Result.Superseded superseded ? superseded.version() : 0;
  }

  /**
   * Declares that the current faults exceed the tolerated losses, so that a recovery can lose
   * updates.
   */
  void setLossPermitted(boolean isLossPermitted) {
    this.isLossPermitted = isLossPermitted;
  }

  boolean isLossPermitted() {
    return isLossPermitted;
  }

  /**
   * Returns whether a forced recovery, which forgets idempotency keys, followed {@code version}.
   */
  boolean hasForgottenKeys(String trackId, long version) {
    return Generations.getGeneration(version) < lastForcedGenerations[getShard(trackId)]
        || !isProtected(trackId, version);
  }

  void onRoster(Roster roster) {
    if (Eras.getEra(roster.version())
        > (forcedRoster == null ? 0 : Eras.getEra(forcedRoster.version()))) forcedRoster = roster;
  }

  /** A fenced post cannot know what the survivors save, so this history does not apply to it. */
  boolean isFenced(int postId) {
    return forcedRoster != null
        && postId < forcedRoster.posts().size()
        && !forcedRoster.isMember(postId);
  }

  void onGrant(Grant grant) {
    if (grant.reason() == Grant.Reason.FORCED_RECOVERY)
      lastForcedGenerations[grant.shard()] =
          Math.max(lastForcedGenerations[grant.shard()], grant.generation());
    if (isLossPermitted
        && (grant.reason() == Grant.Reason.FORCED_RECOVERY
            || grant.reason() == Grant.Reason.DISK_RECOVERY)) {
      firstProtectedGenerations[grant.shard()] =
          Math.max(firstProtectedGenerations[grant.shard()], grant.generation());
    }
  }

  /**
   * Records a drop that can be saved without anyone being told, because no post shows its shard.
   */
  void addPossibleDrop(String trackId, long timeMillis) {
    getPossibleDropTimes(trackId).add(timeMillis);
  }

  void removePossibleDrop(String trackId, long timeMillis) {
    getPossibleDropTimes(trackId).remove(Long.valueOf(timeMillis));
  }

  private List<Long> getPossibleDropTimes(String trackId) {
    return possibleDropTimes.computeIfAbsent(trackId, unused -> new ArrayList<>());
  }

  /** Records a saved cancellation, whose result does not tell whether it dropped the track. */
  void addCancellation(String trackId, long version) {
    cancellationVersions.computeIfAbsent(trackId, unused -> new TreeSet<>()).add(version);
  }

  /** Returns whether a request or expiry can have dropped the track since it was {@code saved}. */
  boolean canBeDropped(String trackId, Entry saved) {
    long minDropMillis = settings.precision().toMillis(saved.time()) - DROP_TOLERANCE_MILLIS;
    return getPossibleDropTimes(trackId).stream().anyMatch(millis -> millis >= minDropMillis)
        || cancellationVersions
            .getOrDefault(trackId, Collections.emptyNavigableSet())
            .tailSet(saved.version())
            .stream()
            .anyMatch(version -> !getEntries(trackId).containsKey(version))
        || canBeExpired(saved.time())
        || getEntries(trackId).tailMap(saved.version()).values().stream().anyMatch(Entry::dropped);
  }

  /** Returns whether a cancellation was saved after {@code version}, and must not be lost. */
  boolean isCancelledAfter(String trackId, long version) {
    return cancellationVersions
        .getOrDefault(trackId, Collections.emptyNavigableSet())
        .tailSet(version, false)
        .stream()
        .anyMatch(later -> isProtected(trackId, later));
  }

  boolean canBeExpired(long observationTime) {
    return getAgeMillis(observationTime) > settings.expiryMillis() - EXPIRY_TOLERANCE_MILLIS;
  }

  long getAgeMillis(long observationTime) {
    return scheduler.getTrueWallMillis() - settings.precision().toMillis(observationTime);
  }

  int getShard(String trackId) {
    return settings.shardMap().getShard(trackId);
  }

  /** Returns whether promise 1 covers {@code version}: no permitted loss has followed it. */
  boolean isProtected(String trackId, long version) {
    return Generations.getGeneration(version) >= firstProtectedGenerations[getShard(trackId)];
  }

  NavigableMap<Long, Entry> getEntries(String trackId) {
    return entriesByTrackId.computeIfAbsent(trackId, unused -> new TreeMap<>());
  }

  Map<String, Entry> getNewestEntries() {
    Map<String, Entry> newestEntries = new TreeMap<>();
    entriesByTrackId.forEach(
        (trackId, entries) -> newestEntries.put(trackId, entries.lastEntry().getValue()));
    return newestEntries;
  }
}
