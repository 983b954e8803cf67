package org.trackpicture.server.report;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.OptionalLong;

/** Parses the usual spelling of a time, many times faster than a {@code DateTimeFormatter}. */
public final class UtcTimes {
  /** A zero stands for any digit. */
  private static final String LAYOUT = "0000-00-00T00:00:00.000000000";

  private static final int POINT_INDEX = LAYOUT.indexOf('.');

  private UtcTimes() {}

  /** Returns Unix milliseconds if {@code text} is a valid {@code yyyy-MM-ddTHH:mm:ss[.fff]Z}. */
  public static OptionalLong parseMillis(String text) {
    if (!matchesLayout(text)) {
      return OptionalLong.empty();
    }
    try {
      LocalDateTime time =
          LocalDateTime.of(
              parseDigits(text, 0, 4),
              parseDigits(text, 5, 7),
              parseDigits(text, 8, 10),
              parseDigits(text, 11, 13),
              parseDigits(text, 14, 16),
              parseDigits(text, 17, 19));
      return OptionalLong.of(time.toEpochSecond(ZoneOffset.UTC) * 1000 + parseDigits(text, 20, 23));
    } catch (DateTimeException exception) {
      return OptionalLong.empty();
    }
  }

  private static boolean matchesLayout(String text) {
    int zoneIndex = text.length() - 1;
    boolean matches =
        (zoneIndex == POINT_INDEX || (zoneIndex > POINT_INDEX + 1 && zoneIndex <= LAYOUT.length()))
            && text.charAt(zoneIndex) == 'Z';
    for (int index = 0; matches && index < zoneIndex; index++) {
      char actual = text.charAt(index);
      char expected = LAYOUT.charAt(index);
      matches = expected == '0' ? actual >= '0' && actual <= '9' : actual == expected;
    }
    return matches;
  }

  /** Digits that a short fraction lacks are zeros. */
  private static int parseDigits(String text, int startIndex, int endIndex) {
    int value = 0;
    for (int index = startIndex; index < endIndex; index++) {
      value = value * 10 + (index < text.length() - 1 ? text.charAt(index) - '0' : 0);
    }
    return value;
  }
}
