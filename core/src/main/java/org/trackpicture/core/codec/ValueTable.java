package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** Recent values, which cost only their index. The clock algorithm chooses the one to replace. */
final class ValueTable<T> implements LearnedState {
  private final int capacity;
  private final BiConsumer<T, ByteWriter> valueWriter;
  private final Function<ByteReader, T> valueReader;
  private final List<T> values = new ArrayList<>();
  private final Map<T, Integer> indexByValue = new HashMap<>();
  private BitSet usedIndexes = new BitSet();
  private int nextIndex;

  ValueTable(
      StreamState stream,
      int capacity,
      BiConsumer<T, ByteWriter> valueWriter,
      Function<ByteReader, T> valueReader) {
    this.capacity = capacity;
    this.valueWriter = valueWriter;
    this.valueReader = valueReader;
    stream.learnedStates.add(this);
  }

  /** Returns the index of {@code value}, or -1. */
  int findIndex(T value) {
    return indexByValue.getOrDefault(value, -1);
  }

  /** Both ends must make the same calls, because a use protects a value from replacement. */
  T useValue(int index) {
    usedIndexes.set(checkLimit("table index", index, values.size() - 1));
    return values.get(index);
  }

  int findOrAddIndex(T value) {
    return indexByValue.containsKey(value) ? findIndex(value) : addValue(value);
  }

  private int addValue(T value) {
    int index = values.size();
    if (index < capacity) {
      values.add(value);
    } else {
      for (index = nextIndex; usedIndexes.get(index); index = (index + 1) % capacity) {
        usedIndexes.clear(index);
      }
      indexByValue.remove(values.set(index, value));
      nextIndex = (index + 1) % capacity;
    }
    indexByValue.put(value, index);
    return index;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeList(values, valueWriter)
        .writeUnsigned(nextIndex)
        .writeBytes(usedIndexes.toByteArray());
  }

  @Override
  public void readFrom(ByteReader reader) {
    reader.readList(valueReader).forEach(this::addValue);
    nextIndex = reader.readUnsignedInt() % capacity;
    usedIndexes = BitSet.valueOf(reader.readBytes());
  }
}
