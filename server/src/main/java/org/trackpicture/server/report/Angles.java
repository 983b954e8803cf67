package org.trackpicture.server.report;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses angles as people type them: 90°, 54.3N, W 18.6, 54°18.5'N or 54 18 30 N. */
final class Angles {
  private static final String NUMBER = "(\\d{1,3}+(?:[.,]\\d++)?+(?!\\d))";
  private static final Pattern ANGLE =
      Pattern.compile(
          "([NSEW-]?) ?%1$s ?[°º]? ?(?:%1$s ?['′’]? ?(?:%1$s ?(?:[\"″”]|'')? ?)?)?([NSEW]?)"
              .formatted(NUMBER));

  private Angles() {}

  /** Throws {@link InvalidReportException} if {@code text} is no angle for {@code field}. */
  static double parseDegrees(ReportField field, String text) {
    Matcher matcher = ANGLE.matcher(text.toUpperCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new InvalidReportException(field.publicName, text, "is not a number");
    }
    String sign = matcher.group(1) + matcher.group(5);
    String signs = field == ReportField.LAT ? "NS-" : field == ReportField.LON ? "EW-" : "-";
    double degrees = parsePart(matcher.group(2));
    double minutes = parsePart(matcher.group(3));
    double seconds = parsePart(matcher.group(4));
    // "54 3" can be a number that has lost its decimal mark.
    boolean isMarked = text.chars().anyMatch(mark -> mark == '°' || Character.isLetter(mark));
    if (!isMarked
        || sign.length() > 1
        || !signs.contains(sign)
        || Math.max(minutes, seconds) >= 60
        || (matcher.group(3) != null && degrees != Math.rint(degrees))
        || (matcher.group(4) != null && minutes != Math.rint(minutes))) {
      throw new InvalidReportException(
          field.publicName,
          text,
          "is neither a number nor degrees, minutes and seconds with N or S for lat, and E or W for lon");
    }
    double magnitude = degrees + minutes / 60 + seconds / 3600;
    return (!sign.isEmpty() && "SW-".contains(sign)) ? -magnitude : magnitude;
  }

  private static double parsePart(@Nullable String text) {
    return text == null ? 0 : Double.parseDouble(text.replace(',', '.'));
  }
}
