package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * A part of what a stream has learned. A {@link LogDecoder} and a {@link CodecSnapshot} continue
 * from another end's parts, so every variable that outlives a frame must belong to one, or to a
 * slot; see {@link StreamState}.
 */
interface LearnedState {
  void writeTo(ByteWriter writer);

  /** Replaces the initial state with one that {@link #writeTo} wrote. */
  void readFrom(ByteReader reader);

  /** Returns the part that consists of {@code values}, which all start as {@code initialValue}. */
  static LearnedState wrapArray(int[] values, int initialValue) {
    return new LearnedState() {
      @Override
      public void writeTo(ByteWriter writer) {
        int previousIndex = -1;
        for (int index = 0; index < values.length; index++) {
          if (values[index] != initialValue) {
            writer.writeUnsigned(index - previousIndex).writeSigned(values[index]);
            previousIndex = index;
          }
        }
        writer.writeUnsigned(0);
      }

      @Override
      public void readFrom(ByteReader reader) {
        int index = -1;
        for (int gap = reader.readUnsignedInt(); gap != 0; gap = reader.readUnsignedInt()) {
          index = checkLimit("model index", (long) index + gap, values.length - 1);
          values[index] = (int) reader.readSigned();
        }
      }
    };
  }
}
