package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackState;

/** Promise 4: a post that lacks a saved update states a lag that is no less than its age. */
final class LagIsReported implements Invariant {
  /** Covers the error of cluster time, in which as-of times travel. */
  static final long TOLERANCE_MILLIS = 250;

  private static final long CHECK_INTERVAL_MILLIS = 1000;

  private final Scheduler scheduler;
  private final SavedHistory history;
  private final Map<String, NavigableMap<Long, Long>> firstShownMillisByTrackAndVersion =
      new HashMap<>();

  /** Fenced posts that hear a quorum of their own roster cannot tell that others continue. */
  private long fencedQuorumEndMillis;

  LagIsReported(Scheduler scheduler, SavedHistory history) {
    this.scheduler = scheduler;
    this.history = history;
  }

  @Override
  public void onStarted(SimulatedProcess process) {
    scheduler.scheduleAfterMillis(
        CHECK_INTERVAL_MILLIS,
        () -> {
          if (process.hasRunSince(scheduler.getMillis() - TOLERANCE_MILLIS)) checkLag(process);
          if (process.machine.isUp() && process.machine.getProcess() == process) onStarted(process);
        });
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (!track.dropped()) {
      firstShownMillisByTrackAndVersion
          .computeIfAbsent(track.id(), unused -> new TreeMap<>())
          .putIfAbsent(track.version(), scheduler.getMillis());
    }
  }

  void checkLag(SimulatedProcess process) {
    if (history.isFenced(process.machine.postId)
        && process.getPost().getStatus().state() == PostStatus.State.CONNECTED) {
      fencedQuorumEndMillis = scheduler.getMillis() + CHECK_INTERVAL_MILLIS;
    }
    firstShownMillisByTrackAndVersion.forEach(
        (trackId, firstShownMillis) -> checkTrack(process, trackId, firstShownMillis));
  }

  private void checkTrack(
      SimulatedProcess process, String trackId, NavigableMap<Long, Long> firstShownMillis) {
    TrackState shown = process.getPicture().get(trackId);
    Map.Entry<Long, Long> missing = findMissingVersion(trackId, shown, firstShownMillis);
    if (missing == null) return;
    long knowableMillis = history.isFenced(process.machine.postId) ? fencedQuorumEndMillis : 0;
    long lagMillis = scheduler.getMillis() - Math.max(missing.getValue(), knowableMillis);
    if (lagMillis <= TOLERANCE_MILLIS) return;
    PostStatus status = process.getPost().getStatus();
    var shard = status.picture().shards().get(history.getShard(trackId));
    if (status.state() != PostStatus.State.RECOVERING
        && (shown != null || !shard.withheld())
        && shard.lagMillis() < lagMillis - TOLERANCE_MILLIS) {
      throw createViolation(
          "%s reports a lag of %d ms, but has lacked version %d of %s for %d ms"
              .formatted(process, shard.lagMillis(), missing.getKey(), trackId, lagMillis));
    }
  }

  /** Returns a version that a post with {@code shown} lacks, and when any post first showed it. */
  private Map.@Nullable Entry<Long, Long> findMissingVersion(
      String trackId, @Nullable TrackState shown, NavigableMap<Long, Long> firstShownMillis) {
    if (shown != null) {
      return !shown.dropped() && history.isProtected(trackId, shown.version())
          ? firstShownMillis.higherEntry(shown.version())
          : null;
    }
    NavigableMap<Long, SavedHistory.Entry> entries = history.getEntries(trackId);
    // A report that no post has shown yet can follow the end of the last shown version.
    Map.Entry<Long, SavedHistory.Entry> lastShown = entries.floorEntry(firstShownMillis.lastKey());
    return history.isProtected(trackId, firstShownMillis.firstKey())
            && !history.canBeDropped(trackId, entries.lastEntry().getValue())
            && (lastShown == null || !history.canBeDropped(trackId, lastShown.getValue()))
        ? firstShownMillis.lastEntry()
        : null;
  }
}
