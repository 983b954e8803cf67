package org.trackpicture.lab.analysis;

import java.util.Arrays;
import java.util.BitSet;
import org.trackpicture.lab.history.ConsoleLog;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;

/**
 * Replays one console's log to find when it showed each saved update and each report, or a later
 * one.
 */
final class ConsoleReplay implements ConsoleLog.Visitor {
  /** The update was outside the console's filter, or the report's track was dropped. */
  static final int NOT_EXPECTED = Integer.MIN_VALUE;

  /** By update index: a time, {@link Outage#NEVER} or {@link #NOT_EXPECTED}. */
  final int[] updateShownMillis;

  /** Empty for a filtered console. */
  final int[] reportShownMillis;

  final BitSet compactedUpdates = new BitSet();

  /**
   * The updates that an unfiltered console lacked until their track was dropped. Its picture was
   * right from then on, so they count as shown at the time of the drop.
   */
  final BitSet missedUpdates = new BitSet();

  private final UpdateTable table;
  private final boolean filtered;
  private final int[] nextUpdate;
  private final int[] nextReport;
  private final BitSet heldTracks = new BitSet();

  ConsoleReplay(UpdateTable table, History.Part part, HistoryHeader.ConsoleInfo console) {
    this.table = table;
    filtered = console.hasFilter();
    nextUpdate = table.firstUpdate.clone();
    nextReport = table.firstReport.clone();
    updateShownMillis = new int[table.versions.length];
    reportShownMillis = new int[filtered ? 0 : table.reportObservedMillis.length];
    Arrays.fill(updateShownMillis, NOT_EXPECTED);
    Arrays.fill(reportShownMillis, Outage.NEVER);
    part.replayConsole(console.index(), this);
    for (int trackIndex = 0; trackIndex < table.getTrackCount(); trackIndex++) {
      if (heldTracks.get(trackIndex) || (!filtered && !table.droppedTracks.get(trackIndex))) {
        Arrays.fill(
            updateShownMillis,
            nextUpdate[trackIndex],
            table.firstUpdate[trackIndex + 1],
            Outage.NEVER);
      } else if (!filtered) {
        int dropIndex = table.firstUpdate[trackIndex + 1] - 1;
        for (int index = nextUpdate[trackIndex]; index < dropIndex; index++) {
          missedUpdates.set(index);
          updateShownMillis[index] = table.getEarliestDropMillis(dropIndex);
        }
        Arrays.fill(
            reportShownMillis,
            nextReport[trackIndex],
            table.firstReport[trackIndex + 1],
            NOT_EXPECTED);
      }
    }
  }

  @Override
  public void onUpdate(int trackIndex, long version, int shownMillis) {
    advanceTrack(trackIndex, version, shownMillis);
    heldTracks.set(trackIndex);
  }

  @Override
  public void onRemoval(int trackIndex, long version, int shownMillis) {
    advanceTrack(trackIndex, version, shownMillis);
    heldTracks.clear(trackIndex);
  }

  private void advanceTrack(int trackIndex, long version, int shownMillis) {
    boolean expectsEarlierVersions = !filtered || heldTracks.get(trackIndex);
    int firstIndex = nextUpdate[trackIndex];
    int index = firstIndex;
    for (; index < table.firstUpdate[trackIndex + 1] && table.versions[index] <= version; index++) {
      boolean compacted = table.versions[index] != version;
      if (compacted) {
        compactedUpdates.set(index);
      }
      if (!compacted || expectsEarlierVersions) {
        updateShownMillis[index] = shownMillis;
      }
    }
    nextUpdate[trackIndex] = index;
    if (!filtered && index > firstIndex) {
      int observedMillis = table.observedMillis[index - 1];
      int reportIndex = nextReport[trackIndex];
      while (reportIndex < table.firstReport[trackIndex + 1]
          && table.reportObservedMillis[reportIndex] <= observedMillis) {
        reportShownMillis[reportIndex++] = shownMillis;
      }
      nextReport[trackIndex] = reportIndex;
    }
  }
}
