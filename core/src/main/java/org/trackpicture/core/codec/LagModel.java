package org.trackpicture.core.codec;

import org.trackpicture.core.track.RoundingSteps;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Estimates the time from an observation until the sender has it, relative to the frame times. It
 * depends on the sensor and on the path through the cluster, so tracks with the same owner, domain
 * and kind of id share an estimate. Times are in {@link Ticks}.
 */
final class LagModel implements LearnedState {
  private static final int CLASS_COUNT = 512;
  private static final int FRACTION_BITS = 8;
  private static final int MAX_SAMPLE_COUNT = 512;
  private static final int MAX_LAG = 1 << 28;

  private final int[] lags = new int[CLASS_COUNT];

  /** A class without samples uses the estimate that was updated last. */
  private final int[] sampleCounts = new int[CLASS_COUNT];

  private int lastLag;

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

  @Override
  public void writeTo(ByteWriter writer) {
    LearnedState.wrapArray(lags, 0).writeTo(writer.writeSigned(lastLag));
    LearnedState.wrapArray(sampleCounts, 0).writeTo(writer);
  }

  @Override
  public void readFrom(ByteReader reader) {
    lastLag = (int) reader.readSigned();
    LearnedState.wrapArray(lags, 0).readFrom(reader);
    LearnedState.wrapArray(sampleCounts, 0).readFrom(reader);
  }

  int getLag(int lagClass) {
    return (sampleCounts[lagClass] == 0 ? lastLag : lags[lagClass]) >> FRACTION_BITS;
  }

  /** Learns that an observation was {@code error} ticks older than the estimate implied. */
  void addError(int lagClass, int error) {
    int sampleCount = sampleCounts[lagClass];
    long lag = sampleCount == 0 ? lastLag : lags[lagClass];
    lastLag =
        Quantizers.limitMagnitude(
            lag + ((long) error << FRACTION_BITS) / (sampleCount + 4), MAX_LAG);
    lags[lagClass] = lastLag;
    sampleCounts[lagClass] = Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
  }
}
