package org.trackpicture.server.fanout;

import org.trackpicture.core.track.TrackFilter;

/**
 * What a subscriber asks for.
 *
 * @param unconfirmed whether to send the stored picture; the stream then ends once the post has
 *     caught up
 * @param includesContacts whether to send the local layer too
 * @param includesStoredTracks whether to add the stored tracks of the shards that have not caught
 *     up since the post started. Unless the subscriber keeps the tracks of its earlier connections,
 *     the stream then ends once such a shard has.
 */
public record SubscriptionRequest(
    TrackFilter filter,
    Mode mode,
    boolean unconfirmed,
    boolean includesContacts,
    boolean includesStoredTracks) {
  public SubscriptionRequest(
      TrackFilter filter, Mode mode, boolean unconfirmed, boolean includesContacts) {
    this(filter, mode, unconfirmed, includesContacts, false);
  }

  public SubscriptionRequest(TrackFilter filter, Mode mode, boolean unconfirmed) {
    this(filter, mode, unconfirmed, false);
  }

  /** What follows the matching tracks. */
  public enum Mode {
    /** Nothing: the stream ends. */
    SNAPSHOT,
    /** Their changes. */
    STREAM,
    /** Their changes, which get priority on an overloaded link. */
    PRIORITY_STREAM
  }
}
