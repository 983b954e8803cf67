package org.trackpicture.core.codec;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Rows of ints that a context indexes directly. Other work evicts them from the processor's cache
 * between two frames, so a large frame first loads those that are in frequent use.
 */
final class RowTable implements LearnedState {
  /** A row is null until its first use. */
  private final int[] @Nullable [] rows;

  private final int rowSize;

  /** It does not affect the coded bits. */
  private final BitSet frequentContexts = new BitSet();

  /** Receives the prefetched values, so that the compiler keeps the loads. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  RowTable(StreamState stream, int contextCount, int rowSize) {
    this.rowSize = rowSize;
    rows = new int[contextCount][];
    stream.learnedStates.add(this);
    stream.rowTables.add(this);
  }

  int @Nullable [] findRow(int context) {
    return rows[context];
  }

  /** A new row holds zeros. */
  int[] getRow(int context) {
    int[] row = rows[context];
    if (row == null) {
      row = new int[rowSize];
      rows[context] = row;
    }
    return row;
  }

  void markFrequent(int context) {
    frequentContexts.set(context);
  }

  /** Loads the first 16 ints of each frequent row; see {@link TrackDictionary#prefetchSlot}. */
  void prefetchRows() {
    int sum = 0;
    for (int context = -1; (context = frequentContexts.nextSetBit(context + 1)) >= 0; ) {
      sum += getRow(context)[15];
    }
    prefetchSum = sum;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    for (int[] row : rows) {
      writer.writeBoolean(row != null);
      if (row != null) {
        LearnedState.wrapArray(row, 0).writeTo(writer);
      }
    }
  }

  @Override
  public void readFrom(ByteReader reader) {
    for (int context = 0; context < rows.length; context++) {
      if (reader.readBoolean()) {
        LearnedState.wrapArray(getRow(context), 0).readFrom(reader);
      }
    }
  }
}
