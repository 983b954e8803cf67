package org.trackpicture.core.link;

/**
 * The cluster time of this post or of a peer.
 *
 * @param clusterOffsetMillis that cluster time minus this post's monotonic clock
 */
public record ClockReading(long clusterOffsetMillis, ClockStatus status) {}
