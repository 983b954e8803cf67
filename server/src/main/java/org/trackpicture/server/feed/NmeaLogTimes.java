package org.trackpicture.server.feed;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.TimeParser;

/** Finds the time that a receiver, shore station or logger has written beside a sentence. */
final class NmeaLogTimes {
  /** A spelling of a time, and its replacement in a spelling that {@link TimeParser} reads. */
  private record Spelling(Pattern pattern, String replacement) {
    Spelling(String regex, String replacement) {
      this(Pattern.compile(regex), replacement);
    }

    OptionalLong findMillis(String text, TimeParser timeParser) {
      Matcher matcher = pattern.matcher(text);
      return matcher.find()
          ? OptionalLong.of(
              timeParser.parseMillis(pattern.matcher(matcher.group()).replaceFirst(replacement)))
          : OptionalLong.empty();
    }
  }

  private static final Pattern TAG_BLOCK =
      Pattern.compile("\\\\([^\\\\*]*)\\*([0-9A-Fa-f]{2})\\\\");
  private static final Pattern TAG_TIME = Pattern.compile("(?:^|,)c:([^,]*)");

  /** Seconds, milliseconds, microseconds or nanoseconds, from 2001 to 2065. */
  private static final Pattern UNIX_TIME =
      Pattern.compile("(?<![\\w.])[12]\\d{9}(?:\\d{3}){0,3}(?:\\.\\d*)?(?![\\w.])");

  private static final String MONTH = "(?i:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)";
  private static final String CLOCK = "(\\d{1,2}:\\d\\d(?::\\d\\d(?:[.,]\\d+)?)?(?: ?[AP]M)?)";
  private static final String OFFSET = "[+-]\\d\\d(?::?\\d\\d)?";

  /** Includes abbreviations such as CEST, so that they are refused and not read as another zone. */
  private static final String ZONE =
      "(?: ?(?:UTC|GMT)(?=[+-]))?((?: ?(?:Z|UTC|[A-Z]{2,3}T|" + OFFSET + "|[+-]\\d)\\b)?)";

  private static final List<Spelling> CALENDAR_TIMES =
      List.of(
          // The fields of AIS-catcher, which are in UTC.
          new Spelling(
              "(?:timestamp: |\"rxtime\": ?\")(\\d{4})(\\d\\d)(\\d\\d)(\\d\\d)(\\d\\d)(\\d\\d)\\b",
              "$1-$2-$3T$4:$5:$6Z"),
          // 2027-01-08T17:23:20Z, 08.01.2027;17:23:20
          new Spelling(
              "(?<!\\d)(\\d{1,4}[-/.]\\d{1,2}[-/.]\\d{1,4})[T_,;\\t \"-]{1,3}" + CLOCK + ZONE,
              "$1 $2$3"),
          // 08/Jan/2027:17:23:20 +0000
          new Spelling(
              "(?<!\\d)(\\d{1,2})[-/ ]("
                  + MONTH
                  + ")[a-z]{0,6}[-/ ](\\d{4})[:, ]{1,2}"
                  + CLOCK
                  + ZONE,
              "$1 $2 $3 $4$5"),
          // Jan 8, 2027 5:23:20 PM
          new Spelling(
              "(" + MONTH + ")[a-z]{0,6} {1,2}(\\d{1,2}),? (\\d{4}),? " + CLOCK + ZONE,
              "$2 $1 $3 $4$5"),
          // Fri Jan  8 17:23:20 UTC 2027
          new Spelling(
              "(" + MONTH + ") {1,2}(\\d{1,2}) " + CLOCK + ZONE + " (\\d{4})\\b", "$2 $1 $5 $3$4"),
          // 20270108172320, 20270108T172320Z, 2027-01-08_17-23-20
          new Spelling(
              "\\b(20\\d\\d)-?(\\d\\d)-?(\\d\\d)[T_, -]?(\\d\\d)[-:.]?(\\d\\d)[-:.]?(\\d\\d(?:\\.\\d+)?)(?!\\d)"
                  + ZONE,
              "$1-$2-$3T$4:$5:$6$7"));

