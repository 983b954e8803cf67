package org.trackpicture.core.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A growable buffer for the variable-length encoding that messages and stored records share. */
public final class ByteWriter {
  private byte[] bytes = new byte[64];
  private int length;

  /** Returns the bytes that {@code encoder} writes. */
  public static byte[] encode(Consumer<ByteWriter> encoder) {
    ByteWriter writer = new ByteWriter();
    encoder.accept(writer);
    return writer.toByteArray();
  }

  public ByteWriter writeByte(int value) {
    reserveBytes(1);
    bytes[length++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  /** Writes {@code value} as unsigned LEB128: 1 byte below 128, 10 bytes if negative. */
  public ByteWriter writeUnsigned(long value) {
    reserveBytes(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      bytes[length++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[length++] = (byte) remaining;
    return this;
  }

  /** Writes {@code value} in zigzag form, which is short for small magnitudes of either sign. */
  public ByteWriter writeSigned(long value) {
    return writeUnsigned((value << 1) ^ (value >> 63));
  }

  /** Writes {@code value} with a length prefix. */
  public ByteWriter writeBytes(byte[] value) {
    return writeUnsigned(value.length).writeRemainingBytes(value);
  }

  /** Writes {@code value} without a length prefix, so nothing can follow it. */
  public ByteWriter writeRemainingBytes(byte[] value) {
    reserveBytes(value.length);
    System.arraycopy(value, 0, bytes, length, value.length);
    length += value.length;
    return this;
  }

  public ByteWriter writeString(String value) {
    int startLength = length;
    writeUnsigned(value.length()).reserveBytes(value.length());
    // A text in ASCII needs no temporary array.
    for (int index = 0; index < value.length(); index++) {
      if (value.charAt(index) >= 0x80) {
        length = startLength;
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
      }
      bytes[length++] = (byte) value.charAt(index);
    }
    return this;
  }

  public <T> ByteWriter writeList(Collection<T> values, BiConsumer<T, ByteWriter> elementWriter) {
    writeUnsigned(values.size());
    for (T value : values) {
      elementWriter.accept(value, this);
    }
    return this;
  }

  public int getLength() {
    return length;
  }

  /** Empties the buffer, and keeps its capacity. */
  public void clear() {
    length = 0;
  }

  void truncateBytes(int newLength) {
    length = newLength;
  }

  void setByte(int offset, int value) {
    bytes[offset] = (byte) value;
  }

  boolean hasOnlyZeroAt(int offset) {
    return length == offset + 1 && bytes[offset] == 0;
  }

  /** Gives the bytes from {@code offset} the prefix of {@link #writeBytes}. */
  void insertLength(int offset) {
    int byteCount = length - offset;
    int endOffset = writeUnsigned(byteCount).length;
    System.arraycopy(bytes, offset, bytes, endOffset - byteCount, byteCount);
    length = offset;
    writeUnsigned(byteCount).length = endOffset;
  }

  /** Returns a reader from {@code offset}, which is valid until the next change. */
  public ByteReader createReader(int offset) {
    return new ByteReader(bytes, offset, length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, length + byteCount));
    }
  }
}
