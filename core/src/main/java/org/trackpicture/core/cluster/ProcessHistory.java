package org.trackpicture.core.cluster;

/**
 * What a process passes from a superseded incarnation to its next one.
 *
 * @param uptimeMillis the time since the process's first incarnation started
 * @param incarnationNumber the number of the superseded incarnation
 */
public record ProcessHistory(long uptimeMillis, long incarnationNumber) {}
