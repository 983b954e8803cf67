package org.trackpicture.core.link;

/**
 * The cluster time of this post or of a peer.
 *
 * @param clusterOffsetMillis that cluster time minus this post's monotonic clock
 * @param probedAtMillis the monotonic time of this post's last datagram that the peer has echoed
 */
public record ClockReading(long clusterOffsetMillis, ClockStatus status, long probedAtMillis) {
  public ClockReading(long clusterOffsetMillis, ClockStatus status) {
    this(clusterOffsetMillis, status, 0);
  }
}
