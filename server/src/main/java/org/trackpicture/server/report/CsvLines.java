package org.trackpicture.server.report;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The decoded lines of a CSV input, with a bounded lookahead for cells that span lines. */
final class CsvLines {
  private static final int MAX_LINES_PER_ROW = 16;

  /** If the line cannot be decoded, {@code error} gives the cause and {@code text} is empty. */
  record Line(long number, String text, @Nullable String error, boolean hasTerminator) {}

  private final LineReader lines;
  private final CharsetDecoder decoder;
  private final Deque<Line> lookahead = new ArrayDeque<>();

  CsvLines(InputStream input, Charset charset) {
    lines = new LineReader(input);
    decoder = charset.newDecoder();
  }

  /** Returns null at the end of the input. */
  @Nullable Line readLine() throws IOException {
    if (!lookahead.isEmpty() || !lines.readLine()) {
      return lookahead.poll();
    }
    long number = lines.getLineNumber();
    if (lines.isTooLong()) {
      return new Line(number, "", LineReader.TOO_LONG_MESSAGE, lines.hasTerminator());
    }
    try {
      String text = decoder.decode(lines.getLine()).toString();
      return new Line(
          number,
          text.startsWith("\uFEFF") ? text.substring(1) : text,
          null,
          lines.hasTerminator());
    } catch (CharacterCodingException exception) {
      return new Line(
          number,
          "",
          "the text is not valid "
              + decoder.charset()
              + "; save the file as CSV UTF-8, or state its charset (--charset)",
          lines.hasTerminator());
    }
  }

  /**
   * Appends the following lines to {@code start}, which ends inside quotes, until the quotes close.
   * Returns null, and consumes no line, if the result does not satisfy {@code isRow}.
   */
  @Nullable String completeRow(String start, Predicate<String> isRow) throws IOException {
    List<Line> continuations = new ArrayList<>();
    StringBuilder row = new StringBuilder(start);
    boolean isClosed = false;
    while (!isClosed
        && continuations.size() < MAX_LINES_PER_ROW - 1
        && row.length() < LineReader.MAX_LINE_BYTES) {
      Line line = readLine();
      if (line == null) {
        break;
      }
      continuations.add(line);
      row.append('\n').append(line.text());
      isClosed = line.text().chars().filter(character -> character == '"').count() % 2 == 1;
    }
    if (isClosed
        && continuations.stream().allMatch(line -> line.error() == null)
        && isRow.test(row.toString())) {
      return row.toString();
    }
    for (int index = continuations.size() - 1; index >= 0; index--) {
      lookahead.push(continuations.get(index));
    }
    return null;
  }
}
