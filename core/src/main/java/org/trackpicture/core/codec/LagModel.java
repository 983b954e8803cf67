package org.trackpicture.core.codec;

import org.trackpicture.core.track.RoundingSteps;
import org.trackpicture.core.track.TrackState;

/**
 * Estimates the milliseconds from an observation until the sender has it, relative to the frame
 * times. They depend on the sensor and on the path through the cluster, so the tracks of a shard
 * share an estimate. Without a shard map, those with the same owner, domain and kind of id do.
 */
final class LagModel {
  static final int CLASS_BITS = 9;

  static final int CLASS_COUNT = 1 << CLASS_BITS;
  private static final int FRACTION_BITS = 6;
  private static final int MAX_SAMPLE_COUNT = 512;
  private static final int MAX_LAG = 1 << 29;

  /** A class without samples uses the estimate that was updated last, which has this index. */
  private static final int LAST_LAG = 0;

  /** After the last lag, the lag and the sample count of each class. */
  private final int[] values;

  LagModel(StreamState stream) {
    values = stream.createLearnedArray(1 + 2 * CLASS_COUNT, 0);
  }

  /** A home track's id has a slash, and its reports are usually not forwarded. */
  static int getLagClass(TrackState state) {
    int kind =
        2 * state.attributes().domain().ordinal() + Quantizers.toBit(state.id().indexOf('/') >= 0);
    return Math.floorMod(8 * state.ownerId() + kind, CLASS_COUNT);
  }

  /** Separates the sensors of one class, for a model that has no {@link SensorModel}. */
  static int splitByAccuracy(int lagClass, RoundingSteps steps) {
    return lagClass ^ ((int) ((steps.bits() * 0x9E3779B97F4A7C15L) >>> 60) << 3);
  }

  int getLag(int lagClass) {
    return getScaledLag(lagClass) >> FRACTION_BITS;
  }

  /** Learns that an observation was {@code error} older than the estimate implied. */
  void addError(int lagClass, int error) {
    int sampleCount = values[2 * lagClass + 2];
    int lag = getScaledLag(lagClass) + (error << FRACTION_BITS) / (sampleCount + 4);
    values[LAST_LAG] = Quantizers.limitMagnitude(lag, MAX_LAG);
    values[2 * lagClass + 1] = values[LAST_LAG];
    values[2 * lagClass + 2] = Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
  }

  private int getScaledLag(int lagClass) {
    return values[values[2 * lagClass + 2] == 0 ? LAST_LAG : 2 * lagClass + 1];
  }
}
