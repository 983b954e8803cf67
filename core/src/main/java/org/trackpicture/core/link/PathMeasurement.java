package org.trackpicture.core.link;

/**
 * The lasting properties of the path to one peer.
 *
 * @param minRoundTripMillis the least round trip of the last 5 to 10 s. A standing queue or a slow
 *     processor raises it, and a burst does not.
 * @param lossFraction the mean of both directions
 */
public record PathMeasurement(long minRoundTripMillis, double lossFraction) {}
