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
      (first, second) -> compareIds(first.id(), second.id());

  static int compareIds(String firstId, String secondId) {
    int order = Integer.compare(firstId.hashCode(), secondId.hashCode());
    return order != 0 ? order : firstId.compareTo(secondId);
  }
}
