package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Promises 1 and 3: over all posts and results, a higher version of a track never has an earlier
 * observation, unless the id of that observation has left the track, or a lower epoch. {@link
 * Convergence} checks that the newest version remains.
 */
final class SavedNeverLost implements Invariant {
  private record VersionKey(String trackId, long version) {}

  private final SavedHistory history;

  /**
   * Live versions that were saved without a position, and whose time is a lower bound until shown.
   */
  private final Set<VersionKey> inexactVersions = new HashSet<>();

  private final Map<VersionKey, TrackMembers> membersByVersion = new HashMap<>();

  SavedNeverLost(SavedHistory history) {
    this.history = history;
  }

  @Override
  public void onGrant(Grant grant) {
    history.onGrant(grant);
  }

  @Override
  public void onRoster(Roster roster) {
    history.onRoster(roster);
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    // No owner assigns a generation's lowest version: a post drops a lost track of its own with it.
    if (track.dropped()
        && track.version()
            == Generations.moveToGeneration(0, Generations.getGeneration(track.version()))) return;
    if (!track.attributes().getMerges().isEmpty()
        || track.attributes().getSteppedBackAtMillis() != 0)
      membersByVersion.computeIfAbsent(
          new VersionKey(track.id(), track.version()), key -> TrackMembers.fromVersion(track));
    addEntry(
        track.id(),
        new SavedHistory.Entry(
            track.version(), track.observation().time(), track.epoch(), track.dropped()));
  }

  @Override
  public void onSubmitted(Submission submission) {
    if (canDrop(submission.request))
      history.addPossibleDrop(submission.request.trackId(), getDropMillis(submission.request));
  }

  @Override
  public void onAnswered(Submission submission) {
    Request request =
        submission.request instanceof Request.ManualEntry entry
            ? entry.report()
            : submission.request;
    if (canDrop(request) && !(submission.result instanceof Result.Unknown))
      history.removePossibleDrop(request.trackId(), getDropMillis(request));
    if (!(submission.result instanceof Result.Saved saved)) return;
    // A drop can end only the earlier claims of a track that a later report keeps live.
    if (canDrop(request)) {
      history.addCancellation(request.trackId(), saved.version());
    } else if (request instanceof Request.Report report && !saved.omitsPosition()) {
      addEntry(
          report.trackId(),
          new SavedHistory.Entry(
              saved.version(), report.observation().time(), saved.epoch(), false));
    } else if (request instanceof Request.Report) {
      addInexactEntry(request.trackId(), saved);
    }
  }

  private void addInexactEntry(String trackId, Result.Saved saved) {
    NavigableMap<Long, SavedHistory.Entry> entries = history.getEntries(trackId);
    long minTime =
        entries.headMap(saved.version()).values().stream()
            .filter(entry -> history.isProtected(trackId, entry.version()))
            .mapToLong(SavedHistory.Entry::time)
            .max()
            .orElse(0);
    SavedHistory.Entry known =
        entries.putIfAbsent(
            saved.version(),
            new SavedHistory.Entry(saved.version(), minTime, saved.epoch(), false));
    if (known == null) inexactVersions.add(new VersionKey(trackId, saved.version()));
    else if (known.dropped())
      throw createViolation(trackId + " was saved as " + known + " and as " + saved);
  }

  /**
   * Compares the nearest exact entry, or every one if the time can fall. A separation thus returns
   * a track to no earlier position than its remaining ids have had.
   */
  private void compareEntries(
      String trackId, Map<Long, SavedHistory.Entry> entries, Consumer<SavedHistory.Entry> compare) {
    for (SavedHistory.Entry entry : entries.values()) {
      if (inexactVersions.contains(new VersionKey(trackId, entry.version()))) continue;
      compare.accept(entry);
      if (!history.mergeableIds.contains(trackId)) return;
    }
  }

  private static boolean canDrop(Request request) {
    return request instanceof Request.Drop || request instanceof Request.Withdrawal;
  }

  /** Returns the latest time at which a drop or a withdrawal can have been made. */
  private static long getDropMillis(Request request) {
    return request instanceof Request.Drop drop
        ? drop.origin().decidedAtMillis() + drop.uncertaintyMillis()
        : ((Request.Withdrawal) request).timeMillis();
  }

  private void addEntry(String trackId, SavedHistory.Entry entry) {
    NavigableMap<Long, SavedHistory.Entry> entries = history.getEntries(trackId);
    VersionKey key = new VersionKey(trackId, entry.version());
    if (!entry.dropped() && inexactVersions.remove(key)) entries.remove(entry.version());
    SavedHistory.Entry known = entries.putIfAbsent(entry.version(), entry);
    if (known != null) {
      if (entry.dropped() != known.dropped() || (!entry.dropped() && known.time() != entry.time()))
        throw createViolation(trackId + " was saved as " + known + " and as " + entry);
      return;
    }
    compareEntries(
        trackId,
        entries.headMap(entry.version(), false).descendingMap(),
        lower -> requireOrder(trackId, lower, entry));
    compareEntries(
        trackId,
        entries.tailMap(entry.version(), false),
        higher -> requireOrder(trackId, entry, higher));
  }

  private TrackMembers getMembers(String trackId, SavedHistory.Entry entry) {
    return membersByVersion.getOrDefault(
        new VersionKey(trackId, entry.version()), TrackMembers.UNMERGED);
  }

  private void requireOrder(String trackId, SavedHistory.Entry earlier, SavedHistory.Entry later) {
    if (!later.dropped()
        && history.isProtected(trackId, earlier.version())
        && ((later.time() < earlier.time()
                && !getMembers(trackId, earlier).hasPositionLeft(getMembers(trackId, later)))
            || later.epoch() < earlier.epoch())) {
      throw createViolation(trackId + " was saved as " + earlier + " and then as " + later);
    }
  }
}
