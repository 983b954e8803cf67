package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.merge.ShownAlerts;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.track.TrackState;

/**
 * The picture's tracks that have an alert or belong to an exercise, as of their last change of
 * attributes. A feed ends these by omission, so it must read what is shown. Any thread can read.
 */
public final class MarkedTracks {
  /** A merged track is also held under the ids of its aliases. */
  private final Map<String, TrackState> tracksById = new ConcurrentHashMap<>();

  /** The tracks of the stored picture that the live one still lacks. */
  private final Map<String, TrackState> storedTracksById = new ConcurrentHashMap<>();

  private final ShownAlerts shownAlerts =
      new ShownAlerts(() -> this.changedAtMillis, new ConcurrentHashMap<>());
  private long changedAtMillis;

  /** Returns null for a track that has neither mark. */
  public @Nullable TrackState findTrack(String trackId) {
    // A track enters tracksById before it leaves storedTracksById.
    TrackState stored = storedTracksById.get(trackId);
    TrackState live = tracksById.get(trackId);
    return live != null ? live : stored;
  }

  /** Returns the track's alerts that were already shown at {@code timeMillis}. */
  List<ShownAlert> findShownAlerts(String trackId, long timeMillis) {
    TrackState track = findTrack(trackId);
    return track == null ? List.of() : shownAlerts.findAlerts(track.id(), timeMillis);
  }

  /** {@code tracks} are those of the stored picture that the live one lacks. */
  void replaceStoredTracks(List<TrackState> tracks, long nowMillis) {
    changedAtMillis = nowMillis;
    storedTracksById.clear();
    shownAlerts.removeTracks(trackId -> !tracksById.containsKey(trackId));
    for (TrackState track : tracks) {
      if (isMarked(track)) {
        shownAlerts.onTrack(track);
        listIds(track).forEach(trackId -> storedTracksById.put(trackId, track));
      }
    }
  }

  /** Returns {@link Attributes#NONE} for a track that has neither mark. */
  public Attributes getAttributes(String trackId) {
    TrackState track = findTrack(trackId);
    return track == null ? Attributes.NONE : track.attributes();
  }

  @SuppressWarnings("ReferenceEquality") // Most versions share the attributes of their predecessor.
  void applyStep(Step step, long nowMillis) {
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
    changedAtMillis = nowMillis;
    if (attributes.findPrimaryId() == null) {
      shownAlerts.onTrack(track);
    } else if (previous != null && isMarked(previous)) {
      shownAlerts.removeTracks(track.id()::equals);
    }
    if (isMarked(track)) {
      listIds(track).forEach(trackId -> tracksById.put(trackId, track));
    }
    TrackState stored = storedTracksById.remove(track.id());
    if (stored != null && stored.id().equals(track.id())) {
      listIds(stored).forEach(storedTracksById::remove);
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
