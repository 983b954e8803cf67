package org.trackpicture.server.report;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses RFC 3339 and the date spellings of spreadsheets. It never guesses: a time with no zone or
 * a date such as 01/02/2027 is invalid unless the matching option is set.
 *
 * @param defaultZone the zone of times that name none
 * @param dateOrder the order of a date that ends with the year and has slashes or hyphens
 */
public record TimeParser(@Nullable ZoneId defaultZone, @Nullable DateOrder dateOrder) {
  public static final TimeParser DEFAULT = new TimeParser(null, null);

  /** Day first, or month first. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** Longer text is no time, and would cost the patterns much. */
  private static final int MAX_LENGTH = 100;

  private static final String CLOCK = "(\\d{1,2}:\\d{2}(?::\\d{2}(?:[.,]\\d+)?)?(?: ?[AP]M)?)";
  private static final String OFFSET = "[+-](?:\\d{1,2}(?::\\d{2}){0,2}|\\d{4})";

  /** A zone's name after an offset, as Go, Java and JavaScript write it, adds nothing. */
  private static final String ZONE =
      "\\(?(?:(?:UTC|GMT|Z)? ?("
          + OFFSET
          + ")(?:Z| [A-Z]{2,5}| "
          + OFFSET
          + ")?|(Z|UTC|GMT|UT|[A-Z]+/[\\w/+-]+))\\)?"
          + "(?: ?\\[[^\\]]+\\]| \\([^\\d)]+\\))?";

  private static final Pattern DATE_TIME_ZONE =
      Pattern.compile("(?i)(.{6,30}?)(?:T|_|,? +(?:at )?)" + CLOCK + " ?(?:" + ZONE + ")?");

  /** A spelling, and its replacement in the order of date, time and zone. */
  private record Rewrite(Pattern pattern, String replacement) {
    Rewrite(String regex, String replacement) {
      this(Pattern.compile("(?i)" + regex), replacement);
    }
  }

  private static final List<Rewrite> REWRITES =
      List.of(
          new Rewrite("[\\u00A0\\u202F]", " "),
          new Rewrite("\\u2212", "-"),
          new Rewrite("([.,]\\d{9})\\d+", "$1"),
          new Rewrite("^(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*,? ", ""),
          // 20270108T093000Z, 20270108T0930Z
          new Rewrite(
              "^(\\d{4})-?(\\d{2})-?(\\d{2})[T_ ]?(\\d{2}):?(\\d{2}):?(\\d{2})(?!\\d)",
              "$1-$2-$3 $4:$5:$6"),
          new Rewrite("^(\\d{4})(\\d{2})(\\d{2})T(\\d{2}):?(\\d{2})(?!\\d)", "$1-$2-$3 $4:$5"),
          // 08/Jan/2027:09:30:00 +0000
          new Rewrite("^(\\d{1,2})/([a-z]{3})/(\\d{4})[: ]", "$1 $2 $3 "),
          // Jan  8 09:30:00 UTC 2027, Jan 8 09:30:00 2027 +0100
          new Rewrite("^([a-z]{3}) +(\\d{1,2}) " + CLOCK + "( \\S+)? (\\d{4})\\b", "$2 $1 $5 $3$4"),
          // The date-time group 080930ZJAN2027
          new Rewrite("^(\\d{2})(\\d{2})(\\d{2})Z ?([a-z]{3}) ?(\\d{4})$", "$1 $4 $5 $2:$3Z"));

  private static final List<DateTimeFormatter> UNAMBIGUOUS_DATES =
      createFormats(
          "uuuu-M-d",
          "uuuu/M/d",
          "uuuu.M.d",
          "d.M.uuuu",
          "uuuu:MM:dd",
          "d MMM uuuu",
          "d MMMM uuuu",
          "d-MMM-uuuu",
          "MMM d[,] uuuu",
          "MMMM d[,] uuuu");
  private static final List<DateTimeFormatter> DAY_FIRST_DATES =
      createFormats("d/M/uuuu", "d-M-uuuu");
  private static final List<DateTimeFormatter> MONTH_FIRST_DATES =
      createFormats("M/d/uuuu", "M-d-uuuu");
  private static final DateTimeFormatter TIME_24_HOUR = createTimeFormat("H:mm", "");
  private static final DateTimeFormatter TIME_12_HOUR = createTimeFormat("h:mm", "[ ]a");

