package org.trackpicture.server.archive;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.trackpicture.core.track.TrackState;

/**
 * The versions of one chunk with their times. It copies the hash of each id while that is in the
 * processor's cache, so the writer can divide them into buckets without reading them.
 */
final class ShownStates {
  final List<TrackState> tracks = new ArrayList<>();
  final LongArrayList shownAtMillis = new LongArrayList();
  final IntArrayList idHashes = new IntArrayList();

  void addState(TrackState track, long millis) {
    tracks.add(track);
    shownAtMillis.addLong(millis);
    idHashes.addInt(track.id().hashCode());
  }

  int getCount() {
    return tracks.size();
  }
}
