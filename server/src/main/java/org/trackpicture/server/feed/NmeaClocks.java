package org.trackpicture.server.feed;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.TimeParser;
import org.trackpicture.server.report.UtcTimes;

/** Keeps the times that sources state on lines of their own, for the AIS messages that follow. */
final class NmeaClocks {
  private static final int MAX_SOURCE_COUNT = 1_000;

  /** Until the clock's interval is known, a message's second selects the nearest minute. */
  private static final long INITIAL_MAX_LAG_MILLIS = 27_000;

  /** A message that is up to 3 s older than the clock sentence before it keeps its minute. */
  private static final long MAX_LAG_MILLIS = 53_000;

  /** The GPS week number has 10 bits, so an old receiver's date is 1,024 weeks early. */
  private static final long GPS_ROLLOVER_MILLIS = Duration.ofDays(1_024 * 7).toMillis();

  private static final long MAX_ROLLOVER_ERROR_MILLIS = Duration.ofHours(1).toMillis();

  private static final long MAX_STEP_WITHOUT_FIX_MILLIS = Duration.ofMinutes(10).toMillis();

  /** A file's clock stands still, so it is discarded after this many sentences without a time. */
  private static final int MAX_MISSED_TIME_COUNT = 3;

  /** The wrapper of Gatehouse shore networks: year to millisecond, without leading zeros. */
  private static final Pattern GATEHOUSE = Pattern.compile("\\$PGHP,1," + "(\\d{1,4}),".repeat(7));

  private static final String TIME_OF_DAY = "(\\d\\d)(\\d\\d)(\\d\\d(?:\\.\\d+)?)";
  private static final Pattern ZDA =
      Pattern.compile("\\$[A-Z]{2}ZDA," + TIME_OF_DAY + ",(\\d\\d),(\\d\\d),(\\d{4}),.*");
  private static final Pattern RMC =
      Pattern.compile(
          "\\$[A-Z]{2}RMC," + TIME_OF_DAY + ",[AV],(?:[^,]*,){6}(\\d\\d)(\\d\\d)(\\d\\d),.*");
  private static final Pattern RMC_WITHOUT_FIX = Pattern.compile("\\$[A-Z]{2}RMC,[^,]*,V,.*");

  private static final Pattern CHECKED_SENTENCE = Pattern.compile("\\$([^$*]*)\\*(\\p{XDigit}{2})");

  /** A tag block with a time and no sentence, or a numeric time alone. */
  private static final Pattern TIME_LINE =
      Pattern.compile("\\\\(?=[^\\\\]*\\bc:)[^\\\\]*\\\\|\\[?\\d[-+\\d:./, TZUC]{7,40}\\]?");

  /**
   * A satellite receiver's clock {@code isRunning}; any other time dates one message.
   *
   * @param maxLagMillis how far it can be behind the next messages. A file is read faster than it
   *     was written, so its clock stands still between two sentences.
   */
  record Clock(String timeText, long receivedAtMillis, boolean isRunning, long maxLagMillis) {
    Clock(String timeText, long receivedAtMillis, boolean isRunning) {
      this(timeText, receivedAtMillis, isRunning, isRunning ? INITIAL_MAX_LAG_MILLIS : 0);
    }

    /** A receiver keeps its time when it loses its fix, but has a default one before its first. */
    private boolean continuesClock(@Nullable Clock previous) {
      return previous != null
          && previous.isRunning
          && getStepMillis(previous) >= 0
          && getStepMillis(previous) <= MAX_STEP_WITHOUT_FIX_MILLIS;
    }

    private long getStepMillis(Clock previous) {
      return UtcTimes.parseMillis(timeText).orElse(0)
          - UtcTimes.parseMillis(previous.timeText).orElse(0);
    }

    /** Returns this clock with the lag that {@code previous} had reached. */
    private Clock measureLag(@Nullable Clock previous) {
      if (previous == null || !isRunning || !previous.isRunning) {
        return this;
      }
      long stepMillis = getStepMillis(previous);
      long lagMillis = stepMillis - (receivedAtMillis - previous.receivedAtMillis);
      // A receiver states each fix in several sentences.
      return new Clock(
          timeText,
          receivedAtMillis,
          true,
          stepMillis == 0
              ? previous.maxLagMillis
              : Math.max(0, Math.min(lagMillis, MAX_LAG_MILLIS)));
    }

    /** Returns the source's time at the local time {@code nowMillis}. */
    OptionalLong findMillis(long nowMillis, TimeParser timeParser) {
      return NmeaLogTimes.findMillis(timeText, timeParser, nowMillis).stream()
          .map(millis -> millis + nowMillis - receivedAtMillis)
          .map(millis -> hasRolledOver(millis, nowMillis) ? millis + GPS_ROLLOVER_MILLIS : millis)
          .findFirst();
    }

