package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.limitReal;

import org.trackpicture.core.wire.Hashes;

/**
 * Learns the lag from an observation until the sender has it, in milliseconds. It is the sum of
 * those of the track's class, its sensor and the track itself. Tracks with the same source, home
 * post, accuracy and period count as one sensor's.
 */
final class SensorModel {
  static final int VARIABLE_COUNT = 2;
  static final int NO_PHASE = -1;

  /**
   * The track's own part, as when its reports take one hop more or less than those of its class.
   */
  private static final int LAG_OFFSET = TrackVariables.LAG_VARIABLES;

  /** See {@link #hashOrigin}. It is 0 until its first use. */
  private static final int ORIGIN_HASH = LAG_OFFSET + 1;

  /** A sensor that delivers once a second has another lag in each tenth of it. */
  private static final int PHASE_COUNT = 10;

  // The offsets in a sensor's row, which starts with its key.
  private static final int SAMPLE_COUNT = 1;
  private static final int MEAN_ERROR = 2;
  private static final int FIRST_LAG = 3 - NO_PHASE;

  // The limits of what one observation outside its window teaches.
  private static final float MAX_EXCESS = 450;
  private static final float EXCESS_BIAS = 170;
  private static final float OFFSET_GAIN = 0.35f;
  private static final float OFFSET_RETENTION = 0.97f;
  private static final float MAX_CLASS_OFFSET = 100;

  private static final int FRACTION_BITS = 6;
  private static final int MAX_SAMPLE_COUNT = 1024;
  private static final int ERROR_SAMPLE_COUNT = 64;
  private static final int MAX_LAG = 1 << 28;

  private final StreamState stream;
  private final TrackVariables track;
  private final LagModel lagModel;
  private final ContextTable table;
  private int[] rows = {};
  private int row;
  private int lagClass;

  SensorModel(StreamState stream) {
    this.stream = stream;
    track = stream.variables;
    lagModel = new LagModel(stream);
    table = stream.createTable();
  }

  /** Makes the other methods refer to the selected track, which is in {@code slot}. */
  void selectSensor(int slot, float period) {
    if (track.getVariable(ORIGIN_HASH) == 0) {
      track.setVariable(ORIGIN_HASH, hashOrigin(slot));
    }
    int periodClass = AccuracyCoder.hasAlternate(track) ? -1 : Quantizers.toRealClass(period);
    rows = table.reserveRows();
    row = table.findRow(periodClass << 16 | track.getVariable(ORIGIN_HASH));
    lagClass = stream.dictionary.getLagClass(slot);
  }

  /** {@code phase} is that of the observation, see {@link #getPhase}, or {@link #NO_PHASE}. */
  int getLag(int phase) {
    return lagModel.getLag(lagClass) + (int) track.getReal(LAG_OFFSET) + getPhaseLag(phase);
  }

  int getPhaseLag(int phase) {
    return rows[row + FIRST_LAG + phase] >> FRACTION_BITS;
  }

  /** Returns the tenth of a second that is nearest to {@code millis}. */
  static int getPhase(long millis) {
    return (int) (((millis + 50) & Long.MAX_VALUE) / 100 % PHASE_COUNT);
  }

  /** Returns the mean time by which the sensor's observations miss their windows. */
  float getMeanError() {
    return rows[row + MEAN_ERROR] * (1f / (1 << FRACTION_BITS));
  }

  /** Learns that an observation was {@code error} older than the centre of its window. */
  void learnError(float error, float halfWidth, int phase) {
    float offset = track.getReal(LAG_OFFSET);
    // A track with an offset of its own would mislead its class.
    if (Math.abs(offset) < MAX_CLASS_OFFSET) {
      lagModel.addError(
          lagClass, (int) limitReal(error + getPhaseLag(phase), halfWidth + MAX_EXCESS));
    }
    // A lost datagram delays some reports, but nothing makes one early, so early ones count more.
    float excess =
        limitReal(error - limitReal(error, halfWidth) + EXCESS_BIAS, MAX_EXCESS - EXCESS_BIAS)
            - EXCESS_BIAS;
    track.setReal(LAG_OFFSET, offset * OFFSET_RETENTION + excess * OFFSET_GAIN);
    int sampleCount = rows[row + SAMPLE_COUNT];
    rows[row + SAMPLE_COUNT] = Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
    int scaledExcess = (int) (excess * (1 << FRACTION_BITS));
    if (phase != NO_PHASE) {
      int index = row + FIRST_LAG + phase;
      rows[index] =
          Quantizers.limitMagnitude(
              rows[index] + scaledExcess / (1 + sampleCount / ERROR_SAMPLE_COUNT), MAX_LAG);
    }
    rows[row + MEAN_ERROR] +=
        (Math.abs(scaledExcess) - rows[row + MEAN_ERROR])
            / Math.min(ERROR_SAMPLE_COUNT, sampleCount + 1);
  }

  /** Returns an odd hash of what the state in {@code slot} says about its sensor. */
  private int hashOrigin(int slot) {
    TrackDictionary dictionary = stream.dictionary;
    String id = dictionary.getId(slot);
    String source = dictionary.getAttributes(slot).source();
    return 1
        | (int)
            Hashes.combineHashes(
                31L * source.hashCode() + id.substring(0, id.indexOf('/') + 1).hashCode(),
                dictionary.getRoundingSteps(slot, stream.precision).bits());
  }
}
