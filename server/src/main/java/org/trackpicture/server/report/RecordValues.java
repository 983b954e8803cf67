package org.trackpicture.server.report;

import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values of one record as they were written, and their conversion to the API's units. The
 * conversions throw {@link InvalidReportException}.
 */
final class RecordValues {
  private static final Pattern TIME_OF_DAY = Pattern.compile("\\d{1,2}:\\d{2}");
  private static final Pattern NUMBER_WITH_UNIT = Pattern.compile("([^\\p{L}°]++)(.+)");
  private static final double MIN_COMPACT_TIME = 1980_01_01_000000d;
  private static final double MAX_COMPACT_TIME = 2200_01_01_000000d;

  private final RecordLayout layout;
  private final InputContext context;
  private final TimeParser timeParser;
  private final @Nullable String[] texts = new String[ReportField.COUNT];
  private final double[] numbers = new double[ReportField.COUNT];

  /** Has the bit of each field whose entries in the arrays belong to the current record. */
  private long presentMask;

  RecordValues(RecordLayout layout, InputContext context) {
    this.layout = layout;
    this.context = context;
    timeParser = layout.getDialect().adaptTimeParser(context.timeParser());
  }

  void clearValues() {
    presentMask = 0;
  }

  /**
   * An id, a label and the like are any text. In other fields, a text such as "N/A" is no value.
   */
  void setText(ReportField field, String text) {
    if (field == ReportField.PRESSURE_ALT_M && text.equalsIgnoreCase("ground")) {
      setText(ReportField.ON_GROUND, "true");
      return;
    }
    boolean isEmpty =
        switch (field) {
          case TRACK_ID, LABEL, MARKING, TEAM, ROLE -> false;
          // ValueSpellings checks these, since "unknown" is one of their values.
          case DOMAIN, AFFILIATION -> false;
          // For readsb, this word denies an emergency.
          case EMERGENCY_STATE -> NumberParser.isPlaceholder(text) && !text.equals("none");
          case LAT_HEMISPHERE, LON_HEMISPHERE ->
              NumberParser.isPlaceholder(text) && !Hemispheres.isMinusSign(text);

          default -> NumberParser.isPlaceholder(text);
        };
    if (!isEmpty) {
      texts[field.ordinal()] = text;
      presentMask |= 1L << field.ordinal();
    }
  }

  /** {@code number} is NaN unless the value is a JSON number. */
  void setJsonValue(ReportField field, @Nullable String text, double number) {
    boolean isText = field.quantity == ReportField.Quantity.TEXT;
    if (!isText && !Double.isNaN(number)) {
      texts[field.ordinal()] = null;
      numbers[field.ordinal()] = number;
      presentMask |= 1L << field.ordinal();
    } else if (text != null) {
      setText(field, isText ? text : text.strip());
    }
  }

  /** Returns NaN unless the value is a JSON number. */
  double getNumber(ReportField field) {
    return (hasValue(field) && getText(field) == null) ? numbers[field.ordinal()] : Double.NaN;
  }

  boolean hasValue(ReportField field) {
    return (presentMask & (1L << field.ordinal())) != 0;
  }

  /** Returns whether a field from {@code first} to {@code last}, inclusive, has a value. */
  boolean hasAnyValue(ReportField first, ReportField last) {
    return (presentMask & ((2L << last.ordinal()) - (1L << first.ordinal()))) != 0;
  }

  @Nullable String getText(ReportField field) {
    return hasValue(field) ? texts[field.ordinal()] : null;
  }

  /** Returns the name of the column or key of {@code field}, or null if the layout has none. */
  @Nullable String getSourceName(ReportField field) {
    return layout.hasField(field) ? layout.getSource(field).name() : null;
  }

  /** Names the source of {@code field} as ignored if it has a value in this record. */
  void ignoreValue(ReportField field) {
    if (hasValue(field)) {
      context.ignoredNames().addName(layout.getSource(field).name());
    }
  }

