package org.trackpicture.server.archive;

import java.util.Comparator;
import org.trackpicture.core.track.TrackState;

/** A version, and the cluster time at which this post first showed it. */
public record ShownState(TrackState track, long shownAtMillis) {
  /**
   * The order of a frame's times. The codec keeps the order of states only within a track, so the
   * writer and the reader both apply a stable sort.
   */
  static final Comparator<TrackState> TIME_INDEX_ORDER =
      (first, second) -> {
        int order = Integer.compare(first.id().hashCode(), second.id().hashCode());
        return order != 0 ? order : first.id().compareTo(second.id());
      };
}
