package org.trackpicture.server.fanout;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A reusable, growable buffer that writes JSON values and binary numbers without allocating. */
public final class OutputBuffer {
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_NUMBER_LENGTH = 24;

  /** The four ASCII digits of each number below 10,000, with the first digit in the lowest byte. */
  private static final int[] DIGIT_GROUPS =
      IntStream.range(0, 10_000)
          .map(
              value ->
                  0x30303030
                      | (value / 1000)
                      | ((value / 100 % 10) << 8)
                      | ((value / 10 % 10) << 16)
                      | ((value % 10) << 24))
          .toArray();

  private byte[] bytes = new byte[1024];
  private int length;

  /** Returns the bytes of a constant, for {@link #putBytes}. */
  public static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  public OutputBuffer putByte(int value) {
    reserveBytes(1);
    bytes[length++] = (byte) value;
    return this;
  }

  /** Overwrites a byte that was written before. */
  public void setByte(int index, int value) {
    bytes[index] = (byte) value;
  }

  public OutputBuffer putBytes(byte[] source) {
    return putRange(source, 0, source.length);
  }

  OutputBuffer putRange(OutputBuffer source, int offset, int byteCount) {
    return putRange(source.bytes, offset, byteCount);
  }

  private OutputBuffer putRange(byte[] source, int offset, int byteCount) {
    reserveBytes(byteCount);
    System.arraycopy(source, offset, bytes, length, byteCount);
    length += byteCount;
    return this;
  }

  public OutputBuffer putLittleEndianInt(int value) {
    reserveBytes(Integer.BYTES);
    INT_VIEW.set(bytes, length, value);
    length += Integer.BYTES;
    return this;
  }

  public OutputBuffer putLittleEndianFloat(float value) {
    return putLittleEndianInt(Float.floatToRawIntBits(value));
  }

  public OutputBuffer putLittleEndianDouble(double value) {
    reserveBytes(Double.BYTES);
    LONG_VIEW.set(bytes, length, Double.doubleToRawLongBits(value));
    length += Double.BYTES;
    return this;
  }

  /** Writes {@code value}, which must not be {@code Long.MIN_VALUE}, in decimal digits. */
  public OutputBuffer putInteger(long value) {
    reserveBytes(MAX_NUMBER_LENGTH);
    if (value < 0) {
      bytes[length++] = '-';
    }
    putDigits(Math.abs(value));
    return this;
  }

  /** Writes {@code numerator / powerOfTen} exactly, without trailing zeros. */
  public OutputBuffer putDecimal(long numerator, int powerOfTen) {
    reserveBytes(2 * MAX_NUMBER_LENGTH);
    if (numerator < 0) {
      bytes[length++] = '-';
    }
    long whole = Math.abs(numerator) / powerOfTen;
    long fraction = Math.abs(numerator) - whole * powerOfTen;
    putDigits(whole);
    if (fraction != 0) {
      // Adding powerOfTen keeps the leading zeros; its digit 1 is then replaced by the point.
      int pointIndex = length;
      putDigits(powerOfTen + fraction);
      bytes[pointIndex] = '.';
      while (bytes[length - 1] == '0') {
        length--;
      }
    }
    return this;
  }

  /** Writes {@code text} in quotes, with JSON escapes. */
  public OutputBuffer putJsonString(String text) {
    reserveBytes(text.length() + 2);
    int position = length;
    bytes[position++] = '"';
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        char[] escaped = JsonStringEncoder.getInstance().quoteAsString(text);
        return putByte('"').putBytes(encodeText(new String(escaped))).putByte('"');
      }
      bytes[position++] = (byte) character;
    }
    bytes[position++] = '"';
    length = position;
    return this;
  }

  public int getLength() {
    return length;
  }

  public void truncateTo(int newLength) {
    length = Math.min(length, newLength);
  }

  public void clear() {
    length = 0;
  }

  public byte[] copyToArray() {
    return Arrays.copyOf(bytes, length);
  }

  /** Returns a direct copy of the content, which the caller must release. */
  public ByteBuf copyToByteBuf() {
    return ByteBufAllocator.DEFAULT.directBuffer(length).writeBytes(bytes, 0, length);
  }

  private void putDigits(long magnitude) {
    if (magnitude >= 10_000) {
      long upperDigits = magnitude / 10_000;
      putDigits(upperDigits);
      INT_VIEW.set(bytes, length, DIGIT_GROUPS[(int) (magnitude - upperDigits * 10_000)]);
      length += 4;
    } else {
      int leadingZeroCount = magnitude >= 1000 ? 0 : magnitude >= 100 ? 1 : magnitude >= 10 ? 2 : 3;
      INT_VIEW.set(bytes, length, DIGIT_GROUPS[(int) magnitude] >>> (8 * leadingZeroCount));
      length += 4 - leadingZeroCount;
    }
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, length + byteCount));
    }
  }
}
