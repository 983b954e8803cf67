package org.trackpicture.lab.analysis;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;

/**
 * All saved updates and all reports in flat arrays, for the replay of consoles. A track's updates
 * are in order of version, and its reports in order of observation time.
 */
final class UpdateTable {
  /**
   * Track {@code i} has the updates from {@code firstUpdate[i]} up to {@code firstUpdate[i + 1]}.
   */
  final int[] firstUpdate;

  final long[] versions;

  /** When the report of each update was sent, or the lowest integer if no result names it. */
  final int[] sentMillis;

  final int[] savedMillis;
  final int[] observedMillis;
  final BitSet droppedTracks = new BitSet();
  final int[] firstReport;
  final int[] reportObservedMillis;
  final int[] reportScheduledMillis;
  final int[] reportSentMillis;

  /** The post that answered each report with {@code saved}, or -1. */
  final int[] savingPostIndexes;

  /** Whether each report's post was healthy from its sending to its first result. */
  final boolean[] healthyReports;

  /** The indexes of the drops that end a track as an alias. */
  private final BitSet aliasDrops = new BitSet();

  UpdateTable(CheckContext context, List<List<SavedUpdate>> updatesByTrack) {
    PostHealth health = context.health();
    List<TrackHistory> tracks = context.history().tracks();
    firstUpdate = new int[tracks.size() + 1];
    firstReport = new int[tracks.size() + 1];
    List<List<Submission>> reportsByTrack =
        tracks.parallelStream()
            .map(
                track ->
                    track.submissions().stream()
                        .filter(report -> report.outcome() != Outcome.REJECTED && !report.isRetry())
                        .sorted(Comparator.comparingInt(Submission::observedMillis))
                        .toList())
            .toList();
    for (int trackIndex = 0; trackIndex < tracks.size(); trackIndex++) {
      List<SavedUpdate> updates = updatesByTrack.get(trackIndex);
      firstUpdate[trackIndex + 1] = Math.addExact(firstUpdate[trackIndex], updates.size());
      firstReport[trackIndex + 1] =
          Math.addExact(firstReport[trackIndex], reportsByTrack.get(trackIndex).size());
      droppedTracks.set(trackIndex, !updates.isEmpty() && updates.get(updates.size() - 1).isDrop());
      if (droppedTracks.get(trackIndex)) {
        long dropVersion = updates.get(updates.size() - 1).version();
        aliasDrops.set(
            firstUpdate[trackIndex + 1] - 1,
            context.aliasTombstones().isAlias(tracks.get(trackIndex), dropVersion));
      }
    }
    versions = new long[firstUpdate[tracks.size()]];
    sentMillis = new int[versions.length];
    savedMillis = new int[versions.length];
    observedMillis = new int[versions.length];
    reportObservedMillis = new int[firstReport[tracks.size()]];
    reportScheduledMillis = new int[reportObservedMillis.length];
    reportSentMillis = new int[reportObservedMillis.length];
    savingPostIndexes = new int[reportObservedMillis.length];
    healthyReports = new boolean[reportObservedMillis.length];
    IntStream.range(0, tracks.size())
        .parallel()
        .forEach(
            trackIndex ->
                fillTrack(
                    health,
                    trackIndex,
                    updatesByTrack.get(trackIndex),
                    reportsByTrack.get(trackIndex)));
  }

  int getTrackCount() {
    return firstUpdate.length - 1;
  }

  int findTrack(int updateIndex) {
    return IntStream.range(0, getTrackCount())
        .filter(trackIndex -> firstUpdate[trackIndex + 1] > updateIndex)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the earliest time at which the drop at {@code dropIndex} can have been saved. No result
   * dates an alias's drop, and a post that shows the alias delays it until the primary lists it.
   */
  int getEarliestDropMillis(int dropIndex) {
    return aliasDrops.get(dropIndex)
        ? Math.max(savedMillis[dropIndex - 1], savedMillis[dropIndex] - Limits.RESULT_MILLIS)
        : savedMillis[dropIndex];
  }

  private void fillTrack(
      PostHealth health, int trackIndex, List<SavedUpdate> updates, List<Submission> reports) {
    int index = firstUpdate[trackIndex];
    int lastObservedMillis = Integer.MIN_VALUE;
    for (SavedUpdate update : updates) {
      lastObservedMillis =
          update.hasKnownPosition() ? update.getObservedMillis() : lastObservedMillis;
      versions[index] = update.version();
      Submission submission = update.submission();
      sentMillis[index] = submission == null ? Integer.MIN_VALUE : submission.sentMillis();
      savedMillis[index] = update.savedMillis();
      observedMillis[index++] = lastObservedMillis;
    }
    index = firstReport[trackIndex];
    for (Submission report : reports) {
      reportObservedMillis[index] = report.observedMillis();
      reportSentMillis[index] = report.sentMillis();
      healthyReports[index] = health.isAtHealthyPost(report);
      savingPostIndexes[index] = report.outcome() == Outcome.SAVED ? report.postIndex() : -1;
      reportScheduledMillis[index++] = report.scheduledMillis();
    }
  }
}
