package org.trackpicture.server.fanout;

import java.util.List;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.TrackState;

/**
 * What a post shows of an id that has unsaved facts.
 *
 * @param state the view of the unsaved and the saved facts, with version 0
 * @param isKnown whether the picture has a live track with the id
 * @param isDetached whether the post has caught up without these facts, so that the contact is a
 *     mark beside the saved track and no longer replaces it
 * @param unsavedAlerts those of {@code state} that the saved track lacks
 */
public record LocalContact(
    TrackState state,
    boolean isKnown,
    boolean isDetached,
    long unsavedSinceMillis,
    List<Alert> unsavedAlerts) {}
