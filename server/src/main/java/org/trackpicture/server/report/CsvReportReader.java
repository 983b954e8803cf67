package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV with one report per line. Title rows before the header, empty rows and repeated headers
 * are skipped. An empty cell is an omitted field. A bad line affects no other.
 */
public final class CsvReportReader implements ReportReader {
  private static final int MAX_HEADER_LINE_NUMBER = 50;
  private static final Set<String> UNKNOWN_NUMBERS =
      Set.of("na", "n/a", "#n/a", "nan", "null", "none", "-");

  private final LineReader lines;
  private final CharsetDecoder decoder;
  private final TimeParser timeParser;
  private final CsvNumberParser numberParser = new CsvNumberParser();
  private @Nullable CsvHeader header;

  public CsvReportReader(InputStream input, Charset charset, TimeParser timeParser) {
    this.lines = new LineReader(input);
    this.decoder = charset.newDecoder();
    this.timeParser = timeParser;
  }

  @Override
  public @Nullable ParsedReport readReport() throws IOException {
    if (header == null) {
      header = readHeader();
    }
    while (lines.readLine()) {
      ParsedReport report = lines.isTooLong() ? lines.describeTooLongLine() : parseLine(header);
      if (report != null) {
        return report;
      }
    }
    return null;
  }

  private CsvHeader readHeader() throws IOException {
    LineReader.checkCharset(decoder.charset());
    List<String> missingNames = CsvHeader.parseLine("").getMissingNames();
    while (lines.getLineNumber() < MAX_HEADER_LINE_NUMBER && lines.readLine()) {
      CsvHeader candidate;
      try {
        candidate = CsvHeader.parseLine(decodeLine());
      } catch (CharacterCodingException exception) {
        throw new MalformedInputException(
            "line " + lines.getLineNumber() + ": " + describeEncodingError());
      }
      if (candidate.getMissingNames().isEmpty()) {
        candidate.checkColumns();
        return candidate;
      }
      if (candidate.getMissingNames().size() < missingNames.size()) {
        missingNames = candidate.getMissingNames();
      }
    }
    if (lines.getLineNumber() == 0) {
      throw new MalformedInputException("the input is empty; expected a CSV header");
    }
    throw new MalformedInputException(
        "the first "
            + MAX_HEADER_LINE_NUMBER
            + " lines have no CSV header with the columns "
            + String.join(", ", missingNames));
  }

  private @Nullable ParsedReport parseLine(CsvHeader columns) throws IOException {
    ReportBuilder builder = new ReportBuilder();
    try {
      List<String> cells = columns.splitLine(decodeLine());
      if (cells.stream().allMatch(String::isEmpty) || cells.equals(columns.getNames())) {
        return null;
      }
      int columnCount = columns.getNames().size();
      if (cells.stream().skip(columnCount).anyMatch(cell -> !cell.isEmpty())) {
        builder.addError(
            "the row has "
                + cells.size()
                + " cells, but the header has "
                + columnCount
                + "; quote values that contain the separator");
      }
      columns
          .getColumnsByField()
          .forEach(
              (field, column) -> {
                if (column < cells.size() && !cells.get(column).isEmpty()) {
                  readCell(field, cells.get(column), builder);
                }
              });
    } catch (CharacterCodingException exception) {
      builder.addError(describeEncodingError());
    } catch (JsonProcessingException exception) {
      builder.addError("the row has an unbalanced quote, or a cell with a line break");
    }
    return builder.buildReport("line", lines.getLineNumber());
  }

  private void readCell(ReportField field, String cell, ReportBuilder builder) {
    try {
      if (field.isText()) {
        builder.setText(field, cell);
      } else if (field == ReportField.OBSERVED_AT && !CsvNumberParser.isNumber(cell)) {
        builder.setNumber(field, (double) timeParser.parseMillis(cell));
      } else if (!UNKNOWN_NUMBERS.contains(cell.toLowerCase(Locale.ROOT))) {
        builder.setNumber(field, numberParser.parseNumber(field, cell));
      }
    } catch (InvalidReportException exception) {
      builder.addError(exception.getMessage());
    }
  }

  private String decodeLine() throws CharacterCodingException {
    String line = decoder.decode(lines.getLine()).toString();
    return line.startsWith("\uFEFF") ? line.substring(1) : line;
  }

  private String describeEncodingError() {
    return "the text is not valid " + decoder.charset() + "; save the file as CSV UTF-8";
  }
}
