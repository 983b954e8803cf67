package org.trackpicture.server.fanout;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.TrackState;

/**
 * The attributes of the picture's tracks that have an alert or belong to an exercise. A feed ends
 * these by omission, so after a restart it must read what it had stated. Any thread can read.
 */
public final class MarkedTracks {
  private final Map<String, Attributes> attributesById = new ConcurrentHashMap<>();

  /** Returns {@link Attributes#NONE} for a track that has neither mark. */
  public Attributes getAttributes(String trackId) {
    return attributesById.getOrDefault(trackId, Attributes.NONE);
  }

  @SuppressWarnings("ReferenceEquality") // Most versions share the attributes of their predecessor.
  void applyStep(Step step) {
    TrackState track = step.track();
    TrackState previous = step.previous();
    Attributes attributes = track.attributes();
    if (track.dropped()) {
      attributesById.remove(track.id());
    } else if (previous == null || previous.dropped() || previous.attributes() != attributes) {
      boolean isMarked =
          attributes.isAlert() || Boolean.TRUE.equals(attributes.values().exercise());
      attributesById.compute(track.id(), (trackId, held) -> isMarked ? attributes : null);
    }
  }
}
