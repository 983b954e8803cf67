package org.trackpicture.lab.agent;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.load.LoadReport;

/**
 * Streams the reports of a CSV trace. Its columns can be in any order and among others, with
 * commas, semicolons or tabs between them. A row that cannot be read ends it with a {@link
 * LabException}.
 */
final class TraceReader implements Iterator<LoadReport>, Closeable {
  private static final List<String> REQUIRED_COLUMNS =
      List.of(
          "submit_ms",
          "post",
          "track_id",
          "observed_ms",
          "domain",
          "affiliation",
          "lat",
          "lon",
          "alt_m",
          "speed_mps",
          "course_deg",
          "label");
  private static final List<String> COLUMNS =
      Stream.concat(
              REQUIRED_COLUMNS.stream(),
              Stream.of(
                  "accuracy_m", "alt_accuracy_m", "speed_accuracy_mps", "course_accuracy_deg"))
          .toList();
  private static final String SEPARATORS = ",;\t";
  private static final long MAX_OFFSET_MILLIS = Duration.ofDays(10).toMillis();

  private final Path file;
  private final List<String> postNames;
  private final MappingIterator<String[]> rows;
  private final int headerCellCount;

  /** The position of each of {@link #COLUMNS} in a row, or -1. */
  private final int[] cellIndexes;

  private String @Nullable [] nextCells;
  private long rowNumber = 1;
  private long lastSubmitMillis;

  TraceReader(Path file, List<String> postNames) throws IOException {
    this.file = file;
    this.postNames = postNames;
    rows =
        new CsvMapper()
            .readerFor(String[].class)
            .with(CsvSchema.emptySchema().withColumnSeparator(findSeparator(file)))
            .withFeatures(
                CsvParser.Feature.WRAP_AS_ARRAY,
                CsvParser.Feature.SKIP_EMPTY_LINES,
                CsvParser.Feature.TRIM_SPACES)
            .readValues(Files.newInputStream(file));
    List<String> header =
        Arrays.stream(rows.hasNextValue() ? rows.nextValue() : new String[0])
            .map(name -> name.strip().toLowerCase(Locale.ROOT))
            .toList();
    for (String name : COLUMNS) {
      int count = Collections.frequency(header, name);
      if (count > 1 || (count == 0 && REQUIRED_COLUMNS.contains(name))) {
        rows.close();
        throw createError(
            "the header needs the column "
                + name
                + " once; expected "
                + String.join(",", REQUIRED_COLUMNS));
      }
    }
    headerCellCount = header.size();
    cellIndexes = COLUMNS.stream().mapToInt(header::indexOf).toArray();
  }

  @Override
  public boolean hasNext() {
    while (nextCells == null && rows.hasNext()) {
      rowNumber++;
      nextCells = readRow();
    }
    return nextCells != null;
  }

  @Override
  public LoadReport next() {
    String[] cells = hasNext() ? nextCells : null;
    if (cells == null) {
      throw new NoSuchElementException(file + " has no more rows");
    }
    nextCells = null;
    long submitMillis = parseOffset(cells, 0, lastSubmitMillis);
    lastSubmitMillis = submitMillis;
    int postIndex = postNames.indexOf(cells[1]);
    if (postIndex < 0) {
      throw createError(cells, 1, "one of " + String.join(", ", postNames));
    }
    return new LoadReport(
        submitMillis,
        postIndex,
        cells[2],
        parseOffset(cells, 3, -MAX_OFFSET_MILLIS),
        parseEnum(cells, 4, Domain.UNKNOWN),
        parseEnum(cells, 5, Affiliation.UNKNOWN),
        parseNumber(cells, 6),
        parseNumber(cells, 7),
        parseNumber(cells, 8),
        parseNumber(cells, 9),
        parseNumber(cells, 10),
        cells[11],
        new Accuracy(
            parseDeviation(cells, 12),
            parseDeviation(cells, 13),
            parseDeviation(cells, 14),
            parseDeviation(cells, 15)));
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  /** Returns the first of {@link #SEPARATORS} in the file, which is the header's. */
  private static char findSeparator(Path file) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      for (int value = input.read(); value >= 0; value = input.read()) {
        if (SEPARATORS.indexOf(value) >= 0) {
          return (char) value;
        }
      }
    }
    return SEPARATORS.charAt(0);
  }

  /** Returns the cells in the order of {@link #COLUMNS}, or null for a row without values. */
  private String @Nullable [] readRow() {
    try {
      String[] cells = rows.nextValue();
      if (Arrays.stream(cells).allMatch(String::isBlank)) {
        return null;
      }
      if (cells.length != headerCellCount) {
        throw createError("it has " + cells.length + " cells, expected " + headerCellCount);
      }
      return Arrays.stream(cellIndexes)
          .mapToObj(index -> index < 0 ? "" : cells[index].strip())
          .toArray(String[]::new);
    } catch (IOException exception) {
      throw createError(String.valueOf(exception.getMessage()));
    }
  }

  private long parseOffset(String[] cells, int column, long minimum) {
    double value = parseNumber(cells, column);
    if (Double.isNaN(value) || Math.round(value) < minimum || value > MAX_OFFSET_MILLIS) {
      throw createError(
          cells,
          column,
          "an offset from "
              + minimum
              + " to "
              + MAX_OFFSET_MILLIS
              + "; rows must be in order of submit_ms");
    }
    return Math.round(value);
  }

  private double parseDeviation(String[] cells, int column) {
    double value = parseNumber(cells, column);
    if (value < 0 || Double.isInfinite(value)) {
      throw createError(cells, column, "a standard deviation of 0 or more");
    }
    return value;
  }

  private double parseNumber(String[] cells, int column) {
    try {
      return cells[column].isBlank() ? Double.NaN : Double.parseDouble(cells[column]);
    } catch (NumberFormatException exception) {
      throw createError(cells, column, "a number");
    }
  }

  private <E extends Enum<E>> E parseEnum(String[] cells, int column, E unknown) {
    try {
      return cells[column].isEmpty()
          ? unknown
          : Enum.valueOf(unknown.getDeclaringClass(), cells[column].toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException exception) {
      throw createError(
          cells,
          column,
          "one of "
              + EnumSet.allOf(unknown.getDeclaringClass()).toString().toLowerCase(Locale.ROOT));
    }
  }

  private LabException createError(String[] cells, int column, String expected) {
    return createError(COLUMNS.get(column) + " is '" + cells[column] + "', expected " + expected);
  }

  private LabException createError(String problem) {
    return new LabException(file + ": row " + rowNumber + ": " + problem);
  }
}
