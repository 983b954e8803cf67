package org.trackpicture.server.report;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV with one report per row. Title rows before the header and empty rows are skipped, and a
 * further header applies to the rows below it. An empty cell is an omitted field. A bad line
 * affects no other.
 */
public final class CsvReportReader implements ReportReader {
  /** A row has at least a time and two coordinates. */
  private static final int MIN_NUMERIC_CELL_COUNT = 3;

  private static final int MAX_HEADER_LINE_NUMBER = 50;

  /** Finds a cell that begins with a number, which shows quickly that a line is no header. */
  private static final Pattern NUMERIC_CELL = Pattern.compile("[,;\\t|][ \"]*-?\\d+[.,:;/\\t|-]");

  private final CsvLines lines;
  private final Charset charset;
  private final InputContext context;
  private @Nullable Table table;
  private boolean hasFoundHeader;
  private List<String> lastCells = List.of();

  /** The refusal of the rows below a further header that is incomplete. */
  private @Nullable String headerError;

  /** A header, and the builder of the rows below it. */
  private record Table(CsvHeader header, ReportBuilder builder) {}

  public CsvReportReader(InputStream input, Charset charset, TimeParser timeParser) {
    this(input, charset, timeParser, ColumnMapping.NONE);
  }

  public CsvReportReader(
      InputStream input, Charset charset, TimeParser timeParser, ColumnMapping mapping) {
    this(input, charset, timeParser, mapping, OptionalValues.REFUSING);
  }

  public CsvReportReader(
      InputStream input,
      Charset charset,
      TimeParser timeParser,
      ColumnMapping mapping,
      OptionalValues optionalValues) {
    lines = new CsvLines(input, charset);
    this.charset = charset;
    context = new InputContext(timeParser, mapping, optionalValues);
  }

