package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.TrackState;

/**
 * A process never shows a version older than one that was saved before it started, so no track goes
 * back at a post across its restarts, whatever its disk holds.
 */
final class CaughtUpBeforeServing implements Invariant {
  private record VersionKey(String trackId, long version) {}

  private final SavedHistory history;
  private final Map<VersionKey, Decisions> shownDecisions = new HashMap<>();
  private final Map<SimulatedProcess, Map<String, SavedHistory.Entry>> entriesAtStart =
      new HashMap<>();

  private final Set<SimulatedProcess> processesWithNewTracks = new HashSet<>();
  private final Set<SimulatedProcess> completeProcesses = new HashSet<>();

  CaughtUpBeforeServing(SavedHistory history) {
    this.history = history;
  }

  @Override
  public void onStarted(SimulatedProcess process) {
    if (!history.isFenced(process.machine.postId))
      entriesAtStart.put(process, history.getNewestEntries());
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (!track.attributes().decisions().equals(Decisions.NONE))
      shownDecisions.put(
          new VersionKey(track.id(), track.version()), track.attributes().decisions());
    if (!completeProcesses.contains(process)) processesWithNewTracks.add(process);
    SavedHistory.Entry saved = entriesAtStart.getOrDefault(process, Map.of()).get(track.id());
    if (saved != null
        && track.version() < saved.version()
        && !(track.dropped() && saved.dropped())
        && !isRetained(track, saved)
        && history.isProtected(track.id(), saved.version())) {
      throw createViolation(
          process + " shows " + track + ", but " + saved + " was saved before it started");
    }
  }

  /** A shard that is not withheld must not lack a track either. */
  @Override
  public void onPolled(SimulatedProcess process) {
    if (!processesWithNewTracks.remove(process)) return;
    List<PictureStatus.Shard> shards = process.getPost().getStatus().picture().shards();
    if (shards.stream().noneMatch(PictureStatus.Shard::withheld)) completeProcesses.add(process);
    entriesAtStart
        .getOrDefault(process, Map.of())
        .forEach(
            (trackId, saved) -> {
              if (!shards.get(history.getShard(trackId)).withheld()
                  && !process.getPicture().containsKey(trackId)
                  && history.isProtected(trackId, saved.version())
                  && !history.canBeDropped(trackId, saved)
                  && !hasLostDrop(trackId, saved)) {
                throw createViolation(
                    process
                        + " serves its shard without "
                        + trackId
                        + ", which was saved as "
                        + saved);
              }
            });
  }

  /** A post keeps a track hidden whose drop a permitted loss has undone. */
  private boolean hasLostDrop(String trackId, SavedHistory.Entry saved) {
    return history.getEntries(trackId).values().stream()
        .anyMatch(
            entry ->
                entry.dropped()
                    && (entry.time() == 0 || entry.time() >= saved.time())
                    && !history.isProtected(trackId, entry.version()));
  }

  /**
   * After a permitted loss, a post keeps a lost state until the new generation's is as recent and
   * has its operators' decisions.
   */
  private boolean isRetained(TrackState track, SavedHistory.Entry saved) {
    return !history.isProtected(track.id(), track.version())
        && (track.observation().time() >= saved.time() || hasLostDecision(track, saved));
  }

  /** Returns whether {@code track} has a decision that {@code saved} is not known to include. */
  private boolean hasLostDecision(TrackState track, SavedHistory.Entry saved) {
    Decisions retained = track.attributes().decisions();
    Decisions included =
        shownDecisions.getOrDefault(new VersionKey(track.id(), saved.version()), Decisions.NONE);
    return retained.dropOrigin().isAfter(included.dropOrigin())
        || !included.mergeAmendments(retained).equals(included);
  }
}
