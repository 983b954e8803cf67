package org.trackpicture.lab.load;

/**
 * How one kind of track is observed in a field load.
 *
 * @param intervalMillis mean time between two observations of a track
 * @param jitterFraction largest deviation of an interval, as a fraction of the mean
 * @param burstPhaseMillis the time within each second at which the sensor delivers its reports, or
 *     {@link #NO_BURSTS} if it delivers each at once
 */
record FieldSensor(
    Noise noise, double intervalMillis, double jitterFraction, int burstPhaseMillis) {
  static final int NO_BURSTS = -1;
  static final int BURST_INTERVAL_MILLIS = 1000;

  long getDeliveryMillis(long observedMillis) {
    return burstPhaseMillis == NO_BURSTS
        ? observedMillis
        : observedMillis + Math.floorMod(burstPhaseMillis - observedMillis, BURST_INTERVAL_MILLIS);
  }
}