    private boolean hasRolledOver(long statedMillis, long nowMillis) {
      return isRunning
          && Math.abs(statedMillis + GPS_ROLLOVER_MILLIS - nowMillis) <= MAX_ROLLOVER_ERROR_MILLIS;
    }
  }

  /**
   * A source that states its time regularly is never silent. After a silence, its lines have waited
   * in a stalled connection or during this post's pause, and its clock has not run meanwhile.
   */
  private static final class Pace {
    boolean isRegular;
    long lastLineMillis;
    long stallMillis;
    long stallEndMillis;
  }

  private final Map<String, Clock> clocksBySource = new LruMap<>(MAX_SOURCE_COUNT);

  /** The number of sentences without a usable time since each source's clock was set. */
  private final Map<String, Integer> missedTimeCounts = new LruMap<>(MAX_SOURCE_COUNT);

  private final Map<String, Pace> pacesBySource = new LruMap<>(MAX_SOURCE_COUNT);

  /** Reads a line that holds no AIS sentence. */
  void readLine(String line, String source, long receivedAtMillis) {
    Pace pace = recordLine(source, receivedAtMillis);
    Clock clock = findClock(line.strip(), receivedAtMillis);
    if (RMC_WITHOUT_FIX.matcher(line.strip()).matches()
        && (clock == null || !clock.continuesClock(clocksBySource.get(source)))) {
      if (missedTimeCounts.merge(source, 1, Integer::sum) == MAX_MISSED_TIME_COUNT) {
        clocksBySource.computeIfPresent(source, (unused, last) -> last.isRunning() ? null : last);
      }
    } else if (clock != null) {
      missedTimeCounts.remove(source);
      Matcher sentence = CHECKED_SENTENCE.matcher(line);
      if (clock.isRunning() && sentence.find()) {
        NmeaSentence.verifyChecksum(sentence.group(1), sentence.group(2));
      }
      Clock previous = clocksBySource.put(source, clock.measureLag(clocksBySource.get(source)));
      if (previous != null && clock.isRunning() && clock.getStepMillis(previous) > 0) {
        pace.isRegular = clock.getStepMillis(previous) < BacklogDetector.MAX_WAIT_MILLIS;
      }
      pace.stallMillis = 0;
    }
  }

  /** Returns the clock that dates the next message of {@code source}. */
  @Nullable Clock takeClock(String source, long receivedAtMillis) {
    Clock clock = clocksBySource.get(source);
    if (clock == null || !clock.isRunning()) {
      return clocksBySource.remove(source);
    }
    Pace pace = recordLine(source, receivedAtMillis);
    // A backlog has its next clock sentence within this time.
    return receivedAtMillis - pace.stallEndMillis > BacklogDetector.MAX_WAIT_MILLIS
        ? clock
        : new Clock(
            clock.timeText(),
            clock.receivedAtMillis() + pace.stallMillis,
            true,
            clock.maxLagMillis());
  }

  private Pace recordLine(String source, long receivedAtMillis) {
    Pace pace = pacesBySource.computeIfAbsent(source, unused -> new Pace());
    long silenceMillis = receivedAtMillis - pace.lastLineMillis;
    if (pace.isRegular && silenceMillis > BacklogDetector.MAX_WAIT_MILLIS) {
      // The clock sentences can also have ceased.
      pace.isRegular = false;
      pace.stallMillis = silenceMillis;
      pace.stallEndMillis = receivedAtMillis;
    }
    pace.lastLineMillis = receivedAtMillis;
    return pace;
  }

  private static @Nullable Clock findClock(String line, long receivedAtMillis) {
    Matcher gatehouse = GATEHOUSE.matcher(line);
    if (gatehouse.find()) {
      Object[] fields =
          IntStream.rangeClosed(1, 7).mapToObj(gatehouse::group).map(Integer::valueOf).toArray();
      return new Clock(
          String.format(Locale.ROOT, "%04d-%02d-%02dT%02d:%02d:%02d.%03dZ", fields),
          receivedAtMillis,
          false);
    }
    Matcher zda = ZDA.matcher(line);
    if (zda.matches()) {
      return new Clock(zda.replaceFirst("$6-$5-$4T$1:$2:$3Z"), receivedAtMillis, true);
    }
    Matcher rmc = RMC.matcher(line);
    if (rmc.matches()) {
      return new Clock(rmc.replaceFirst("20$6-$5-$4T$1:$2:$3Z"), receivedAtMillis, true);
    }
    return TIME_LINE.matcher(line).matches() ? new Clock(line, receivedAtMillis, false) : null;
  }
}
