package org.trackpicture.server.report;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;

/** Reads the words that other programs use for a report's enumerated values. */
final class ValueSpellings {
  private static final Pattern SEPARATOR = Pattern.compile("[ _-]");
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
      indexSpellings(Map.of(true, "true yes t 1", false, "false no f 0"));

  private static final Pattern OPEX =
      Pattern.compile("(?i)[oes](?:-.*)?|exercise|simulat(?:ed|ion)");

  private ValueSpellings() {}

  /** Returns null if {@code text} is null or a placeholder. */
  static @Nullable Domain parseDomain(@Nullable String text) {
    return findValue(DOMAINS, text, ReportFields::parseDomain);
  }

  /** Returns null if {@code text} is null or a placeholder. */
  static @Nullable Affiliation parseAffiliation(@Nullable String text) {
    return findValue(AFFILIATIONS, text, ReportFields::parseAffiliation);
  }

  /** Reads a boolean, or CoT's {@code opex}: o, e or s for operation, exercise or simulation. */
  static boolean parseExercise(String text) {
    return OPEX.matcher(text).matches()
        ? !text.regionMatches(true, 0, "o", 0, 1)
        : parseBoolean("exercise", text);
  }

  /** Returns null if {@code text} is null or another word. */
  static @Nullable Boolean findBoolean(@Nullable String text) {
    return text == null ? null : BOOLEANS.get(text.toLowerCase(Locale.ROOT));
  }

  /** Returns false if {@code text} is null. */
  static boolean parseBoolean(String field, @Nullable String text) {
    if (text == null) {
      return false;
    }
    Boolean value = findBoolean(text);
    if (value == null) {
      throw new InvalidReportException(field, text, "is not true or false");
    }
    return value;
  }

  private static <T> @Nullable T findValue(
      Map<String, T> values, @Nullable String text, Function<String, T> parser) {
    T value = values.get(text);
    if (value != null || text == null) {
      return value;
    }
    value = values.get(SEPARATOR.matcher(text.toLowerCase(Locale.ROOT)).replaceAll(""));
    return (value != null || NumberParser.isPlaceholder(text)) ? value : parser.apply(text);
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
