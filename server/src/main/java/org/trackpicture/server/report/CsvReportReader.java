package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV with one report per line. Title rows before the header and empty rows are skipped, and
 * a further header applies to the rows below it. An empty cell is an omitted field. A bad line
 * affects no other.
 */
public final class CsvReportReader implements ReportReader {
  private static final int MAX_HEADER_LINE_NUMBER = 50;

  /** Finds a cell that begins with a number, which shows quickly that a line is no header. */
  private static final Pattern NUMERIC_CELL = Pattern.compile("[,;\\t|][ \"]*-?\\d+[.,:;/\\t|-]");

  private final LineReader lines;
  private final CharsetDecoder decoder;
  private final InputContext context;
  private @Nullable Table table;
  private boolean hasFoundHeader;

  /** A header, and the builder of the rows below it. */
  private record Table(CsvHeader header, ReportBuilder builder) {}

  public CsvReportReader(InputStream input, Charset charset, TimeParser timeParser) {
    this(input, charset, timeParser, ColumnMapping.NONE);
  }

  public CsvReportReader(
      InputStream input, Charset charset, TimeParser timeParser, ColumnMapping mapping) {
    lines = new LineReader(input);
    decoder = charset.newDecoder();
    context = new InputContext(timeParser, mapping);
  }

  @Override
  public @Nullable ParsedReport readReport() throws IOException {
    if (table == null) {
      table = createTable(readHeader());
      if (CsvHeader.impliesHeader(decodeLine())) {
        return parseLine(table);
      }
    }
    while (lines.readLine()) {
      ParsedReport report = lines.isTooLong() ? lines.describeTooLongLine() : parseLine(table);
      if (report != null) {
        return report;
      }
    }
    return null;
  }

  @Override
  public List<String> getIgnoredNames() {
    return context.ignoredNames().getNames();
  }

  @Override
  public long getPositionAgeMillis() {
    return table == null ? 0 : table.builder().getPositionAgeMillis();
  }

  /** Returns whether a line had the form of a header, which shows that the input is CSV. */
  public boolean hasFoundHeader() {
    return hasFoundHeader;
  }

  private CsvHeader readHeader() throws IOException {
    LineReader.checkCharset(decoder.charset());
    CsvHeader best = CsvHeader.parseLine("", context.mapping());
    while (lines.getLineNumber() < MAX_HEADER_LINE_NUMBER && lines.readLine()) {
      CsvHeader candidate;
      try {
        candidate = CsvHeader.parseLine(decodeLine(), context.mapping());
      } catch (CharacterCodingException exception) {
        throw new MalformedInputException(
            "line " + lines.getLineNumber() + ": " + describeEncodingError());
      }
      hasFoundHeader |= !candidate.getLayout().getSources().isEmpty();
      if (candidate.isComplete()) {
        return candidate;
      }
      best = best.selectBetter(candidate);
    }
    if (lines.getLineNumber() == 0) {
      throw new MalformedInputException("the input is empty; expected a CSV header");
    }
    throw new MalformedInputException(
        "the first "
            + MAX_HEADER_LINE_NUMBER
            + " lines have no CSV header with the columns "
            + best.describeMissingColumns());
  }

  private Table createTable(CsvHeader header) throws MalformedInputException {
    header.checkColumns();
    return new Table(header, new ReportBuilder(header.getLayout(), context));
  }

  private @Nullable ParsedReport parseLine(Table current) throws IOException {
    ReportBuilder builder = current.builder();
    String line = "";
    try {
      line = decodeLine();
      List<String> cells = current.header().splitLine(line);
      if (cells.stream().allMatch(String::isEmpty) || cells.equals(current.header().getNames())) {
        return null;
      }
      readCells(cells, current.header().getNames(), builder);
    } catch (CharacterCodingException exception) {
      builder.addError(describeEncodingError());
    } catch (JsonProcessingException exception) {
      builder.addError("the row has an unbalanced quote, or a cell with a line break");
    }
    ParsedReport report = builder.buildReport("line", lines.getLineNumber());
    if (report instanceof ParsedReport.Invalid && !NUMERIC_CELL.matcher(line).find()) {
      CsvHeader header = CsvHeader.parseLine(line, context.mapping());
      if (header.isComplete()) {
        table = createTable(header);
        return null;
      }
    }
    return report;
  }

  private void readCells(List<String> cells, List<String> names, ReportBuilder builder) {
    for (int index = 0; index < cells.size(); index++) {
      if (cells.get(index).isEmpty()) {
        continue;
      }
      if (index >= names.size()) {
        builder.addError(
            "the row has %d cells, but the header has %d; quote values that contain the separator"
                .formatted(cells.size(), names.size()));
        break;
      }
      if (names.get(index).isEmpty()) {
        context.ignoredNames().addName("column " + (index + 1));
      }
    }
    for (RecordLayout.Source source : builder.getLayout().getSources()) {
      if (source.index() < cells.size() && !cells.get(source.index()).isEmpty()) {
        builder.getValues().setText(source.column().field(), cells.get(source.index()));
      }
    }
    if (cells.size() < names.size()
        && !builder.getValues().hasValue(ReportField.LAT)
        && builder.getLayout().hasField(ReportField.LAT)) {
      builder.addError(
          "the row has %d of the header's %d cells, and no lat"
              .formatted(cells.size(), names.size()));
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
