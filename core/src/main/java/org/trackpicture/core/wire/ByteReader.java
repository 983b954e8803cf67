package org.trackpicture.core.wire;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Truncated input throws {@link MalformedDataException}. */
public final class ByteReader {
  private final byte[] bytes;
  private final int endOffset;
  private int offset;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  ByteReader(byte[] bytes, int offset, int endOffset) {
    this.bytes = bytes;
    this.offset = offset;
    this.endOffset = endOffset;
  }

  public boolean hasRemaining() {
    return offset < endOffset;
  }

  public int readByte() {
    if (offset >= endOffset) {
      throw new MalformedDataException("read past the end of " + endOffset + " bytes");
    }
    return bytes[offset++] & 0xFF;
  }

  /** Returns the next byte without consuming it. */
  public int peekByte() {
    int value = readByte();
    offset--;
    return value;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public <T extends Enum<T>> T readEnum(T[] values) {
    return values[checkLimit("enum ordinal", readByte(), values.length - 1)];
  }

  public long readUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint before offset " + offset + " exceeds 64 bits");
  }

  public int readUnsignedInt() {
    return checkLimit("unsigned int", readUnsigned(), Integer.MAX_VALUE);
  }

  public long readSigned() {
    long value = readUnsigned();
    return (value >>> 1) ^ -(value & 1);
  }

  public byte[] readBytes() {
    int byteCount = readLength();
    offset += byteCount;
    return Arrays.copyOfRange(bytes, offset - byteCount, offset);
  }

  /** Like {@link #readBytes}, without a copy. */
  ByteReader readSlice() {
    int byteCount = readLength();
    offset += byteCount;
    return new ByteReader(bytes, offset - byteCount, offset);
  }

  public byte[] readRemainingBytes() {
    byte[] remaining = Arrays.copyOfRange(bytes, offset, endOffset);
    offset = endOffset;
    return remaining;
  }

  public String readString() {
    int byteCount = readLength();
    offset += byteCount;
    return new String(bytes, offset - byteCount, byteCount, StandardCharsets.UTF_8);
  }

  /** Reads a list whose elements each take at least one byte. */
  public <T> List<T> readList(Function<ByteReader, T> elementReader) {
    int elementCount = readLength();
    List<T> values = new ArrayList<>(elementCount);
    for (int index = 0; index < elementCount; index++) {
      values.add(elementReader.apply(this));
    }
    return values;
  }

  public <T> @Nullable T readNullable(Function<ByteReader, T> valueReader) {
    return readBoolean() ? valueReader.apply(this) : null;
  }

  private int readLength() {
    return checkLimit("length", readUnsigned(), endOffset - offset);
  }
}