  @Override
  public @Nullable ParsedReport readReport() throws IOException {
    CsvLines.Line line = table == null ? readHeader() : lines.readLine();
    for (; line != null; line = lines.readLine()) {
      ParsedReport report = parseRow(line, Objects.requireNonNull(table));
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
  public boolean hasSignalState() {
    return table != null && table.builder().hasSignalState();
  }

  @Override
  public long getPositionAgeMillis() {
    return table == null ? 0 : table.builder().getPositionAgeMillis();
  }

  @Override
  public ExportedValues getExportedValues() {
    List<String> names = table == null ? List.of() : table.header().getNames();
    Map<String, String> textsByName = new HashMap<>();
    for (int index = 0; index < Math.min(names.size(), lastCells.size()); index++) {
      String name = names.get(index).toLowerCase(Locale.ROOT);
      if (ExportedValues.NAMES.contains(name) && !lastCells.get(index).isEmpty()) {
        textsByName.put(name, removeFormulaGuard(lastCells.get(index)));
      }
    }
    return new ExportedValues(textsByName);
  }

  /** Returns whether {@code line} names every required column. */
  public static boolean isHeader(String line, ColumnMapping mapping) {
    return CsvHeader.parseLine(line, mapping).isComplete();
  }

  /** Returns whether a line had the form of a header, which shows that the input is CSV. */
  public boolean hasFoundHeader() {
    return hasFoundHeader;
  }

  /** Sets {@link #table}, and returns the first line of data. */
  private CsvLines.@Nullable Line readHeader() throws IOException {
    LineReader.checkCharset(charset);
    CsvHeader best = CsvHeader.parseLine("", context.mapping());
    CsvLines.Line line = lines.readLine();
    if (line == null) {
      throw new MalformedInputException("the input is empty; expected a CSV header");
    }
    for (; line != null && line.number() <= MAX_HEADER_LINE_NUMBER; line = lines.readLine()) {
      if (line.error() != null) {
        throw new MalformedInputException("line " + line.number() + ": " + line.error());
      }
      CsvHeader candidate = CsvHeader.parseLine(line.text(), context.mapping());
      hasFoundHeader |= !candidate.getLayout().getSources().isEmpty();
      if (candidate.isComplete()) {
        startTable(candidate);
        return CsvHeader.impliesHeader(line.text()) ? line : lines.readLine();
      }
      best = best.selectBetter(candidate);
    }
    throw new MalformedInputException(
        "the first "
            + MAX_HEADER_LINE_NUMBER
            + " lines have no CSV header with the columns "
            + best.describeMissingColumns());
  }

  private void startTable(CsvHeader header) throws MalformedInputException {
    header.checkColumns();
    headerError = null;
    context.numberParser().setColumnSeparator(header.getSeparator());
    table = new Table(header, new ReportBuilder(header.getLayout(), context));
  }

  private @Nullable ParsedReport parseRow(CsvLines.Line line, Table current) throws IOException {
    CsvHeader header = current.header();
    ReportBuilder builder = current.builder();
    List<String> cells = header.splitLine(line.text());
    String error = line.error();
    if (cells.isEmpty() && line.text().contains("\"")) {
      String row =
          lines.completeRow(
              line.text(),
              text ->
                  header.splitLine(text).size() == header.getNames().size()
                      && !joinsRows(header, text));
      if (row == null) {
        error = "the row has an unbalanced quote";
      } else {
        cells = header.splitLine(row);
      }
    }
    if (error != null) {
      builder.addError(error);
    } else if (cells.stream().allMatch(String::isEmpty)) {
      return null;
    } else if (cells.equals(header.getNames())) {
      headerError = null;
      return null;
    }
    lastCells = cells;
    builder.addError(headerError);
    builder.addError(header.describeUnreadMinutes(cells));
    readCells(cells, header.getNames(), builder);
    if (!line.hasTerminator() && canEndInsideValue(cells, header)) {
      builder.addError(
          "the input ends after %d of the header's %d cells, possibly inside a value; if the row is whole, end it with a line break"
              .formatted(cells.size(), header.getNames().size()));
    }
    builder.addError(Hemispheres.describeUnreadColumns(cells, header));
    ParsedReport report = builder.buildReport("line", line.number());
    if (report instanceof ParsedReport.Invalid && !NUMERIC_CELL.matcher(line.text()).find()) {
      CsvHeader nextHeader = CsvHeader.parseLine(line.text(), context.mapping());
      if (nextHeader.isComplete()) {
        startTable(nextHeader);
        return null;
      }
      if (nextHeader.getLayout().getSources().size() > 1 && nextHeader.movesCoordinates(header)) {
        headerError =
            "the header in line %d lacks the columns %s"
                .formatted(line.number(), nextHeader.describeMissingColumns());
      }
    } else if (cells.size() > header.getNames().size()) {
      checkJoinedHeader(line, cells, header);
    }
    return report;
  }

  /** After a file without a final line break, the next file's header continues the last row. */
  private void checkJoinedHeader(CsvLines.Line line, List<String> cells, CsvHeader header) {
    String separator = String.valueOf(header.getSeparator());
    CsvHeader nextHeader =
        CsvHeader.parseLine(
            String.join(separator, cells.subList(header.getNames().size() - 1, cells.size())),
            context.mapping());
    if (nextHeader.getLayout().getSources().size() > 1 && nextHeader.movesCoordinates(header)) {
      headerError =
          "line %d ends with a header; insert a line break before it".formatted(line.number());
    }
  }

  /** A row that a person typed often omits the cells after its label, which is accepted. */
  private static boolean canEndInsideValue(List<String> cells, CsvHeader header) {
    return cells.size() < header.getNames().size()
        && header.getLayout().getSources().stream()
            .anyMatch(
                source ->
                    source.index() == cells.size() - 1
                        && source.column().field() != ReportField.LABEL
                        && !cells.get(source.index()).isEmpty());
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
      if (names.get(index).isEmpty() && !builder.getLayout().readsColumn(index)) {
        context.ignoredNames().addName(CsvHeader.getNumberedName(index));
      }
    }
    for (RecordLayout.Source source : builder.getLayout().getSources()) {
      if (source.index() < cells.size() && !cells.get(source.index()).isEmpty()) {
        builder
            .getValues()
            .setText(source.column().field(), removeFormulaGuard(cells.get(source.index())));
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

  /** An export puts an apostrophe before a text that a spreadsheet would run as a formula. */
  private static String removeFormulaGuard(String cell) {
    return cell.length() > 1 && cell.charAt(0) == '\'' && "=+-@'".indexOf(cell.charAt(1)) >= 0
        ? cell.substring(1)
        : cell;
  }

  /** Returns whether two lone quotes, such as ditto marks, join whole rows in {@code text}. */
  private static boolean joinsRows(CsvHeader header, String text) {
    return text.replace("\"", "")
            .lines()
            .map(header::splitLine)
            .filter(cells -> cells.size() >= header.getNames().size())
            .filter(
                cells ->
                    cells.stream().filter(CsvReportReader::hasDigit).count()
                        >= MIN_NUMERIC_CELL_COUNT)
            .count()
        > 1;
  }

  private static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
  }
}
