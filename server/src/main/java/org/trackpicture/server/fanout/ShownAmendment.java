package org.trackpicture.server.fanout;

import org.trackpicture.core.track.AppliedOperations;

/**
 * The last amendment of a track in this post's picture.
 *
 * @param decidedAtMillis its cluster time, or 0 if the track has none
 * @param shownAtNanos the {@link System#nanoTime} at which it entered the picture
 * @param operations the track's latest operations of any kind
 */
public record ShownAmendment(
    long decidedAtMillis, long shownAtNanos, AppliedOperations operations) {
  public static final ShownAmendment NONE = new ShownAmendment(0, 0, AppliedOperations.NONE);
}
