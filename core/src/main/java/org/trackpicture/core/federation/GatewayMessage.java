package org.trackpicture.core.federation;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;

/**
 * The only message between the gateways of two clusters.
 *
 * @param isReady whether the sender has a current picture and a quorum
 * @param subscription the number of the stream that the sender asks for, or 0 for none. A new
 *     number starts with every exported track.
 * @param maxTrackCount the sender's quota, beyond which only alerts are exported
 * @param heldHashes in the first message of a subscription, the result of {@link
 *     ImportAudit#hashHeldIds}, so that a full quota keeps the same tracks
 * @param readsLinks whether the sender reads {@link Statement#links} and follows a position that
 *     steps back, unlike a gateway of release 0.4.0
 */
record GatewayMessage(
    boolean isReady,
    int subscription,
    int maxTrackCount,
    @Nullable Frame frame,
    byte @Nullable [] heldHashes,
    boolean readsLinks) {
  static final GatewayMessage NONE = new GatewayMessage(false, 0, 0, null, null, false);

  /**
   * The next part of the stream that the receiver has asked for.
   *
   * @param isComplete whether the stream has now had every exported track
   * @param lagMillis how far the stream is behind the saved tracks
   * @param withheldCount the tracks that the receiver's quota excludes
   * @param tracks each {@link ExportedTrack} after its number in the stream
   */
  record Frame(
      int subscription,
      Precision precision,
      boolean isComplete,
      long lagMillis,
      int withheldCount,
      byte[] tracks) {}
}
