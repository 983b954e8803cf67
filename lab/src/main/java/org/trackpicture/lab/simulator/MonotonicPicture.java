package org.trackpicture.lab.simulator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.track.TrackState;

/**
 * Promise 2: at one process, a track's version rises. Its observation time never falls, except when
 * the end of a merge returns it to its own position.
 */
final class MonotonicPicture implements Invariant {
  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (previous != null
        && (track.version() <= previous.version()
            || (!track.dropped()
                && track.observation().time() < previous.observation().time()
                && !canEndMerge(
                    previous.attributes().getMerges(), track.attributes().getMerges())))) {
      throw createViolation(process + " shows " + track + " after " + previous);
    }
  }

  /** Returns whether an alias can have left between two versions with these merges. */
  static boolean canEndMerge(List<MergeState> earlier, List<MergeState> later) {
    return earlier.stream().anyMatch(merge -> merge.isActive() && !containsMerge(later, merge))
        || later.stream().anyMatch(merge -> !merge.isActive() && !containsMerge(earlier, merge))
        || later.stream()
            .anyMatch(
                merge ->
                    earlier.stream()
                        .anyMatch(
                            other ->
                                hasSameIds(merge, other)
                                    && merge.startedAtMillis() != other.startedAtMillis()));
  }

  private static boolean containsMerge(List<MergeState> merges, MergeState merge) {
    return merges.stream()
        .anyMatch(
            other ->
                hasSameIds(merge, other)
                    && (merge.isActive() ? other.isActive() : other.phase() == merge.phase()));
  }

  private static boolean hasSameIds(MergeState first, MergeState second) {
    return first.aliasId().equals(second.aliasId()) && first.primaryId().equals(second.primaryId());
  }
}