  /** Returns Unix milliseconds, or throws {@link InvalidReportException}. */
  public long parseMillis(String text) {
    return UtcTimes.parseMillis(text).orElseGet(() -> parseAnySpelling(text));
  }

  private long parseAnySpelling(String text) {
    Matcher matcher =
        DATE_TIME_ZONE.matcher(text.length() <= MAX_LENGTH ? rewriteSpelling(text) : "");
    if (!matcher.matches()) {
      throw createError(
          text, "is neither a Unix time nor a date and time such as 2027-01-08T09:30:00Z");
    }
    try {
      String timeText = matcher.group(2).replace(',', '.').toUpperCase(Locale.ROOT);
      LocalTime time =
          LocalTime.parse(timeText, timeText.endsWith("M") ? TIME_12_HOUR : TIME_24_HOUR);
      LocalDateTime dateTime = parseDate(matcher.group(1), text).atTime(time);
      return dateTime.toInstant(resolveOffset(findZone(matcher), dateTime, text)).toEpochMilli();
    } catch (DateTimeException | ArithmeticException exception) {
      throw createError(text, "is not a valid time of day and zone");
    }
  }

  private static String rewriteSpelling(String text) {
    String rewritten = text.strip();
    for (Rewrite rewrite : REWRITES) {
      rewritten = rewrite.pattern().matcher(rewritten).replaceAll(rewrite.replacement());
    }
    return rewritten;
  }

  private @Nullable ZoneId findZone(Matcher dateTimeZone) {
    String offset = dateTimeZone.group(3);
    String name = dateTimeZone.group(4);
    if (offset != null) {
      return ZoneOffset.of(
          offset.indexOf(':') == 2 ? offset.charAt(0) + "0" + offset.substring(1) : offset);
    }
    return name == null ? defaultZone : name.contains("/") ? ZoneId.of(name) : ZoneOffset.UTC;
  }

  private LocalDate parseDate(String dateText, String text) {
    LocalDate date = findDate(dateText, UNAMBIGUOUS_DATES);
    if (date != null) {
      return date;
    }
    LocalDate dayFirst = dateOrder == DateOrder.MDY ? null : findDate(dateText, DAY_FIRST_DATES);
    LocalDate monthFirst =
        dateOrder == DateOrder.DMY ? null : findDate(dateText, MONTH_FIRST_DATES);
    if (dayFirst != null && monthFirst != null && !dayFirst.equals(monthFirst)) {
      throw createError(
          text,
          "can mean "
              + dayFirst
              + " or "
              + monthFirst
              + "; write the year first, or set date_order (--date-order) to dmy or mdy");
    }
    date = dayFirst != null ? dayFirst : monthFirst;
    if (date == null) {
      throw createError(text, "has no valid date with a four-digit year");
    }
    return date;
  }

  private static ZoneOffset resolveOffset(
      @Nullable ZoneId zone, LocalDateTime dateTime, String text) {
    if (zone == null) {
      throw createError(
          text, "has no time zone; append Z or an offset, or set time_zone (--time-zone)");
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(dateTime);
    if (offsets.size() != 1) {
      throw createError(text, "falls in a clock change of " + zone + "; append an offset");
    }
    return offsets.get(0);
  }

  private static @Nullable LocalDate findDate(String dateText, List<DateTimeFormatter> formats) {
    for (DateTimeFormatter format : formats) {
      // This form of parsing reports a mismatch without the cost of an exception.
      ParsePosition position = new ParsePosition(0);
      if (format.parseUnresolved(dateText, position) != null
          && position.getIndex() == dateText.length()) {
        try {
          return LocalDate.parse(dateText, format);
        } catch (DateTimeException exception) {
          return null;
        }
      }
    }
    return null;
  }

  private static InvalidReportException createError(String text, String problem) {
    return new InvalidReportException("observed_at", text, problem);
  }

  private static List<DateTimeFormatter> createFormats(String... patterns) {
    return Arrays.stream(patterns)
        .map(
            pattern ->
                new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.ENGLISH)
                    .withResolverStyle(ResolverStyle.STRICT))
        .toList();
  }

  private static DateTimeFormatter createTimeFormat(String prefixPattern, String suffixPattern) {
    return new DateTimeFormatterBuilder()
        .appendPattern(prefixPattern)
        .optionalStart()
        .appendPattern(":ss")
        .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
        .optionalEnd()
        .appendPattern(suffixPattern)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
