package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.limitMagnitude;

import org.trackpicture.core.wire.Hashes;

/**
 * Learns when the reports of each sensor reach the sender. Tracks with the same source, home post,
 * accuracy and period count as one sensor's. Times are in {@link Ticks}.
 */
final class SensorModel {

  /** A sensor that delivers once a second has another lag in each tenth of it. */
  private static final int PHASE_COUNT = 10;

  // The offsets in a sensor's row, which starts with its key.
  private static final int SAMPLE_COUNT = 1;
  private static final int MEAN_ERROR = 2;
  private static final int FIRST_LAG = 3;
  private static final int ROW_SIZE = 16;

  private static final int FRACTION_BITS = 8;
  private static final int MAX_SAMPLE_COUNT = 1024;
  private static final int ERROR_SAMPLE_COUNT = 64;
  private static final int MAX_LAG = 1 << 28;

  private final StreamState stream;
  private final ContextTable table;
  private int[] rows = {};
  private int row;

  SensorModel(StreamState stream) {
    this.stream = stream;
    table = stream.createTable(ROW_SIZE);
  }

  /** Returns a nonzero hash of what the state in {@code slot} says about its sensor. */
  int hashOrigin(int slot) {
    TrackDictionary dictionary = stream.dictionary;
    String id = dictionary.getId(slot);
    String source = dictionary.getAttributes(slot).source();
    return 1
        | (int)
            Hashes.combineHashes(
                31L * source.hashCode() + id.substring(0, id.indexOf('/') + 1).hashCode(),
                dictionary.getRoundingSteps(slot, stream.precision).bits());
  }

  /** Makes the other methods refer to this sensor. */
  void selectSensor(int originHash, int periodClass) {
    rows = table.reserveRows();
    row = table.findRow((originHash + 2 * periodClass) | 1);
  }

  /**
   * Returns the lag of an observation at {@code time}, beyond that of its {@link LagModel} class.
   */
  int getLag(long time) {
    return rows[getLagIndex(time)] >> FRACTION_BITS;
  }

  /** Returns a class, from 0 to 7, of the mean time by which observations miss their windows. */
  int getErrorClass() {
    return Math.min(
        7, Quantizers.toOctave(stream.ticks.toDeciseconds(rows[row + MEAN_ERROR] >> 2)));
  }

  /**
   * Learns that the observation at {@code time} was {@code error} older than its window permits.
   */
  void addError(long time, int error) {
    int sampleCount = rows[row + SAMPLE_COUNT];
    rows[row + SAMPLE_COUNT] = Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
    int index = getLagIndex(time);
    rows[index] =
        limitMagnitude(
            rows[index] + (error << FRACTION_BITS) / (1 + sampleCount / ERROR_SAMPLE_COUNT),
            MAX_LAG);
    rows[row + MEAN_ERROR] +=
        ((Math.abs(error) << FRACTION_BITS) - rows[row + MEAN_ERROR])
            / Math.min(ERROR_SAMPLE_COUNT, sampleCount + 1);
  }

  private int getLagIndex(long time) {
    return row
        + FIRST_LAG
        + Math.floorMod((time + Ticks.PER_UNIT / 2) / stream.ticks.perDecisecond, PHASE_COUNT);
  }
}
