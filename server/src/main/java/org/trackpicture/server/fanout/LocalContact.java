package org.trackpicture.server.fanout;

import java.util.List;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.TrackState;

/**
 * What a post shows in place of a track that has unsaved facts.
 *
 * @param state the view of the unsaved and the saved facts, with version 0
 * @param isKnown whether the picture has a live track with the id
 * @param hasUnsavedPosition whether the position of {@code state} is later than the saved one
 * @param unsavedAlerts those of {@code state} that the saved track lacks
 */
public record LocalContact(
    TrackState state,
    boolean isKnown,
    boolean hasUnsavedPosition,
    long unsavedSinceMillis,
    List<Alert> unsavedAlerts) {}
