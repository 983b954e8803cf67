package org.trackpicture.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The records of validated frames. It holds only one frame in memory, so that a start needs no more
 * than the running post. It is valid until the next checkpoint deletes the files.
 */
final class StoredRecords extends AbstractList<byte[]> {
  private final NavigableMap<Integer, FrameFormat.FrameLocation> framesByFirstIndex =
      new TreeMap<>();
  private int recordCount;
  private int loadedFirstIndex;
  private List<ByteBuffer> loadedRecords = List.of();

  StoredRecords(List<FrameFormat.FrameLocation> frames) {
    for (FrameFormat.FrameLocation frame : frames) {
      framesByFirstIndex.put(recordCount, frame);
      recordCount += frame.recordCount();
    }
  }

  @Override
  public int size() {
    return recordCount;
  }

  @Override
  public byte[] get(int index) {
    Objects.checkIndex(index, recordCount);
    if (index < loadedFirstIndex || index >= loadedFirstIndex + loadedRecords.size()) {
      var entry = Objects.requireNonNull(framesByFirstIndex.floorEntry(index));
      try {
        loadedRecords = FrameFormat.readRecords(entry.getValue());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      loadedFirstIndex = entry.getKey();
    }
    return copyBytes(loadedRecords.get(index - loadedFirstIndex));
  }

  static byte[] copyBytes(ByteBuffer buffer) {
    byte[] record = new byte[buffer.limit()];
    buffer.get(0, record);
    return record;
  }
}
