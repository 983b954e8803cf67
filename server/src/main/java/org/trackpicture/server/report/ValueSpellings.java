package org.trackpicture.server.report;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;

/** Reads the words that other programs use for a report's enumerated values. */
final class ValueSpellings {
  private static final Map<String, Domain> DOMAINS =
      indexSpellings(
          Map.of(
              Domain.UNKNOWN, "unknown",
              Domain.AIR, "air aircraft airborne",
              Domain.LAND, "land ground",
              Domain.SEA, "sea maritime seasurface subsurface vessel ship"));

  /** The letters are the standard identities of MIL-STD-2525. */
  private static final Map<String, Affiliation> AFFILIATIONS =
      indexSpellings(
          Map.of(
              Affiliation.UNKNOWN, "unknown pending u p",
              Affiliation.FRIEND, "friend friendly f",
              Affiliation.HOSTILE, "hostile enemy foe h",
              Affiliation.NEUTRAL, "neutral n",
              Affiliation.SUSPECT, "suspect s",
              Affiliation.ASSUMED_FRIEND, "assumedfriend assumedfriendly a"));

  private static final Map<String, Boolean> BOOLEANS =
      indexSpellings(Map.of(true, "true yes 1", false, "false no 0"));

  private ValueSpellings() {}

  static Domain parseDomain(String text) {
    return findValue(DOMAINS, text, ReportFields::parseDomain);
  }

  static Affiliation parseAffiliation(String text) {
    return findValue(AFFILIATIONS, text, ReportFields::parseAffiliation);
  }

  static boolean parseBoolean(String field, String text) {
    return findValue(
        BOOLEANS,
        text,
        other -> {
          throw new InvalidReportException(field, other, "is not true or false");
        });
  }

  private static <T> T findValue(Map<String, T> values, String text, Function<String, T> parser) {
    T value = values.get(text);
    if (value == null) {
      value = values.get(text.toLowerCase(Locale.ROOT).replaceAll("[ _-]", ""));
    }
    return value != null ? value : parser.apply(text);
  }

  private static <T> Map<String, T> indexSpellings(Map<T, String> spellingsByValue) {
    Map<String, T> values = new HashMap<>();
    spellingsByValue.forEach(
        (value, spellings) -> {
          for (String spelling : spellings.split(" ", -1)) {
            values.put(spelling, value);
          }
        });
    return values;
  }
}