  /** {@code text} is the record's track id. */
  String readTrackId(String text) {
    String columnName = Objects.requireNonNullElse(getSourceName(ReportField.TRACK_ID), "");
    Dialect dialect = layout.getDialect();
    return dialect.isTransponder()
        ? dialect.parseTrackId(text)
        : context.numberParser().parseId(text, columnName);
  }

  /** Returns NaN if the value is absent or a placeholder. */
  double readNumber(ReportField field) {
    if (!hasValue(field)) {
      return Double.NaN;
    }
    RecordLayout.Source source = layout.getSource(field);
    Unit unit = source.column().unit();
    String text = getText(field);
    if (text != null && Character.isLetter(text.charAt(text.length() - 1))) {
      Matcher matcher = NUMBER_WITH_UNIT.matcher(text);
      Unit statedUnit = matcher.matches() ? Unit.findUnit(field.quantity, matcher.group(2)) : null;
      if (statedUnit != null && !field.isCoordinate()) {
        return context.numberParser().parseNumber(field, matcher.group(1).strip())
            * statedUnit.factor;
      }
    }
    if (unit == null) {
      throw new InvalidReportException(layout.describeMissingUnit(source));
    }
    return layout.getDialect().correctValue(source.column(), parseNumber(field)) * unit.factor;
  }

  /** Reads the latitude or the longitude, from its own value or from a pair in one text. */
  double readCoordinate(ReportField field) {
    String pair = getText(ReportField.LAT_LON);
    if (pair == null) {
      return readNumber(field);
    }
    String[] parts = pair.split(pair.contains(";") ? ";" : pair.contains(",") ? "," : " +", -1);
    if (parts.length != 2) {
      throw new InvalidReportException("lat_lon", pair, "is not a pair such as 54.3,18.6");
    }
    return context
        .numberParser()
        .parseNumber(field, parts[field == ReportField.LAT ? 0 : 1].strip());
  }

  /** Returns Unix milliseconds. The field must have a value. */
  long readTime(ReportField field) {
    Column column = layout.getSource(field).column();
    Unit unit = column.unit();
    String text = getText(field);
    String date = getText(ReportField.DATE);
    if (date != null && text != null && TIME_OF_DAY.matcher(text).lookingAt()) {
      return parseWrittenTime(date + " " + text, unit);
    }
    ignoreValue(ReportField.DATE);
    if (text != null && !NumberParser.isNumber(text)) {
      return parseWrittenTime(text, unit);
    }
    double number = parseNumber(field);
    if (unit != null && unit != Unit.UTC) {
      return Math.round(number * unit.factor);
    }
    OptionalLong millis = UnixTimes.findMillis(number);
    if (millis.isPresent()) {
      return millis.getAsLong();
    }
    if (number >= MIN_COMPACT_TIME && number < MAX_COMPACT_TIME) {
      return parseWrittenTime(text != null ? text : formatNumber(number), unit);
    }
    if (column.convention() == Column.Convention.API_TIME && number == Math.rint(number)) {
      return (long) number;
    }
    throw new InvalidReportException(
        field.publicName,
        text != null ? text : formatNumber(number),
        "is no Unix time from 1980 to 2199, so its unit is unknown; write a date and time, or "
            + ColumnMapping.describeOption(layout.getSource(field).name(), "time_s")
            + " for seconds, or to time_ms");
  }

  private long parseWrittenTime(String text, @Nullable Unit unit) {
    TimeParser parser =
        unit == Unit.UTC ? new TimeParser(ZoneOffset.UTC, timeParser.dateOrder()) : timeParser;
    return parser.parseMillis(text);
  }

  private double parseNumber(ReportField field) {
    String text = getText(field);
    return text == null
        ? numbers[field.ordinal()]
        : context.numberParser().parseNumber(field, text);
  }

  private static String formatNumber(double number) {
    return Double.isFinite(number)
        ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
        : Double.toString(number);
  }
}
