package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;

/**
 * Receives the changes of a {@link TrackStream}, on the stream's thread. A track's version never
 * decreases, also across reconnections and posts. Its observation time decreases only when a merge
 * ends. A slow observer gets compacted steps.
 */
public interface PictureObserver {
  /**
   * {@code previousVersion} is the version that the observer holds, or 0. It is the track's version
   * if only {@link Track#unconfirmed} has changed.
   */
  void onUpdate(Track track, long previousVersion);

  /** The stream no longer has the track. */
  default void onRemoval(Removal removal) {
    boolean hasVanished = removal.missed() && removal.mergedInto() == null;
    onRemoval(removal.trackId(), removal.version(), removal.dropped() && !hasVanished);
  }

  /**
   * The track was {@code dropped}, or else it left the filter or vanished during a reconnection. An
   * observer that overrides {@link #onRemoval(Removal)} does not get this call.
   */
  default void onRemoval(String trackId, long version, boolean dropped) {}

  /** {@code post} has sent every matching track. This happens once per connection. */
  default void onSynced(URI post) {}

  /** Passes on the post's {@code status} message, once a second. */
  default void onStatus(JsonNode status) {}

  /** A connection failed. The stream keeps its picture and tries the next post. */
  default void onDisconnected(URI post, IOException cause) {}
}