  /** IPv4 addresses, and numbers whose key does not name a time. */
  private static final Pattern OTHER_VALUE =
      Pattern.compile(
          "(?i)\\b\\d{1,3}(?:\\.\\d{1,3}){3}(?::\\d+)?"
              + "|\\b(?!(?!up|run|cpu)\\w*(?:time|date|stamp|epoch|utc|unix|received|logged|created)"
              + "|(?:\\w*_)?(?:c|t|ts|at|toa|now|rx|recv|when|secs?|seconds|ms|millis)\\b)"
              + "[a-z]\\w*+[\"']? ?[:=] *+[\"']?-?[\\d.]++(?!:)");

  /**
   * A time of day, a date, a relative time or a long number. Numbers of 7 and 9 digits are the
   * MMSIs of stations, and negative ones are signal levels.
   */
  private static final Pattern POSSIBLE_TIME =
      Pattern.compile(
          "\\d:\\d\\d|\\d[-/]\\d{1,2}[-/]\\d|\\dT\\d{4}"
              + "|(?<![\\w.-])(?:\\d+\\.\\d+|t?\\d{6}Z?|\\d{8}|[1-9]\\d{9,})\\b");

  private static final TimeParser UTC_PARSER = new TimeParser(ZoneOffset.UTC, null);

  private NmeaLogTimes() {}

  /**
   * Returns the time in {@code annotations}, or nothing if they hold none. What resembles a time
   * and cannot be read is an error: to ignore it would make an old position look fresh.
   */
  static OptionalLong findMillis(String annotations, TimeParser timeParser, long nowMillis) {
    if (annotations.isEmpty()) {
      return OptionalLong.empty();
    }
    Matcher tagBlock = TAG_BLOCK.matcher(annotations);
    while (tagBlock.find()) {
      NmeaSentence.verifyChecksum(tagBlock.group(1), tagBlock.group(2));
      Matcher tagTime = TAG_TIME.matcher(tagBlock.group(1));
      if (tagTime.find()) {
        return OptionalLong.of(
            findKnownSpelling(tagTime.group(1), timeParser, nowMillis)
                .orElseThrow(() -> createError(tagBlock.group(1))));
      }
    }
    String fields = tagBlock.replaceAll("\n");
    OptionalLong millis = findKnownSpelling(fields, timeParser, nowMillis);
    if (millis.isEmpty()
        && POSSIBLE_TIME.matcher(OTHER_VALUE.matcher(fields).replaceAll("")).find()) {
      throw createError(fields.strip());
    }
    return millis;
  }

  /**
   * A counter or a serial number can resemble a Unix time. It is not one if its key names something
   * else, if another is days nearer to {@code nowMillis}, or if a calendar time contradicts it.
   */
  private static OptionalLong findKnownSpelling(
      String text, TimeParser timeParser, long nowMillis) {
    Optional<Long> unixMillis =
        UNIX_TIME
            .matcher(OTHER_VALUE.matcher(text).replaceAll(" "))
            .results()
            // In every unit, the first 13 digits are the milliseconds.
            .map(match -> Long.parseLong((match.group().replace(".", "") + "000").substring(0, 13)))
            .reduce(
                (first, next) ->
                    isNear(first, next) || Math.abs(first - nowMillis) <= Math.abs(next - nowMillis)
                        ? first
                        : next);
    if (unixMillis.isEmpty()) {
      return findCalendarTime(text, timeParser);
    }
    return OptionalLong.of(
        isNear(unixMillis.get(), nowMillis) || !contradictsCalendar(unixMillis.get(), text)
            ? unixMillis.get()
            : findCalendarTime(text, timeParser).orElseThrow());
  }

  private static boolean contradictsCalendar(long unixMillis, String text) {
    try {
      return !isNear(unixMillis, findCalendarTime(text, UTC_PARSER).orElse(unixMillis));
    } catch (InvalidReportException exception) {
      // An ambiguous date is no evidence against the Unix time.
      return false;
    }
  }

  /** Two spellings of one time differ by less than a day, whatever their zones. */
  private static boolean isNear(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) < Duration.ofDays(1).toMillis();
  }

  private static OptionalLong findCalendarTime(String text, TimeParser timeParser) {
    return CALENDAR_TIMES.stream()
        .map(spelling -> spelling.findMillis(text, timeParser))
        .filter(OptionalLong::isPresent)
        .findFirst()
        .orElse(OptionalLong.empty());
  }

  private static InvalidReportException createError(String text) {
    return new InvalidReportException(
        "log time",
        text,
        "is not recognized; expected Unix time, or a date with a year and a time such as 2027-01-08T09:30:00Z");
  }
}
