package org.trackpicture.core.codec;

import org.trackpicture.core.track.Generations;
import org.trackpicture.core.wire.Hashes;

/**
 * Codes the version of a first state. A shard's new tracks all start above its version floor, so a
 * counter is small or near one of the last two of similar tracks.
 */
final class FirstVersionCoder {
  static final long GENERATION_SIZE = Generations.moveToGeneration(0, 1);
  private static final int CLASS_COUNT = 64;
  private static final int BASES_PER_CLASS = 2;
  private static final int MAX_NEAR_DISTANCE = 16;
  private static final int SMALL_COUNTER_BITS = 5;
  private static final int MAX_CLASSIFIED_COUNTER = 1 << 14;

  private enum Field {
    GENERATION,
    IS_SMALL,
    SMALL_COUNTER,
    BASE,
    DIFFERENCE,
    COUNTER
  }

  private final ValueModel model;
  private final int[] lastGeneration;
  private final int[] bases;
  private int lastCounterClass;

  FirstVersionCoder(StreamState stream) {
    model = stream.createModel();
    lastGeneration = stream.createLearnedArray(1, 0);
    bases = stream.createLearnedArray(CLASS_COUNT * BASES_PER_CLASS, 0);
  }

  long codeVersion(long version, long shardHint, int domain) {
    lastGeneration[0] +=
        (int)
            model
                .selectField(Field.GENERATION, 0)
                .codeSigned(Generations.getGeneration(version) - lastGeneration[0]);
    long generationStart = lastGeneration[0] * GENERATION_SIZE;
    long counter = codeCounter(version - generationStart, shardHint, domain);
    lastCounterClass = Quantizers.toHalfOctave(Math.min(counter, MAX_CLASSIFIED_COUNTER));
    return generationStart + counter;
  }

  private long codeCounter(long counter, long shardHint, int domain) {
    if (model.selectField(Field.IS_SMALL, domain).codeFlag(counter >>> SMALL_COUNTER_BITS == 0)) {
      return model
          .selectField(Field.SMALL_COUNTER, domain)
          .codeSymbol((int) counter, SMALL_COUNTER_BITS);
    }
    int offset = BASES_PER_CLASS * Math.floorMod(Hashes.mixBits(shardHint), CLASS_COUNT);
    int rank = 0;
    while (rank < BASES_PER_CLASS && Math.abs(counter - bases[offset + rank]) > MAX_NEAR_DISTANCE) {
      rank++;
    }
    rank = model.selectField(Field.BASE, 0).codeSymbol(rank, 2);
    if (rank < BASES_PER_CLASS) {
      int base = bases[offset + rank];
      return base + model.selectField(Field.DIFFERENCE, 0).codeSigned(counter - base);
    }
    long result = model.selectField(Field.COUNTER, domain).codeUnsigned(counter);
    bases[offset + 1] = bases[offset];
    bases[offset] = (int) result;
    return result;
  }

  /** Returns the magnitude of the counter that was coded last, in half octaves. */
  int getLastCounterClass() {
    return lastCounterClass;
  }
}
