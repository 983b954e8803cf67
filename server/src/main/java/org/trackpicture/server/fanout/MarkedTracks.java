package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.TrackState;

/**
 * The picture's tracks that have an alert or belong to an exercise, as of their last change of
 * attributes. A feed ends these by omission, so it must read what is shown. Any thread can read.
 */
public final class MarkedTracks {
  /** A merged track is also held under the ids of its aliases. */
  private final Map<String, TrackState> tracksById = new ConcurrentHashMap<>();

  /** Returns null for a track that has neither mark. */
  public @Nullable TrackState findTrack(String trackId) {
    return tracksById.get(trackId);
  }

  /** Returns {@link Attributes#NONE} for a track that has neither mark. */
  public Attributes getAttributes(String trackId) {
    TrackState track = findTrack(trackId);
    return track == null ? Attributes.NONE : track.attributes();
  }

  @SuppressWarnings("ReferenceEquality") // Most versions share the attributes of their predecessor.
  void applyStep(Step step) {
    TrackState track = step.track();
    TrackState previous = step.previous();
    Attributes attributes = track.attributes();
    if (previous != null
        && previous.attributes() == attributes
        && previous.dropped() == track.dropped()) {
      return;
    }
    if (previous != null) {
      listIds(previous)
          .forEach(
              trackId ->
                  tracksById.computeIfPresent(
                      trackId, (unused, held) -> isReplaced(held, trackId, track) ? null : held));
    }
    if (isMarked(track)) {
      listIds(track).forEach(trackId -> tracksById.put(trackId, track));
    }
  }

  /** An entry that {@code track} keeps is overwritten instead, so that no reader misses it. */
  private static boolean isReplaced(TrackState held, String trackId, TrackState track) {
    return held.id().equals(track.id()) && !(isMarked(track) && listIds(track).contains(trackId));
  }

  private static boolean isMarked(TrackState track) {
    return !track.dropped()
        && (track.attributes().isAlert()
            || Markings.fromAttributes(track.attributes()).isExercise());
  }

  private static List<String> listIds(TrackState track) {
    List<String> trackIds = new ArrayList<>(track.attributes().getMergedIds());
    trackIds.add(track.id());
    return trackIds;
  }
}
