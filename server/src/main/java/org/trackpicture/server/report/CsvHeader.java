package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  private static final Pattern COORDINATE_PART_NAME =
      Pattern.compile("(lat|latitude|lon|long|longitude|lng)(m|(min|minute|sec|second)s?)");
  private static final Pattern WHOLE_DEGREES = Pattern.compile("\\D*\\d+([.,]0+)?\\D*");

  private static final Pattern MINUTES = Pattern.compile("[0-5]?\\d([.,]\\d+)?'?");
  private static final Pattern ZERO = Pattern.compile("[0.,']+");

  private final CsvSchema schema;
  private final List<String> names;

  /** The names, with "column N" for a column that is mapped by its number. */
  private final List<String> mappingNames;

  private final ColumnMapping mapping;
  private final RecordLayout layout;

  /** The unread columns whose names can mean the minutes or seconds of a coordinate. */
  private final List<String> coordinatePartNames;

  /** The indexes of the unread columns that directly follow a coordinate, in ascending order. */
  private final List<Integer> followingIndexes;

  private CsvHeader(String line, char separator, ColumnMapping mapping) {
    this.mapping = mapping;
    schema = CsvSchema.emptySchema().withColumnSeparator(separator);
    names = splitLine(line);
    mappingNames =
        IntStream.range(0, names.size())
            .mapToObj(
                index ->
                    mapping.containsName(getNumberedName(index))
                        ? getNumberedName(index)
                        : names.get(index))
            .toList();
    layout = RecordLayout.resolveNames(mappingNames, RecordLayout.NameKind.COLUMN, mapping);
    coordinatePartNames =
        layout.getIgnoredNames().stream()
            .filter(name -> !mapping.containsName(name))
            .filter(name -> COORDINATE_PART_NAME.matcher(ColumnNames.normalizeName(name)).matches())
            .toList();
    followingIndexes =
        layout.getSources().stream()
            .filter(source -> source.column().field().isCoordinate())
            .map(source -> source.index() + 1)
            .filter(index -> index < names.size() && !isMapped(index))
            .filter(index -> !layout.readsColumn(index))
            .sorted()
            .toList();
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
    String ambiguity = layout.getAmbiguityError();
    if (ambiguity != null) {
      throw new MalformedInputException(ambiguity);
    }
    List<String> absentNames = mapping.findAbsentNames(mappingNames);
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

  /** Returns an error if {@code cells} have whole degrees, and minutes in an unread column. */
  @Nullable String describeUnreadMinutes(List<String> cells) {
    if ((coordinatePartNames.isEmpty() && followingIndexes.size() < 2)
        || !getCoordinateIndexes().values().stream()
            .allMatch(
                index ->
                    index < cells.size() && WHOLE_DEGREES.matcher(cells.get(index)).matches())) {
      return null;
    }
    if (coordinatePartNames.isEmpty()) {
      List<String> parts =
          followingIndexes.stream()
              .map(index -> index < cells.size() ? cells.get(index) : "")
              .toList();
      return parts.stream().allMatch(MINUTES.asMatchPredicate())
              && !parts.stream().allMatch(ZERO.asMatchPredicate())
          ? "columns %d and %d can hold the coordinates' minutes; write each coordinate in one column, or "
                  .formatted(followingIndexes.get(0) + 1, followingIndexes.get(1) + 1)
              + ColumnMapping.describeOption(getNumberedName(followingIndexes.get(0)), "ignore")
          : null;
    }
    return "the column "
        + quoteNames(coordinatePartNames.subList(0, 1))
        + " holds a part of a coordinate; write each coordinate in one column, or "
        + ColumnMapping.describeOption(coordinatePartNames.get(0), "ignore");
  }

  /** Returns whether this header has a coordinate in another column than {@code previous} has. */
  boolean movesCoordinates(CsvHeader previous) {
    return !previous
        .getCoordinateIndexes()
        .entrySet()
        .containsAll(getCoordinateIndexes().entrySet());
  }

  private Map<ReportField, Integer> getCoordinateIndexes() {
    return layout.getSources().stream()
        .filter(source -> source.column().field().isCoordinate())
        .collect(Collectors.toMap(source -> source.column().field(), RecordLayout.Source::index));
  }

  /** Returns the name under which the mapping finds a column that has no name of its own. */
  static String getNumberedName(int index) {
    return "column " + (index + 1);
  }

  /** Returns whether the sender has stated the meaning of a column. */
  boolean isMapped(int index) {
    return index < names.size() && mapping.containsName(mappingNames.get(index));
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
