package org.trackpicture.lab.simulator;

import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Promises 1 and 3: over all posts and results, a higher version of a track never has an earlier
 * observation or a lower epoch. {@link Convergence} checks that the newest version remains.
 */
final class SavedNeverLost implements Invariant {
  private final SavedHistory history;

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
    addEntry(
        track.id(),
        new SavedHistory.Entry(
            track.version(), track.observation().time(), track.epoch(), track.dropped()));
  }

  @Override
  public void onSubmitted(Submission submission) {
    if (canDrop(submission.request)) history.addPossibleDrops(submission.request.trackId(), 1);
  }

  @Override
  public void onAnswered(Submission submission) {
    Request request =
        submission.request instanceof Request.ManualEntry entry
            ? entry.report()
            : submission.request;
    // The result of a cancellation does not tell whether it dropped the track.
    boolean isSavedCancellation =
        request instanceof Request.Withdrawal withdrawal
            && !withdrawal.drops()
            && submission.result instanceof Result.Saved;
    if (canDrop(request)
        && !isSavedCancellation
        && !(submission.result instanceof Result.Unknown)) {
      history.addPossibleDrops(request.trackId(), -1);
      if (submission.result instanceof Result.Saved saved)
        addEntry(request.trackId(), new SavedHistory.Entry(saved.version(), 0, 0, true));
    }
    // An alert or a coarse report can be saved without its position.
    if (submission.result instanceof Result.Saved saved
        && request instanceof Request.Report report
        && !report.isAlert()
        && !Workload.isCoarse(report)) {
      addEntry(
          report.trackId(),
          new SavedHistory.Entry(
              saved.version(), report.observation().time(), saved.epoch(), false));
    }
  }

  private static boolean canDrop(Request request) {
    return request instanceof Request.Drop || request instanceof Request.Withdrawal;
  }

  private void addEntry(String trackId, SavedHistory.Entry entry) {
    NavigableMap<Long, SavedHistory.Entry> entries = history.getEntries(trackId);
    SavedHistory.Entry known = entries.putIfAbsent(entry.version(), entry);
    if (known != null) {
      if (entry.dropped() != known.dropped() || (!entry.dropped() && known.time() != entry.time()))
        throw createViolation(trackId + " was saved as " + known + " and as " + entry);
      return;
    }
    Map.Entry<Long, SavedHistory.Entry> lower = entries.lowerEntry(entry.version());
    Map.Entry<Long, SavedHistory.Entry> higher = entries.higherEntry(entry.version());
    if (lower != null) requireOrder(trackId, lower.getValue(), entry);
    if (higher != null) requireOrder(trackId, entry, higher.getValue());
  }

  private void requireOrder(String trackId, SavedHistory.Entry earlier, SavedHistory.Entry later) {
    if (!later.dropped()
        && history.isProtected(trackId, earlier.version())
        && (later.time() < earlier.time() || later.epoch() < earlier.epoch())) {
      throw createViolation(trackId + " was saved as " + earlier + " and then as " + later);
    }
  }
}
