package org.trackpicture.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Why a track has gone from a {@link TrackStream}, with the fields of the HTTP API.
 *
 * @param dropped whether the track has ended; otherwise it can still be live outside the filter
 * @param missed whether the stream lacks the version that removed the track, as after a
 *     reconnection; {@code version} is then the last known one
 * @param droppedAt Unix milliseconds
 * @param mergedInto the track of which this id has become an alias
 * @param unsharedBy the federate that has stopped sharing the track, which can still be live there
 */
public record Removal(
    String trackId,
    long version,
    boolean dropped,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean missed,
    @Nullable Long droppedAt,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean expired,
    @Nullable String mergedInto,
    @Nullable String unsharedBy) {
  static Removal createMissed(
      String trackId, long version, boolean dropped, @Nullable String mergedInto) {
    return new Removal(trackId, version, dropped, true, null, false, mergedInto, null);
  }
}
