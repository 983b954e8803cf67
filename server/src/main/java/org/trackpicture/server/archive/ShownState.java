package org.trackpicture.server.archive;

import org.trackpicture.core.track.TrackState;

/** A version, and the cluster time at which this post first showed it. */
public record ShownState(TrackState track, long shownAtMillis) {}
