package org.trackpicture.server.fanout;

/**
 * The last amendment of a track in this post's picture.
 *
 * @param decidedAtMillis its cluster time, or 0 if the track has none
 * @param shownAtNanos the {@link System#nanoTime} at which it entered the picture
 */
public record ShownAmendment(long decidedAtMillis, long shownAtNanos) {
  public static final ShownAmendment NONE = new ShownAmendment(0, 0);
}
