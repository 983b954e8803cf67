package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A version from a post's track history.
 *
 * @param shownAt when the post first showed it, in Unix milliseconds
 * @param dropped whether it ended the track; {@code expired} says that no request caused that
 * @param compacted whether the post has no record of the version before it
 * @param afterGap whether the post already showed it when it resumed recording at {@code shownAt}
 * @param members everything that the post has sent, such as {@code merged_into}
 */
public record TrackVersion(
    Track track,
    long shownAt,
    boolean dropped,
    boolean expired,
    boolean compacted,
    boolean afterGap,
    JsonNode members) {}
