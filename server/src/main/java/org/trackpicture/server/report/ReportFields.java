package org.trackpicture.server.report;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Markings;

/** Checks of single fields. Each throws {@link InvalidReportException}. */
public final class ReportFields {
  public static final int MAX_TRACK_ID_BYTES = 128;
  public static final int MAX_LABEL_BYTES = 128;
  public static final int MAX_COT_TYPE_BYTES = 128;

  /** The limit of an accuracy in metres or in metres per second. */
  public static final int MAX_ACCURACY = 10_000_000;

  /** The Hangul fillers and the empty Braille pattern are blank, although their category is not. */
  private static final Pattern INVISIBLE_TEXT =
      Pattern.compile("[\\s\\p{Z}\\p{Cf}\\p{M}\\u115F\\u1160\\u3164\\uFFA0\\u2800]*");

  private static final Domain[] DOMAINS = Domain.values();
  private static final Affiliation[] AFFILIATIONS = Affiliation.values();

  private ReportFields() {}

  public static String checkTrackId(String trackId) {
    if (isInvisible(trackId)) {
      throw new InvalidReportException("track_id", trackId, "is empty");
    }
    return checkText("track_id", trackId, MAX_TRACK_ID_BYTES);
  }

  public static String checkLabel(String label) {
    if (isInvisible(label)) {
      throw new InvalidReportException("label", label, "has no visible character");
    }
    return checkText("label", label, MAX_LABEL_BYTES);
  }

  /** Checks a marking, a team or a role. An empty one retracts its source's earlier value. */
  public static String checkShortText(String field, String text) {
    return isInvisible(text) ? "" : checkText(field, text.strip(), MAX_LABEL_BYTES);
  }

  /** As {@link #checkShortText}, for a report's marking, which an output can have joined. */
  static String checkMarking(String text) {
    Markings.splitMarking(text).forEach(marking -> checkShortText("marking", marking));
    return isInvisible(text) ? "" : checkText("marking", text, Markings.MAX_JOINED_BYTES);
  }

  /** Returns whether {@code text} would show as nothing: spaces and zero-width characters only. */
  public static boolean isInvisible(String text) {
    boolean startsVisibly =
        !text.isEmpty() && text.charAt(0) != ' ' && isPrintableAscii(text.charAt(0));
    return !startsVisibly && INVISIBLE_TEXT.matcher(text).matches();
  }

  static void checkCotType(String cotType) {
    checkText("cot_type", cotType, MAX_COT_TYPE_BYTES);
  }

  public static Domain parseDomain(String text) {
    return parseEnum("domain", text, DOMAINS);
  }

  public static Affiliation parseAffiliation(String text) {
    return parseEnum("affiliation", text, AFFILIATIONS);
  }

  /** Returns the name under which {@code value} appears in the API. */
  public static String getPublicName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the member of {@code values} that {@code text} names, in any case. */
  public static <E extends Enum<E>> E parseEnum(String field, String text, E[] values) {
    for (E value : values) {
      if (value.name().equalsIgnoreCase(text)) {
        return value;
      }
    }
    String names =
        Arrays.stream(values).map(ReportFields::getPublicName).collect(Collectors.joining(", "));
    throw new InvalidReportException(field, text, "is not one of " + names);
  }

  /** Returns {@code value} if it is in the inclusive range. NaN stands for a missing value. */
  public static double checkRange(String field, double value, long minimum, long maximum) {
    if (Double.isNaN(value)) {
      throw new InvalidReportException(field + " is missing");
    }
    if (value < minimum || value > maximum) {
      String text = value == (long) value ? Long.toString((long) value) : Double.toString(value);
      throw new InvalidReportException(
          field + " " + text + " is outside " + minimum + " to " + maximum);
    }
    return value;
  }

  private static boolean isPrintableAscii(char character) {
    return character >= ' ' && character <= '~';
  }

  /** Accepts only characters that JSON, XML, a terminal and a log can all carry as text. */
  private static String checkText(String field, String text, int maxByteCount) {
    int byteCount = 0;
    while (byteCount < text.length() && isPrintableAscii(text.charAt(byteCount))) {
      byteCount++;
    }
    for (int index = byteCount; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (Character.isISOControl(codePoint)
          || (codePoint >= 0xD800 && codePoint <= 0xDFFF)
          || codePoint == 0xFFFE
          || codePoint == 0xFFFF) {
        throw new InvalidReportException(
            field, text, "has the disallowed character U+%04X".formatted(codePoint));
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    if (byteCount > maxByteCount) {
      throw new InvalidReportException(
          field, text, "has " + byteCount + " bytes; the limit is " + maxByteCount);
    }
    return text;
  }
}
