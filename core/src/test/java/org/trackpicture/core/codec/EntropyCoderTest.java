package org.trackpicture.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.trackpicture.core.track.Precision;

/** The coders of single values, in conditions that streams of tracks rarely reach. */
class EntropyCoderTest {
  @Property(tries = 300, seed = "1")
  void bitsRoundTripAtEveryProbability(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] bits = random.longs(random.nextInt(2000), 0, 2).toArray();
    assertRoundTrip(
        bits,
        coder -> {
          SplittableRandom probabilities = new SplittableRandom(seed);
          return bit -> coder.codeBit((int) bit, Math.max(1, 0xFFFF >> probabilities.nextInt(17)));
        });
  }

  /** The run writes 0x7F and bytes of 0xFF, and the last symbol then increments them. */
  @Example
  void carryPropagatesThroughManyBytes() {
    for (int runLength = 0; runLength < 40; runLength++) {
      long[] values =
          LongStream.concat(LongStream.generate(() -> 1).limit(8L * runLength), LongStream.of(2))
              .toArray();
      assertRoundTrip(values, coder -> value -> codeTernarySymbol(coder, (int) value));
    }
  }

  @Property(tries = 100, seed = "1")
  void residualsOfEveryMagnitudeRoundTrip(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int minShift = random.nextInt(64);
    long[] values =
        LongStream.concat(
                LongStream.generate(() -> random.nextLong() >> random.nextInt(minShift, 64))
                    .limit(500),
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, 0, (1 << 24) - 1, -(1 << 24), 7, 8))
            .toArray();
    assertRoundTrip(
        values,
        coder -> {
          ResidualModel model = new ResidualModel(createStream(coder), 1);
          return value -> model.codeSigned(0, value);
        });
    assertRoundTrip(
        values,
        coder -> {
          ValueModel model = new ValueModel(coder, new ContextTable(), 0);
          return value -> model.selectContext(0, 1, 2).codeSigned(value);
        });
  }

  @Example
  void fullTableLearnsNewContexts() {
    long[] values = LongStream.generate(() -> 5).limit(2000).toArray();
    byte[] frame =
        assertRoundTrip(
            values,
            coder -> {
              ValueModel model = new ValueModel(coder, new ContextTable(), 0);
              for (int context = 1; context <= 100_000; context++) {
                model.selectContext(context);
              }
              return value -> model.selectContext(-1).codeSigned(value);
            });
    assertThat(frame).hasSizeLessThan(16);
  }

  /** A weight that overflowed would cost hundreds of bits until it had learned again. */
  @Example
  void weightsSaturateOnConstantFlags() {
    byte[] frame =
        assertRoundTrip(
            new long[3_000_000],
            coder -> {
              ValueModel model = new ValueModel(coder, new ContextTable(), 0);
              return value -> Quantizers.toBit(model.selectContext(0).codeFlag(value != 0));
            });
    assertThat(frame).hasSizeLessThan(24);
  }

  @Property(tries = 100, seed = "1")
  void changesRoundTripWithAnyPrediction(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int step = 1 + random.nextInt(3);
    long[] changes =
        LongStream.generate(() -> step * (random.nextLong() >> random.nextInt(8, 64)))
            .limit(2000)
            .toArray();
    float[] oddValues = {0, 1e-30f, 1e30f, Float.POSITIVE_INFINITY};
    assertRoundTrip(
        changes,
        coder -> {
          DistributionCoder model = new DistributionCoder(createStream(coder), 1);
          SplittableRandom predictions = new SplittableRandom(~seed);
          DoubleSupplier magnitudes =
              () ->
                  predictions.nextInt(20) == 0
                      ? oddValues[predictions.nextInt(oddValues.length)]
                      : Math.exp(3 * predictions.nextGaussian());
          return change ->
              model.codeAnchoredChange(
                  change,
                  (long) step * predictions.nextInt(-3, 4),
                  step,
                  (float) magnitudes.getAsDouble() * (predictions.nextBoolean() ? 1 : -1),
                  (float) magnitudes.getAsDouble(),
                  0);
        });
  }

  /** A count that overflowed would make the usual symbol cost 16 bits. */
  @Example
  void countsSaturateOnConstantChanges() {
    byte[] frame =
        assertRoundTrip(
            new long[1_000_000],
            coder -> {
              DistributionCoder model = new DistributionCoder(createStream(coder), 1);
              return change -> model.codeChange(change, 1, 0, 0.1f, 0);
            });
    assertThat(frame).hasSizeLessThan(128);
  }

  private static StreamState createStream(RangeCoder coder) {
    return new StreamState(
        StreamState.Model.FAST, Precision.STANDARD, coder, new TrackDictionary(null), null);
  }

  /** Symbol 1 is the middle half of the interval, so a run of it keeps the centre undecided. */
  private static long codeTernarySymbol(RangeCoder coder, int symbol) {
    int[] starts = {0, 1, 3, 4};
    int result = coder.isEncoding() ? symbol : (coder.peekFrequency(2) + 1) / 2;
    coder.codeFrequencies(starts[result], starts[result + 1], 2);
    return result;
  }

  private static byte[] assertRoundTrip(
      long[] values, Function<RangeCoder, LongUnaryOperator> createModel) {
    RangeCoder encoder = new RangeCoder();
    encoder.startCoding(true, new byte[0]);
    assertThat(LongStream.of(values).map(createModel.apply(encoder)).toArray()).isEqualTo(values);
    byte[] frame = encoder.finishEncoding();
    RangeCoder decoder = new RangeCoder();
    decoder.startCoding(false, frame);
    assertThat(LongStream.of(new long[values.length]).map(createModel.apply(decoder)).toArray())
        .isEqualTo(values);
    decoder.finishDecoding();
    return frame;
  }
}
