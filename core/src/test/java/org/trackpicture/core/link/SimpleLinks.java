package org.trackpicture.core.link;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.BearerPair;

/** Links with one bearer, only ordered messages and symmetric failures, as a base of fakes. */
public interface SimpleLinks extends Links {
  @Override
  default void sendUnorderedMessage(int peerId, ChannelMessage message) {
    sendMessage(peerId, message);
  }

  @Override
  default boolean trySendOneWayMessage(int peerId, byte[] message) {
    return false;
  }

  @Override
  default int getImmediateCapacityBytes(int peerId) {
    return getSendCapacityBytes(peerId, Channel.PICTURE) > 0 ? Segment.MAX_PAYLOAD_BYTES : 0;
  }

  @Override
  default boolean canSendBackground() {
    return true;
  }

  @Override
  default void recordBackgroundBytes(int byteCount) {}

  @Override
  default void resumeSession(int peerId) {}

  @Override
  default void setLazy(int peerId, boolean isLazy) {}

  @Override
  default void releaseShare(int peerId) {}

  @Override
  default boolean isUnheardBy(int peerId) {
    return false;
  }

  @Override
  default void withdrawConfirmation(int peerId, long endMillis) {}

  @Override
  default long getLastAnsweredMillis(int peerId) {
    return getLastHeardMillis(peerId);
  }

  @Override
  default long getLastConfirmedMillis(int peerId) {
    return getLastHeardMillis(peerId);
  }

  @Override
  default @Nullable ClockReading getPeerClockReading(int peerId) {
    return null;
  }

  @Override
  default void setOwnClockReading(ClockReading reading) {}

  @Override
  default int getPeerKbps(int peerId) {
    return Integer.MAX_VALUE;
  }

  @Override
  default BearerStatus getBearerStatus() {
    return BearerStatus.PRIMARY;
  }

  @Override
  default @Nullable BearerPair getBearerPair(int peerId) {
    return BearerPair.PRIMARY;
  }
}
