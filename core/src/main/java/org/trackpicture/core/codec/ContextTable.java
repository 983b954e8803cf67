package org.trackpicture.core.codec;

import java.util.Arrays;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * A hash table with one row of ints for each context, by open addressing. A row starts with its
 * context, so a lookup touches only the row's own cache line. The other ints start at 0.
 */
final class ContextTable implements LearnedState {
  /** A row is as long as a cache line. */
  static final int ROW_SIZE = 16;

  private static final int MAX_LENGTH = 1 << 20;

  /** More than the rows that one value can add. */
  private static final int SPARE_ROW_COUNT = 8;

  private int[] rows = {};
  private int freeRowCount;

  /** Returns the rows, with room for those of one more value. Earlier offsets become invalid. */
  int[] reserveRows() {
    if (freeRowCount < SPARE_ROW_COUNT && rows.length < MAX_LENGTH) {
      growTable();
    }
    return rows;
  }

  /** Returns the offset of the row of {@code key}, which is not 0. */
  int findRow(int key) {
    int row = getFirstRow(key);
    return rows[row] == key ? row : searchRow(key, row);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    LearnedState.wrapArray(rows, 0).writeTo(writer.writeUnsigned(rows.length));
  }

  @Override
  public void readFrom(ByteReader reader) {
    int length = reader.readUnsignedInt();
    if (length > MAX_LENGTH || length % ROW_SIZE != 0 || Integer.bitCount(length) > 1) {
      throw new MalformedDataException("length " + length + " is not that of a context table");
    }
    rows = new int[length];
    LearnedState.wrapArray(rows, 0).readFrom(reader);
    freeRowCount = length / ROW_SIZE / 2;
    for (int row = 0; row < length; row += ROW_SIZE) {
      freeRowCount -= Quantizers.toBit(rows[row] != 0);
    }
    if (freeRowCount < 0) {
      throw new MalformedDataException(
          "a context table of length " + length + " is over half full");
    }
  }

  private int searchRow(int key, int firstRow) {
    int row = firstRow;
    while (rows[row] != key && rows[row] != 0) {
      row = (row + ROW_SIZE) & (rows.length - 1);
    }
    if (rows[row] == 0) {
      if (freeRowCount > 0) {
        freeRowCount--;
      } else {
        evictRow(row);
      }
      rows[row] = key;
    }
    return row;
  }

  /** Clears the next row in use, so that a full table keeps its load and still learns. */
  private void evictRow(int emptyRow) {
    int row = emptyRow;
    while (rows[row] == 0) {
      row = (row + ROW_SIZE) & (rows.length - 1);
    }
    Arrays.fill(rows, row, row + ROW_SIZE, 0);
  }

  private int getFirstRow(int key) {
    return (int) ((key * 0x9E3779B97F4A7C15L) >>> 40) & (rows.length - ROW_SIZE);
  }

  private void growTable() {
    int[] oldRows = rows;
    rows = new int[Math.max(4 * SPARE_ROW_COUNT * ROW_SIZE, 2 * oldRows.length)];
    freeRowCount = rows.length / ROW_SIZE / 2;
    for (int oldRow = 0; oldRow < oldRows.length; oldRow += ROW_SIZE) {
      if (oldRows[oldRow] != 0) {
        System.arraycopy(oldRows, oldRow, rows, findRow(oldRows[oldRow]), ROW_SIZE);
      }
    }
  }
}
