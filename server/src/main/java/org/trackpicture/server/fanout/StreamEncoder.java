package org.trackpicture.server.fanout;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;

/**
 * One output format. Only the fan-out thread calls it. Subscriptions that share an instance share
 * the bytes of each update, so a shared instance must keep no state about a subscriber.
 */
public interface StreamEncoder {
  void encodeUpdate(Step step, EncodingContext context, OutputBuffer output);

  /** Returns the instance that encodes this one's updates for several subscribers at once. */
  default StreamEncoder getSharedEncoder() {
    return this;
  }

  /** Runs once before each update. False withholds it, because the subscriber has that state. */
  default boolean admitUpdate(Step step, EncodingContext context) {
    return true;
  }

  /** Encodes that the track was dropped or, if it is not a tombstone, that it left the filter. */
  default void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {}

  /** Returns whether the subscriber keeps the tracks of its earlier connections. */
  default boolean needsMissedDrops() {
    return false;
  }

  /** Encodes the drop of a track that only an earlier connection can have shown. */
  default void encodeMissedDrop(Step step, EncodingContext context, OutputBuffer output) {}

  /** Encodes that every track of the current filter has been sent. */
  default void encodeSynced(EncodingContext context, OutputBuffer output) {}

  /** {@code saved} is the id's saved state if the subscriber shows it, and has been sent before. */
  default void encodeContact(
      LocalContact contact,
      @Nullable TrackState saved,
      EncodingContext context,
      OutputBuffer output) {}

  /** Encodes that a local contact has ended or left the filter. */
  default void encodeContactEnd(
      String trackId, @Nullable TrackState saved, EncodingContext context, OutputBuffer output) {}

  /** Encodes that every local contact of the current filter has been sent. */
  default void encodeContactsSynced(EncodingContext context, OutputBuffer output) {}

  /** Runs once a second. {@code backlogCount} tracks wait because the subscriber is slow. */
  default void encodeStatus(int backlogCount, EncodingContext context, OutputBuffer output) {}
}
