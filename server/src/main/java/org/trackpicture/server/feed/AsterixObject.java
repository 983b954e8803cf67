package org.trackpicture.server.feed;

import org.jspecify.annotations.Nullable;

/**
 * The object that a sensor's track number stands for, from its first record until the number is
 * reused. A record without a number is an object of its own.
 */
final class AsterixObject {
  final String sensorName;
  final int number;
  final long startedAtMillis;
  long lastMillis;
  boolean hasEnded;
  boolean isSimulated;

  /** Whether the number is known to have stood for another object before. */
  boolean isReuse;

  /** The id under which it was last reported, or null before its first report. */
  @Nullable String trackId;

  /** The id of its last stated address, even if another aircraft holds that id. */
  @Nullable String addressId;

  /** Whether {@link #trackId} is {@link #addressId}. */
  boolean holdsAddress;

  /** Whether its number's id can stand for an earlier object, and has had no position since. */
  boolean isStartPending;

  /** When its sensor last marked its address as a duplicate, or 0. */
  long flaggedAtMillis;

  /** When it first stated the address of another live number of its sensor, or 0. */
  long sharedSinceMillis;

  @Nullable LastPosition position;
  @Nullable String callsign;
  @Nullable String squawk;

  AsterixObject(String sensorName, int number, long startedAtMillis) {
    this.sensorName = sensorName;
    this.number = number;
    this.startedAtMillis = startedAtMillis;
    lastMillis = startedAtMillis;
  }

  boolean hasNumber() {
    return number != AsterixTarget.NO_TRACK_NUMBER;
  }

  /** Returns whether it has an address, but is reported under another id. */
  boolean isDuplicate() {
    return trackId != null && addressId != null && !holdsAddress;
  }

  void storeValues(AsterixTarget target, long timeMillis) {
    lastMillis = timeMillis;
    hasEnded = target.isLastRecord;
    isSimulated = target.isSimulated;
    callsign = target.callsign != null ? target.callsign : callsign;
    squawk = target.squawk != null ? target.squawk : squawk;
    if (target.hasPosition()) {
      position = new LastPosition(target.latitude, target.longitude, target.speed, timeMillis);
      isStartPending = false;
    }
  }
}
