package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;

/**
 * Receives the changes of a {@link TrackStream}, on the stream's thread. A track's version and
 * observation time never decrease, also across reconnections and posts. A slow observer gets
 * compacted steps.
 */
public interface PictureObserver {
  /** {@code previousVersion} is the version that the observer holds, or 0. */
  void onUpdate(Track track, long previousVersion);

  /**
   * The track was {@code dropped}, or else it left the filter or vanished during a reconnection.
   */
  default void onRemoval(String trackId, long version, boolean dropped) {}

  /** {@code post} has sent every matching track. This happens once per connection. */
  default void onSynced(URI post) {}

  /** Passes on the post's {@code status} message, once a second. */
  default void onStatus(JsonNode status) {}

  /** A connection failed. The stream keeps its picture and tries the next post. */
  default void onDisconnected(URI post, IOException cause) {}
}
