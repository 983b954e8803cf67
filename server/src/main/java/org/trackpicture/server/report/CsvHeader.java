package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The separator and the columns of a CSV file. */
final class CsvHeader {
  private static final CsvFactory FACTORY =
      CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();
  private static final String SEPARATORS = ",;\t|";

  /** Some of the Danish Maritime Authority's older files have no header. */
  private static final Pattern DANISH_ROW =
      Pattern.compile(
          "\\d\\d/\\d\\d/\\d{4} \\d\\d:\\d\\d:\\d\\d;(?:Class [AB]|Base Station|AtoN|SAR Airborne);\\d+(?:;[^;]*){19}");

  private static final String DANISH_HEADER =
      "Timestamp;Type of mobile;MMSI;Latitude;Longitude;Navigational status;ROT;SOG;COG;Heading;IMO;Callsign;Name;Ship type;Cargo type;Width;Length;Type of position fixing device;Draught;Destination;ETA;Data source type";

  private final CsvSchema schema;
  private final List<String> names;
  private final ColumnMapping mapping;
  private final RecordLayout layout;

  private CsvHeader(String line, char separator, ColumnMapping mapping) {
    this.mapping = mapping;
    schema = CsvSchema.emptySchema().withColumnSeparator(separator);
    names = splitLine(line);
    layout = RecordLayout.resolveNames(names, RecordLayout.NameKind.COLUMN, mapping);
  }

  /** Returns whether {@code line} is a row of data whose form implies the file's columns. */
  static boolean impliesHeader(String line) {
    return DANISH_ROW.matcher(line).matches();
  }

  /** Reads {@code line} with the separator that yields the most report fields. */
  static CsvHeader parseLine(String line, ColumnMapping mapping) {
    String text = impliesHeader(line) ? DANISH_HEADER : line;
    CsvHeader best = new CsvHeader(text, SEPARATORS.charAt(0), mapping);
    for (int index = 1; index < SEPARATORS.length(); index++) {
      if (text.indexOf(SEPARATORS.charAt(index)) >= 0) {
        best = best.selectBetter(new CsvHeader(text, SEPARATORS.charAt(index), mapping));
      }
    }
    return best;
  }

  /** Returns the header with more report fields, else the one with more columns, else this one. */
  CsvHeader selectBetter(CsvHeader other) {
    int difference = other.layout.getSources().size() - layout.getSources().size();
    return difference > 0 || (difference == 0 && other.names.size() > names.size()) ? other : this;
  }

  boolean isComplete() {
    return layout.getMissingFields().isEmpty();
  }

  /** Names the required columns that are missing, and the columns that could hold them. */
  String describeMissingColumns() {
    List<String> missing =
        layout.getMissingFields().stream().map(field -> field.publicName).toList();
    IgnoredNames ignored = new IgnoredNames();
    layout.getIgnoredNames().forEach(ignored::addName);
    return String.join(", ", missing)
        + (ignored.getNames().isEmpty() || names.size() == 1
            ? ""
            : "; to read one of %s, %s"
                .formatted(
                    quoteNames(ignored.getNames()),
                    ColumnMapping.describeOption("COLUMN", missing.get(0))));
  }

  /** Rejects two columns for one field, a column without a unit, and a mapping of no column. */
  void checkColumns() throws MalformedInputException {
    String duplicate = layout.getDuplicateError();
    if (duplicate != null) {
      throw new MalformedInputException(
          duplicate + "; " + ColumnMapping.describeOption("COLUMN", "ignore"));
    }
    List<String> absentNames = mapping.findAbsentNames(names);
    if (!absentNames.isEmpty()) {
      throw new MalformedInputException(
          "columns (--columns) maps " + quoteNames(absentNames) + ", which the CSV header lacks");
    }
    for (RecordLayout.Source source : layout.getSources()) {
      if (source.column().lacksUnit()) {
        throw new MalformedInputException(layout.describeMissingUnit(source));
      }
    }
  }

  char getSeparator() {
    return schema.getColumnSeparator();
  }

  RecordLayout getLayout() {
    return layout;
  }

  List<String> getNames() {
    return names;
  }

  /** Returns no cell if the line is empty, or if its quotes do not fit the separator. */
  List<String> splitLine(String line) {
    List<String> cells = new ArrayList<>();
    try (JsonParser parser = FACTORY.createParser(line)) {
      parser.setSchema(schema);
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue()) {
          cells.add(parser.getText().replace('\u00A0', ' ').strip());
        }
      }
    } catch (IOException exception) {
      return List.of();
    }
    return cells;
  }

  private static String quoteNames(List<String> names) {
    return names.stream()
        .map(InvalidReportException::abbreviateValue)
        .collect(Collectors.joining("', '", "'", "'"));
  }
}
