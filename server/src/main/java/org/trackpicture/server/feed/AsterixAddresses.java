package org.trackpicture.server.feed;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.collection.LruMap;

/**
 * Decides which object holds the track id of an address. Two aircraft can state one address, but a
 * tracker also carries one aircraft under two numbers for a few scans.
 */
final class AsterixAddresses {
  private static final int MAX_ADDRESS_COUNT = 100_000;

  /** Longer than a revolution of a long-range radar. */
  private static final long LIVE_MILLIS = 15_000;

  /** A tracker has ended one aircraft's second number after this time. */
  private static final long MAX_SHARED_MILLIS = 30_000;

  /** A radar marks a duplicate only in the scans in which both aircraft reply. */
  private static final long FLAG_VALIDITY_MILLIS = 120_000;

  private record SensorAddress(String sensorName, String addressId) {}

  private final Map<SensorAddress, AsterixObject> holdersBySensor = new LruMap<>(MAX_ADDRESS_COUNT);
  private final Map<String, AsterixObject> lastHoldersByAddress = new LruMap<>(MAX_ADDRESS_COUNT);

  /**
   * Returns whether {@code object} may be reported under {@code addressId}.
   *
   * @param hasSignal whether the sensor has raised an emergency under that id
   */
  boolean acquireAddress(
      String addressId,
      AsterixObject object,
      AsterixTarget target,
      long timeMillis,
      boolean hasSignal) {
    if (target.hasDuplicateAddress && object.hasNumber()) {
      object.flaggedAtMillis = timeMillis;
    }
    if (object.flaggedAtMillis != 0 && timeMillis - object.flaggedAtMillis < FLAG_VALIDITY_MILLIS) {
      return false;
    }
    SensorAddress key = new SensorAddress(object.sensorName, addressId);
    AsterixObject holder = selectHolder(holdersBySensor.get(key));
    if (holder != object) {
      AsterixObject other =
          holder != null ? holder : selectHolder(lastHoldersByAddress.get(addressId));
      if (other != null && isOtherAircraft(other, object, target, timeMillis, hasSignal)) {
        return false;
      }
      if (holder != null && holder.hasNumber() && isLive(holder, timeMillis)) {
        return true;
      }
    }
    object.sharedSinceMillis = 0;
    if (target.hasPosition()) {
      holdersBySensor.put(key, object);
      lastHoldersByAddress.put(addressId, object);
    }
    return true;
  }

  /** Returns each sensor's holders, among which are plots and objects whose numbers are reused. */
  Collection<AsterixObject> getHolders() {
    return holdersBySensor.values();
  }

  /** Call it in the order of the holders' last records. */
  void restoreHolder(AsterixObject holder) {
    String addressId = holder.addressId;
    if (addressId != null) {
      holdersBySensor.put(new SensorAddress(holder.sensorName, addressId), holder);
      lastHoldersByAddress.put(addressId, holder);
    }
  }

  private static @Nullable AsterixObject selectHolder(@Nullable AsterixObject object) {
    return object != null && object.holdsAddress ? object : null;
  }

  private static boolean isOtherAircraft(
      AsterixObject holder,
      AsterixObject object,
      AsterixTarget target,
      long timeMillis,
      boolean hasSignal) {
    boolean isLive = isLive(holder, timeMillis);
    if (holder.position != null && holder.position.isFarFrom(target, timeMillis)) {
      return isLive || object.isDuplicate() || (hasSignal && object.hasNumber());
    }
    if (!holder.sensorName.equals(object.sensorName)
        || !holder.hasNumber()
        || !object.hasNumber()) {
      return false;
    }
    if (!isLive) {
      return object.isDuplicate() && (hasSignal || differs(holder.callsign, target.callsign));
    }
    if (object.sharedSinceMillis == 0) {
      object.sharedSinceMillis = timeMillis;
    }
    return object.isDuplicate()
        || differs(holder.callsign, target.callsign)
        || differs(holder.squawk, target.squawk)
        || holder.lastMillis - object.sharedSinceMillis > MAX_SHARED_MILLIS;
  }

  private static boolean isLive(AsterixObject object, long timeMillis) {
    return !object.hasEnded && Math.abs(timeMillis - object.lastMillis) <= LIVE_MILLIS;
  }

  private static boolean differs(@Nullable String first, @Nullable String second) {
    return first != null && second != null && !first.equals(second);
  }
}
