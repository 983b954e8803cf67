package org.trackpicture.server.report;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Splits bytes at LF, CR LF or CR, with bounded memory. It does not decode text, so an encoding
 * error affects only its own line.
 */
public final class LineReader {
  public static final int MAX_LINE_BYTES = 16 * 1024;
  public static final String TOO_LONG_MESSAGE =
      "the line is longer than the limit of " + MAX_LINE_BYTES + " bytes";

  /** Most requests are smaller than the longest line. */
  private static final int INITIAL_BUFFER_BYTES = 2048;

  private final InputStream input;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private ByteBuffer words = ByteBuffer.wrap(buffer);
  private int lineStart;
  private int lineEnd;
  private int position;
  private int limit;
  private long lineNumber;
  private boolean tooLong;
  private boolean afterCarriageReturn;

  public LineReader(InputStream input) {
    this.input = input;
  }

  /** Rejects a charset such as UTF-16, in which lines and delimiters cannot be found by bytes. */
  public static void checkCharset(Charset charset) throws MalformedInputException {
    String sample = "<A,1>\r\n";
    if (!new String(sample.getBytes(StandardCharsets.US_ASCII), charset).equals(sample)) {
      throw new MalformedInputException(
          "charset " + charset + " does not extend ASCII; save the file as UTF-8");
    }
  }

  /** Advances to the next line, which can be empty. Returns false at the end of the input. */
  public boolean readLine() throws IOException {
    lineStart = position;
    tooLong = false;
    if (afterCarriageReturn && (position < limit || fillBuffer()) && buffer[position] == '\n') {
      lineStart = ++position;
    }
    afterCarriageReturn = false;
    while (position < limit || fillBuffer()) {
      int index = position;
      while (index + Long.BYTES <= limit && !canHoldTerminator(words.getLong(index))) {
        index += Long.BYTES;
      }
      while (index < limit && buffer[index] != '\n' && buffer[index] != '\r') {
        index++;
      }
      position = index;
      if (index < limit) {
        afterCarriageReturn = buffer[index] == '\r';
        lineEnd = position++;
        lineNumber++;
        return true;
      }
    }
    lineEnd = position;
    boolean hasLine = lineEnd > lineStart || tooLong;
    lineNumber += hasLine ? 1 : 0;
    return hasLine;
  }

  /** Returns whether the line exceeds {@link #MAX_LINE_BYTES}. Its content is then not usable. */
  public boolean isTooLong() {
    return tooLong;
  }

  /** Returns false for a last line that the end of the input can have cut short. */
  boolean hasTerminator() {
    return position > lineEnd;
  }

  /** Returns the line without its terminator. The view is valid until the next read. */
  public ByteBuffer getLine() {
    return ByteBuffer.wrap(buffer, lineStart, lineEnd - lineStart);
  }

  public long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether a byte of {@code word} is below 0x0E, as LF and CR are. */
  private static boolean canHoldTerminator(long word) {
    return ((word - 0x0E0E0E0E0E0E0E0EL) & ~word & 0x8080808080808080L) != 0;
  }

  private boolean fillBuffer() throws IOException {
    int keptCount = limit - lineStart;
    if (keptCount > MAX_LINE_BYTES) {
      tooLong = true;
      keptCount = 0;
    } else if (keptCount == buffer.length) {
      buffer = Arrays.copyOf(buffer, MAX_LINE_BYTES + 1);
      words = ByteBuffer.wrap(buffer);
    }
    System.arraycopy(buffer, lineStart, buffer, 0, keptCount);
    lineStart = 0;
    position = keptCount;
    int readCount = input.read(buffer, keptCount, buffer.length - keptCount);
    limit = keptCount + Math.max(readCount, 0);
    return readCount > 0;
  }
}
