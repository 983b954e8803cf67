package org.trackpicture.server.report;

import com.fasterxml.jackson.core.io.NumberInput;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the numbers of one input, which can have a decimal point or a decimal comma, and digit
 * groups. A coordinate never has digit groups, so coordinates reveal the file's decimal mark.
 */
final class NumberParser {
  private static final Pattern PLAIN =
      Pattern.compile("[+-]?(?:\\d++(?:[.,]\\d*+)?|[.,]\\d++)(?:[eE][+-]?\\d++)?");
  private static final Pattern GROUPED =
      Pattern.compile(
          "[+-]?[1-9]\\d{0,2}([,.' \\u00A0\\u202F\\u2019])\\d{3}(?:\\1\\d{3}){0,6}(?:(?!\\1)[.,]\\d+)?");
  private static final Pattern ROUNDED_TIME = Pattern.compile("\\d(?:[.,]\\d{0,9})?[eE]\\+?\\d+");
  private static final Set<String> PLACEHOLDERS =
      Set.of("", "na", "n/a", "#n/a", "<na>", "nan", "null", "\\n", "none", "unknown", "-");

  private static final Pattern ROUNDED_ID = Pattern.compile("\\d([.,]\\d+)?E\\+\\d\\d");
  private static final Pattern WHOLE_ID = Pattern.compile("\\d+[.,]0");
  private static final String ROUNDING_MESSAGE =
      "has lost digits to scientific notation; save the column as whole numbers";

  private boolean isTable;
  private boolean seenDecimalPoint;
  private boolean seenDecimalComma;

  /** A point is taken for the decimal mark until the input's form leaves that in doubt. */
  private boolean isPointDefault = true;

  /** Files with another separator than the comma are written with either decimal mark. */
  void setColumnSeparator(char separator) {
    isPointDefault = separator == ',';
    isTable = true;
  }

  /**
   * Reads an id that a spreadsheet or a data frame can have taken for a number. Under the name
   * {@code track_id}, which exports use, 7.0 and 7 are different ids.
   */
  String parseId(String text, String columnName) {
    if (text.isEmpty() || !Character.isDigit(text.charAt(0))) {
      return text;
    }
    if (isTable && text.indexOf('+') > 0 && ROUNDED_ID.matcher(text).matches()) {
      throw new InvalidReportException(ReportField.TRACK_ID.publicName, text, ROUNDING_MESSAGE);
    }
    return !columnName.equals(ReportField.TRACK_ID.publicName) && WHOLE_ID.matcher(text).matches()
        ? text.substring(0, text.length() - 2)
        : text;
  }

  /** Returns whether {@code text} is what a spreadsheet or a database writes for no value. */
  static boolean isPlaceholder(String text) {
    return (text.isEmpty() || !Character.isDigit(text.charAt(0)))
        && PLACEHOLDERS.contains(text.toLowerCase(Locale.ROOT));
  }

  /** Returns whether {@code text} is spelled as a number. */
  static boolean isNumber(String text) {
    return PLAIN.matcher(text).matches() || GROUPED.matcher(text).matches();
  }

  /** Throws {@link InvalidReportException} if {@code cell} is no number or has two readings. */
  double parseNumber(ReportField field, String cell) {
    String text = cell.replace('\u2212', '-');
    if (field.quantity == ReportField.Quantity.TIME && ROUNDED_TIME.matcher(text).matches()) {
      throw new InvalidReportException(field.publicName, cell, ROUNDING_MESSAGE);
    }
    boolean isCoordinate = field.isCoordinate();
    if (isCoordinate) {
      seenDecimalPoint |= text.indexOf('.') >= 0;
      seenDecimalComma |= text.indexOf(',') >= 0;
    }
    boolean plain = PLAIN.matcher(text).matches();
    Matcher grouped = GROUPED.matcher(text);
    if (!isCoordinate
        && field != ReportField.COURSE_DEG
        && grouped.matches()
        && (!plain || isGroupSeparator(grouped.group(1), field, cell))) {
      text = text.replace(grouped.group(1), "");
    } else if (!plain && field.quantity == ReportField.Quantity.ANGLE) {
      isPointDefault &= !isCoordinate;
      return Angles.parseDegrees(field, text);
    } else if (!plain) {
      throw new InvalidReportException(field.publicName, cell, "is not a number");
    }
    return NumberInput.parseDouble(text.replace(',', '.'), /* useFastParser= */ true);
  }

  /** Decides a number such as 1,234 or 1.234, which is valid in both readings. */
  private boolean isGroupSeparator(String mark, ReportField field, String cell) {
    if (mark.equals(".")
        ? !seenDecimalComma && (seenDecimalPoint || isPointDefault)
        : seenDecimalComma && !seenDecimalPoint) {
      return false;
    }
    if (mark.equals(",") && seenDecimalPoint && !seenDecimalComma) {
      return true;
    }
    throw new InvalidReportException(
        field.publicName,
        cell,
        "is ambiguous: '"
            + mark
            + "' can be a decimal mark or a thousands separator; save numbers without thousands separators and with one decimal mark");
  }
}
