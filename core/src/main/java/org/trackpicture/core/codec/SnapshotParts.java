package org.trackpicture.core.codec;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.trackpicture.core.track.TrackState;

/** Splits many first states into frames, each of which takes about a millisecond to encode. */
public final class SnapshotParts {
  public static final int MAX_STATES_PER_PART = 500;

  /** Ids are sorted within this many parts. Sorting a whole shard at once could take 100 ms. */
  private static final int PARTS_PER_SORT = 10;

  private final List<TrackState> states;
  private final int partCount;
  private int takenCount;

  /** Makes at least {@code minPartCount} parts of nearly equal sizes. */
  public SnapshotParts(List<TrackState> states, int minPartCount) {
    this.states = new ArrayList<>(states);
    partCount =
        Math.max(minPartCount, (states.size() + MAX_STATES_PER_PART - 1) / MAX_STATES_PER_PART);
  }

  public int getRemainingCount() {
    return partCount - takenCount;
  }

  public List<TrackState> takePart() {
    if (takenCount % PARTS_PER_SORT == 0) {
      getNextParts(Math.min(PARTS_PER_SORT, getRemainingCount()))
          .sort(Comparator.comparing(TrackState::id, FramePlan.ID_ORDER));
    }
    List<TrackState> part = List.copyOf(getNextParts(1));
    takenCount++;
    return part;
  }

  private List<TrackState> getNextParts(int count) {
    long size = states.size();
    return states.subList(
        (int) (size * takenCount / partCount), (int) (size * (takenCount + count) / partCount));
  }
}
