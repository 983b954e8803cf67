package org.trackpicture.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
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
          ResidualModel model =
              new ResidualModel(
                  new StreamState(Precision.STANDARD, coder, new TrackDictionary(), null), 1);
          return value -> model.codeSigned(0, value);
        });
    assertRoundTrip(
        values,
        coder -> {
          ValueModel model = new ValueModel(coder, new ContextTable(ValueModel.VALUE_ROW_SIZE));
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
              ValueModel model = new ValueModel(coder, new ContextTable(ValueModel.VALUE_ROW_SIZE));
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
              ValueModel model = new ValueModel(coder, new ContextTable(ValueModel.FLAG_ROW_SIZE));
              return value -> Quantizers.toBit(model.selectContext(0).codeFlag(value != 0));
            });
    assertThat(frame).hasSizeLessThan(24);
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
    RangeCoder encoder = new RangeCoder(true);
    encoder.startCoding(new byte[0]);
    assertThat(LongStream.of(values).map(createModel.apply(encoder)).toArray()).isEqualTo(values);
    byte[] frame = encoder.finishEncoding();
    RangeCoder decoder = new RangeCoder(false);
    decoder.startCoding(frame);
    assertThat(LongStream.of(new long[values.length]).map(createModel.apply(decoder)).toArray())
        .isEqualTo(values);
    decoder.finishDecoding();
    return frame;
  }
}
