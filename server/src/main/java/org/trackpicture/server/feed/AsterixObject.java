package org.trackpicture.server.feed;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.Signed;

/**
 * The object that a sensor's track number stands for, from its first record until the number is
 * reused. A record without a number is an object of its own.
 */
final class AsterixObject {
  record StoredObject(
      String sensorName,
      @Signed int number,
      long lastMillis,
      boolean isSimulated,
      @Nullable String trackId,
      @Nullable String addressId,
      boolean holdsAddress,
      boolean isStartPending,
      long flaggedAtMillis,
      long sharedSinceMillis,
      @Nullable LastPosition position,
      @Nullable String callsign,
      @Nullable String squawk,
      boolean hasEnded) {}

  final String sensorName;
  final int number;
  final long startedAtMillis;
  long lastMillis;
  boolean hasEnded;
  boolean isSimulated;

  /** Whether the number is known to have stood for another object before. */
  boolean isReuse;

  /** Whether only an earlier process has seen it. */
  boolean isRestored;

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

  static AsterixObject restoreObject(StoredObject stored) {
    AsterixObject object =
        new AsterixObject(stored.sensorName(), stored.number(), stored.lastMillis());
    object.isRestored = true;
    object.isSimulated = stored.isSimulated();
    object.trackId = stored.trackId();
    object.addressId = stored.addressId();
    object.holdsAddress = stored.holdsAddress();
    object.isStartPending = stored.isStartPending();
    object.flaggedAtMillis = stored.flaggedAtMillis();
    object.sharedSinceMillis = stored.sharedSinceMillis();
    object.position = stored.position();
    object.callsign = stored.callsign();
    object.squawk = stored.squawk();
    object.hasEnded = stored.hasEnded();
    return object;
  }

  StoredObject copyObject() {
    return new StoredObject(
        sensorName,
        number,
        lastMillis,
        isSimulated,
        trackId,
        addressId,
        holdsAddress,
        isStartPending,
        flaggedAtMillis,
        sharedSinceMillis,
        position,
        callsign,
        squawk,
        hasEnded);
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
    isRestored = false;
    hasEnded = target.isLastRecord;
    isSimulated = target.isSimulated;
    callsign = target.callsign != null ? target.callsign : callsign;
    squawk = target.squawk != null ? target.squawk : squawk;
    if (target.hasPosition()) {
      position = LastPosition.fromTarget(target, timeMillis);
      isStartPending = false;
    }
  }
}
